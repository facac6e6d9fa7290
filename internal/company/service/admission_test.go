package service_test

import (
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestTwiceTheCapacityKeepsTheLeaderBusyAndTheBacklogShort(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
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

// commitAgentBytes commits an agent record of over byteCount bytes that has no other effect.
func (h *harness) commitAgentBytes(byteCount int) {
	weaves := []agentlog.Weave{{Block: global.NewBlock(1, make([]byte, byteCount))}}
	h.commitAgentRecord(agentlog.Record{Barrier: math.MaxUint32, Sequence: 1, Weaves: weaves})
}

// measureAdmittedBacklog commits one private write per commitInterval and offers two. It commits agentBytes of blocks
// every 100 ms, at most once per write. It returns the bytes that are unanswered at the first refusal.
func (h *harness) measureAdmittedBacklog(agentBytes int, commitInterval time.Duration) int {
	const valueBytes = 200_000
	defer time.Sleep(time.Second)
	defer h.service.AbandonRequests()
	transactions := []ledger.Transaction{h.makePut(make([]byte, valueBytes))}
	var backlog [][]byte
	for elapsed := time.Duration(0); ; elapsed += commitInterval {
		for copyIndex := range 2 {
			request := service.Request{ID: fmt.Sprint(time.Now(), copyIndex), Transactions: transactions}
			if err := h.service.Submit(request, time.Hour, func(service.Response, error) {}); err != nil {
				require.ErrorIs(h, err, service.ErrOverloaded)
				return len(backlog) * valueBytes
			}
			time.Sleep(time.Millisecond)
			synctest.Wait()
			backlog = append(backlog, h.takeSent()...)
		}
		if elapsed%(100*time.Millisecond) == 0 {
			h.commitAgentBytes(agentBytes)
		}
		h.commit(backlog[0])
		backlog = backlog[1:]
		time.Sleep(commitInterval)
	}
}

func TestDelayFromOtherCompaniesBlocksIsNoOverload(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t)
		backlogBytes := h.measureAdmittedBacklog(500_000, 50*time.Millisecond)
		require.Greater(t, backlogBytes, 9_000_000, "the allowance of 8 MiB adds to the minimum backlog")
		require.Less(t, backlogBytes, 10<<20, "an overload is still refused")
		time.Sleep(15 * time.Second)
		require.Greater(t, h.measureAdmittedBacklog(500_000, 100*time.Millisecond), 5_500_000,
			"at 4 MB/s of offered writes, none is refused before the oldest has waited for 1.5 s")
		time.Sleep(15 * time.Second)
		require.Less(t, h.measureAdmittedBacklog(1000, 100*time.Millisecond), 2<<20,
			"small blocks and past ones explain no backlog")
	})
}

func TestOverloadOfASlowLogIsRefusedBesideOtherCompaniesBlocks(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		require.Less(t, newHarness(t).measureAdmittedBacklog(500_000, 200*time.Millisecond), 4<<20)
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
	virtualtime.RunTest(t, func(t *testing.T) {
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

func TestPendingSharedRequestsLeaveRoomForGovernanceAndPrivateWrites(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		h := newHarness(t)
		callCount := 0
		for _, name := range []string{custody.Name, governance.Name} {
			previousCount := callCount
			for ; ; callCount++ {
				request := service.Request{ID: fmt.Sprint(callCount), Transactions: []ledger.Transaction{{Contract: name}}}
				if err := h.service.Submit(request, time.Hour, func(service.Response, error) {}); err != nil {
					require.ErrorIs(t, err, service.ErrOverloaded)
					break
				}
			}
			require.Greater(t, callCount, previousCount, "no request of %s is admitted", name)
		}
		require.InDelta(t, 64<<20, h.service.GetPendingBytes(contract.Shared), 1024)
		h.submit("private", h.makePut(nil), time.Hour)
		h.service.AbandonRequests()
		h.submit("approval", ledger.Transaction{Contract: governance.Name}, time.Hour)
		h.service.AbandonRequests()
		time.Sleep(time.Second)
	})
}
