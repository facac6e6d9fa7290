package importer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// requireCustodyAt checks "holder/outside party" at noon of a day in July 2026.
func (r *trip) requireCustodyAt(day int, expected string) {
	r.t.Helper()
	answer, err := r.port.GetHolder(r.t.Context(), &nerovav1.GetHolderRequest{
		Container: r.number, Time: timestamppb.New(time.Date(2026, time.July, day, 12, 0, 0, 0, time.UTC)),
	})
	require.NoError(r.t, err)
	require.Equal(r.t, expected, answer.Holder+"/"+answer.OutsideParty)
}

func TestGateInThatArrivesAfterItsLoad(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	importVisit := func(r *trip) {
		load := formatInterchange(4, "46+N4", "050900", "NAD+CF+CARRIER2")
		r.requireImport(r.port, discharge+gateOut+load, "COMMITTED, COMMITTED, COMMITTED")
		r.requireCustodyAt(4, "port1/Janssen")
	}
	requireGateIn := func(r *trip) {
		r.requireCustodyAt(2, "port1/Janssen")
		r.requireCustodyAt(4, "port1/")
		r.requireCustodyAt(5, "carrier2/")
		require.EqualValues(r.t, 4, r.getContainer().Version)
		require.Len(r.t, r.listEvents(), 4)
	}
	m.runTrip(t, "EDIFACT", func(r *trip) {
		importVisit(r)
		gateIn := formatInterchange(3, "34+I1+9", "030800")
		r.requireImport(r.port, gateIn, "COMMITTED")
		r.requireImport(r.port, gateOut+gateIn, "SKIPPED, SKIPPED")
		r.requireImport(r.port, formatInterchange(5, "34+I1+5", "030830"), "COMMITTED")
		requireGateIn(r)
		r.requireImport(r.port, formatInterchange(6, "34+I1+1", "030830"), "COMMITTED")
		r.requireCustodyAt(4, "port1/Janssen")
	})
	m.runTrip(t, "CSV", func(r *trip) {
		importVisit(r)
		const text = "container,event_type,event_time\n#,GTIN,2026-07-03 08:00\n"
		r.requireImport(r.carrier, text, "REJECTED stale_event")
		r.requireImport(r.port, text, "COMMITTED")
		r.requireImport(r.port, text, "SKIPPED")
		requireGateIn(r)
	})
	m.runTrip(t, "API", func(r *trip) {
		importVisit(r)
		gateIn := &client.Custody{EventType: "GTIN", EventTime: "2026-07-03T08:00Z", Remark: "dent"}
		r.commit(r.port, client.Movement, gateIn)
		for _, repeated := range []*client.Custody{
			gateIn, {Container: r.number, EventType: "GTOT", EventTime: "2026-07-02T08:00Z"},
		} {
			response, err := r.port.Submit(r.t.Context(), client.Movement(repeated))
			require.NoError(r.t, err)
			require.Equal(r.t, "not_holder", response.Results[0].Code)
		}
		requireGateIn(r)
		for reader, expected := range map[*client.Client]string{r.carrier: "dent", r.rival: ""} {
			page, err := reader.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number})
			require.NoError(r.t, err)
			require.Equal(r.t, expected, page.Entries[0].CustodyStatus.Event.Remark)
		}
	})
	m.runTrip(t, "the present holder cannot decrypt a rejected movement", func(r *trip) {
		importVisit(r)
		for _, rejected := range []*client.Custody{
			{Container: r.number, Remark: "repeated", EventType: "GTOT", EventTime: "2026-07-02T08:00Z"},
			{Container: r.number, Remark: "undated", Visibility: "parties"},
		} {
			response, err := r.port.Submit(r.t.Context(), client.Movement(rejected))
			require.NoError(r.t, err)
			require.Equal(r.t, "not_holder", response.Results[0].Code)
			position := response.Results[0].Position
			request := &nerovav1.GetEntryRequest{Position: position, MinimumPosition: position}
			entry, err := r.rival.GetEntry(r.t.Context(), request)
			require.NoError(r.t, err)
			require.Equal(r.t, r.number, entry.Transaction.GetMovement().Container)
			assert.Empty(r.t, entry.Transaction.GetMovement().Remark)
		}
	})
}
