package containerindex

import (
	"context"
	"errors"
	"time"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// scanBatchSize is the number of candidates that a list takes from the index under one lock.
	scanBatchSize = 128
	// maxPageTime ends a page that has read the histories of at least minHistoryCount containers.
	maxPageTime     = 2 * time.Second
	minHistoryCount = 16
)

// Page describes one page of a list.
type Page struct {
	// Next is the after argument that continues the list. It is empty on the last page.
	Next string
	// UnreadableCount is the number of containers in the page's range that match every filter which the company can
	// evaluate, and whose latest move it cannot read.
	UnreadableCount int
	// IndexedSize is the number of shared entries that the index covers, up to the size of the list's view.
	IndexedSize uint64
}

// listing fills one Page.
type listing struct {
	Page
	source *custodyquery.Source
	filter *matcher
	visit  func(*Row) (hasRoom bool, err error)
	// last is the number of the last examined container.
	last         string
	isFull       bool
	historyCount int
	deadline     time.Time
	// row is reused for each container.
	row Row
}

// List calls visit for the containers after the number after that filter selects, in the order of their numbers, until
// visit has no room. A page also ends after a bounded amount of work. source must read a replica.View. A Row is valid
// only during its visit. The index changes only the speed of a list, and the lengths of its pages.
func (x *Index) List(
	ctx context.Context, source *custodyquery.Source, filter *Filter, after string, visit func(*Row) (bool, error),
) (page Page, err error) {
	source.BeginScan()
	filter.Clock = source.Clock
	l := &listing{
		source: source, filter: newMatcher(filter), visit: visit, last: after, deadline: time.Now().Add(maxPageTime),
	}
	var current *build
	// The state has its own indexes of the few containers with offers, assignments, requests and holds.
	if filter.OfferedTo == "" && filter.AssignedTo == "" && !filter.IsRequested && !filter.IsOnHold {
		current, l.IndexedSize = x.prepareBuild(ctx, source)
	}
	if current != nil {
		err = l.scanIndex(current)
	} else {
		err = l.scanState()
	}
	return l.Page, err
}

func (l *listing) scanIndex(current *build) error {
	for candidates := make([]candidate, 0, scanBatchSize); ; {
		var unreadableCount int
		current.mutex.RLock()
		candidates, unreadableCount = current.scanRows(candidates[:0], l.filter, l.IndexedSize, l.last)
		current.mutex.RUnlock()
		if current.spill.getError() != nil || !current.matchesConfig(l.source.Clock.Config) {
			return l.scanState()
		}
		for index := range candidates {
			if l.isFull {
				l.Next = l.last
				return nil
			}
			if err := l.examineCandidate(&candidates[index]); err != nil {
				return err
			}
		}
		if len(candidates) < cap(candidates) {
			l.UnreadableCount += unreadableCount
			return nil
		}
	}
}

func (l *listing) examineCandidate(next *candidate) (err error) {
	l.last, l.UnreadableCount = next.key.decodeNumber(), l.UnreadableCount+next.unreadableCount
	if l.row.Container, _, err = l.source.GetContainer(l.last); err != nil {
		return err
	}
	if next.flags&flagUnresolved != 0 {
		return l.examineHistory()
	}
	l.row.Owner, l.row.Summary = next.owner, next.summary
	return l.addRow()
}

func (l *listing) scanState() error {
	scan := l.source.Query.GetScan(custody.Name)
	for {
		batch, err := custody.ListContainers(scan, l.source.GetContainer, l.filter.Filter.Filter, l.last, scanBatchSize)
		if err != nil {
			return err
		}
		for _, l.row.Container = range batch.Items {
			if l.isFull {
				l.Next = l.last
				return nil
			}
			l.last = l.row.Container.Number
			if err := l.examineHistory(); err != nil {
				return err
			}
		}
		if len(batch.Items) < scanBatchSize || batch.Next == "" {
			l.Next = batch.Next
			return nil
		}
	}
}

// examineHistory applies the filter to l.row.Container without the index.
func (l *listing) examineHistory() (err error) {
	row := &l.row
	// An annulled container has no summary, but can have a hold.
	isAnnulled := row.Container.Holder == ""
	if (isAnnulled && (!l.filter.IsOnHold || l.filter.needsSummary())) ||
		!matchesCompany(l.filter.Holder, row.Container.Holder) {
		return nil
	}
	if l.filter.AssignedTo != "" {
		if _, isAwaited, err := row.Container.LoadOperator(l.source.GetState(), l.source.Clock); !isAwaited {
			return err
		}
	}
	l.historyCount++
	defer func() {
		l.isFull = l.isFull || l.source.HasReachedScanLimit() ||
			(l.historyCount >= minHistoryCount && time.Now().After(l.deadline))
	}()
	// A list that needs only the state stays available without the older entries.
	row.Owner, err = l.source.FindContainerOwner(&row.Container)
	if isEntryUnavailable(err) && l.filter.Owner == "" {
		err = nil
	}
	if err != nil || !matchesCompany(l.filter.Owner, row.Owner) {
		return err
	}
	row.Summary, err = l.source.ReadContainerSummary(row.Container.Number, row.Container.LastIndex)
	if isEntryUnavailable(err) && !l.filter.needsSummary() {
		row.Summary, err = custody.Summary{Access: custody.AccessUnavailable}, nil
	}
	if err != nil {
		return err
	}
	switch l.filter.matchSummary(&row.Summary) {
	case verdictSelected:
		return l.addRow()
	case verdictUnreadable:
		l.UnreadableCount++
	case verdictExcluded:
	}
	return nil
}

func isEntryUnavailable(err error) bool {
	return errors.Is(err, chain.ErrArchiveUnavailable) || errors.Is(err, chain.ErrPrefixUnavailable) ||
		errors.Is(err, chain.ErrDamaged)
}

func (l *listing) addRow() error {
	if !l.row.Summary.Access.IsReadable() {
		l.UnreadableCount++
	}
	hasRoom, err := l.visit(&l.row)
	l.isFull = !hasRoom
	return err
}
