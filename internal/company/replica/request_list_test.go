package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func newHarnessWithVersion(t *testing.T, ruleVersion int) *harness {
	h := newHarness(t)
	h.consortium, h.fs = consortiumtest.NewWithVersion(ruleVersion, "pbft", 4, 1), vfs.NewCrashableMem()
	require.NoError(t, h.crash())
	return h
}

// newRequestListHarness also returns a function that restores the harness to its present state, as a new generation.
func newRequestListHarness(t *testing.T, ruleVersion int) (h *harness, restore func()) {
	h = newHarnessWithVersion(t, ruleVersion)
	h.applyBarrier()
	h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
	h.flush()
	backup := h.fs.CrashClone(vfs.CrashCloneCfg{})
	return h, func() {
		h.fs = backup
		require.NoError(t, h.crash())
		require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
		h.applyBarrier()
	}
}

func (h *harness) createBatch(records ...[]byte) ledger.Batch {
	return findEvent[agentlog.BatchCreated](h.T, h.apply(records...)).Batch
}

func (h *harness) makeSharedRequest(id string) []byte {
	return encodeRequest(contract.Shared, id, h.makeRegistration())
}

func (h *harness) makeLinkedRequest(id string) []byte {
	put := h.makeTransaction(records.Name, records.Operation{Writes: []records.Write{{Key: "booking"}}})
	header := replica.Request{Scope: contract.Shared, Key: replica.NewRequestKey(id)}
	record, _ := header.EncodeLinked([]ledger.Transaction{h.makeRegistration(), put})
	return record
}

func TestRestoredCompanyRecoversTheIDsOfLostBatches(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion3)
	const datedID = "0194fdc2-fa2f-7cc0-81d3-ff12045b73c8"
	requests := [][]byte{
		encodeRequest(contract.Shared, "two transactions", h.makeRegistration(), h.makeRegistration()),
		h.makeSharedRequest(datedID),
	}
	lost := h.createBatch(requests...)
	require.NotContains(t, string(ledger.AppendBatch(nil, lost)), "two transactions")
	expected := h.weave(1, lost).Requests

	restore()
	// The marker is lost in a crash, so the request list must be in the flush.
	_, err := h.tryApply(h.makeWeave(1, lost))
	require.NoError(t, err)
	h.executeTaskWithDemand(0)
	h.flush()
	require.NoError(t, h.crash())
	h.apply()
	output := h.apply(requests...)
	require.Empty(t, output.Agent)
	require.Len(t, output.Requests, len(expected))
	for index, event := range output.Requests {
		require.Equal(t, expected[index].RequestState, event.RequestState)
	}
}

func TestRetryThatPrecedesTheCatchUpLeavesTheOutbox(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion3)
	lost := []ledger.Batch{
		h.createBatch(h.makeSharedRequest("retried"), h.makeSharedRequest("reused")),
		h.createBatch(h.makeSharedRequest("retried alone")),
	}
	expected := h.weave(1, lost...).Requests

	restore()
	h.apply(h.makeSharedRequest("new 1"), h.makeSharedRequest("retried"), h.makeSharedRequest("new 2"))
	h.apply(h.makeLinkedRequest("reused"))
	_, err := h.tryApply(h.makeWeave(1, lost...))
	require.NoError(t, err)
	task := h.replica.TakeSharedTask()
	task.Execute()
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(t, err)
	// This retry is still in the forming batch at the marker.
	events := h.apply(append([][]byte{h.makeSharedRequest("retried alone")}, output.LaneRecords...)...).Requests[1:]
	require.Len(t, events, len(expected))
	for index, event := range events {
		require.Equal(t, expected[index].RequestState, event.RequestState)
	}

	h.flush()
	require.NoError(t, h.crash())
	outbox := h.applyBarrier().Outbox
	output = h.weave(2, outbox...)
	require.Len(t, output.Requests, 2)
	require.Equal(t, replica.NewRequestKey("new 1"), output.Requests[0].Key)
	require.Equal(t, replica.NewRequestKey("new 2"), output.Requests[1].Key)
	require.Equal(t, output.Progress.Applied.Size, output.Requests[0].FirstIndex+2)
	require.Equal(t, expected[2].FirstIndex+2, output.Requests[0].FirstIndex, "only a slot header lies between")
	require.Zero(t, output.Progress.OutboxBytes)

	// A second restore recovers the ids of the batch that the first one shortened.
	restore()
	h.weave(1, lost...)
	require.Len(t, h.weave(2, outbox...).Requests, 2)
}

func TestQueuedRetryRunsTheLinkedWritesOfALostRequest(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion3)
	lost := h.createBatch(h.makeLinkedRequest("linked"))
	restore()
	h.apply(h.makeLinkedRequest("linked"))
	events := h.weave(1, lost).Requests
	require.Len(t, events, 1)
	require.NotZero(t, events[0].FirstLinkedIndex)
	require.Zero(t, h.applyBarrier().Outbox[0].TransactionCount)

	restore()
	events = h.weave(1, lost).Requests
	require.Equal(t, 1, events[0].LinkedCount)
	require.Zero(t, events[0].FirstLinkedIndex)
}

func TestAnchorEntriesNameSendersOnlyUnderTheFinalBatchNumber(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion3)
	makeRequest := func(id, credential string) []byte {
		header := replica.Request{Scope: contract.Shared, Key: replica.NewRequestKey(id), Credential: credential}
		record, _ := header.Encode([]ledger.Transaction{h.makeRegistration()})
		return record
	}
	lost := h.createBatch(makeRequest("lost", "dispatch"))
	restore()
	h.apply(makeRequest("lost", "dispatch"), makeRequest("new", "gate"))
	h.weave(1, lost)
	h.flush()
	require.NoError(t, h.crash())
	h.weave(2, h.applyBarrier().Outbox...)
	h.apply(makeRequest("after the catch-up", "yard"))

	sendersByNumber := map[uint64][]ledger.Sender{}
	for _, entry := range h.readEntries(contract.Private) {
		if len(entry.Senders) > 0 {
			sendersByNumber[entry.BatchNumber] = append(sendersByNumber[entry.BatchNumber], entry.Senders...)
		}
	}
	require.Equal(t, map[uint64][]ledger.Sender{
		2: {{Credential: "gate", TransactionCount: 1}}, 3: {{Credential: "yard", TransactionCount: 1}},
	}, sendersByNumber)
}

func TestRequestListOfOtherTransactionsIsIgnored(t *testing.T) {
	h, restore := newRequestListHarness(t, consortium.RuleVersion3)
	forged := makeBatch("company0", 1, h.makeRegistration())
	forged.RequestList = h.createBatch(h.makeSharedRequest("a")).RequestList
	restore()
	require.Empty(t, h.weave(1, forged).Requests)
}

func TestBatchHasNoRequestListUnderRuleVersion2(t *testing.T) {
	h, _ := newRequestListHarness(t, consortium.RuleVersion2)
	require.Empty(t, h.createBatch(h.makeSharedRequest("a")).RequestList)
}

func TestLongestRequestIDsFitTheLimitsOfABatch(t *testing.T) {
	h, _ := newRequestListHarness(t, consortium.RuleVersion3)
	var requests [][]byte
	for index := range 4000 {
		requests = append(requests, h.makeSharedRequest(fmt.Sprintf("%128d", index)))
	}
	h.apply(requests...)
	h.apply(h.makeSharedRequest(strings.Repeat("a", 128)))
	h.apply(encodeRequest(contract.Shared, "anchor only"))
	outbox := h.applyBarrier().Outbox
	require.Len(t, outbox, 5)
	for _, batch := range outbox {
		reader := codec.NewReader(ledger.AppendBatch(nil, batch))
		decoded := ledger.ReadBatch(reader)
		require.Equal(t, batch.BatchHeader, decoded.BatchHeader)
		require.Equal(t, batch.RequestList, decoded.RequestList)
		require.Equal(t, string(batch.Body), string(decoded.Body))
		require.NoError(t, reader.Finish())
	}
}
