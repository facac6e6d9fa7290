package history

import (
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
)

// groupHolderReads returns the answered operations of KindGetHolder, by the position of the write that they follow.
func (c *checker) groupHolderReads() map[string][]*Operation {
	reads := map[string][]*Operation{}
	for _, read := range c.Operations {
		if read.Kind == KindGetHolder && (read.Status == StatusOK || read.Status == StatusNotFound) {
			reads[read.Reference] = append(reads[read.Reference], read)
		}
	}
	return reads
}

// removeExpiredProofs returns the writes of one trip, which are in ledger order, without those that may be rejected
// because their proofs belong to an epoch that ended during the trip.
func removeExpiredProofs(writes []*Operation, configurationIndexes []uint64) []*Operation {
	firstIndex := getIndex(writes[0].Position)
	return slices.DeleteFunc(slices.Clone(writes), func(write *Operation) bool {
		return write.Code == custody.CodeNotCorrectable && slices.ContainsFunc(configurationIndexes, func(index uint64) bool {
			return firstIndex < index && index < getIndex(write.Position)
		})
	})
}

// checkTrip requires the specified outcome of the writes of one trip, which are in ledger order, and of its reads.
func checkTrip(
	result *CheckResult, timeline *custodymodel.Timeline, writes []*Operation, reads map[string][]*Operation,
) {
	for _, write := range writes {
		mustCommit := timeline.Apply(custodymodel.Report{
			Operation: custodymodel.Operation{Name: string(write.Kind), Sender: write.Company, Company: write.Receiver},
			Position:  write.Position, Reference: write.Reference,
			EventTime: write.EventTime, OutsideParty: write.OutsideParty, Reverse: write.Reverse,
		})
		presentHolder, _ := timeline.FindCustody(math.MaxInt64)
		isCorrect := mustCommit == (write.Status == StatusOK) && (!mustCommit || write.Holder == presentHolder)
		result.require(isCorrect, "%s gave %+v, and the timeline is %+v", write, write.Outcome, timeline)
		if !isCorrect {
			return
		}
		for _, read := range reads[write.Position] {
			holder, outsideParty := timeline.FindCustody(read.EventTime)
			result.require(read.Holder == holder && read.OutsideParty == outsideParty,
				"%s returned %q with %q for the time %d, expected %q with %q",
				read, read.Holder, read.OutsideParty, read.EventTime, holder, outsideParty)
		}
	}
}
