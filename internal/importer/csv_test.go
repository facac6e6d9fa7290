package importer_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const datedHandoff = "container,to,event_type,event_time,seal\n#,port1,DISC,2026-07-01 14:00,007\n"

func TestSuccessMeansThatTheLedgerAgrees(t *testing.T) {
	m := startMembers(t)
	testHandoffFiles(t, m)
	testOffers(t, m)
	testMovementFiles(t, m)
}

func testHandoffFiles(t *testing.T, m *members) {
	for _, text := range []string{"container,to\n#,port1\n", "container,to,event_time\n#,port1,2026-07-01\n"} {
		m.runTrip(t, "a second voyage is not skipped", func(r *trip) {
			r.requireImport(r.carrier, text, "COMMITTED")
			r.requireImport(r.carrier, text, "SKIPPED")
			r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-01T09:00:00Z"})
			r.requireImport(r.carrier, text, "REJECTED ambiguous_row")
			r.requireImportWith(r.carrier, "container,to\n#,port1\n", &options{Batch: "second"}, "COMMITTED")
			r.requireImportWith(r.carrier, "container,to\n#,port1\n", &options{Batch: "second"}, "SKIPPED")
			require.EqualValues(r.t, 4, r.getContainer().Version)
		})
	}
	for _, text := range []string{datedHandoff, "container,to,seal\n#,port1,007\n"} {
		m.runTrip(t, "a corrected seal becomes a correction, which the old file does not undo", func(r *trip) {
			corrected := strings.Replace(text, "007", "008", 1)
			r.requireImport(r.carrier, text, "COMMITTED")
			r.requireImport(r.carrier, corrected, "WAITING")
			r.answerCorrection(r.port, client.DeclineCorrection)
			r.requireImport(r.carrier, corrected, "REJECTED declined")
			r.requireDecision(r.carrier, corrected, &options{Apply: true}, "WAITING")
			proposal := r.getContainer().Position
			r.requireImport(r.carrier, corrected, "WAITING")
			require.Equal(r.t, proposal, r.getContainer().Position)
			r.answerCorrection(r.port, client.ConfirmCorrection)
			r.requireImport(r.carrier, corrected, "SKIPPED")
			r.requireImport(r.carrier, text, "SKIPPED superseded")
			require.Len(r.t, r.listEvents(), 1)
			require.Equal(r.t, []string{"008"}, r.listEvents()[0].Seals)
		})
	}
	m.runTrip(t, "a load column that is shared later reaches the event", func(r *trip) {
		const text = "container,to,event_type,event_time,load\n#,port1,DISC,2026-07-01 14:00,F\n"
		r.requireImportWith(r.carrier, text, &options{PrivateColumn: []string{"load"}}, "COMMITTED")
		r.requireImportWith(r.carrier, text, &options{Column: []string{"load=load"}}, "WAITING")
		r.answerCorrection(r.port, client.ConfirmCorrection)
		require.Equal(r.t, "laden", r.listEvents()[0].Load)
	})
	m.runTrip(t, "a move that another interface sent is not repeated", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-01-02T10:00:00Z"})
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-01-05T10:00:00Z"})
		r.requireImport(r.carrier, "container,to,event_time\n#,port1,2026-01-02 10:00\n#,port1,2026-01-03 10:00\n",
			"SKIPPED, REJECTED stale_event")
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
	})
	m.runTrip(t, "a reversed handoff is not skipped", func(r *trip) {
		r.requireImport(r.carrier, datedHandoff, "COMMITTED")
		r.commit(r.carrier, client.Correct, &client.Custody{Reverse: true})
		r.answerCorrection(r.port, client.ConfirmCorrection)
		r.requireImport(r.carrier, datedHandoff, "REJECTED reversed")
	})
}

func testOffers(t *testing.T, m *members) {
	clustertest.Commit(t, m.port, client.Revoke(&client.Custody{Company: "carrier1"}))
	defer clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1"}))
	for _, text := range []string{datedHandoff, "container,to,seal\n#,port1,007\n"} {
		for _, acceptedType := range []string{"", "GTIN"} {
			m.runTrip(t, "an offer counts once it is accepted", func(r *trip) {
				r.requireImport(r.carrier, text, "WAITING")
				r.requireImport(r.carrier, text, "WAITING")
				r.commit(r.port, client.Decline, &client.Custody{})
				r.requireImport(r.carrier, text, "REJECTED declined")
				r.requireDecision(r.carrier, text, &options{Apply: true}, "WAITING")
				r.commit(r.port, client.Accept, &client.Custody{EventType: acceptedType})
				r.requireImport(r.carrier, text, "SKIPPED")
				require.Equal(r.t, "port1", r.getContainer().Holder)
			})
		}
	}
}

func testMovementFiles(t *testing.T, m *members) {
	newOptions := func() *options { return &options{Column: []string{"outside_party=trucker"}} }
	m.runTrip(t, "a gate-out file records movements and claims nothing", func(r *trip) {
		const text = "container,event_type,event_time,trucker\n#,GTOT,2026-07-02 08:00,Janssen\n"
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1"})
		r.requireImportWith(r.port, text+"CSQU3054383,GTOT,2026-07-02 08:05,\n", newOptions(),
			"COMMITTED, REJECTED unknown_container")
		r.requireImportWith(r.port, text, newOptions(), "SKIPPED")
		require.Equal(r.t, "Janssen", r.getContainer().OutsideParty)
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN"})
		corrected := strings.Replace(text, "Janssen", "Jansen", 1)
		r.requireImportWith(r.port, corrected, newOptions(), "COMMITTED")
		require.Equal(r.t, "Jansen", r.listEvents()[1].OutsideParty)
	})
	m.runTrip(t, "movements without times are neither repeated nor lost", func(r *trip) {
		const text = "container,event_type\n#,GTOT\n#,GTIN\n"
		r.requireImport(r.carrier, text, "COMMITTED, COMMITTED")
		r.requireImport(r.carrier, text, "SKIPPED, SKIPPED")
		r.requireImport(r.carrier, "container,event_type\n#,GTOT\n", "REJECTED ambiguous_row")
		r.requireImport(r.carrier, text+"#,GTOT\n", "SKIPPED, SKIPPED, REJECTED ambiguous_row")
		require.Len(r.t, r.listEvents(), 2)
	})
}
