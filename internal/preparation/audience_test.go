package preparation_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
)

func TestPayloadsListTheParticipantsThatReadTheirEvent(t *testing.T) {
	t.Parallel()
	s, participant := startWithParticipant(t, consortium.RuleVersion6)
	requireIDCount := func(expected int, result *nerovav1.Result) *nerovav1.Result {
		t.Helper()
		require.Len(t, s.readOperation(result).ReaderIDs, expected)
		return result
	}
	s.commit(carrier, client.Register(&client.Custody{}))
	requireIDCount(0, s.commit(carrier, newSealedHandoff(participant)))
	handoff := requireIDCount(0, s.commit(participant, newSealedHandoff(port)))
	movement := requireIDCount(1, s.commit(port, newMovement("GTIN", 0)))
	requireIDCount(1, s.commit(port, client.Retract(&client.Custody{Reference: movement.Position})))
	requireIDCount(1, s.commit(port, newDisclosure(handoff, customs)))

	later := requireIDCount(0, s.commit(port, newSealedHandoff(carrier)))
	requireIDCount(0, s.commit(port, newDisclosure(later, participant)))
	requireIDCount(1, s.commit(port, client.Correct(&client.Custody{Reverse: true})))
}
