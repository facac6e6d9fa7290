package replica_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// lineageTestTime is fixed, so that the random parts of generations and versions depend only on the nonces.
var lineageTestTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func newLineageHarness(t *testing.T, customContracts ...contract.Contract) *harness {
	h := newHarness(t, customContracts...)
	h.stamp.Time, h.stamp.Nonce = lineageTestTime, 1
	return h
}

// startTerm gives the later log entries a new nonce, and moves the wall clock by clockStep.
func (h *harness) startTerm(clockStep time.Duration) {
	h.stamp.Nonce, h.stamp.Sequence, h.stamp.Time = h.stamp.Nonce+1, 0, h.stamp.Time.Add(clockStep)
}

func (h *harness) restoreLastFlush(minGeneration uint64) {
	require.NoError(h, h.crash())
	require.NoError(h, h.replica.ActivateLatestRules())
	h.startTerm(time.Second)
	seed := replica.LineageSeed{Nonce: h.stamp.Nonce, Time: h.stamp.Time, MinGeneration: minGeneration}
	require.NoError(h, h.replica.StartGeneration(uint64(len(h.log)), seed))
	h.startTerm(time.Second)
}

func (h *harness) executeOperation(operation records.Operation) ledger.Outcome {
	request := encodeRequest(contract.Private, fmt.Sprint(len(h.log)), h.makeTransaction(records.Name, operation))
	return h.apply(request).Requests[0].Outcomes[0]
}

func (h *harness) putBookingIfVersion(version uint64) ledger.Outcome {
	return h.executeOperation(records.Operation{
		Writes:            []records.Write{{Key: "booking", Value: []byte("1")}},
		VersionConditions: []records.VersionCondition{{Key: "booking", Version: version}},
	})
}

// putBooking requires that the outcome, a point read and a list agree on the version.
func (h *harness) putBooking() (position ledger.Position, version uint64) {
	output := h.apply(h.makePut(fmt.Sprint(len(h.log)), "1"))
	event := output.Requests[0]
	version = records.GetWrittenVersion(output.Progress.Lineages, event.FirstIndex, event.Outcomes[0].Output)
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) error {
		record, err := query.GetRecord("booking")
		require.NoError(h, err)
		require.Equal(h, [2]uint64{version, event.FirstIndex}, [2]uint64{record.Version, record.Index})
		page, _, err := query.NewRecordLister().ListRecords("", "", 1)
		require.Equal(h, []records.Record{record}, page)
		return err
	}))
	return output.Progress.GetPosition(contract.Private, event.FirstIndex), version
}

func (h *harness) resolvePosition(position ledger.Position) error {
	_, err := new(h.getProgress()).ResolvePosition(position)
	return err
}

func TestNewNonceOrSequenceGapOpensALineage(t *testing.T) {
	h := newLineageHarness(t)
	first, firstVersion := h.putBooking()
	h.flush()
	h.crashAndReplay()
	second, secondVersion := h.putBooking()
	require.Equal(t, first.Generation, second.Generation)
	require.Equal(t, firstVersion+1, secondVersion)

	previous, previousVersion := second, secondVersion
	for _, interruptSequence := range []func(){
		func() { h.stamp.Sequence++ }, func() { h.stamp.Sequence-- }, func() { h.stamp.Nonce++ },
		func() { h.startTerm(-time.Hour) },
	} {
		interruptSequence()
		position, version := h.putBooking()
		require.Greater(t, position.Generation, previous.Generation)
		require.Greater(t, version, previousVersion)
		previous, previousVersion = position, version
	}
	require.NoError(t, h.resolvePosition(first))
	h.requireAuditPasses()
}

func TestLostPositionAndVersionAreRefusedWithTheLastCommonPosition(t *testing.T) {
	for name, loseWrites := range map[string]func(*harness){
		"rollback": func(h *harness) {
			require.NoError(h, h.crash())
			h.startTerm(20 * time.Millisecond)
		},
		"restore": func(h *harness) { h.restoreLastFlush(0) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newLineageHarness(t)
			common, commonVersion := h.putBooking()
			h.flush()
			lost, lostVersion := h.putBooking()
			h.startTerm(20 * time.Millisecond)
			unknown, unknownVersion := h.putBooking()

			loseWrites(h)
			require.True(t, h.putBookingIfVersion(commonVersion).IsCommitted())
			for range 4 {
				_, version := h.putBooking()
				require.Greater(t, version, unknownVersion)
				for position, version := range map[ledger.Position]uint64{lost: lostVersion, unknown: unknownVersion} {
					expectedText := "the last common position is " + common.String()
					require.ErrorIs(t, h.resolvePosition(position), ledger.ErrLost)
					require.ErrorContains(t, h.resolvePosition(position), expectedText)
					require.Contains(t, h.putBookingIfVersion(version).Reason, expectedText)
				}
				h.startTerm(time.Second)
			}
			require.NoError(t, h.resolvePosition(common))
			// The common position precedes the lost one.
			unknown.Index, common.Index = common.Index, common.Index-1
			require.ErrorContains(t, h.resolvePosition(unknown), "the last common position is "+common.String())

			common.Index++
			if lost.Generation = 1; name == "restore" {
				require.ErrorContains(t, h.resolvePosition(lost), "the last common position is "+common.String())
			} else {
				require.NoError(t, h.resolvePosition(lost))
			}
			lost.Generation = ledger.AnyGeneration
			require.NoError(t, h.resolvePosition(lost))
			h.requireAuditPasses()
		})
	}
}

func TestRefusalAfterANewerBackupCallsOnlyAnExactPositionCommon(t *testing.T) {
	h := newLineageHarness(t)
	common, _ := h.putBooking()
	h.flush()
	olderBackup := h.fs.CrashClone(h.survival)
	for range 10 {
		h.putBooking()
	}
	h.flush()
	newerBackup := h.fs.CrashClone(h.survival)
	afterBackups, _ := h.putBooking()
	h.fs = olderBackup
	h.restoreLastFlush(0)
	unknown, _ := h.putBooking()
	h.fs = newerBackup
	h.restoreLastFlush(0)

	require.ErrorContains(t, h.resolvePosition(unknown), "or earlier, so resume after your last stored position")
	require.NoError(t, h.resolvePosition(common))
	backupEnd := afterBackups
	backupEnd.Index--
	require.Regexp(t, "the last common position is "+backupEnd.String()+"$", h.resolvePosition(afterBackups))
}

func TestNumberedGenerationsKeepTheirPositionsAndVersions(t *testing.T) {
	h := newHarness(t)
	first, _ := h.putBooking()
	require.NoError(t, h.replica.StartGeneration(uint64(len(h.log)), replica.LineageSeed{}))
	second, version := h.putBooking()
	require.Equal(t, "company0:2 company0.2:4", fmt.Sprint(first, second))
	require.Equal(t, ledger.GenerationStride+second.Index, version)
	h.flush()

	increment := records.Operation{Increments: []records.Increment{{Key: "booking", By: 1, Max: math.MaxInt64}}}
	h.startTerm(0)
	require.Equal(t, []int64{2}, records.ListNumbers(h.executeOperation(increment).Output))
	require.NoError(t, h.crash())
	require.True(t, h.putBookingIfVersion(version).IsCommitted())
	_, laterVersion := h.putBooking()
	require.Greater(t, laterVersion, version)
	require.Equal(t, []int64{2}, records.ListNumbers(h.executeOperation(increment).Output))
	require.True(t, h.putBookingIfVersion(laterVersion+1).IsCommitted())
	require.NoError(t, h.resolvePosition(first))
	require.NoError(t, h.resolvePosition(second))
	h.requireAuditPasses()
}

func TestVersionsGrowAndStayExactWithAnyClockAndRestoreCount(t *testing.T) {
	for year, minGeneration := range map[int]uint64{1970: 3, 2030: 1, 2031: 10_000, 9998: 1, 9999: 90} {
		h := newLineageHarness(t)
		h.stamp.Time = time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)
		var previousVersion uint64
		for range 100 {
			h.restoreLastFlush(minGeneration)
			position, version := h.putBooking()
			require.Greater(t, version, max(previousVersion, (min(minGeneration, 90)-1)*ledger.GenerationStride))
			require.Less(t, version, uint64(1<<53))
			parsed, err := ledger.ParsePosition(position.String())
			require.NoError(t, err)
			require.Equal(t, position, parsed)
			previousVersion = version
			h.flush()
		}
	}
}

func TestRestoreWithALowerGenerationLowersNoVersion(t *testing.T) {
	h := newLineageHarness(t)
	_, previousVersion := h.putBooking()
	h.flush()
	backup := h.fs.CrashClone(h.survival)
	for _, minGeneration := range []uint64{500, 3, 0} {
		h.fs = backup
		h.restoreLastFlush(minGeneration)
		_, version := h.putBooking()
		require.Greater(t, version, previousVersion)
		previousVersion = version
	}
}

func TestBarePositionIsRefusedAfterARollbackToAnEarlierRelease(t *testing.T) {
	h := newHarness(t)
	h.flush()
	lost, _ := h.putBooking()
	require.NoError(t, h.crash())
	h.startTerm(0)
	h.putBooking()
	err := h.resolvePosition(lost)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.ErrorIs(t, err, ledger.ErrLost) })
}

// Each history applies a random subsequence of the same proposals, which covers all that an engine or a rollback can
// do to a log. A barrier and a weave append no entry, but decide whether a later marker does.
func TestEqualPositionsImplyEqualPrefixes(t *testing.T) {
	leader := newLineageHarness(t)
	var proposals [][]byte
	for slot := range uint64(3) {
		start := len(leader.log)
		leader.apply(leader.makePut(fmt.Sprint("before", slot), "1"))
		leader.applyBarrier()
		_, err := leader.tryApply(leader.makeWeave(slot + 1))
		require.NoError(t, err)
		leader.startTerm(0)
		leader.apply(leader.makePut(fmt.Sprint("after", slot), "2"))
		proposals = append(proposals, leader.log[start:]...)
	}
	roots := map[ledger.Position]ledger.Hash{}
	for seed := range uint64(200) {
		h, random := newHarness(t), rand.New(rand.NewPCG(seed, 0))
		for index, data := range proposals {
			if random.IntN(6) > 0 {
				_, err := h.replica.Apply(uint64(index+1), data)
				require.NoError(t, err, "seed %d", seed)
			}
		}
		require.NoError(t, h.replica.Query(t.Context(), func(query *replica.Query) error {
			chain, size, err := query.GetChain(contract.Private, math.MaxUint64)
			for index := range size {
				root, err := chain.GetRootAt(t.Context(), index+1)
				require.NoError(t, err)
				position := query.GetPrivatePosition(index)
				if known, isKnown := roots[position]; isKnown {
					require.Equal(t, known, ledger.Hash(root), "seed %d, position %s", seed, position)
				}
				roots[position] = root
			}
			return err
		}))
	}
}
