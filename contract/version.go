package contract

import (
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// Versioned is an optional interface of a shared Contract; one without it supports only version 1. Governance
// activates a version at an epoch, and Apply reads it with ctx.Config.GetContractVersion. A contract keeps its earlier
// versions, because nodes replay old entries.
type Versioned interface {
	// SupportsVersion reports whether Apply implements version.
	SupportsVersion(version int) bool
}

// SupportsVersion reports whether implementation can run version.
func SupportsVersion(implementation Contract, version int) bool {
	if versioned, isVersioned := implementation.(Versioned); isVersioned {
		return versioned.SupportsVersion(version)
	}
	return version == 1
}

// CheckSupport returns an error that names the rule version, or the first contract, that config activates and an
// executable with contracts cannot run.
func CheckSupport(config *consortium.Config, contracts []Contract) error {
	if err := config.CheckRuleVersion(); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(config.Contracts)) {
		version := config.Contracts[name]
		isSupported := slices.ContainsFunc(contracts, func(candidate Contract) bool {
			return candidate.Name() == name && candidate.Scope() == Shared && SupportsVersion(candidate, version)
		})
		if !isSupported {
			return fmt.Errorf("epoch %d runs version %d of the shared contract %s, which this executable lacks",
				config.Epoch, version, name)
		}
	}
	return nil
}
