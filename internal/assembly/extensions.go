package assembly

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consensus/local/paxos"
	"github.com/nerova-freight/ledger/consensus/local/raft"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// Extensions are engines and contracts beyond the built-in ones. Every node of
// the consortium must have the same shared contracts, and every node of a
// company the same private ones.
type Extensions struct {
	LocalEngines  []local.Factory
	GlobalEngines []global.Factory
	Contracts     []contract.Contract
}

func (e Extensions) listLocalEngines() []local.Factory {
	return slices.Concat([]local.Factory{raft.Factory, paxos.Factory}, e.LocalEngines)
}

// ListGlobalEngines returns the built-in global engines, then the added ones.
func (e Extensions) ListGlobalEngines() []global.Factory {
	return slices.Concat([]global.Factory{pbft.Factory, fastbft.Factory}, e.GlobalEngines)
}

// ListContracts returns the built-in contracts, then the added ones.
func (e Extensions) ListContracts() []contract.Contract {
	builtIn := []contract.Contract{
		records.Contract{GetHolder: custody.GetHolder}, custody.Contract{}, governance.Contract{}, evidence.Contract{},
		commitment.Contract{},
	}
	return slices.Concat(builtIn, e.Contracts)
}

func (e Extensions) newRegistry() (execution.Registry, error) {
	return execution.NewRegistry(e.ListContracts()...)
}

// FindLocalEngine returns the local engine called name.
func (e Extensions) FindLocalEngine(name string) (local.Factory, error) {
	return findFactory("local_engine", name, e.listLocalEngines(), func(factory local.Factory) string {
		return factory.Name
	})
}

// FindGlobalEngine returns the global engine called name.
func (e Extensions) FindGlobalEngine(name string) (global.Factory, error) {
	return findFactory("global_engine", name, e.ListGlobalEngines(), func(factory global.Factory) string {
		return factory.Name
	})
}

// CheckGlobalEngine returns an error unless the engine that config names
// tolerates its fault count.
func (e Extensions) CheckGlobalEngine(config *consortium.Config) error {
	factory, err := e.FindGlobalEngine(config.GlobalEngine)
	if err != nil {
		return err
	}
	return factory.CheckConfig(config)
}

func findFactory[Factory any](
	field, name string, factories []Factory, getName func(Factory) string,
) (none Factory, err error) {
	var names []string
	for _, factory := range factories {
		if getName(factory) == name {
			return factory, nil
		}
		names = append(names, getName(factory))
	}
	return none, fmt.Errorf("%s is %q, expected one of %q", field, name, names)
}
