package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/test/knownbug"
)

type renamedContract struct {
	records.Contract
	name string
}

func (c renamedContract) Name() string { return c.name }

// Release 0.1.0 accepted both names.
func TestCustomContractNamedCommitmentSurvivesTheUpgrade(t *testing.T) {
	register := func(name string) error {
		_, err := Extensions{Contracts: []contract.Contract{renamedContract{name: name}}}.newRegistry()
		return err
	}
	require.NoError(t, register("booking"))
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, register("commitment")) })
}
