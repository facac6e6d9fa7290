package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestCopyWithAnyTimeOfAnArrivalDoesNotTakeTheContainer(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	for minute, expected := range map[string]string{
		"40": "SKIPPED superseded", "37": "WAITING conflict", "34": "SKIPPED", "31": "WAITING conflict",
	} {
		m.runTrip(t, "the copy has the minute "+minute, func(r *trip) {
			r.requireImport(r.port, formatInterchange(1, "34+G1+9", "020840"), "WAITING")
			r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
			for index, changedMinute := range []string{"37", "34", "31"} {
				r.requireImport(r.port, formatInterchange(2+index, "34+G1+4", "0208"+changedMinute), "WAITING")
				if changedMinute != "31" {
					r.answerCorrection(r.carrier, client.ConfirmCorrection)
				}
			}
			r.requireImport(r.carrier, "container,event_type,event_time\n#,GTIN,2026-07-02 08:"+minute, expected)
			require.Equal(r.t, "port1", r.getContainer().Holder)
		})
	}
}

func TestCopyOfAChangeToAnEarlierCustodyAddsNoMovement(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	m.runTrip(t, "the container is back on its vessel", func(r *trip) {
		for _, text := range []string{formatInterchange(1, "44+D1+9", "020840"), formatLoad(2, "L1+9", "1", "CARRIER1")} {
			r.requireImport(r.port, text, "COMMITTED")
			r.requireCopy(text, "SKIPPED")
		}
		r.requireCopy(formatInterchange(3, "44+D1+4", "020837"), "WAITING differs")
		require.Len(r.t, r.listEvents(), 2)
	})
}

func TestCopyOfARefusedLoadDoesNotTakeTheContainer(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	waitForEntry(t, m.port, clustertest.Commit(t, m.carrier, client.Revoke(&client.Custody{Company: "port1"})).Position)
	load, cancellation := formatLoad(1, "L1+9", "1", "CARRIER1"), formatLoad(2, "L1+1", "1", "CARRIER1")
	m.runTripAtPort(t, "the terminal has cancelled its offer", func(r *trip) {
		r.importAll(load, cancellation)
		r.requireHeldCopy(load, "WAITING cancelled")
		r.requireCopy(cancellation, "SKIPPED")
		require.Equal(r.t, "port1", r.getContainer().Holder)
	})
	m.runTripAtPort(t, "the carrier has declined the reissue", func(r *trip) {
		reissue := formatLoad(3, "L1+9", "2", "CARRIER1")
		r.importAll(load)
		r.requireHeldCopy(load, "WAITING")
		r.commit(r.carrier, client.Accept, &client.Custody{})
		r.importAll(cancellation)
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireCopy(cancellation, "SKIPPED")
		r.importAll(reissue)
		r.commit(r.carrier, client.Decline, &client.Custody{})
		r.requireCopy(reissue, "WAITING declined")
	})
}

func TestRowIsHeldIfAnEarlierTripHasHadItsTimeByMistake(t *testing.T) {
	const rightTime, wrongTime = "2026-07-02T08:00:00Z", "2026-07-20T08:00:00Z"
	m := startMembers(t)
	for name, times := range map[string][]string{
		"an undone correction": {rightTime, wrongTime, rightTime}, "its first time": {wrongTime, rightTime},
	} {
		m.runTripAtPort(t, name, func(r *trip) {
			r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: times[0]})
			position := r.getContainer().Position
			for _, eventTime := range times[1:] {
				r.commit(r.port, client.Correct, &client.Custody{Reference: position, EventTime: eventTime})
			}
			r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN", EventTime: "2026-07-05T08:00:00Z"})
			row := formatMovements("GTOT,2026-07-20 08:00,1")
			r.requireImport(r.port, row, "WAITING conflict")
			r.requireDecision(r.port, row, &options{NewMove: true}, "COMMITTED")
			require.Len(r.t, r.listGateOuts(), 2)
		})
	}
}

func TestCopyOfAMisdatedLoadDoesNotTakeTheContainerFromTheNextHolder(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.rival, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	m.runTripAtPort(t, "a discharge lies between the two times", func(r *trip) {
		load := formatInterchange(1, "46+L1+9", "100800", "NAD+CF+CARRIER1")
		r.importAll(load, formatInterchange(2, "46+L1+4", "020800", "NAD+CF+CARRIER1"))
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		discharge := &client.Custody{To: "carrier2", EventType: "DISC", EventTime: "2026-07-05T08:00Z"}
		r.commit(r.carrier, client.Handoff, discharge)
		r.requireHeldCopy(load, "SKIPPED superseded")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
	})
}

// commitMisdatedGateOut records a gate-out of 2 July that was first dated 20 July, and returns its position.
func (r *trip) commitMisdatedGateOut() (position string) {
	r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: "2026-07-20T08:00:00Z"})
	position = r.getContainer().Position
	r.commit(r.port, client.Correct, &client.Custody{Reference: position, EventTime: "2026-07-02T08:00:00Z"})
	return position
}

func TestAmbiguousMatchesAreHeldUntilADecision(t *testing.T) {
	m := startMembers(t)
	const gateIn = "GTIN,2026-07-05 08:00,1"
	formatMessage := func(issueMinute int, function string) string {
		return formatInterchange(issueMinute, "36+G1+"+function, "200800")
	}
	m.runTripAtPort(t, "the move between the two times is in the same file", func(r *trip) {
		r.commitMisdatedGateOut()
		r.requireImport(r.port, formatMovements(gateIn, "GTOT,2026-07-20 08:00,7"), "COMMITTED, WAITING conflict")
	})
	m.runTripAtPort(t, "a cancellation", func(r *trip) {
		position := r.commitMisdatedGateOut()
		r.importAll(formatMovements(gateIn), formatMessage(1, "9"))
		r.requireImport(r.port, formatMessage(2, "1"), "WAITING conflict")
		r.commit(r.port, client.Retract, &client.Custody{Reference: position})
		r.requireWaitingRun("SKIPPED")
	})
	m.runTripAtPort(t, "the reissue of a move that was decided to be new", func(r *trip) {
		r.commitMisdatedGateOut()
		r.importAll(formatMovements(gateIn), formatMessage(1, "9"))
		r.requireDecision(r.port, formatMessage(1, "9"), &options{NewMove: true}, "COMMITTED")
		r.requireImport(r.port, formatMessage(2, "1"), "COMMITTED")
		r.requireImport(r.port, formatMessage(3, "9"), "COMMITTED")
	})
}

func TestSeparatedReissueKeepsItsValuesWhileTheCancellationIsHeld(t *testing.T) {
	startMembers(t).runTripAtPort(t, "both originals are decided to be new", func(r *trip) {
		original, cancellation := formatGateOut(1, "9", "SEL+1"), formatGateOut(2, "1")
		reissue := formatGateOut(3, "9", "SEL+2")
		r.importAll(original)
		r.requireDecision(r.port, original, &options{NewMove: true}, "SKIPPED")
		r.importAll(cancellation, reissue)
		position := r.getContainer().Position
		importText(r.t, r.port, "", &options{Resolve: r.predictRow(r.port, reissue).Fact, NewMove: true})
		require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
		importText(r.t, r.port, "",
			&options{Resolve: r.predictRow(r.port, cancellation).Fact, SameAs: r.predictRow(r.port, original).Fact})
		r.requireWaitingCount(0)
		require.Equal(r.t, position, r.getContainer().Position)
	})
}
