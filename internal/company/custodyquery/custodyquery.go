// Package custodyquery reads custody's state and history from a replica, with the details that its company can decrypt.
package custodyquery

import (
	"bytes"
	"cmp"
	"context"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/ledger"
)

// maxReadAttemptCount bounds the reads of a container that changes while they wait for the disk.
const maxReadAttemptCount = 8

// Source is the custody contract as one query sees it.
type Source struct {
	custody.HistoryReader
	Query *replica.Query
	state contract.Reader

	opener             *groupkey.Opener
	receivedKeys       custody.ReceivedKeyReader
	isSharedLanePaused bool
	// These cache the results of searchHistory.
	historySearch, excessRemarkSearch custody.DisclosureSearch
	// isRetried is groupkey.Chain.IsRetried.
	isRetried func(error) bool
	// scannedBytes counts the reads since BeginScan.
	scannedBytes int
	prefixes     epochPrefixes
	// viewStartTime is zero unless the source serves a client's read.
	viewStartTime time.Time
}

// NewSource returns the Source of query. It is valid until the query ends.
func NewSource(query *replica.Query, opener *groupkey.Opener) *Source {
	progress := query.GetProgress()
	source := &Source{
		Query: query, state: query.GetState(custody.Name), opener: opener, isSharedLanePaused: progress.SharedPause != nil,
	}
	source.receivedKeys = custody.ReceivedKeyReader{State: source.state, Recipient: progress.Company}
	source.ReadEntry = query.GetEntryFunc(contract.Shared)
	source.Clock = GetClock(&progress)
	source.GetConfig = func(index uint64) (*consortium.Config, error) {
		current := query.GetProgress()
		return query.GetEpochConfig(current.GetEpoch(index))
	}
	source.ReserveMemory = func(byteCount int) error {
		if !query.TryReserveMemory(byteCount) {
			return admission.OverloadError{Limit: admission.HistoryMemory}
		}
		return nil
	}
	source.Open = func(entry *custody.HistoryEntry) error {
		_, err := source.OpenDetails(entry)
		return cmp.Or(err, query.Err()) // An outline must not keep the access that a failed read of the state gives.
	}
	return source
}

// NewViewSource is NewSource for a client's read. It has the configuration after the last applied entry, although that
// may have no certificate yet, so that the answer depends only on its position.
func NewViewSource(query *replica.Query, opener *groupkey.Opener) *Source {
	source := NewSource(query, opener)
	source.Clock, source.viewStartTime = GetViewClock(new(query.GetProgress())), time.Now()
	return source
}

// GetViewClock is GetClock with the configuration of NewViewSource.
func GetViewClock(progress *replica.Progress) custody.Clock {
	applied, certified := progress.AppliedConfig, progress.Keyring.Config
	if applied == nil || (applied.Epoch == certified.Epoch && applied.Participants == certified.Participants) {
		return GetClock(progress)
	}
	clock := newClock(progress, applied)
	if len(applied.TimeCorrections) > 0 && applied.Epoch > certified.Epoch {
		clock.EpochSizes = append(clock.EpochSizes, progress.Applied.Size)
	}
	return clock
}

// GetClock returns the earliest commit time of a transaction that is sent now.
func GetClock(progress *replica.Progress) custody.Clock {
	return newClock(progress, progress.Keyring.Config)
}

func newClock(progress *replica.Progress, config *consortium.Config) custody.Clock {
	clock := custody.Clock{Config: config, Time: max(time.Now().UnixMilli(), progress.GetPresentSharedTime())}
	if len(clock.Config.TimeCorrections) > 0 {
		for _, certificate := range progress.EpochCertificates {
			clock.EpochSizes = append(clock.EpochSizes, certificate.Size)
		}
	}
	return clock
}

// GetContainer implements custody.ContainerFunc. A container consists of several rows, and the shared lane can run
// while one is read from the disk, so a container with rows outside the table is read until two results agree.
func (s *Source) GetContainer(number string) (container custody.Container, found bool, err error) {
	s.resetReceivedKeys() // The keys must include those of each disclosure in the container's history.
	s.Query.GroupReads(func() {
		for range maxReadAttemptCount {
			previousIndex := container.LastIndex
			container, found, err = custody.GetContainer(s.state, number)
			hasOneRow := container.Offer.Index == 0 && len(container.Requests)+len(container.Holds) == 0
			if err == nil && (hasOneRow || container.LastIndex == previousIndex) {
				return
			}
		}
	})
	return container, found, err
}

// GetState returns the contract's state.
func (s *Source) GetState() contract.Reader { return s.state }

// NewDryRun returns the result of custody.HistoryReader.StartDryRun, which is valid until the query ends.
func (s *Source) NewDryRun(number string, isOldest func(*custody.HistoryEntry) bool) (*custody.DryRun, error) {
	return s.StartDryRun(s.state, number, s.Query.GetProgress().Applied.Size, isOldest)
}

// StartReadAhead returns a custody.ReadAhead's ReadEntry for a container that query has read. The caller must call stop
// before the query ends.
func StartReadAhead(
	ctx context.Context, query *replica.Query, container *custody.Container,
) (readEntry contract.EntryFunc, stop func()) {
	shared, _, chainErr := query.GetChain(contract.Shared, max(container.LastIndex, container.ExcessRemarkIndex)+1)
	ctx, cancel := context.WithCancel(ctx)
	reader := custody.NewReadAhead(func(index uint64) (ledger.Entry, error) {
		if chainErr != nil {
			return ledger.Entry{}, chainErr
		}
		data, err := shared.Get(ctx, index)
		if err != nil {
			return ledger.Entry{}, err
		}
		return ledger.DecodeEntry(bytes.Clone(data))
	}, container)
	return reader.ReadEntry, func() {
		cancel()
		reader.Close()
	}
}

// ReadAhead makes the source read the history of container as StartReadAhead does.
func (s *Source) ReadAhead(ctx context.Context, container *custody.Container) (stop func()) {
	s.ReadEntry, stop = StartReadAhead(ctx, s.Query, container)
	return stop
}
