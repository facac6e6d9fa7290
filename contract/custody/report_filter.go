package custody

import "hash/maphash"

// reportFilterCount filters take 1 MiB, and cover about a second of entries at the highest rate.
const reportFilterCount = 1 << 16

var reportFilterSeed = maphash.MakeSeed()

// reportFilter is a Bloom filter of the liveReports that a record of the report log, and those that it links to, have
// in the record's second.
type reportFilter struct {
	// cycle is the record's index divided by reportFilterCount.
	cycle, second uint32
	// absentBits is the complement of the filter, so the zero value excludes no report.
	absentBits uint64
}

// reportFilters caches the reportFilter of each recent record, so that a container's further transfers in one second
// do not read a page for each earlier one. It never affects an outcome. See journal/report-log.md.
type reportFilters struct {
	filters *[reportFilterCount]reportFilter
	// firstIndex is the first record since the last invalidation, or 0 if there is none.
	firstIndex uint64
}

func computeReportBits(giver, receiver string, eventTime int64) uint64 {
	hash := maphash.String(reportFilterSeed, giver) + 3*maphash.String(reportFilterSeed, receiver)
	hash = (hash + uint64(eventTime)) * 0x9e3779b97f4a7c15
	return 1<<(hash>>58) | 1<<(hash>>52%64)
}

// getAbsentBits returns bits that no liveReport in second sets, of the container that has head.
func (f *reportFilters) getAbsentBits(head reportLogHead, second uint32) uint64 {
	switch {
	case head.index == 0:
		return 0
	case second > head.maxSecond:
		return ^uint64(0)
	case f.firstIndex == 0 || head.index < f.firstIndex:
		return 0
	}
	filter := &f.filters[head.index%reportFilterCount]
	if filter.cycle != uint32(head.index/reportFilterCount) || filter.second != second {
		return 0
	}
	return filter.absentBits
}

// addRecord takes the record at index, which links to previous.
func (f *reportFilters) addRecord(index uint64, previous reportLogHead, giver, receiver string, eventTime int64) {
	if f.filters == nil {
		f.filters = new([reportFilterCount]reportFilter)
	}
	second := convertToSecond(eventTime)
	f.filters[index%reportFilterCount] = reportFilter{
		cycle: uint32(index / reportFilterCount), second: second,
		absentBits: f.getAbsentBits(previous, second) &^ computeReportBits(giver, receiver, eventTime),
	}
	if f.firstIndex == 0 {
		f.firstIndex = index
	}
}

// mayHaveReport is false if the container has no liveReport of a transfer from its holder to receiver at eventTime.
func (e *execution) mayHaveReport(receiver string, eventTime int64) bool {
	if e.batch == nil {
		return true
	}
	absentBits := e.batch.reportFilters.getAbsentBits(e.logHead, convertToSecond(eventTime))
	return absentBits&computeReportBits(e.container.Holder, receiver, eventTime) == 0
}
