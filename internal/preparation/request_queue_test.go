package preparation

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
)

// enterTurns adds a turn for each of requests, which has one letter for each container. It releases the blocked ones.
func enterTurns(queue *requestQueue, requests ...string) (turns []*turn) {
	for _, numbers := range requests {
		r := &backgroundRequest{request: service.Request{ID: numbers}}
		for number := range strings.SplitSeq(numbers, "") {
			r.items = append(r.items, item{operation: custody.Operation{Container: number}})
		}
		entered := queue.enterAdopted(r)
		_, _ = queue.release(entered)
		turns = append(turns, entered)
	}
	return turns
}

func TestRefusedTurnKeepsNothingAndLetsNoLaterOneOvertake(t *testing.T) {
	var queue requestQueue
	turns := enterTurns(&queue, "A", "ABBC", "BA", "C")
	require.True(t, queue.claimForRefusal(turns[1], service.ErrInvalid))
	unblocked, _ := queue.leave(turns[1])
	require.Equal(t, turns[3:], unblocked)
	require.Nil(t, turns[1].backgroundRequest)
	require.False(t, queue.claim(turns[1]))

	unblocked, _ = queue.leave(turns[0])
	require.Equal(t, turns[2:3], unblocked)
	queue.leave(turns[2])
	queue.leave(turns[3])
	require.Empty(t, queue.containers)
	require.Empty(t, queue.turnsByKey)
	require.Zero(t, queue.byteCount)
}

func TestOwnerOfATurnGetsItsRefusalOnce(t *testing.T) {
	var queue requestQueue
	owned := enterTurns(&queue, "A")[0]
	require.False(t, queue.claimForRefusal(owned, service.ErrInvalid))
	require.ErrorIs(t, queue.park(owned), service.ErrInvalid)
	require.False(t, queue.claim(owned))
	require.NoError(t, queue.park(owned))
	require.True(t, queue.claim(owned))
}

func TestGroupHasOnlyTurnsWhosePredecessorsAreAllInIt(t *testing.T) {
	var queue requestQueue
	turns := enterTurns(&queue, "AB", "X", "A", "B", "BA", "AX", "AC", "BD", "BE", "E")
	group := queue.claimGroup(turns[0], func(next *turn, _ time.Time) bool { return next.request.ID != "BE" })
	require.Equal(t, []*turn{turns[0], turns[2], turns[3], turns[4], turns[7]}, group)
}
