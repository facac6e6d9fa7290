package preparation

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

func TestLeaseCoversOnlyTheKeysOfVotingMembers(t *testing.T) {
	config := &consortium.Config{
		Members: []consortium.Member{{Name: "voting"}}, NonVotingMembers: []consortium.Member{{Name: "joining"}},
	}
	for name, expected := range map[string]bool{"voting": false, "joining": true, "unknown": true} {
		require.Equal(t, expected, namesInactiveCompany(&custody.Operation{Company: name}, config), name)
		require.Equal(t, expected, namesInactiveCompany(&custody.Operation{Readers: []string{name}}, config), name)
		require.Equal(t, expected, (&item{readers: []string{name}}).needsConfirmation(config), name)
	}
}
