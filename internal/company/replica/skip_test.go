package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// wholeChain is a chain.Prefix that has every entry.
type wholeChain struct{ *chain.Chain }

func (c wholeChain) GetChain(*chain.Gap) *chain.Chain { return c.Chain }

func (c wholeChain) FetchRange(context.Context, *chain.Gap, uint64) (chain.Range, error) {
	return chain.Range{}, chain.ErrOutOfRange
}

// skipScenario has a replica that stops weaving, with a pending request and a stored vote, and a source that goes on.
type skipScenario struct {
	*harness
	source *harness
	whole  wholeChain
	// snapshots holds those of each replica, by slot.
	snapshots map[*harness]map[uint64][]byte
	record    replica.SkipRecord
	pending   sharedlane.OwnBatch
}

// newSkipScenario ends epoch 0 in slot 2, and takes the snapshot after slot 3.
func newSkipScenario(t *testing.T, wovenSlot uint64) *skipScenario {
	s := &skipScenario{harness: newHarness(t, commitment.Contract{}), source: newHarness(t, commitment.Contract{})}
	s.source.consortium, s.source.stamp = s.consortium, s.stamp
	s.snapshots = map[*harness]map[uint64][]byte{s.harness: {}, s.source: {}}
	for h, snapshots := range s.snapshots {
		h.handleCapture = func(capture *sharedlane.Capture) {
			defer capture.Close()
			if capture.Point.Kind == commitment.KindSnapshot {
				var encoded bytes.Buffer
				require.NoError(t, capture.WriteSnapshot(&encoded))
				snapshots[capture.Position.Checkpoint.Slot] = encoded.Bytes()
			}
			if capture.Position.Checkpoint.Slot == 3 {
				s.record.Claim.Point, s.record.Position = capture.Point, capture.Position
			}
		}
	}
	require.NoError(t, s.source.crash())
	require.NoError(t, s.source.replica.UseStorage(func(opened *storage.Storage) error {
		s.whole.Chain = opened.Shared
		return nil
	}))
	s.sharedPrefix = s.whole
	require.NoError(t, s.crash())

	added, _ := consortiumtest.NewMember("added")
	approval := s.makeTransaction(governance.Name, governance.Operation{
		Kind: governance.KindPropose, Change: governance.Change{AddNonVoting: []consortium.Member{added}},
	})
	registration := s.makeTransaction(custody.Name,
		custody.Operation{Kind: custody.KindRegister, Container: "MSKU9070323"})
	for _, h := range []*harness{s.harness, s.source} {
		h.applyBarrier()
		h.weave(1, makeBatch("company1", 1, approval, registration))
		if h == s.source || wovenSlot == 2 {
			h.certify(h.weave(2, makeBatch("company2", 1, approval), makeBatch("company3", 1, approval)).Progress.Applied)
			h.epoch++
		}
	}
	s.apply(s.makeNextRecord(agentlog.Record{Writes: []global.Write{{Slot: 9, Value: []byte("vote")}}}))
	own := findEvent[agentlog.BatchCreated](t, s.apply(encodeRequest(contract.Shared, "id", s.makeRegistration()))).Batch
	s.source.stamp.Time = s.stamp.Time.Add(time.Hour)
	handoff := custody.Operation{Kind: custody.KindHandoff, Container: "MSKU9070323", Company: "company2"}
	end := s.source.weave(3, makeBatch("company1", 2, s.makeTransaction(custody.Name, handoff)), own).Progress
	s.pending = sharedlane.OwnBatch{
		Number: own.Number, ContentDigest: sharedlane.ComputeContentDigest(&own), FirstIndex: end.Applied.Size - 1,
	}
	s.record.WovenSlot, s.record.WovenSize = wovenSlot, s.getProgress().Applied.Size
	s.record.EpochCertificates = end.EpochCertificates
	require.Equal(t, end.Applied, s.record.Position.Checkpoint)
	return s
}

// loadSnapshot performs up to maxStepCount steps, and returns the events of requests.
func (s *skipScenario) loadSnapshot(maxStepCount int) (events []replica.RequestEvent) {
	snapshot, err := sharedlane.NewSnapshotReader(bytes.NewReader(s.snapshots[s.source][3]))
	require.NoError(s, err)
	load, hasRows := &replica.SnapshotLoad{Snapshot: snapshot}, false
	next := chain.Range{Start: s.getProgress().Executed.Size, Entries: make([][]byte, 1)}
	step := func(loader *sharedlane.SnapshotLoader) {
		if !hasRows {
			hasRows, err = loader.LoadRows()
			require.NoError(s, err)
			return
		}
		next.Entries[0], _ = s.whole.Get(s.Context(), next.Start)
		next.Proof, _ = s.whole.ProveRange(s.Context(), next.Start, next.Start+1, s.record.Claim.Size)
		if next.Start+1 < s.getProgress().Skip.KeptSize {
			require.NoError(s, loader.AppendRange(next))
		} else {
			require.NoError(s, loader.Finish(next))
		}
		next.Start++
	}
	for ; maxStepCount > 0 && new(s.getProgress()).IsAwaitingSnapshot(); maxStepCount-- {
		require.ErrorIs(s, s.replica.Query(s.Context(), func(query *replica.Query) error {
			_, err := commitment.GetCertified(query.GetState(commitment.Name), commitment.KindTable)
			return err
		}), replica.ErrSharedLanePaused)
		task, err := s.replica.TakeLoadTask(load, step)
		require.NoError(s, err)
		task.Execute()
		output, err := s.replica.FinishSharedTask(task)
		require.NoError(s, err)
		events = append(events, output.Requests...)
	}
	return events
}

func TestSkipSurvivesACrashAfterEachStep(t *testing.T) {
	for stepCount, isLoaded := 0, false; !isLoaded; stepCount++ {
		for _, flushesFirst := range []bool{false, true} {
			s := newSkipScenario(t, 1)
			s.apply(s.record.Encode())
			s.epoch, s.stamp = 1, s.source.stamp
			s.stamp.Time = s.stamp.Time.Add(time.Hour)
			s.source.stamp = s.stamp
			s.weave(4, makeBatch("company1", 3))
			s.source.weave(4, makeBatch("company1", 3))
			s.loadSnapshot(stepCount)
			isLoaded = s.getProgress().SharedPause == nil
			require.True(t, s.apply(s.makePut("private", "value")).Requests[0].Outcomes[0].IsCommitted())
			if flushesFirst {
				s.flush()
			}
			digest := s.replica.GetStateDigest()
			s.crashAndReplay()
			require.Equal(t, digest, s.replica.GetStateDigest())

			s.loadSnapshot(1000)
			progress := s.apply(replica.EncodeSettlementRecord(s.pending, nil)).Progress
			require.Equal(t, s.source.getProgress().Applied, progress.Applied)
			require.Zero(t, progress.OutboxBatchCount)
			require.NotEmpty(t, s.snapshots[s.source][4])
			require.Equal(t, s.snapshots[s.source][4], s.snapshots[s.harness][4])
		}
	}
}

func TestSkipKeepsTheVotesOfItsEpochAndSettlesARequestOnce(t *testing.T) {
	for wovenSlot, expectedVoteCount := range map[uint64]int{1: 0, 2: 1} {
		t.Run(fmt.Sprint("wovenSlot=", wovenSlot), func(t *testing.T) {
			s := newSkipScenario(t, wovenSlot)
			outdated := s.record
			outdated.WovenSlot--
			require.Nil(t, s.apply(outdated.Encode()).Progress.Skip)
			output := s.apply(s.record.Encode(), s.record.Encode())
			require.Equal(t, []agentlog.Event{agentlog.SlotsSkipped{}}, output.Agent)
			require.Equal(t, s.pending.Number, output.Progress.UnsettledBatch)
			require.Empty(t, output.Progress.UnknownBatches)

			settlement := replica.EncodeSettlementRecord(s.pending, s.consortium.Config.Members[0].SigningKey)
			output = s.apply(settlement, settlement)
			require.Empty(t, output.Requests, "the outcome is unreadable until the lane has loaded the snapshot")
			require.Empty(t, output.Progress.UnknownBatches)
			events := s.loadSnapshot(1000)
			require.Len(t, events, 1)
			require.Equal(t, s.pending.FirstIndex, events[0].FirstIndex)
			barrier := s.applyBarrier()
			require.Len(t, barrier.Writes, expectedVoteCount)
			require.Empty(t, barrier.Outbox)
		})
	}
}
