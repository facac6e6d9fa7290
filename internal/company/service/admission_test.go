package service_test

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestTwiceTheCapacityKeepsTheLeaderBusyAndTheBacklogShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const commitInterval = 2 * time.Millisecond
		h := newHarness(t)
		transactions := []ledger.Transaction{h.makePut(make([]byte, 5000))}
		var backlog [][]byte
		for step := range 4000 {
			for copyIndex := range 2 {
				request := service.Request{ID: fmt.Sprint(step, copyIndex), Transactions: transactions}
				if err := h.service.Submit(request, time.Hour, func(service.Response, error) {}); err != nil {
					require.ErrorIs(t, err, service.ErrOverloaded)
				}
			}
			backlog = append(backlog, h.takeSent()...)
			require.NotEmpty(t, backlog)
			require.Less(t, time.Duration(len(backlog))*commitInterval, time.Second)
			h.commit(backlog[0])
			backlog = backlog[1:]
			time.Sleep(commitInterval)
		}
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
}

func TestFullOutboxStillTakesGovernance(t *testing.T) {
	h := newHarness(t)
	defer h.service.AbandonRequests()
	transactions := []ledger.Transaction{{Contract: custody.Name, Payload: make([]byte, ledger.MaxSharedPayloadBytes)}}
	var err error
	for count := 0; err == nil; count++ {
		request := service.Request{ID: fmt.Sprint(count), Transactions: transactions}
		err = h.service.Submit(request, time.Hour, func(service.Response, error) {})
	}
	require.ErrorIs(t, err, service.ErrOverloaded)
	h.submit("approval", ledger.Transaction{Contract: governance.Name}, time.Hour)
}

func TestBacklogOfALeaderChangeIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHarness(t)
		h.requireCommit("before")
		submitFor := func(duration time.Duration) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
				h.submit(time.Now().String(), h.makePut(make([]byte, 5000)), time.Hour)
			}
		}
		submitFor(750 * time.Millisecond)
		h.changeLeader("node1")
		h.commit(h.takeSent()[0])
		submitFor(150 * time.Millisecond)
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
}
