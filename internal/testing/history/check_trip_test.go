package history

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/custodymodel"
)

// countTripViolations checks a trip with a late transfer and its correction, after plant has changed it.
func countTripViolations(plant func(writes []*Operation, read *Operation)) int {
	writes := []*Operation{
		{Company: "a", Kind: KindRegister, EventTime: 10},
		{Company: "a", Kind: KindHandoff, Receiver: "b", EventTime: 50},
		{Company: "c", Kind: KindReceive, Receiver: "a", EventTime: 30, OutsideParty: "wrong"},
		{Company: "a", Kind: KindConfirmCorrection, Reference: "2"},
		{Company: "c", Kind: KindCorrect, Reference: "3", EventTime: 20, OutsideParty: "right"},
		{Company: "a", Kind: KindConfirmCorrection, Reference: "4"},
		{Company: "a", Kind: KindHandoff, Receiver: "b", EventTime: 50},
	}
	for index, write := range writes {
		write.Outcome = Outcome{Status: StatusOK, Position: fmt.Sprint(index), Holder: "b"}
	}
	writes[0].Holder, writes[6].Status = "a", StatusRejected
	read := &Operation{EventTime: 25, OutsideParty: "right", Outcome: Outcome{Holder: "c"}}
	plant(writes, read)
	model, result := custodymodel.New(), CheckResult{}
	model.Agreements[custodymodel.Agreement{Grantor: "b", Grantee: "a"}] = true
	checkTrip(&result, model.NewTimeline(), writes, map[string][]*Operation{"6": {read}})
	return result.ViolationCount
}

func TestEachPlantedViolationOfATripIsDetected(t *testing.T) {
	require.Zero(t, countTripViolations(func([]*Operation, *Operation) {}))
	for name, plant := range map[string]func([]*Operation, *Operation){
		"the corrected time is ignored":  func(_ []*Operation, read *Operation) { read.Holder = "a" },
		"the wrong outside party stays":  func(_ []*Operation, read *Operation) { read.OutsideParty = "wrong" },
		"a late transfer is rejected":    func(writes []*Operation, _ *Operation) { writes[2].Status = StatusRejected },
		"a late transfer moves custody":  func(writes []*Operation, _ *Operation) { writes[3].Holder = "c" },
		"a third company gives consent":  func(writes []*Operation, _ *Operation) { writes[3].Company = "b" },
		"a repeated report is committed": func(writes []*Operation, _ *Operation) { writes[6].Status = StatusOK },
	} {
		require.Equal(t, 1, countTripViolations(plant), name)
	}
}

func TestRejectedProofIsAllowedOnlyAfterAnEpochEndsDuringTheTrip(t *testing.T) {
	writes := []*Operation{
		{Outcome: Outcome{Status: StatusOK, Position: "shared:10"}},
		{Code: custody.CodeStaleEvent, Outcome: Outcome{Status: StatusRejected, Position: "shared:20"}},
		{Code: custody.CodeNotCorrectable, Outcome: Outcome{Status: StatusRejected, Position: "shared:30"}},
	}
	require.Equal(t, writes, removeExpiredProofs(writes, []uint64{9, 31}))
	require.Equal(t, writes[:2], removeExpiredProofs(writes, []uint64{11}))
}
