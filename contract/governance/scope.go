package governance

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

func (c *Change) hasViewFields() bool { return len(c.Scopes)+len(c.InspectQuotas) > 0 }

// appendScopes appends what scopeFormat adds to engineFormat.
func appendScopes(buffer []byte, change *Change) []byte {
	buffer = codec.AppendMap(buffer, change.Scopes, func(buffer []byte, scope consortium.Scope) []byte {
		return codec.AppendString(buffer, string(scope))
	})
	return codec.AppendMap(buffer, change.InspectQuotas, appendInt)
}

func readScopes(reader *codec.Reader, change *Change) {
	readScope := func(reader *codec.Reader) consortium.Scope { return consortium.Scope(readString(reader)) }
	if scopes := codec.ReadMap(reader, readScope); len(scopes) > 0 {
		change.Scopes = scopes
	}
	if quotas := codec.ReadMap(reader, readInt); len(quotas) > 0 {
		change.InspectQuotas = quotas
	}
}

// setScopes applies Change.Scopes and Change.InspectQuotas, after the other changes of rows. index is the entry's.
func (e *rowEditor) setScopes(change *Change, index uint64) error {
	for _, name := range slices.Sorted(maps.Keys(change.Scopes)) {
		scope, row := change.Scopes[name], e.editActiveRow(name)
		isAdded := slices.ContainsFunc(change.AddParticipants,
			func(added consortium.Member) bool { return added.Name == name })
		switch err := scope.Validate(); {
		case err != nil:
			return err
		case row == nil:
			return fmt.Errorf("scopes: %+.40q is not a participant; a voter receives the whole chain", name)
		case scope == consortium.ScopeFull:
			row.Scope, row.ConversionIndex = "", 0
		case !row.HasViewScope() && !isAdded:
			row.Scope, row.ConversionIndex = scope, index
		default:
			row.Scope = scope
		}
	}
	for _, name := range slices.Sorted(maps.Keys(change.InspectQuotas)) {
		row := e.editActiveRow(name)
		if row == nil {
			return fmt.Errorf("inspect_quotas: %+.40q is not a participant", name)
		}
		row.InspectQuota = change.InspectQuotas[name]
	}
	return nil
}

// SetAddedScope gives scope to each participant that the change adds. ScopeFull leaves the change valid under the rule
// versions that have no scopes.
func (c *Change) SetAddedScope(scope consortium.Scope) {
	if scope == consortium.ScopeFull {
		return
	}
	c.Scopes = map[string]consortium.Scope{}
	for _, member := range c.AddParticipants {
		c.Scopes[member.Name] = scope
	}
}
