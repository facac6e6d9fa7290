package execution

import (
	"fmt"
	"maps"
	"regexp"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/ledger"
)

// The first byte of the store keys of private and of shared contracts.
const (
	PrivateKeyPrefix byte = 'p'
	SharedKeyPrefix  byte = 's'
)

var contractNamePattern = regexp.MustCompile(fmt.Sprintf(`^[a-z]{1,%d}$`, ledger.MaxContractNameBytes))

// Registry holds the contracts of a node by name. It is immutable.
type Registry map[string]contract.Contract

// NewRegistry returns the Registry of contracts, whose names must be distinct. As an exception, a custom contract
// replaces the built-in commitment contract that precedes it, because release 0.1.0 did not reserve that name. An
// Executor then runs both.
func NewRegistry(contracts ...contract.Contract) (Registry, error) {
	registry := Registry{}
	for _, implementation := range contracts {
		name := implementation.Name()
		_, isReplaceable := registry[name].(commitment.Contract)
		if !contractNamePattern.MatchString(name) || registry[name] != nil && !isReplaceable {
			return nil, fmt.Errorf("contract name %q must be unique and match %s", name, contractNamePattern)
		}
		registry[name] = implementation
	}
	return registry, nil
}

// NewCostModel returns the cost model of the contracts.
func (r Registry) NewCostModel() contract.CostModel {
	return contract.NewCostModel(slices.Collect(maps.Values(r))...)
}

// GetKeyPrefix returns the prefix of the store keys of the contract called
// name: a byte for its scope, the name and a zero byte. An unknown contract
// gets a prefix that no key has.
func (r Registry) GetKeyPrefix(name string) []byte {
	scope := SharedKeyPrefix
	if implementation := r[name]; implementation != nil && implementation.Scope() == contract.Private {
		scope = PrivateKeyPrefix
	}
	return append(append([]byte{scope}, name...), 0)
}

// NewReader returns a Reader of the state of the contract called name. The
// Reader is not safe for concurrent use.
func (r Registry) NewReader(store contract.Reader, name string) contract.Reader {
	prefix := r.GetKeyPrefix(name)
	return &prefixReader{store: store, key: prefix, prefixLength: len(prefix)}
}

type prefixReader struct {
	store        contract.Reader
	key          []byte
	prefixLength int
}

func (r *prefixReader) Get(key []byte) ([]byte, bool) {
	r.key = append(r.key[:r.prefixLength], key...)
	return r.store.Get(r.key)
}

// IsBuiltIn reports whether the contract called name is part of every build. The rule versions
// define its behavior, whereas the code of a custom contract can differ between nodes.
func (r Registry) IsBuiltIn(name string) bool {
	if name == commitment.Name {
		_, isBuiltIn := r[name].(commitment.Contract)
		return isBuiltIn || r[name] == nil
	}
	return name == "records" || consortium.IsBuiltInContract(name)
}
