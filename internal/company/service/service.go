// Package service is what one node offers its company's clients, apart from any
// wire protocol: writes with their outcomes, and reads of the node's own prefix.
//
// Core is the passive state of the writes. Service drives it, and serves the reads.
package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/stage"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// CertificateTimeout bounds each wait of a read for a certificate.
const CertificateTimeout = 5 * time.Second

// Every refusal wraps one of these errors. A refused call wrote nothing.
var (
	// ErrInvalid: the request is wrong, and repeating it cannot help.
	ErrInvalid = errors.New("invalid request")
	// ErrUnavailable: this node does not serve now; another one may.
	ErrUnavailable = errors.New("node is unavailable")
	// ErrOverloaded: a limit is reached; the same request may pass later.
	ErrOverloaded = admission.ErrOverloaded
	// ErrRequestConflict: the request id was used for other contents.
	ErrRequestConflict = errors.New("request id was used for other contents")
	// ErrRequestExpired: the UUIDv7 id is as old as one that was forgotten.
	ErrRequestExpired = errors.New("request id has expired, so whether an earlier attempt took effect is no longer " +
		"known; if the id is new, the clock that dated it is behind")
	// ErrRequestNotFound is not final: the request may be on its way.
	ErrRequestNotFound = errors.New("request id is not known")
)

// Options configure a Service.
type Options struct {
	NodeName      string
	Contracts     execution.Registry
	RequestWindow time.Duration
	// Scheduler defaults to timing.SystemScheduler. Only writes use it.
	Scheduler timing.Scheduler
	// Send passes a message to the intake of leader, which may be this node, without
	// blocking. The message may be lost.
	Send func(leader string, message Message)
	// SendInquiry, unless nil, passes a Dispatch.Inquiry likewise. It must not overtake the earlier messages.
	SendInquiry func(leader string, messageIDs []uint64)
	// BaseMessageID precedes the first Message.ID. It is random, and below 2^63.
	BaseMessageID uint64
	// ReadIndex returns a log index that covers everything committed before the call.
	ReadIndex func(context.Context) (uint64, error)
	// CheckWritable returns an error that wraps ErrOverloaded or ErrUnavailable
	// while writes must be refused, as on a nearly full disk. It may be nil.
	CheckWritable func() error
	// DescribeStaleness, unless nil, says why the company's log may lack an acknowledged shared request, or returns "".
	DescribeStaleness func() string
	// Stages may be nil.
	Stages *stage.Tracker
	// GetQuotaStatus may be nil.
	GetQuotaStatus admission.AgentQuotaFunc
}

// Service serves clients from one replica. It is safe for concurrent use.
type Service struct {
	Quota *admission.Quota

	options  Options
	replica  *replica.Replica
	coldRows coldResolver
	progress atomic.Pointer[replica.Progress]
	// certifiedSize is the highest argument of HandleCertified.
	certifiedSize  atomic.Uint64
	submittedCount atomic.Uint64
	// view is a copy of the core's, for readers that take no lock.
	view atomic.Pointer[View]

	// changed follows the progress and the view, and keyringChanged only the progress's keyring.
	changed, keyringChanged changeSignal

	mutex sync.Mutex
	core  *Core
	timer timing.Timer
	// isSending reports that a dispatch is being sent without the mutex.
	isSending bool
}

// New returns a Service that is unavailable until Attach and HandleStatus.
func New(options Options) *Service {
	options.Scheduler = cmp.Or(options.Scheduler, timing.SystemScheduler)
	core := NewCore(options.NodeName, options.BaseMessageID, options.Scheduler.GetTime())
	core.requestWindow = options.RequestWindow
	service := &Service{options: options, core: core}
	service.Quota = admission.NewQuota(options.Contracts, options.GetQuotaStatus)
	service.timer = options.Scheduler.NewTimer(service.handleDeadline)
	service.view.Store(new(service.core.View))
	return service
}

func (s *Service) getTime() time.Time { return s.options.Scheduler.GetTime() }

// Attach gives the service its replica, whose Options.IsAwaited is the
// service's IsAwaited. It is called once, before any other use.
func (s *Service) Attach(attached *replica.Replica) error {
	s.replica, s.coldRows.replica = attached, attached
	return s.HandleReload()
}

// HandleStatus takes each status of the company log; see Core.HandleStatus.
func (s *Service) HandleStatus(status companylog.Status) {
	s.updateView(func() { s.core.HandleStatus(s.getTime(), status) })
}

// Stop refuses new calls for good, with reason. Writes in flight go on.
func (s *Service) Stop(reason string) { s.updateView(func() { s.core.Stop(reason) }) }

func (s *Service) updateView(update func()) {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	update()
	s.view.Store(new(s.core.View))
	s.changed.notifyWaiters()
	s.sendDispatch(s.getTime())
}

// HandleConnected reports a new connection to the node called peer.
func (s *Service) HandleConnected(peer string) {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.core.HandleConnected(peer)
}

// GetView returns the node's view of its company, without taking a lock.
func (s *Service) GetView() *View { return s.view.Load() }

// CheckAvailable returns an error that wraps ErrUnavailable unless the node serves.
func (s *Service) CheckAvailable() error { return s.GetView().CheckAvailable() }

// GetContracts returns the contracts of the node.
func (s *Service) GetContracts() execution.Registry { return s.options.Contracts }

// GetProgress returns the replica's progress, without taking a lock. It covers
// every result that the service has returned for a write.
func (s *Service) GetProgress() *replica.Progress { return s.progress.Load() }

// GetReadProgress returns a progress that also covers every finished Query. A query sees a log entry before
// HandleApplied does, so GetProgress can be older.
func (s *Service) GetReadProgress() *replica.Progress {
	progress, err := s.replica.GetProgress()
	if err != nil {
		return s.GetProgress() // A failed or closed replica has no progress, but a committed write needs its position.
	}
	return &progress
}

// HandleApplied takes the output of each log entry, in order.
func (s *Service) HandleApplied(output replica.Output) {
	s.Quota.HandleApplied(s.getTime(), &output)
	progress := output.Progress
	s.publishProgress(&progress)
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.core.backlogs[contract.Private].RecordAgentBytes(s.getTime(), output.AgentBytes)
	s.core.HandleApplied(s.getTime(), &progress, output.Requests)
}

// HandleCertified answers the shared requests below sharedSize, whose verified
// certificate the leader's agent holds, without waiting for its commit. It returns Core.ListNoticeReceivers.
func (s *Service) HandleCertified(sharedSize uint64) (noticeReceivers []string) {
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.core.HandleCertified(sharedSize)
	s.certifiedSize.Store(s.core.certifiedSize)
	return s.core.ListNoticeReceivers(s.getTime())
}

// HandleForwarded takes each message that another node has sent to this node's intake.
func (s *Service) HandleForwarded(peer string, message []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.core.HandleForwarded(s.getTime(), peer, message)
}

// GetCertifiedSize returns how many shared entries of progress are known to have
// a certificate, committed or not.
func (s *Service) GetCertifiedSize(progress *replica.Progress) uint64 {
	return getCertifiedSize(progress, s.certifiedSize.Load())
}

// WaitForCertificate waits until the committed certificate covers every shared
// write that the node has acknowledged. It fails as WaitForProgress does.
func (s *Service) WaitForCertificate(ctx context.Context) error {
	acknowledgedSize := s.certifiedSize.Load()
	_, err := s.WaitForProgress(
		ctx,
		func(progress *replica.Progress) bool { return progress.Certificate.Size >= acknowledgedSize },
	)
	return err
}

// HandleReload reports that the replica has skipped log entries.
func (s *Service) HandleReload() error {
	progress, err := s.replica.GetProgress()
	if err != nil {
		return err
	}
	s.publishProgress(&progress)
	s.mutex.Lock()
	defer s.unlockAndAnswer()
	s.core.HandleReload(&progress)
	return nil
}

// WaitForProgress returns the first progress that satisfies isReached. It fails
// when ctx ends, or the node is or becomes unavailable.
func (s *Service) WaitForProgress(
	ctx context.Context,
	isReached func(*replica.Progress) bool,
) (*replica.Progress, error) {
	return s.waitForProgress(ctx, isReached, s.CheckAvailable)
}

func (s *Service) waitForProgress(
	ctx context.Context,
	isReached func(*replica.Progress) bool,
	check func() error,
) (*replica.Progress, error) {
	for changed := (<-chan struct{})(nil); ; changed = s.changed.getChannel() {
		if err := check(); err != nil {
			return nil, err
		}
		if progress := s.GetProgress(); isReached(progress) {
			return progress, nil
		}
		if changed != nil {
			select {
			case <-changed:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
}

// WaitForReadIndex waits until the replica has applied everything that its
// company committed before the call, whether or not the node is available.
func (s *Service) WaitForReadIndex(ctx context.Context) error {
	index, err := s.options.ReadIndex(ctx)
	if err != nil {
		return fmt.Errorf("%w: no read index: %w", ErrUnavailable, err)
	}
	_, err = s.waitForProgress(
		ctx,
		func(progress *replica.Progress) bool { return progress.AppliedIndex >= index },
		ctx.Err,
	)
	return err
}

// WaitForQueuedBatches waits until the shared chain has taken every batch that the company committed before the call.
func (s *Service) WaitForQueuedBatches(ctx context.Context) error {
	if err := s.WaitForReadIndex(ctx); err != nil {
		return err
	}
	awaited := s.GetProgress().LastBatchNumbers
	_, err := s.WaitForProgress(ctx, func(progress *replica.Progress) bool {
		if last := progress.LastBatchNumbers; last[ledger.ControlSequence] < awaited[ledger.ControlSequence] {
			awaited = last // A demotion has moved the control batches to the other sequence.
		}
		return progress.MarkedBatchNumbers.Contains(awaited[ledger.DataSequence]) &&
			progress.MarkedBatchNumbers.Contains(awaited[ledger.ControlSequence])
	})
	return err
}

// Consistency says how recent a read must be. The zero value reads the node's
// own prefix.
type Consistency struct {
	// MinimumPositions must all be applied.
	MinimumPositions []ledger.Position
	// SessionPosition, unless nil, is a private position that must be applied, or else lost.
	SessionPosition *ledger.Position
	// IsLinearizable covers everything that the company committed before the call.
	IsLinearizable bool
}

// needsReadIndex also holds for a lineage that progress lacks: only a current node can tell that it is lost.
func (c Consistency) needsReadIndex(progress *replica.Progress) bool {
	return c.IsLinearizable || slices.ContainsFunc(c.MinimumPositions, progress.IsLineageAhead) ||
		c.SessionPosition != nil && progress.IsLineageAhead(*c.SessionPosition)
}

func (c Consistency) isSessionDecided(progress *replica.Progress) bool {
	return c.SessionPosition == nil || progress.IsPositionDecided(*c.SessionPosition)
}

// IsSatisfied reports whether a read at progress needs no wait.
func (c Consistency) IsSatisfied(progress *replica.Progress) bool {
	for _, position := range c.MinimumPositions {
		if !progress.HasPosition(position) {
			return false
		}
	}
	return !c.needsReadIndex(progress) && c.isSessionDecided(progress)
}

// Query waits until the node satisfies consistency, then calls read as
// replica.Query does.
func (s *Service) Query(ctx context.Context, consistency Consistency, read func(*replica.Query) error) error {
	if err := s.CheckAvailable(); err != nil {
		return err
	}
	if consistency.needsReadIndex(s.GetProgress()) {
		if err := s.WaitForReadIndex(ctx); err != nil {
			return err
		}
	}
	if !consistency.isSessionDecided(s.GetProgress()) {
		if _, err := s.WaitForProgress(ctx, consistency.isSessionDecided); err != nil {
			return err
		}
	}
	for _, position := range consistency.MinimumPositions {
		progress, err := s.WaitForProgress(ctx,
			func(progress *replica.Progress) bool { return progress.IsPositionDecided(position) })
		if err != nil {
			return err
		}
		if _, err := progress.ResolvePosition(position); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	return s.queryReplica(ctx, func(query *replica.Query) error {
		// A reload can follow the first check, but none starts during a query.
		if err := s.CheckAvailable(); err != nil {
			return err
		}
		return read(query)
	})
}

func (s *Service) queryReplica(ctx context.Context, read func(*replica.Query) error) error {
	err := s.replica.Query(ctx, read)
	if errors.Is(err, replica.ErrClosed) || errors.Is(err, replica.ErrFailed) ||
		errors.Is(err, replica.ErrSharedLanePaused) || errors.Is(err, replica.ErrMarkerTimeout) {
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	return err
}
