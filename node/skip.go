package node

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
)

const (
	skipRetryInterval = 2 * time.Second
	// skipRecordTimeout bounds each wait for the company log, which can lose a proposed record.
	skipRecordTimeout = 2 * time.Second
	skipAttemptCount  = 10
	skipPollInterval  = 2 * time.Millisecond
	// downloadRetentionTime is how long a downloaded snapshot stays for the company's other nodes.
	downloadRetentionTime = time.Hour
)

// skipper moves a company that is far behind to a certified snapshot, which saves hours of replay after an absence of
// days. The leader commits a replica.Skip, and each node then loads the snapshot while private writes go on.
// See journal/skipping-to-a-snapshot.md.
type skipper struct {
	*node
	files *attest.SnapshotFiles
	// The agent pauses its replay if it lacks at least replayLimit entries, and has applied awaitedBatchNumber.
	replayLimit, awaitedBatchNumber atomic.Uint64
	// lastUseTime is when the node started, or last needed files.
	lastUseTime time.Time
	// refusedSize is that of the last snapshot to which the company may not skip from refusedEpoch.
	refusedSize, refusedEpoch uint64
	// downloadFailureCount counts the consecutive failures to download the snapshot of a committed skip.
	downloadFailureCount int
}

func (n *node) newSkipper() *skipper {
	s := &skipper{node: n, files: n.newSnapshotFiles(), lastUseTime: time.Now()}
	s.files.Directory += "-downloaded"
	s.resetReplayLimit()
	return s
}

func (s *skipper) isReplayPaused(missingEntryCount, appliedBatchNumber uint64) bool {
	return missingEntryCount >= s.replayLimit.Load() && appliedBatchNumber >= s.awaitedBatchNumber.Load()
}

// resetReplayLimit makes an agent that is far behind wait until the skipper has looked for a snapshot.
func (s *skipper) resetReplayLimit() { s.replayLimit.Store(s.Config.Storage.GetMinSkippedEntries()) }

// runSkips runs until the node stops.
func (s *skipper) runSkips() error {
	lastFailure := ""
	for interval := time.Duration(0); timing.WaitForTick(s.ctx, interval); {
		interval = supervisionInterval
		var err error
		switch progress := s.service.GetProgress(); {
		case progress.IsAwaitingSnapshot():
			if err = s.loadSnapshot(progress); errors.Is(err, errLoadFailed) {
				return err
			}
			s.lastUseTime = time.Now()
		case s.isFarBehind(progress):
			if err = s.skipToSnapshot(progress); s.service.GetProgress().Skip == progress.Skip {
				interval = skipRetryInterval
			}
			s.lastUseTime = time.Now()
		default:
			if s.resetReplayLimit(); time.Since(s.lastUseTime) > downloadRetentionTime {
				s.lastUseTime, err = time.Now(), s.files.RemoveIdleSnapshots()
			}
		}
		if err != nil && s.ctx.Err() == nil {
			if interval = skipRetryInterval; err.Error() != lastFailure {
				lastFailure = err.Error()
				s.Logger.Warn("catching up from a snapshot failed; retrying", "error", err)
			}
		}
	}
	return nil
}

// isFarBehind reports whether this node leads, and may lack enough entries for a skip. The agent counts only the
// missing entries of its epoch.
func (s *skipper) isFarBehind(progress *replica.Progress) bool {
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
	return status.MissingEntryCount >= s.Config.Storage.GetMinSkippedEntries() ||
		status.ReportedEpoch > status.Epoch && aheadCount > progress.Keyring.Config.FaultCount
}

// skipToSnapshot commits a skip if a certified snapshot is far enough ahead. The replay pauses during the download,
// whose bandwidth it would share.
func (s *skipper) skipToSnapshot(progress *replica.Progress) error {
	defer s.replayLimit.Store(math.MaxUint64)
	config, runner := progress.Keyring.Config, s.agent.Load()
	if runner == nil || runner.GetStatus().IsFrozen || config.GetActiveMember(s.Config.Company) == nil ||
		progress.SharedPause != nil || progress.AbandonedIndex != 0 {
		return nil
	}
	ctx, cancel := s.newConditionalContext(func() bool { return s.agent.Load() == runner })
	defer cancel()
	known, err := s.SelectContacts(config)
	if err != nil {
		return err
	}
	sources := s.NewJoinSources(s.dialCompanyStream, s.getConsortiumConfig)
	offer := (&join.Downloader{Sources: sources, Genesis: s.Genesis, Known: known}).FindOffer(ctx)
	if offer == nil || offer.Claim.Size == s.refusedSize && config.Epoch == s.refusedEpoch ||
		offer.Claim.Size < s.service.GetProgress().Applied.Size+s.Config.Storage.GetMinSkippedEntries() {
		return nil
	}
	s.replayLimit.Store(0)
	s.Logger.Info("downloading a certified snapshot", "shared_size", offer.Claim.Size, "bytes", offer.Claim.Count)
	download, err := sources.DownloadSnapshot(ctx, s.files, offer.Claim)
	if err != nil {
		return err
	}
	defer download.Close()
	target := download.State.Position
	if !canSkipBetween(config, target.Config, s.Config.Company) {
		s.refusedSize, s.refusedEpoch = offer.Claim.Size, config.Epoch
		return nil
	}
	s.replayOwnBatches(ctx, &target)
	return s.commitSkip(ctx, sources, offer, target)
}

// canSkipBetween reports whether company has the same role under both configurations, and no offline recovery separates
// them. The agent must execute a removal, a change of role or a recovery.
func canSkipBetween(current, target *consortium.Config, company string) bool {
	return target.GetActiveMember(company) != nil && target.IsVoter(company) == current.IsVoter(company) &&
		len(target.Recoveries) == len(current.Recoveries)
}

// replayOwnBatches replays up to the company's last batch before target. That gives its pending requests their
// outcomes, recovers the request ids of a lost generation, and detects a rollback.
func (s *skipper) replayOwnBatches(ctx context.Context, target *sharedlane.Position) {
	batchNumber := target.LastBatchNumbers[s.Config.Company]
	s.awaitedBatchNumber.Store(batchNumber)
	defer s.awaitedBatchNumber.Store(0)
	for s.service.GetProgress().MarkedBatchNumber < batchNumber && ctx.Err() == nil {
		timing.Sleep(ctx, skipPollInterval)
	}
}

// commitSkip repeats its record while the agent weaves the blocks that it had fetched before the pause.
func (s *skipper) commitSkip(
	ctx context.Context, sources join.Sources, offer *join.Offer, target sharedlane.Position,
) error {
	for failureCount := 0; failureCount < skipAttemptCount; {
		start := s.waitForProgress(ctx, func(p *replica.Progress) bool { return p.Applied.Slot == p.WovenSlot }).Applied
		if start.Slot >= target.Checkpoint.Slot {
			return nil
		}
		skip := &replica.Skip{Start: start, Claim: offer.Claim, Target: target}
		if _, err := sources.FetchContinuation(ctx, start, skip.GetKeptSize(), target.Checkpoint); err != nil {
			return err
		}
		s.pipeline.ProposeRecord(replica.EncodeSkipRecord(skip, offer.EpochCertificates[:target.Config.Epoch]))
		isDecided := func(p *replica.Progress) bool { return p.Applied != start }
		if progress := s.waitForProgress(ctx, isDecided); !isDecided(progress) {
			failureCount++
		} else if progress.IsAwaitingSnapshot() {
			s.Logger.Info("the company has skipped to a snapshot", "from_size", start.Size, "shared_size", offer.Claim.Size)
			return nil
		}
	}
	return errors.New("the company log has not applied the skip record")
}

// waitForProgress returns the progress once isReached is true, or after skipRecordTimeout.
func (s *skipper) waitForProgress(ctx context.Context, isReached func(*replica.Progress) bool) *replica.Progress {
	ctx, cancel := context.WithTimeout(ctx, skipRecordTimeout)
	defer cancel()
	for {
		if progress := s.service.GetProgress(); isReached(progress) || !timing.Sleep(ctx, skipPollInterval) {
			return progress
		}
	}
}

// newConditionalContext returns a context of the node that ends within supervisionInterval after isValid turns false.
func (n *node) newConditionalContext(isValid func() bool) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(n.ctx)
	go func() {
		for timing.Sleep(ctx, supervisionInterval) {
			if !isValid() {
				cancel()
			}
		}
	}()
	return ctx, cancel
}
