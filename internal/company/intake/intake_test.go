package intake

import (
	"bytes"
	"log/slog"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/pacing"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func newLeader() (*Intake, chan []byte) {
	entries := make(chan []byte, 100)
	intake := New(Options{Logger: slog.Default(), Propose: func(entry []byte) error {
		entries <- entry
		return nil
	}})
	intake.SetLeader(true)
	return intake, entries
}

func makeRequest(scope contract.Scope, id string, payloadBytes int) []byte {
	record, _ := replica.EncodeRequest(
		scope,
		replica.NewRequestKey(id),
		0,
		[]ledger.Transaction{{Payload: make([]byte, payloadBytes)}},
	)
	return record
}

// advanceTime moves the test's fake clock, and lets the timer's work finish.
func advanceTime(duration time.Duration) {
	time.Sleep(duration)
	synctest.Wait()
}

func TestIdleLeaderProposesAtOnceAndABusyOneGathers(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		intake, entries := newLeader()
		for range maxSmallInFlightCount {
			intake.AddRequest(1, makeRequest(contract.Private, "early", 0))
			require.Len(t, entries, 1)
			<-entries
		}
		for range maxSmallInFlightCount {
			intake.AddAgentRecord([]byte("early"))
			require.Len(t, entries, 1)
			<-entries
		}
		private, shared := makeRequest(contract.Private, "private", 0), makeRequest(contract.Shared, "shared", 0)
		intake.AddRequest(1, private)
		intake.AddRequest(1, shared)
		intake.AddAgentRecord([]byte("vote"))
		advanceTime(lossTimeout / 2)
		require.Empty(t, entries)

		intake.HandleApplied()
		advanceTime(0)
		require.True(t, bytes.HasSuffix(<-entries, private))

		for range maxSmallInFlightCount - 1 {
			intake.HandleApplied()
		}
		intake.mutex.Lock()
		intake.core.AddRequest(1, private)
		intake.mutex.Unlock()
		intake.HandleApplied()
		advanceTime(0)
		require.True(t, bytes.HasSuffix(<-entries, bytes.Join([][]byte{[]byte("vote"), shared, private}, nil)))
	})
}

func TestAgentRecordIsNotPacedAndTakesTheDueRequestsAlong(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		intake, entries := newLeader()
		intake.core.GetQueueing = func() pacing.Queueing { return pacing.Queueing{Disk: 3 * time.Millisecond} }
		addAgentRecord := func() string {
			intake.AddAgentRecord([]byte("record"))
			require.Len(t, entries, 1)
			return string(<-entries)
		}
		for range 2 * burstCount {
			addAgentRecord()
		}
		intake.AddRequest(1, makeRequest(contract.Shared, "handoff", 0))
		intake.AddRequest(2, makeRequest(contract.Private, "booking", 0))
		require.Empty(t, entries)
		entry := addAgentRecord()
		require.Contains(t, entry, "handoff")
		require.Contains(t, entry, "booking")
	})
}

func TestLostEntriesDoNotBlockLaterOnes(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		intake, entries := newLeader()
		for range maxSmallInFlightCount + 1 {
			intake.AddRequest(1, makeRequest(contract.Private, "id", 0))
		}
		advanceTime(lossTimeout)
		require.Len(t, entries, maxSmallInFlightCount+1)
	})
}

func TestQueueIsBoundedAndEndsWithTheTerm(t *testing.T) {
	// A pooled Zstandard encoder has a channel of this test's bubble. Two collections empty every sync.Pool.
	defer runtime.GC()
	defer runtime.GC()
	virtualtime.RunTest(t, func(t *testing.T) {
		intake, entries := newLeader()
		record := makeRequest(contract.Private, "id", maxClassBytes)
		for count := 0; intake.AddRequest(1, record); count++ {
			require.LessOrEqual(t, count, admission.QueuedBytes.Max/maxClassBytes+maxInFlightCount)
			advanceTime(8 * time.Millisecond)
		}
		intake.SetLeader(false)
		require.False(t, intake.AddRequest(1, record))
		advanceTime(2 * lossTimeout)
		require.Len(t, entries, maxInFlightCount)
	})
}

func TestMinIntervalDelaysAnEntryAfterABurst(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		intake, entries := newLeader()
		intake.core.MinInterval = 5 * time.Millisecond
		for range burstCount + 1 {
			intake.AddRequest(1, makeRequest(contract.Private, "id", 0))
			intake.HandleApplied()
		}
		advanceTime(4 * time.Millisecond)
		require.Len(t, entries, burstCount)
		advanceTime(time.Millisecond)
		require.Len(t, entries, burstCount+1)
	})
}

func TestMinBatchIntervalDelaysOnlySharedRequests(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const interval = 100 * time.Millisecond
		intake, entries := newLeader()
		intake.SetMinBatchInterval(interval)
		intake.AddRequest(1, makeRequest(contract.Shared, "first", 0))
		<-entries
		intake.HandleApplied()

		advanceTime(interval / 2)
		private, shared := makeRequest(contract.Private, "private", 0), makeRequest(contract.Shared, "second", 0)
		intake.AddRequest(1, shared)
		intake.AddRequest(1, private)
		intake.AddAgentRecord([]byte("vote"))
		for range 2 {
			require.False(t, bytes.Contains(<-entries, shared))
			intake.HandleApplied()
		}
		advanceTime(interval/2 - 1)
		require.Empty(t, entries)
		advanceTime(1)
		require.Len(t, entries, 1)
		require.True(t, bytes.HasSuffix(<-entries, shared))
	})
}
