package replica_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func (h *harness) resolveRequest(record []byte) replica.Output {
	record = bytes.Clone(record)
	replica.MarkUnresolved(record)
	h.replica.AddUnresolvedRecords(1, record)
	return h.apply()
}

func TestHolderConditionDoesNotWaitForTheCertificateOfUnrelatedWrites(t *testing.T) {
	h := newTariffHarnesses(t, 2)[0]
	h.weave(1, makeBatch("company1", 1, h.makeRegistration()))
	operation := custody.Operation{Kind: custody.KindRegister, Container: "MSKU9070323"}
	registration := h.makeTransaction(custody.Name, operation)
	progress := h.weave(2, makeBatch("company1", 2, tariffCall, registration)).Progress
	require.EqualValues(t, 1, progress.Applied.Slot)

	dependent := encodeRequest(contract.Private, "dependent", h.makeTransaction(records.Name, records.Operation{
		HolderConditions: []records.HolderCondition{{Container: "MSKU9070323", Holder: "company1"}},
		Writes:           []records.Write{{Key: "booking"}},
	}))
	require.Empty(t, h.resolveRequest(dependent).Requests, "slot 2 has no position yet")
	for index := range 2 {
		events := h.resolveRequest(h.makeHolderPut(fmt.Sprint(index), "company1")).Requests
		require.Len(t, events, 1)
		require.True(t, events[0].Outcomes[0].IsCommitted())
	}
	events := h.certify(progress.Executed).Requests
	require.Len(t, events, 1)
	require.True(t, events[0].Outcomes[0].IsCommitted())
}

// blobContract stores a value of 1 MiB under the key in its payload.
type blobContract struct{}

func (blobContract) Name() string          { return "blob" }
func (blobContract) Scope() contract.Scope { return contract.Shared }

func (blobContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	ctx.State.Put(payload, make([]byte, 1<<20))
	return contract.Outcome{}
}

// blobReaderContract reads the row of blobContract that its payload names.
type blobReaderContract struct{}

func (blobReaderContract) Name() string          { return "reader" }
func (blobReaderContract) Scope() contract.Scope { return contract.Private }

func (blobReaderContract) ReadShared(host contract.Host, payload []byte) {
	host.GetSharedState("blob").Get(payload)
}

func (c blobReaderContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	c.ReadShared(ctx.Host, payload)
	return contract.Outcome{}
}

func TestRequestWithTooManySharedRowsRunsNoTransaction(t *testing.T) {
	h := newHarness(t, blobContract{}, blobReaderContract{})
	h.applyBarrier()
	h.apply(replica.EncodeActivationRecord(replica.Rules{Contracts: map[string]int{"reader": 1}}))
	var writes, reads []ledger.Transaction
	for key := range byte(32) {
		writes = append(writes, ledger.Transaction{Contract: "blob", Payload: []byte{key}})
		reads = append(reads, ledger.Transaction{Contract: "reader", Payload: []byte{key}})
	}
	size := h.certify(h.weave(1, makeBatch("company1", 1, writes...)).Progress.Executed).Progress.PrivateSize

	output := h.resolveRequest(encodeRequest(contract.Private, "a", reads...))
	require.Equal(t, replica.PhaseOversized, output.Requests[0].Phase)
	require.Equal(t, size, output.Progress.PrivateSize)

	outcomes := h.resolveRequest(encodeRequest(contract.Private, "a", reads[:31]...)).Requests[0].Outcomes
	require.Len(t, outcomes, 31)
	for _, outcome := range outcomes {
		require.True(t, outcome.IsCommitted(), outcome.Reason)
	}
}

// stallCertificate calls RepeatLostMarkers as the driver does in over 2 s.
func (h *harness) stallCertificate() {
	for range 10 {
		_, err := h.replica.RepeatLostMarkers()
		require.NoError(h, err)
	}
}

func TestHolderConditionOnAnUncertifiedChangeCommitsDuringAnOutage(t *testing.T) {
	h := newTariffHarnesses(t, 2)[0]
	makeHandoff := func(receiver string) ledger.Transaction {
		operation := custody.Operation{Kind: custody.KindHandoff, Container: "CSQU3054383", Company: receiver}
		return h.makeTransaction(custody.Name, operation)
	}
	requireCommitted := func(expected bool, events []replica.RequestEvent) {
		t.Helper()
		require.Len(t, events, 1)
		require.Equal(t, expected, events[0].Outcomes[0].IsCommitted())
	}
	h.weave(1, makeBatch("company1", 1, h.makeRegistration()))
	h.weave(2, makeBatch("company1", 2, tariffCall, makeHandoff("company2")))
	executed := h.weave(3, makeBatch("company2", 1, makeHandoff("company3"))).Progress.Executed
	request := h.makeHolderPut("a", "company1")
	require.Empty(t, h.resolveRequest(request).Requests, "the certificate is not overdue yet")

	h.stallCertificate()
	h.replica.VisitUnresolvedMessages(func(uint64) { t.Error("the node sends no other copy while the first is held") })
	first := h.resolveRequest(request).Requests
	requireCommitted(true, first)
	firstState := first[0].RequestState
	requireCommitted(false, h.resolveRequest(h.makeHolderPut("b", "company3")).Requests)

	require.Empty(t, h.certify(executed).Requests)
	require.Equal(t, firstState, h.resolveRequest(request).Requests[0].RequestState, "a later copy does not run")
	requireCommitted(true, h.resolveRequest(h.makeHolderPut("c", "company3")).Requests)

	h.weave(4, makeBatch("company3", 1, tariffCall, makeHandoff("company1")))
	require.Empty(t, h.resolveRequest(h.makeHolderPut("d", "company1")).Requests, "each stall has its own timeout")
}

func TestRequestOnEarlierRowsIsDroppedIfTheCertificateOvertakesIt(t *testing.T) {
	h := newTariffHarnesses(t, 2)[0]
	executed := h.weave(1, makeBatch("company1", 1, tariffCall, h.makeRegistration())).Progress.Executed
	h.stallCertificate()
	request := h.makeHolderPut("a", "company1")
	replica.MarkUnresolved(request)
	h.replica.AddUnresolvedRecords(1, request)
	task := h.replica.TakeSharedTask()
	task.Execute()
	h.certify(executed)
	output, err := h.replica.FinishSharedTask(task)
	require.NoError(t, err)
	require.Len(t, output.LaneRecords, 1)
	require.Empty(t, h.apply(output.LaneRecords...).Requests)
}
