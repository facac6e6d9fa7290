package replica_test

import (
	"strconv"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// createBackup returns a function that restores the present state.
func (h *harness) createBackup() (restore func()) {
	h.flush()
	backup := h.fs.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		h.fs = backup
		require.NoError(h, h.crash())
		require.NoError(h, h.replica.StartGeneration(uint64(len(h.log)), replica.NewLineageSeed(0)))
		h.applyBarrier()
	}
}

func TestDeferralAfterAFinalRefusalIsDropped(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	registration := h.makeRegistration()
	h.apply(encodeRefusal("row", true, registration), encodeDeferred("row", registration))
	output := h.apply(encodeDeferred("entry", registration), encodeRefusal("entry", true, registration),
		encodeDeferred("entry", registration))
	require.Empty(t, h.listDeferredRequests())
	h.weave(1, findEvent[agentlog.BatchCreated](t, output).Batch)
	h.advanceTime(3 * requestWindow)
	h.apply(encodeDeferred("row", registration), encodeDeferred("entry", registration))
	require.Empty(t, h.listDeferredRequests())
	h.apply(encodeDeferred("other", registration))
	require.Len(t, h.listDeferredRequests(), 1)
}

func TestRequestListMarksRefusalsOnlyAfterItsRequests(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	registration, restore := h.makeRegistration(), h.createBackup()
	const requestCount = 200
	var records [][]byte
	for index := range requestCount {
		if id := strconv.Itoa(index); index%3 == 0 {
			records = append(records, encodeDeferred(id, registration), encodeRefusal(id, true, registration))
		} else {
			records = append(records, h.makeSharedRequest(id))
		}
	}
	lost := h.createBatch(records...)

	// Release 0.4.0 reads a key, a digest and two counts for each request, up to the first zero byte.
	reader := codec.NewReader(
		ledger.NewSecret([32]byte{1}).DecryptRequestList(sharedlane.ComputeContentDigest(&lost), lost.RequestList))
	listedCount := 0
	for ; reader.Len() > 0 && reader.GetUnread()[0] != 0; listedCount++ {
		reader.ReadString()
		reader.ReadInto(make([]byte, len(replica.RequestDigest{})))
		require.EqualValues(t, 1, reader.ReadUint())
		require.Zero(t, reader.ReadUint(), "the count of linked writes")
	}
	require.Equal(t, requestCount, listedCount)

	restore()
	h.weave(1, lost)
	for index := range requestCount {
		require.Equal(t, index%3 == 0, h.findRefusal(strconv.Itoa(index)) != nil, index)
	}
}

func TestRefusalThatReplacedNoDeferredRequestSurvivesARestore(t *testing.T) {
	h := newDeferringHarness(t, consortium.RuleVersion4)
	restore := h.createBackup()
	h.apply(encodeRefusal("a", true, h.makeRegistration()))
	h.requireRefused("a")
	lost := h.createBatch(h.makeSharedRequest("later"))
	restore()
	h.weave(1, lost)
	resent := h.apply(h.makeSharedRequest("a")).Requests[0]
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, replica.PhaseRefused, resent.Phase) })
}
