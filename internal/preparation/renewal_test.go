package preparation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestParticipantsRequestsCarryItsLeaseAndItsDisclosures(t *testing.T) {
	t.Parallel()
	const requestCount, interval = 6, groupkey.KeyLease / 5
	s, participant := startWithParticipant(t, consortium.DefaultRuleVersion)
	s.commit(participant, client.Register(&client.Custody{}))
	s.setPrefix(rival, true)
	sendMovement := func() string {
		time.Sleep(interval)
		movement := client.Movement(&client.Custody{Container: s.number, Remark: "dent"})
		return clustertest.Commit(t, s.clients[participant], movement).Position
	}
	// On a slow machine, the lease of an attempt can expire, or a disclosure can miss the next request.
	var position string
	for startTime, isMinimal := time.Now(), false; !isMinimal; {
		require.Less(t, time.Since(startTime), 2*clustertest.Timeout)
		sendMovement()
		batchCount := s.countBatches(participant)
		for range requestCount {
			position = sendMovement()
		}
		isMinimal = s.countBatches(participant) == batchCount+requestCount
	}
	s.requireReaders(&nerovav1.Result{Position: position}, rival)
}

func TestRepetitionOfACommittedRequestRenewsNoLease(t *testing.T) {
	t.Parallel()
	s := startConsortium(t, consortium.DefaultRuleVersion)(t)
	registration := client.Register(&client.Custody{Container: s.number, Remark: "dent"})
	for range 2 {
		_, err := s.clients[port].SubmitWithID(t.Context(), "repeated", registration)
		require.NoError(t, err)
		time.Sleep(groupkey.KeyLease / 2)
	}
	batchCount := s.countBatches(port)
	handoff := client.Handoff(&client.Custody{Container: s.number, To: carrier, Remark: "dent"})
	clustertest.Commit(t, s.clients[port], handoff)
	require.GreaterOrEqual(t, s.countBatches(port), batchCount+2, "the handoff needs a confirmation")
}
