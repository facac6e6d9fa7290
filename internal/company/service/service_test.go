package service_test

import (
	"context"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// harness holds a service on a real replica, and plays the company's leader.
type harness struct {
	*testing.T
	service *service.Service
	replica *replica.Replica
	index   uint64
	// elapsed is the Stamp.Elapsed of each log entry.
	elapsed time.Duration
	// leaderClockOffset is how far the leader's clock is ahead of the service's.
	leaderClockOffset time.Duration
	mutex             sync.Mutex
	sent              [][]byte
	// messageIDs has the id of each sent message, and inquiredIDs the contents of each inquiry.
	messageIDs, inquiredIDs []uint64
}

type answer struct {
	service.Response
	err error
}

func newHarness(t *testing.T) *harness { return newCompanyHarness(t, "company0") }

func newCompanyHarness(t *testing.T, company string) *harness {
	h := &harness{T: t}
	// A pooled Zstandard encoder can have a channel of this test's bubble. Two collections empty every sync.Pool.
	t.Cleanup(runtime.GC)
	t.Cleanup(runtime.GC)
	contracts, err := execution.NewRegistry(records.Contract{}, custody.Contract{}, governance.Contract{})
	require.NoError(t, err)
	h.service = service.New(
		service.Options{
			NodeName:      "node1",
			Contracts:     contracts,
			RequestWindow: time.Hour,
			ReadIndex:     func(context.Context) (uint64, error) { return 0, nil },
			Send: func(_ string, message service.Message) {
				h.mutex.Lock()
				defer h.mutex.Unlock()
				h.sent, h.messageIDs = append(h.sent, message.Records), append(h.messageIDs, message.ID)
			},
			SendInquiry: func(_ string, ids []uint64) {
				h.mutex.Lock()
				defer h.mutex.Unlock()
				h.inquiredIDs = append(h.inquiredIDs, ids...)
			},
		},
	)
	secret := ledger.NewSecret([32]byte{})
	h.replica, err = replica.Open(replica.Options{
		Company: company, Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: secret, Contracts: contracts,
		IsAwaited: h.service.IsAwaited,
		OpenStorage: func() (*storage.Storage, error) {
			return storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: secret})
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, h.replica.Close()) })
	require.NoError(t, h.service.Attach(h.replica))
	h.changeLeader("node1")
	return h
}

func (h *harness) changeLeader(name string) {
	h.service.HandleStatus(
		companylog.Status{
			Leader:  name,
			Term:    h.service.GetView().Term + 1,
			Role:    companylog.RoleFollower,
			IsReady: true,
		},
	)
}

func (h *harness) takeSent() (records [][]byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	records, h.sent = h.sent, nil
	return records
}

func (h *harness) commit(records ...[]byte) replica.Output {
	h.index++
	output, err := h.replica.Apply(
		h.index,
		replica.EncodeLogEntry(
			replica.Stamp{Time: time.Now().Add(h.leaderClockOffset), Elapsed: h.elapsed, RequestWindow: time.Hour},
			records,
		),
	)
	require.NoError(h, err)
	h.service.HandleApplied(output)
	return output
}

func (h *harness) executeAndMark() replica.Output {
	task := h.replica.TakeSharedTask()
	task.Execute()
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(h, err)
	h.service.HandleApplied(output)
	return h.commit(output.LaneRecords...)
}

func (h *harness) commitAgentRecord(record agentlog.Record) replica.Output {
	return h.commit(replica.AppendAgentRecord(nil, record.Encode()))
}

func (h *harness) submit(id string, transaction ledger.Transaction, timeout time.Duration) chan answer {
	answers := make(chan answer, 1)
	request := service.Request{ID: id, Transactions: []ledger.Transaction{transaction}}
	require.NoError(
		h,
		h.service.Submit(
			request,
			timeout,
			func(response service.Response, err error) { answers <- answer{response, err} },
		),
	)
	return answers
}

func (h *harness) makePut(value []byte) ledger.Transaction {
	payload, err := records.Operation{Writes: []records.Write{{Key: "booking", Value: value}}}.Encode()
	require.NoError(h, err)
	return ledger.Transaction{Contract: records.Name, Payload: payload}
}

func (h *harness) makeRegistration() ledger.Transaction {
	payload, err := custody.Operation{Kind: custody.KindRegister, Container: "CSQU3054383"}.Encode()
	require.NoError(h, err)
	return ledger.Transaction{Contract: custody.Name, Payload: payload}
}

func TestSharedRequestIsAnsweredOnlyAfterItsCertificate(t *testing.T) {
	for _, isCommitted := range []bool{true, false} {
		h := newHarness(t)
		barrier := h.commitAgentRecord(agentlog.Record{}).Agent[0].(agentlog.BarrierApplied).Barrier
		answers := h.submit("a", h.makeRegistration(), time.Hour)
		batch := h.commit(h.takeSent()...).Agent[0].(agentlog.BatchCreated).Batch
		block := global.NewBlock(1, ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
		h.commitAgentRecord(agentlog.Record{Barrier: barrier, Sequence: 1, Weaves: []agentlog.Weave{{Block: block}}})
		checkpoint := h.executeAndMark().Progress.Applied
		h.service.HandleCertified(checkpoint.Size - 1)
		require.Empty(t, answers)
		ctx, cancelRead := context.WithTimeout(t.Context(), 2*time.Second)
		response, err := h.service.GetRequest(ctx, "a", service.Consistency{})
		cancelRead()
		require.NoError(t, err)
		require.True(t, response.IsPending)
		ctx, cancelRead = context.WithTimeout(t.Context(), 2*time.Second)
		_, err = h.service.GetRequest(ctx, "a", service.Consistency{IsLinearizable: true})
		cancelRead()
		require.ErrorIs(t, err, service.ErrUnavailable, "another node may have acknowledged the request")

		certificateRecord := agentlog.Record{
			Barrier:      barrier,
			Sequence:     2,
			Certificates: []ledger.Certificate{{Checkpoint: checkpoint}},
		}
		if isCommitted {
			h.commitAgentRecord(certificateRecord)
		} else {
			h.service.HandleCertified(checkpoint.Size)
		}
		require.Len(t, answers, 1)
		final := <-answers
		require.Equal(t, "shared:2", final.First.String())
		response, err = h.service.GetRequest(t.Context(), "a", service.Consistency{})
		require.NoError(t, err)
		require.Equal(t, final.Response, response)

		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		if !isCommitted {
			require.ErrorIs(t, h.service.WaitForCertificate(cancelled), context.Canceled)
			h.commitAgentRecord(certificateRecord)
		}
		require.NoError(t, h.service.WaitForCertificate(cancelled))
	}
}

func TestDroppedRequestIsSentToTheNextLeader(t *testing.T) {
	h := newHarness(t)
	answers := h.submit("a", h.makePut([]byte("1")), time.Hour)
	h.takeSent()
	h.changeLeader("node1")
	h.commit(h.takeSent()...)
	require.True(t, (<-answers).Outcomes[0].IsCommitted())
}

func TestTimeoutIsPendingAndARetryGetsTheFirstResult(t *testing.T) {
	h := newHarness(t)
	require.True(t, (<-h.submit("a", h.makePut([]byte("1")), time.Millisecond)).IsPending)
	_, err := h.service.GetRequest(t.Context(), "a", service.Consistency{})
	require.ErrorIs(t, err, service.ErrRequestNotFound)
	size := h.commit(h.takeSent()...).Progress.PrivateSize

	retry, conflict := h.submit(
		"a",
		h.makePut([]byte("1")),
		time.Hour,
	), h.submit(
		"a",
		h.makePut([]byte("2")),
		time.Hour,
	)
	require.Equal(t, size, h.commit(h.takeSent()...).Progress.PrivateSize)
	require.Equal(t, size-1, (<-retry).First.Index)
	require.ErrorIs(t, (<-conflict).err, service.ErrRequestConflict)
}

func TestOverloadIsRefusedForOneScopeOnly(t *testing.T) {
	h := newHarness(t)
	defer h.service.AbandonRequests()
	var err error
	for count := 0; err == nil; count++ {
		require.Less(t, count, 1000)
		request := service.Request{
			ID:           strconv.Itoa(count),
			Transactions: []ledger.Transaction{h.makePut(make([]byte, records.MaxValueBytes))},
		}
		err = h.service.Submit(request, time.Hour, func(service.Response, error) {})
	}
	require.ErrorIs(t, err, service.ErrOverloaded)
	h.submit("shared", h.makeRegistration(), time.Hour)
}

func TestCompanyThatIsNotAMemberIsRefusedOnlySharedWrites(t *testing.T) {
	h := newCompanyHarness(t, "outsider")
	err := h.service.Submit(
		service.Request{ID: "a", Transactions: []ledger.Transaction{h.makeRegistration()}},
		time.Hour,
		nil,
	)
	require.ErrorIs(t, err, service.ErrUnavailable)
	require.ErrorContains(t, err, "outsider is not a member in epoch 0")
	require.Empty(t, h.takeSent())

	answers := h.submit("b", h.makePut([]byte("1")), time.Hour)
	h.commit(h.takeSent()...)
	require.True(t, (<-answers).Outcomes[0].IsCommitted())
}

func TestInvalidRequestIsRefusedBeforeItIsSent(t *testing.T) {
	h := newHarness(t)
	put := h.makePut(nil)
	for cause, request := range map[string]service.Request{
		"request id has 0 bytes": {Transactions: []ledger.Transaction{put}},
		"0 transactions":         {ID: "a"},
		"mixes":                  {ID: "a", Transactions: []ledger.Transaction{put, h.makeRegistration()}},
		"unknown contract":       {ID: "a", Transactions: []ledger.Transaction{{Contract: "other"}}},
	} {
		err := h.service.Submit(request, time.Hour, nil)
		require.ErrorIs(t, err, service.ErrInvalid)
		require.ErrorContains(t, err, cause)
	}
	require.Empty(t, h.takeSent())
}

func TestQueryWaitsForItsMinimumPosition(t *testing.T) {
	h := newHarness(t)
	next := ledger.Position{Company: "company0", Generation: 1, Index: h.service.GetProgress().PrivateSize}
	consistency := service.Consistency{MinimumPositions: []ledger.Position{next}}
	read := func(*replica.Query) error { return nil }
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, h.service.Query(ended, consistency, read), context.Canceled)
	h.submit("a", h.makePut(nil), time.Hour)
	h.commit(h.takeSent()...)
	require.NoError(t, h.service.Query(t.Context(), consistency, read))
}

func TestReadOfAFailedReplicaCanBeRetriedElsewhere(t *testing.T) {
	h := newHarness(t)
	_, cause := h.replica.Apply(1, []byte{0xff})
	require.Error(t, cause)
	_, err := h.service.GetRequest(t.Context(), "a", service.Consistency{})
	require.ErrorIs(t, err, service.ErrUnavailable)
	require.ErrorIs(t, err, cause)
}
