package importer_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// listGateOuts returns the hour, the seals and the remark of each gate-out, in the order of their times.
func (r *trip) listGateOuts() (gateOuts []string) {
	for _, event := range r.listEvents() {
		if event.EventType == "GTOT" {
			gateOuts = append(gateOuts,
				fmt.Sprint(event.EventTime[11:13], event.Seals, strings.TrimPrefix(event.Remark, "Damage: ")))
		}
	}
	slices.Sort(gateOuts)
	return gateOuts
}

// correctRemark sets the remark of the newest gate-out by hand.
func (r *trip) correctRemark(remark string) {
	page, err := r.port.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number})
	require.NoError(r.t, err)
	index := slices.IndexFunc(page.Entries, func(entry *nerovav1.Entry) bool {
		return entry.CustodyStatus.Effective && entry.CustodyStatus.Event.GetEventType() == "GTOT"
	})
	r.commit(r.port, client.Correct, &client.Custody{Reference: page.Entries[index].Position, Remark: remark})
}

func TestOriginalsAfterAmendments(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testOriginalsAfterAmendments)
}

func testOriginalsAfterAmendments(t *testing.T, ruleVersion int) {
	m := startMembers(t, ruleVersion)
	original, cancellation := formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "1")
	for name, restoration := range map[string][]string{
		"a change":  {formatGateOut(3, "4")},
		"a reissue": {formatLaterGateOut(3, "1"), formatGateOut(4, "9", "SEL+1")},
	} {
		for _, document := range []string{"G1", "G2"} {
			m.runTripAtPort(t, document+" at a time that was withdrawn by "+name, func(r *trip) {
				files := slices.Concat([]string{original, formatLaterGateOut(2, "4")}, restoration,
					[]string{formatInterchange(5, "34+I1+9", "020830")})
				r.importAll(files...)
				r.requireImport(r.port, formatInterchange(6, "36+"+document+"+9", "020900", "SEL+2"), "COMMITTED")
				r.importAll(files...)
				require.Equal(r.t, []string{"08[1]", "09[2]"}, r.listGateOuts())
			})
		}
	}
	sameMinute := cancellation + formatGateOut(2, "9", "SEL+2")
	m.runTripAtPort(t, "a reissue in the minute of its cancellation", func(r *trip) {
		r.importAll(original)
		r.requireImport(r.port, sameMinute, "SKIPPED, COMMITTED")
		r.requireImport(r.port, sameMinute, "SKIPPED, SKIPPED")
		r.downgradeRecords()
		r.importAll(sameMinute, original, sameMinute)
		r.requireGateOut("2", "")
	})
	m.runTripAtPort(t, "a cancellation that overtakes a copy of its original", func(r *trip) {
		r.importAll(original)
		r.requireImport(r.port, formatGateOut(1, "1")+original, "REJECTED ambiguous_row, SKIPPED")
		r.requireImport(r.port, formatGateOut(1, "1"), "COMMITTED")
		require.Empty(r.t, r.listGateOuts())
	})
	m.runTripAtPort(t, "a reissue that is transmitted again", func(r *trip) {
		r.importAll(original, cancellation, formatGateOut(3, "9", "SEL+2"), formatGateOut(4, "4", "SEL+3", "FTX+DAR+++HOLE"))
		r.requireImport(r.port, formatGateOut(5, "9", "SEL+2"), "REJECTED superseded")
		r.requireGateOut("3", "HOLE")
	})
	for _, amendment := range []string{formatGateOut(2, "5", "SEL+2"), formatGateOut(2, "4", "SEL+2", "FTX+DAR+++OK")} {
		m.runTripAtPort(t, "a repeated amendment keeps a manual remark", func(r *trip) {
			r.importAll(original, amendment)
			r.correctRemark("RUST")
			r.requireImport(r.port, amendment, "REJECTED superseded")
			r.requireGateOut("2", "RUST")
		})
	}
	m.runTripAtPort(t, "files of an earlier release keep a manual remark", func(r *trip) {
		files := []string{formatGateOut(1, "9", "SEL+1", "FTX+DAR+++DENT"), cancellation, formatGateOut(3, "9", "SEL+2")}
		r.importAll(files...)
		r.correctRemark("RUST")
		r.downgradeRecords()
		r.importAll(files...)
		r.requireGateOut("2", "RUST")
	})
	m.runTripAtPort(t, "a change of a reissue to the cancelled time", func(r *trip) {
		r.importAll(original, cancellation, formatLaterGateOut(3, "9", "SEL+2"))
		r.requireImport(r.port, formatGateOut(4, "4"), "REJECTED ambiguous_row")
		require.Equal(r.t, []string{"09[2]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "a reissue that overtakes a change of the time", func(r *trip) {
		reissue := formatLaterGateOut(3, "1") + formatLaterGateOut(4, "9", "SEL+2")
		r.importAll(original)
		r.requireImport(r.port, reissue, "REJECTED ambiguous_row, REJECTED ambiguous_row")
		r.importAll(formatLaterGateOut(2, "4"), reissue)
		require.Equal(r.t, []string{"09[2]"}, r.listGateOuts())
	})
}

// TestAmendedMovesSurviveLaterFiles ends each generated history in one of several ways, and imports its files again.
func TestAmendedMovesSurviveLaterFiles(t *testing.T) {
	m := startMembers(t, 3)
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		for _, ending := range []string{"former time", "retransmission", "same minute", "manual remark"} {
			m.runTripAtPort(t, fmt.Sprint("seed ", seed, " ", ending), func(r *trip) {
				g := &amendedGateOut{trip: r}
				g.generateMessages(random, random.IntN(2) == 0)
				g.splitMessages(random, false)
				r.importAll(g.files...)
				laterGateOuts := g.addEnding(ending)
				expected := append([]string{fmt.Sprintf("%s[%s]%s", g.clockTime[:2], g.seal, g.damage)}, laterGateOuts...)
				require.Equal(r.t, expected, r.listGateOuts(), strings.Join(g.files, "\n"))
				r.importAll(g.files...)
				require.Equal(r.t, expected, r.listGateOuts(), strings.Join(g.files, "\n"))
			})
		}
	}
}

// addEnding imports the files of ending, and returns the gate-outs that it adds.
func (g *amendedGateOut) addEnding(ending string) (gateOuts []string) {
	formatReport := func(issueMinute int, function string, segments ...string) string {
		return formatInterchange(issueMinute, "36+G1+"+function, "02"+g.clockTime, segments...)
	}
	var files []string
	switch ending {
	case "former time":
		files = []string{
			formatInterchange(20, "36+G1+4", "021300"), formatReport(21, "4"), formatInterchange(22, "34+I1+9", "021000"),
			formatInterchange(23, "36+G2+9", "021300", "SEL+7"),
		}
		gateOuts = []string{"13[7]"}
	case "retransmission":
		files = []string{
			formatReport(20, "1") + formatReport(21, "9", "SEL+7"), formatReport(22, "4", "SEL+8", "FTX+DAR+++HOLE"),
			formatReport(23, "9", "SEL+7"),
		}
		g.seal, g.damage = "8", "HOLE"
	case "same minute":
		files = []string{formatReport(20, "1") + formatReport(20, "9", "SEL+7")}
		g.seal, g.damage = "7", ""
	default:
		g.damage = "RUST"
		g.correctRemark(g.damage)
	}
	g.importAll(files...)
	g.files = append(g.files, files...)
	return gateOuts
}
