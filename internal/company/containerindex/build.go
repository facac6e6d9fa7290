package containerindex

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// build is the table of one shared chain, as one set of encryption keys reads it. It is safe for concurrent use.
type build struct {
	// chain is the opened chain, which only grows. The replica opens another one when its storage is replaced.
	chain               replica.ChainReader
	keyDigest           ledger.Hash
	timeCorrectionCount int

	// extension is held while entries are added, which includes their reading.
	extension *semaphore.Weighted
	// size is the number of added entries.
	size atomic.Uint64

	// mutex guards the rest. It is held during no other I/O than that of the spill file.
	mutex sync.RWMutex
	*table
	// config is nil until setConfig. prefixOwners holds its reserved prefixes, on which the rows' owners rest.
	config       *consortium.Config
	prefixOwners map[string]string
}

func newBuild(options *Options) *build {
	return &build{extension: semaphore.NewWeighted(1), table: newTable(options.Directory, options.MemoryBytes)}
}

// close frees the spill file. A list that still uses the build continues without an index. b may be nil.
func (b *build) close() {
	if b != nil {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		b.spill.close()
	}
}

// setConfig invalidates the rows whose owner config may have changed.
func (b *build) setConfig(config *consortium.Config) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if config == b.config {
		return
	}
	owners := custody.ListPrefixOwners(config)
	for prefix := range custody.ListChangedPrefixes(b.prefixOwners, owners) {
		b.invalidatePrefix(prefix)
	}
	b.config, b.prefixOwners = config, owners
}

// matchesConfig reports whether the rows are valid under config.
func (b *build) matchesConfig(config *consortium.Config) bool {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return len(config.TimeCorrections) == b.timeCorrectionCount &&
		(config == b.config || maps.Equal(custody.ListPrefixOwners(config), b.prefixOwners))
}

// extendTo adds the first size entries.
func (b *build) extendTo(ctx context.Context, source *custodyquery.Source, size uint64) error {
	if b.size.Load() >= size {
		return nil
	}
	if err := b.extension.Acquire(ctx, 1); err != nil {
		return err
	}
	defer b.extension.Release(1)
	start, company := b.size.Load(), source.Query.GetProgress().Company
	var entry custody.HistoryEntry
	return b.chain.Read(ctx, start, max(start, size), func(index uint64, data []byte) error {
		stored, err := ledger.DecodeEntry(data)
		if err == nil && stored.Transaction.Contract == custody.Name && stored.Outcome.IsCommitted() {
			if entry, err = custody.DecodeEntry(index, &stored); err == nil && entry.MayChangeSummary(company) {
				err = b.addEntry(source, &entry)
			}
		}
		if err != nil {
			return fmt.Errorf("index shared entry %d: %w", index, err)
		}
		b.size.Store(index + 1)
		return nil
	})
}

func (b *build) addEntry(source *custodyquery.Source, entry *custody.HistoryEntry) error {
	if entry.Access == custody.AccessConfidential && entry.IsSelfContained() {
		// A failed read of the state would hide a disclosed key.
		if err := cmp.Or(source.Open(entry), source.Query.Err()); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	var values rowValues
	address := b.findRow(encodeKey(entry.Operation.Container))
	if address.row != nil {
		values = b.unpackRow(address.row)
	}
	if entry.Output.Action == custody.ActionRegistered {
		values.owner = cmp.Or(custody.FindPrefixOwner(b.config, entry.Operation.Container), entry.Origin)
	}
	if values.summary.ApplyEntry(entry, source.Clock) {
		values = newRowValues(values.summary.Holder, values.owner, &values.summary)
	} else {
		values = rowValues{flags: flagUnresolved}
	}
	b.addVersion(address, entry.Index, &values, true)
	return b.spill.getError()
}

// addStateRows fills an empty build with an unresolved row for each container in the view of source. It calls yield
// between steps, and ends with its error.
func (b *build) addStateRows(source *custodyquery.Source, yield func() error) (stepErr error) {
	size := source.Query.GetProgress().Applied.Size
	b.size.Store(size)
	err := custody.VisitNumbers(source.Query.GetScan(custody.Name), "", "", func(number string) bool {
		b.addVersion(b.findRow(encodeKey(number)), size-1, &rowValues{flags: flagUnresolved}, false)
		if b.rowCount%maxChunkRowCount == 0 {
			stepErr = cmp.Or(b.spill.getError(), yield())
		}
		return stepErr == nil
	})
	return cmp.Or(stepErr, err)
}

// resolveRow stores the values of container number in the view of source, unless its row has changed since. The build
// must cover that view.
func (b *build) resolveRow(source *custodyquery.Source, number string) error {
	container, _, err := source.GetContainer(number)
	if err != nil {
		return err
	}
	owner, ownerErr := source.FindContainerOwner(&container)
	summary, err := source.ReadContainerSummary(number, container.LastIndex)
	values := newRowValues(container.Holder, owner, &summary)
	if err = cmp.Or(source.Query.Err(), ownerErr, err); err != nil {
		values = rowValues{flags: flagUnresolved | flagRetry}
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	address := b.findRow(encodeKey(number))
	if err := b.spill.getError(); err != nil {
		return err
	}
	if address.row.changeIndex < source.Query.GetProgress().Applied.Size {
		b.setValues(address, &values)
	} else {
		b.hasPendingRows = true
	}
	if isEntryUnavailable(err) {
		return nil
	}
	return err
}
