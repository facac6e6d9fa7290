package execution

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
)

// CheckSharedSupport returns an error that names a shared contract which config activates and r cannot run.
func (r Registry) CheckSharedSupport(config *consortium.Config) error {
	return contract.CheckSupport(config, slices.Collect(maps.Values(r)))
}

// CheckPrivateSupport returns an error unless r can run each private contract in versions.
func (r Registry) CheckPrivateSupport(versions map[string]int) error {
	for _, name := range slices.Sorted(maps.Keys(versions)) {
		found := r[name]
		if found == nil || found.Scope() != contract.Private || !contract.SupportsVersion(found, versions[name]) {
			return fmt.Errorf("the company runs version %d of the private contract %s, which this executable lacks",
				versions[name], name)
		}
	}
	return nil
}

// SetPrivateVersions sets the active version of each custom private contract. One that versions omits
// gets defaultVersion, and 0 makes it unknown.
func (e *Executor) SetPrivateVersions(versions map[string]int, defaultVersion int) {
	for index := range e.bindings {
		if changed := &e.bindings[index]; changed.scope == contract.Private && changed.isCustom {
			changed.version = max(versions[changed.name], defaultVersion)
		}
	}
}

// activateSharedVersions sets the version that each shared contract has under config.
func (e *Executor) activateSharedVersions(config *consortium.Config) {
	for index := range e.bindings {
		changed := &e.bindings[index]
		switch {
		case changed.scope != contract.Shared:
		case config.HasRuleVersion(consortium.RuleVersion2) && changed.isCustom:
			changed.version = config.Contracts[changed.name] // It lists no name of a built-in contract.
		case config.HasRuleVersion(consortium.RuleVersion2):
			changed.version = config.GetContractVersion(changed.name)
		case changed.name == commitment.Name && !changed.isCustom:
			changed.version = 0
		default:
			changed.version = 1
		}
	}
}

// ListCustomNames returns the names of the custom contracts of scope.
func (r Registry) ListCustomNames(scope contract.Scope) (names []string) {
	for name, implementation := range r {
		if implementation.Scope() == scope && !r.IsBuiltIn(name) {
			names = append(names, name)
		}
	}
	return names
}

// SetVersion sets the active version of the contract called name.
func (e *Executor) SetVersion(name string, version int) {
	for index := range e.bindings {
		if changed := &e.bindings[index]; changed.name == name {
			changed.version = version
		}
	}
}
