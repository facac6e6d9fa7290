package service_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/api/requestid"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// advanceLeaderTime commits a private write for each hour, which is the request window.
func (h *harness) advanceLeaderTime(hourCount int) {
	for range hourCount {
		h.elapsed = time.Hour
		h.leaderClockOffset += time.Hour
		h.requireCommit(requestid.New(time.Now().Add(h.leaderClockOffset)))
	}
	h.elapsed = 0
}

func (h *harness) requireCommit(id string) {
	answers := h.submit(id, h.makePut(nil), time.Hour)
	h.commit(h.takeSent()...)
	require.NoError(h, (<-answers).err)
}

func TestWrongClockOfAClientOrANodeRefusesNoNewRequest(t *testing.T) {
	h := newHarness(t)
	h.requireCommit(requestid.New(time.Now().Add(30 * 24 * time.Hour)))
	h.advanceLeaderTime(48)
	// The service's own clock is now two days behind.
	h.requireCommit(h.service.NewRequestID())
}

func TestRepetitionIsCalledSafeOnlyIfTheIDCannotBeForgotten(t *testing.T) {
	h := newHarness(t)
	oldID := h.service.NewRequestID()
	h.requireCommit(oldID)
	h.requireCommit("gate-4711")
	h.advanceLeaderTime(4)
	_, err := h.service.GetRequest(t.Context(), oldID, service.Consistency{})
	require.ErrorIs(t, err, service.ErrRequestExpired)
	_, err = h.service.GetRequest(t.Context(), "gate-4711", service.Consistency{})
	require.ErrorContains(t, err, "would then run again")
	require.NotContains(t, err.Error(), "safe")
	_, err = h.service.GetRequest(t.Context(), h.service.NewRequestID(), service.Consistency{})
	require.ErrorContains(t, err, "is safe")
}

func TestIDOfAnEmptyBatchIsForgotten(t *testing.T) {
	h := newHarness(t)
	barrier := h.commitAgentRecord(agentlog.Record{}).Agent[0].(agentlog.BarrierApplied).Barrier
	request := h.service.NewEmptyRequest()
	require.NoError(t, h.service.Submit(request, time.Hour, func(service.Response, error) {}))
	batch := h.commit(h.takeSent()...).Agent[0].(agentlog.BatchCreated).Batch
	block := global.NewBlock(1, ledger.Block{Batches: []ledger.Batch{batch}}.Encode())
	h.commitAgentRecord(agentlog.Record{Barrier: barrier, Sequence: 1, Weaves: []agentlog.Weave{{Block: block}}})
	certificate := ledger.Certificate{Checkpoint: h.executeAndMark().Progress.Applied}
	h.commitAgentRecord(agentlog.Record{Barrier: barrier, Sequence: 2, Certificates: []ledger.Certificate{certificate}})
	h.advanceLeaderTime(4)
	_, err := h.service.GetRequest(t.Context(), request.ID, service.Consistency{})
	require.ErrorIs(t, err, service.ErrRequestExpired)
}

func TestRetryOfAnEncodedPutMatchesItsRequestOfRuleVersion1(t *testing.T) {
	h := newHarness(t)
	record, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey("version 1"), 0,
		[]ledger.Transaction{h.makePut([]byte("123"))})
	entry := replica.EncodeLogEntry(replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}, [][]byte{record})
	entry[0] = 1
	h.index++
	output, err := h.replica.Apply(h.index, entry)
	require.NoError(t, err)
	h.service.HandleApplied(output)
	submit := func(id, value string, encoding records.Encoding) error {
		write := records.Write{Key: "booking", Value: []byte(value), Encoding: encoding}
		payload, err := records.Operation{Writes: []records.Write{write}}.Encode()
		require.NoError(t, err)
		answers := h.submit(id, ledger.Transaction{Contract: records.Name, Payload: payload}, time.Hour)
		h.commit(h.takeSent()...)
		return (<-answers).err
	}
	require.NoError(t, submit("version 1", "123", records.EncodingText))
	require.ErrorIs(t, submit("version 1", "124", records.EncodingText), service.ErrRequestConflict)
	require.NoError(t, submit("version 2", "123", records.EncodingAutomatic))
	require.ErrorIs(t, submit("version 2", "123", records.EncodingText), service.ErrRequestConflict)
}

func TestFreshIDIsAcceptedAfterClocksWereAheadForManyWindows(t *testing.T) {
	const window, offset = time.Hour, 2 * time.Hour
	h := newHarness(t)
	submitPut := func(idTime time.Time) answer {
		answers := h.submit(requestid.New(idTime), h.makePut(nil), time.Hour)
		h.commit(h.takeSent()...)
		return <-answers
	}
	getClock := func() time.Time { return time.Now().Add(h.leaderClockOffset) }
	advanceClock := func(quarterCount int) {
		for range quarterCount {
			h.elapsed, h.leaderClockOffset = window/4, h.leaderClockOffset+window/4
			h.commit()
		}
		h.elapsed = 0
	}
	h.commit()
	h.leaderClockOffset = offset
	for range 41 {
		require.NoError(t, submitPut(getClock()).err)
		advanceClock(4)
	}
	advanceClock(1)
	h.leaderClockOffset -= offset
	var expired service.ExpiredError
	fresh := submitPut(getClock())
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, fresh.err) })
	require.ErrorAs(t, fresh.err, &expired)
	require.Len(t, submitPut(time.UnixMilli(expired.MinIDTime)).Outcomes, 1)
}
