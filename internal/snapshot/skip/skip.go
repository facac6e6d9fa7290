// Package skip moves a company that is far behind to a certified snapshot, which saves hours of replay after an absence
// of days. Private writes go on meanwhile. See journal/skipping-to-a-snapshot.md.
package skip

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/pipeline"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
)

const (
	skipRetryInterval = 2 * time.Second
	// skipRecordTimeout bounds each wait for the company log, which can lose a proposed record.
	skipRecordTimeout = 2 * time.Second
	skipAttemptCount  = 10
	// lagCheckInterval separates two reads of the agent's status.
	lagCheckInterval = pipeline.TickInterval
	// downloadRetentionTime is how long a downloaded snapshot stays for the company's other nodes.
	downloadRetentionTime = time.Hour
)

// Options are what a Skipper reads and calls.
type Options struct {
	Genesis *consortium.Config
	// MinSkippedEntries is the least number of shared entries that a skip saves.
	MinSkippedEntries uint64
	// Files holds the downloaded snapshots.
	Files    *snapshot.Files
	Service  *service.Service
	Pipeline *pipeline.Pipeline
	// Companies are the other voters. AllSources adds the company's own nodes.
	Companies, AllSources join.Sources
	// SelectContacts returns the latest configuration that the node's files or its argument hold.
	SelectContacts func(*consortium.Config) (*consortium.Config, error)
	// ReleaseTables is called before a snapshot overwrites the state.
	ReleaseTables func()
	Logger        *slog.Logger
}

// Skipper commits a replica.Skip on the leader, and loads the snapshot on each node.
type Skipper struct {
	Options
	term atomic.Pointer[term]
	// The agent pauses its replay if it lacks at least replayLimit entries, and has applied awaitedBatchCount.
	replayLimit, awaitedBatchCount atomic.Uint64
	// lastUseTime is when the node started, or last needed files.
	lastUseTime time.Time
	// refusedSize is that of the last snapshot to which the company may not skip from refusedEpoch.
	refusedSize, refusedEpoch uint64
	// downloadFailureCount counts the consecutive failures to download the snapshot of a committed skip.
	downloadFailureCount int
}

// term is a period in which the node leads. It has ended when ctx has.
type term struct {
	ctx    context.Context
	runner *agent.Runner
}

// New returns a Skipper whose node does not lead.
func New(options Options) *Skipper {
	s := &Skipper{Options: options, lastUseTime: time.Now()}
	s.resetReplayLimit()
	return s
}

// BeginTerm lets the Skipper look for a snapshot whenever runner is far behind, until ctx ends.
func (s *Skipper) BeginTerm(ctx context.Context, runner *agent.Runner) {
	s.term.Store(&term{ctx, runner})
}

// IsReplayPaused implements agent.Options.IsReplayPaused.
func (s *Skipper) IsReplayPaused(missingEntryCount, appliedBatchCount uint64) bool {
	return missingEntryCount >= s.replayLimit.Load() && appliedBatchCount >= s.awaitedBatchCount.Load()
}

// resetReplayLimit makes an agent that is far behind wait until the Skipper has looked for a snapshot.
func (s *Skipper) resetReplayLimit() { s.replayLimit.Store(s.MinSkippedEntries) }

// Run runs until ctx ends. It returns an error if the node must restart from its last flush.
func (s *Skipper) Run(ctx context.Context) error {
	lastFailure := ""
	for interval := time.Duration(0); timing.WaitForTick(ctx, interval); {
		interval = lagCheckInterval
		var err error
		switch progress, current := s.Service.GetProgress(), s.term.Load(); {
		case progress.IsAwaitingSnapshot():
			if err = s.loadSnapshot(ctx, progress); errors.Is(err, errLoadFailed) {
				return err
			}
			s.lastUseTime = time.Now()
		case current != nil && current.ctx.Err() == nil && s.isFarBehind(current.runner, progress):
			if err = s.skipToSnapshot(current.ctx, current.runner, progress); s.Service.GetProgress().Skip == progress.Skip {
				interval = skipRetryInterval
			}
			s.lastUseTime = time.Now()
		default:
			if s.resetReplayLimit(); time.Since(s.lastUseTime) > downloadRetentionTime {
				s.lastUseTime, err = time.Now(), s.Files.RemoveIdleSnapshots()
			}
		}
		if err != nil && ctx.Err() == nil {
			if interval = skipRetryInterval; err.Error() != lastFailure {
				lastFailure = err.Error()
				s.Logger.Warn("catching up from a snapshot failed; retrying", "error", err)
			}
		}
	}
	return nil
}

// isFarBehind reports whether the company may lack enough entries for a skip. The agent counts only the missing entries
// of its epoch.
func (s *Skipper) isFarBehind(runner *agent.Runner, progress *replica.Progress) bool {
	status, aheadCount := runner.GetStatus(), 0
	for _, company := range status.Companies {
		if company.AppliedSlot > status.CertifiedSlot+agent.Window {
			aheadCount++
		}
	}
	return status.MissingEntryCount >= s.MinSkippedEntries ||
		status.ReportedEpoch > status.Epoch && aheadCount > progress.Keyring.Config.FaultCount
}

// skipToSnapshot commits a skip if a certified snapshot is far enough ahead. The replay pauses during the download,
// whose bandwidth it would share.
func (s *Skipper) skipToSnapshot(ctx context.Context, runner *agent.Runner, progress *replica.Progress) error {
	defer s.replayLimit.Store(math.MaxUint64)
	config := progress.Keyring.Config
	if runner.GetStatus().IsFrozen || config.GetActiveMember(progress.Company) == nil ||
		progress.SharedPause != nil || progress.AbandonedIndex != 0 {
		return nil
	}
	known, err := s.SelectContacts(config)
	if err != nil {
		return err
	}
	offer := (&join.Downloader{Sources: s.Companies, Genesis: s.Genesis, Known: known}).FindOffer(ctx)
	if offer == nil || offer.Claim.Size == s.refusedSize && config.Epoch == s.refusedEpoch ||
		offer.Claim.Size < s.Service.GetProgress().Applied.Size+s.MinSkippedEntries {
		return nil
	}
	s.replayLimit.Store(0)
	s.Logger.Info("downloading a certified snapshot", "shared_size", offer.Claim.Size, "bytes", offer.Claim.Count)
	download, err := s.Companies.DownloadSnapshot(ctx, s.Files, offer.Claim)
	if err != nil {
		return err
	}
	defer download.Close()
	target := download.State.Position
	if !canSkipBetween(config, target.Config, progress.Company) {
		s.refusedSize, s.refusedEpoch = offer.Claim.Size, config.Epoch
		return nil
	}
	s.replayOwnBatches(ctx, &target)
	return s.commitSkip(ctx, offer, target)
}

// canSkipBetween reports whether company has the same role under both configurations, and no offline recovery separates
// them. The agent must execute a removal, a change of role or a recovery.
func canSkipBetween(current, target *consortium.Config, company string) bool {
	return target.GetActiveMember(company) != nil && target.IsVoter(company) == current.IsVoter(company) &&
		len(target.Recoveries) == len(current.Recoveries)
}

// replayOwnBatches replays up to the company's last batch before target. That gives its pending requests their
// outcomes, recovers the request ids of a lost generation, and detects a rollback.
func (s *Skipper) replayOwnBatches(ctx context.Context, target *sharedlane.Position) {
	batchCount := target.LastBatchNumbers.GetNumbers(s.Service.GetProgress().Company).CountBatches()
	s.awaitedBatchCount.Store(batchCount)
	defer s.awaitedBatchCount.Store(0)
	isReplayed := func(progress *replica.Progress) bool { return progress.MarkedBatchNumbers.CountBatches() >= batchCount }
	_, _ = s.Service.WaitForReplica(ctx, isReplayed) // The next step reports that ctx has ended.
}

// commitSkip repeats its record while the agent weaves the blocks that it had fetched before the pause.
func (s *Skipper) commitSkip(ctx context.Context, offer *join.Offer, target sharedlane.Position) error {
	for failureCount := 0; failureCount < skipAttemptCount; {
		start := s.waitForProgress(ctx, func(p *replica.Progress) bool { return p.Applied.Slot == p.WovenSlot }).Applied
		if start.Slot >= target.Checkpoint.Slot {
			return nil
		}
		skip := &replica.Skip{Start: start, Claim: offer.Claim, Target: target}
		if _, err := s.Companies.FetchContinuation(ctx, start, skip.GetKeptSize(), target.Checkpoint); err != nil {
			return err
		}
		s.Pipeline.ProposeRecord(replica.EncodeSkipRecord(skip, offer.EpochCertificates[:target.Config.Epoch]))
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
func (s *Skipper) waitForProgress(ctx context.Context, isReached func(*replica.Progress) bool) *replica.Progress {
	ctx, cancel := context.WithTimeout(ctx, skipRecordTimeout)
	defer cancel()
	progress, _ := s.Service.WaitForReplica(ctx, isReached) // The caller checks the result again.
	return cmp.Or(progress, s.Service.GetProgress())
}
