package dcsa

import (
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// maxRetractedCount ends a page, so that the header with these identifiers stays below 4 KiB.
const maxRetractedCount = 100

// page is one response of the feed.
type page struct {
	filter *filter
	// progress is that of the start of the scan.
	progress *replica.Progress

	events []*event
	// retractedIDs are the identifiers of earlier events that the page's entries correct or withdraw.
	retractedIDs []string
	omittedCount int
	// isOwnContainer holds, for each examined container, whether the company registered it or owns its prefix.
	isOwnContainer map[string]bool
	cursor
	// requiredIndex is the last entry that has made this page or an earlier one leave out an event.
	requiredIndex uint64
	hasMore       bool
}

func (p *page) deriveEventID(index uint64) string {
	return deriveID(p.progress.Keyring.ID.String(), p.progress.GetPosition(contract.Shared, index).String())
}

// moveCursor marks the entries through lastIndex, and changeCount changes of the next one, as examined.
func (p *page) moveCursor(lastIndex uint64, changeCount int) {
	p.cursor = cursor{last: p.progress.GetPosition(contract.Shared, lastIndex), changeCount: changeCount}
}

// finishCursor sets cursor.required from progress, which must follow all reads of the page.
func (p *page) finishCursor(progress *replica.Progress) {
	if p.changeCount > 0 {
		p.requiredIndex = max(p.requiredIndex, p.last.Index+1)
	}
	if p.required = (ledger.Position{}); p.requiredIndex > p.last.Index {
		p.required = progress.GetPosition(contract.Shared, p.requiredIndex)
	}
}

// addEntry adds the changes of the entry at index, which is in projection. It sets hasMore if they do not all fit.
func (p *page) addEntry(projection *custody.Projection, index uint64) {
	commitTime := projection.FindRecord(index).Time
	p.requiredIndex = max(p.requiredIndex, findLastCause(projection, index))
	for position, next := range listChanges(projection, index) {
		isExamined := index == p.last.Index+1 && position < p.changeCount
		if !isExamined && !p.addChange(next, commitTime) {
			p.moveCursor(index-1, position)
			p.hasMore = true
			return
		}
	}
}

// retractVersion retracts the version at index. In a very long history, this page itself can have listed it.
func (p *page) retractVersion(index uint64) {
	id := p.deriveEventID(index)
	p.retractedIDs = append(p.retractedIDs, id)
	p.events = slices.DeleteFunc(p.events, func(listed *event) bool { return listed.EventID == id })
}

// addChange reports false if the page is full.
func (p *page) addChange(next change, commitTime int64) bool {
	built := newEvent(p.progress.Keyring.ID.String(), next.record)
	number, access := next.record.Operation.Container, next.record.EventAccess
	isExpected := access != custody.AccessConfidential || p.isOwnContainer[number] || number == p.filter.container
	isMatch := next.versionIndex != 0 && isExpected && p.filter.matches(built, access.IsReadable())
	isListed := isMatch && built.isConformant()
	// Another node of the company may have listed an event that this one cannot decrypt.
	isRetracted := next.replacedIndex != 0 && next.record.Access != custody.AccessConfidential
	if (isListed && len(p.events) == p.filter.limit) || (isRetracted && len(p.retractedIDs) == maxRetractedCount) {
		return false
	}
	if isRetracted {
		p.retractVersion(next.replacedIndex)
	}
	if isListed {
		built.EventID = p.deriveEventID(next.versionIndex)
		built.EventCreatedDateTime = apijson.FormatTime(timestamppb.New(time.UnixMilli(commitTime)))
		if next.versionIndex != next.record.Index {
			built.OriginalEventID = p.deriveEventID(next.record.Index)
		}
		p.events = append(p.events, built)
	} else if isMatch {
		p.omittedCount++
	}
	return true
}
