package cold

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// fetcherCount summaries are fetched at once.
const fetcherCount = 4

var errNoArchive = errors.New("archive.url is not set on this node")

func (s *Store) getSummaryPath(t *Table) string { return s.FS.PathJoin(s.Directory, t.getName()) }

// readSummaryFrame returns the plaintext of a frame of the summary. It sends a request unless the disk has the frame.
func (s *Store) readSummaryFrame(ctx context.Context, t *Table, offset, length int64) ([]byte, error) {
	if s == nil {
		return nil, newReadError(t, errNoArchive)
	}
	if s.Directory != "" {
		if frame, err := s.readLocalFrame(t, offset, length); err == nil {
			return frame, nil
		}
		s.fetched.Store(nil)
		s.hasMissedSummary.Store(true)
	}
	return s.requestFrame(ctx, t, offset, length)
}

// readLocalFrame removes a damaged file.
func (s *Store) readLocalFrame(t *Table, offset, length int64) ([]byte, error) {
	frame, err := s.readOpenFrame(t, offset, length)
	if errors.Is(err, damage.ErrDamaged) || errors.Is(err, ErrUnavailable) {
		err = errors.Join(newReadError(t, err), s.FS.Remove(s.getSummaryPath(t)))
		s.findSlot(t).closeFile()
	}
	return frame, err
}

// GetMissingBytes returns the size of the summaries that the node has yet to fetch.
func (s *Store) GetMissingBytes() int64 {
	if s == nil {
		return 0
	}
	return s.missingBytes.Load()
}

// LacksSummaries reports whether lookups of new keys wait for the archive, as on a new node.
func (s *Store) LacksSummaries() bool { return s != nil && s.hasMissedSummary.Load() }

// fetchSummaries makes Directory hold the summaries of catalog, and no others. Its calls must not overlap.
func (s *Store) fetchSummaries(ctx context.Context, catalog *Catalog) error {
	if s.fetched.Swap(catalog) == catalog {
		return nil
	}
	missing, err := s.removeUnlistedSummaries(catalog)
	var missingBytes int64
	for _, t := range missing {
		missingBytes += t.getSummaryBytes()
	}
	s.missingBytes.Store(missingBytes)
	for group := range slices.Chunk(missing, fetcherCount) {
		var fetchers sync.WaitGroup
		failures := make([]error, len(group))
		for index, t := range group {
			fetchers.Go(func() { failures[index] = s.fetchSummary(ctx, t) })
		}
		fetchers.Wait()
		err = cmp.Or(err, cmp.Or(failures...))
		// One lost object must not keep the other filters from the disk, but an outage need not be found for each.
		if !slices.Contains(failures, nil) {
			break
		}
	}
	if err != nil {
		s.fetched.Store(nil)
		return err
	}
	s.hasMissedSummary.Store(false)
	return nil
}

// removeUnlistedSummaries returns the tables of catalog that have no file.
func (s *Store) removeUnlistedSummaries(catalog *Catalog) (missing []*Table, err error) {
	if err := durable.CreateDirectory(s.FS, s.Directory); err != nil {
		return nil, err
	}
	names, err := s.FS.List(s.Directory)
	isUnlisted := make(map[string]bool, len(names))
	for _, name := range names {
		isUnlisted[name] = true
	}
	for _, t := range catalog.ListTables() {
		if !isUnlisted[t.getName()] {
			missing = append(missing, t)
		}
		delete(isUnlisted, t.getName())
	}
	for _, name := range slices.Sorted(maps.Keys(isUnlisted)) {
		err = errors.Join(err, s.FS.Remove(s.FS.PathJoin(s.Directory, name)))
	}
	if len(isUnlisted) > 0 {
		s.CloseFiles() // An open file keeps its disk space.
	}
	return missing, err
}

func (s *Store) fetchSummary(ctx context.Context, t *Table) error {
	summary, err := s.requestRange(ctx, t, t.indexOffset, t.getSummaryBytes())
	if err == nil {
		err = durable.WriteBytes(s.FS, s.getSummaryPath(t), summary)
	}
	if err == nil {
		_, err = s.readLocalFrame(t, t.indexOffset, t.filterOffset-t.indexOffset)
	}
	if err == nil {
		s.missingBytes.Add(-t.getSummaryBytes())
	}
	return err
}
