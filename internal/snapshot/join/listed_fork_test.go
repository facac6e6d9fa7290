package join

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

func TestOnlyContactsOfTheSameConsortiumListAFork(t *testing.T) {
	config := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1).Config
	contacts, expected := config.Clone(), consortium.Recovery{Epoch: 1, Slot: 2, Index: 5}
	_, found := FindListedFork(config, contacts)
	require.False(t, found)

	contacts.Recoveries = []consortium.Recovery{expected}
	fork, found := FindListedFork(config, contacts)
	require.True(t, found)
	require.Equal(t, expected, fork)

	for index := range 3 {
		contacts.Members[index].RecoveryKey = contacts.Members[index].SigningKey
	}
	_, found = FindListedFork(config, contacts)
	require.False(t, found)
}
