package custodyquery

import (
	"errors"
	"math"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxScanBytes of entries that were read end a page about many containers, since their holders, which may be other
	// companies, decide the lengths of their histories. A read counts as its payload and entryReadOverheadBytes.
	maxScanBytes           = custody.MaxScannedBytes
	entryReadOverheadBytes = maxScanBytes / custody.MaxScannedEntryCount
	// A distant grant in the archive counts as archiveReadBytes, so that a page ends before its request times out.
	archiveReadBytes = maxScanBytes / 32
)

// BeginScan prepares the source for reading many containers, and starts the count of HasReachedScanLimit.
func (s *Source) BeginScan() {
	readEntry := s.ReadEntry
	s.state = custody.CacheMemberNames(s.state)
	s.ReadEntry = func(index uint64) (ledger.Entry, error) {
		entry, err := readEntry(index)
		s.scannedBytes += entryReadOverheadBytes + len(entry.Transaction.Payload)
		return entry, err
	}
}

// HasReachedScanLimit reports whether a page must end because of the entries that it has read.
func (s *Source) HasReachedScanLimit() bool { return s.scannedBytes >= maxScanBytes }

// FindContainerOwner is custody.HistoryReader.FindOwner on the source's state.
func (s *Source) FindContainerOwner(container *custody.Container) (string, error) {
	return s.FindOwner(s.state, container)
}

// ReadContainerSummary is custody.HistoryReader.ReadSummary. For a history that is too long, it returns a summary with
// only an Access, because a holder's container must not fail other companies' lists and feeds.
func (s *Source) ReadContainerSummary(number string, lastIndex uint64) (custody.Summary, error) {
	summary, err := s.ReadSummary(number, lastIndex)
	if errors.Is(err, custody.ErrHistoryTooLong) {
		return custody.Summary{Access: custody.AccessUndecryptable}, nil
	}
	summary.CloneStrings()
	return summary, err
}

// readFinalSummary is ReadContainerSummary as it holds once the shared time has passed every commit time. A feed needs
// that, because no entry marks when the shared time reaches an event time again after governance has set it back.
func (s *Source) readFinalSummary(number string, lastIndex uint64) (custody.Summary, error) {
	final := Source{HistoryReader: s.HistoryReader}
	final.Clock.Time = math.MaxInt64
	return final.ReadContainerSummary(number, lastIndex)
}
