package preparation

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/service"
)

func TestRefusedTurnKeepsOnlyTheOrderOfAContainerWithAnEarlierTurn(t *testing.T) {
	var deferred deferredRequests
	enterRequest := func(id string, containerCount int) *turn {
		r := &backgroundRequest{request: service.Request{ID: id}}
		for index := range containerCount {
			r.items = append(r.items, item{operation: custody.Operation{Container: fmt.Sprint("C", index)}})
		}
		return deferred.enterAdopted(r)
	}
	first, refused := enterRequest("first", 1), enterRequest("refused", 1000)
	go deferred.leaveRefused(refused)
	<-refused.released // A repetition of the request waits only for this.

	deferred.mutex.Lock()
	containerCount, byteCount := len(deferred.containers), deferred.byteCount
	deferred.mutex.Unlock()
	require.Equal(t, 1, containerCount)
	require.Equal(t, first.byteCount+requestBytes+numberBytes, byteCount)
	last := enterRequest("last", 2)
	require.Equal(t, []*turn{refused}, last.predecessors)
	select {
	case <-refused.submitted:
		require.Fail(t, "the last request can overtake the first")
	default:
	}

	deferred.leave(first)
	deferred.waitForPredecessors(last)
	deferred.leave(last)
	require.Empty(t, deferred.containers)
	require.Zero(t, deferred.byteCount)
}
