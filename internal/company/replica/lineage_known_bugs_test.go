package replica_test

import (
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// The clock shows the same time in every history. The nonces are tried in turn, until one draws a lost version.
func TestLostVersionIsRejectedAfterTheClockWasSetBack(t *testing.T) {
	h := newLineageHarness(t)
	h.putBooking()
	h.flush()
	backup := h.fs.CrashClone(h.survival)
	h.startTerm(time.Second)
	isLost := map[uint64]bool{}
	for range 1000 {
		_, version := h.putBooking()
		isLost[version] = true
	}
	isAccepted := false
	for attempt := 0; attempt < 200 && !isAccepted; attempt++ {
		h.fs = backup
		require.NoError(t, h.crash())
		h.startTerm(0)
		_, version := h.putBooking()
		isAccepted = isLost[version] && h.putBookingIfVersion(version).IsCommitted()
	}
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.False(t, isAccepted) })
}

func TestRefusalOfALostGenerationNamesAPositionThatItsHistoryHad(t *testing.T) {
	h := newLineageHarness(t)
	common, _ := h.putBooking()
	h.flush()
	olderBackup := h.fs.CrashClone(h.survival)
	for range 10 {
		h.putBooking()
	}
	h.flush()
	newerBackup := h.fs.CrashClone(h.survival)
	h.fs = olderBackup
	h.restoreLastFlush(0)
	lost, _ := h.putBooking()
	h.fs = newerBackup
	h.restoreLastFlush(0)

	match := regexp.MustCompile(`the last common position is (\S+)`).FindStringSubmatch(h.resolvePosition(lost).Error())
	named, err := ledger.ParsePosition(match[1])
	require.NoError(t, err)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.LessOrEqual(t, named.Index, common.Index) })
}

// A recovery was planned under a clock that was ahead, and was then superseded by another from the same epoch.
func TestSharedPositionThatWasLostUnderAClockAheadIsRefused(t *testing.T) {
	config := &consortium.Config{Version: consortium.RuleVersion4}
	lost := ledger.Position{Generation: config.ComputeRecoveryID(lineageTestTime.Add(time.Hour), 1), Index: 12}
	config.Recoveries = []consortium.Recovery{{Epoch: 1, Index: 10, ID: config.ComputeRecoveryID(lineageTestTime, 2)}}
	err := ledger.CheckSharedPosition(config, 20, lost)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Error(t, err) })
}
