package node

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/join"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	skipRetryInterval = 2 * time.Second
	// A proposed record is awaited for recordTimeout, since it can be lost.
	recordTimeout      = 2 * time.Second
	recordPollInterval = 2 * time.Millisecond
	// downloadRetentionTime is how long a loaded snapshot stays for the company's other nodes after its last read.
	downloadRetentionTime = 5 * time.Minute
)

// skipper moves a company that is far behind to a certified snapshot (journal/skipping-to-a-snapshot.md). The leader
// downloads the snapshot and commits a replica.SkipRecord. Each node then loads it while private writes go on.
type skipper struct {
	*node
	files     *attest.SnapshotFiles
	startTime time.Time
	// replayLimit is the result of agent.Options.GetReplayLimit.
	replayLimit atomic.Uint64
}

// runSkips runs until the node stops.
func (s *skipper) runSkips() error {
	lastFailure := ""
	for interval := time.Duration(0); timing.Sleep(s.ctx, interval); {
		interval = supervisionInterval
		err := s.advanceSkip()
		if errors.Is(err, errCopyReady) {
			return err
		}
		if err == nil || s.ctx.Err() != nil {
			continue
		}
		interval = skipRetryInterval
		if err.Error() != lastFailure && !errors.Is(err, errNoSnapshotAhead) {
			lastFailure = err.Error()
			s.logger.Warn("catching up from a snapshot failed; retrying", "error", err)
		}
	}
	return nil
}

func (s *skipper) advanceSkip() error {
	progress, minCount := s.service.GetProgress(), s.config.Storage.GetMinSkippedEntries()
	if progress.IsAwaitingSnapshot() {
		err := s.loadSnapshot(progress.Skip)
		if err == nil || errors.Is(err, errCopyReady) || s.agent.Load() == nil || s.skipToSnapshot(1) != nil {
			return err
		}
		return nil // A later snapshot replaces the one that nobody has any more.
	}
	if s.isFarBehind(minCount) {
		return s.skipToSnapshot(minCount)
	}
	s.replayLimit.Store(minCount)
	if time.Since(s.startTime) < downloadRetentionTime {
		return nil // The node may yet apply a skip again, or resume a download.
	}
	return s.files.RemoveIdleSnapshots(downloadRetentionTime)
}

// isFarBehind reports whether this node leads, and may lack minCount entries. The agent counts only those of its epoch.
func (s *skipper) isFarBehind(minCount uint64) bool {
	runner := s.agent.Load()
	if runner == nil {
		return false
	}
	status, aheadCount := runner.GetStatus(), 0
	for _, company := range status.Companies {
		if company.AppliedSlot > status.CertifiedSlot+agent.Window {
			aheadCount++
		}
	}
	return status.MissingEntryCount >= minCount || aheadCount > s.service.GetProgress().Keyring.Config.FaultCount
}

var errNoSnapshotAhead = errors.New("no certified snapshot is far enough ahead")

// getLastCheckpoint returns that of the last slot that is marked or executed.
func getLastCheckpoint(progress *replica.Progress) ledger.Checkpoint {
	if progress.Executed.Slot > progress.Applied.Slot {
		return progress.Executed
	}
	return progress.Applied
}

// skipToSnapshot commits a skip of at least minCount entries. The replay pauses during the download, whose bandwidth
// it would share.
func (s *skipper) skipToSnapshot(minCount uint64) error {
	defer s.replayLimit.Store(math.MaxUint64)
	ctx, cancel := s.newLeadershipContext()
	defer cancel()
	offer := s.findOffer(ctx, minCount)
	if offer == nil {
		return errNoSnapshotAhead
	}
	s.replayLimit.Store(0)
	s.logger.Info("downloading a certified snapshot", "shared_size", offer.Claim.Size, "bytes", offer.Claim.Count)
	download, err := join.DownloadSnapshot(ctx, s.newMemberSources(), s.files, offer.Claim)
	if err != nil {
		return err
	}
	defer download.Close()
	position := download.State.Position
	entries := s.newSkippedEntries(position.Checkpoint)
	defer entries.Close()
	isSkipped := func(progress *replica.Progress) bool { return progress.Applied.Slot >= position.Checkpoint.Slot }
	for progress := s.service.GetProgress(); !isSkipped(progress); progress = s.service.GetProgress() {
		woven := getLastCheckpoint(progress)
		if progress.IsAwaitingSnapshot() {
			woven.Slot = progress.WovenSlot // This node cannot execute what an earlier leader has woven.
		}
		record, err := entries.BuildSkipRecord(ctx, woven, offer, position)
		if err != nil {
			return err
		}
		s.proposeAndWait(ctx, record, isSkipped)
	}
	return nil
}

// findOffer returns nil if the company must replay.
func (s *skipper) findOffer(ctx context.Context, minCount uint64) *join.Offer {
	progress := s.service.GetProgress()
	if !progress.Rules.AllowsSkips() || progress.SharedPause != nil && !progress.IsAwaitingSnapshot() {
		return nil
	}
	downloader := join.Downloader{Sources: s.newMemberSources(), Genesis: s.genesis, Known: progress.Keyring.Config}
	if contacts, _ := s.readContacts(); contacts != nil && contacts.Epoch > downloader.Known.Epoch {
		downloader.Known = contacts
	}
	offer, err := downloader.FindOffer(ctx)
	if err != nil || offer.Claim.Size < getLastCheckpoint(s.service.GetProgress()).Size+minCount {
		s.logger.Debug(errNoSnapshotAhead.Error(), "error", err)
		return nil
	}
	return offer
}

// newLeadershipContext returns a context that ends soon after this node's current agent has stopped.
func (s *skipper) newLeadershipContext() (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(s.ctx)
	runner := s.agent.Load()
	go func() {
		defer cancel()
		for isLeading := runner != nil; isLeading && timing.Sleep(ctx, supervisionInterval); {
			isLeading = s.agent.Load() == runner
		}
	}()
	return ctx, cancel
}

func (s *skipper) newSkippedEntries(target ledger.Checkpoint) *join.SkippedEntries {
	return join.NewSkippedEntries(s.newMemberSources(), s.config.Company, s.genesis, target)
}

// proposeAndWait returns once isApplied is true, or after recordTimeout.
func (s *skipper) proposeAndWait(ctx context.Context, record []byte, isApplied func(*replica.Progress) bool) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	s.intake.AddLaneRecords([][]byte{record})
	for isWaiting := true; isWaiting; {
		isWaiting = timing.Sleep(ctx, recordPollInterval) && !isApplied(s.service.GetProgress())
	}
}

// runSettlements finds the outcomes of the company's requests in skipped slots, until the node stops.
func (s *skipper) runSettlements() error {
	for timing.Sleep(s.ctx, supervisionInterval) {
		progress := s.service.GetProgress()
		if progress.UnsettledBatch == 0 || s.agent.Load() == nil {
			continue
		}
		if err := s.settleBatches(progress.Skip); err != nil && timing.Sleep(s.ctx, skipRetryInterval) {
			s.logger.Warn("finding the company's requests in the skipped entries failed; retrying", "error", err)
		}
	}
	return nil
}

func (s *skipper) settleBatches(skip *replica.Skip) error {
	ctx, cancel := s.newLeadershipContext()
	defer cancel()
	entries := s.newSkippedEntries(skip.Checkpoint)
	defer entries.Close()
	number, start := s.service.GetProgress().UnsettledBatch, skip.SearchStart
	isSettled := func(progress *replica.Progress) bool {
		return progress.UnsettledBatch != number || progress.Skip != skip
	}
	for ; number != 0 && !isSettled(s.service.GetProgress()); number++ {
		location, err := entries.FindBatch(ctx, start, number)
		if err != nil {
			return err
		}
		record, err := entries.BuildSettlementRecord(ctx, location, s.service.GetProgress().EpochCertificates)
		if err != nil {
			return err
		}
		s.proposeAndWait(ctx, record, isSettled)
		start = location.HeaderIndex
	}
	return nil
}
