package importer_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// listReaders returns the companies that can decrypt the entry of sender at position.
func (r *trip) listReaders(sender *client.Client, position string) string {
	entry, err := sender.GetEntry(r.t.Context(), &nerovav1.GetEntryRequest{Position: position})
	require.NoError(r.t, err)
	_, arguments := entry.Transaction.GetCustody()
	return strings.Join(slices.Sorted(slices.Values(arguments.Readers)), " ")
}

func TestOnlyPartiesCanDecryptAnEntry(t *testing.T) {
	m := startMembers(t, 2)
	m.runTrip(t, "a rejected operation is sealed for its sender alone", func(r *trip) {
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "carrier2", EventTime: "2026-07-05T08:00Z"})
		handoff := r.getContainer().Position
		for _, rejected := range []struct {
			code   string
			build  transactionBuilder
			fields *client.Custody
		}{
			{"not_holder", client.Movement, &client.Custody{}},
			{"not_holder", client.Movement, &client.Custody{EventTime: "2026-07-06T08:00Z"}},
			{"not_holder", client.Cancel, &client.Custody{}},
			{"no_offer", client.Accept, &client.Custody{}},
			{"no_offer", client.Decline, &client.Custody{}},
			{"stale_event", client.Receive, &client.Custody{EventTime: "2026-07-01T08:00Z"}},
			{"not_authorized", client.Hold, &client.Custody{}},
			{"no_hold", client.Release, &client.Custody{}},
			{"not_authorized", client.Correct, &client.Custody{}},
			{"not_authorized", client.Correct, &client.Custody{Reference: handoff}},
			{"not_correctable", client.Retract, &client.Custody{Reference: handoff}},
			{"no_correction", client.DeclineCorrection, &client.Custody{Reference: handoff}},
		} {
			rejected.fields.Remark = "secret"
			position := r.requireRejection(rejected.code, r.port, rejected.build, rejected.fields)
			require.Equal(r.t, "port1", r.listReaders(r.port, position), rejected.code)
		}
		position := r.requireRejection("stale_event", r.competitor, client.Movement,
			&client.Custody{EventTime: "2026-07-01T08:00Z", Remark: "secret"})
		require.Equal(r.t, "carrier2", r.listReaders(r.competitor, position))
	})
	for _, expected := range []string{"port1", "carrier1 port1"} {
		m.runTrip(t, "a movement follows its receive in one request", func(r *trip) {
			response, err := r.port.Submit(r.t.Context(), client.Receive(&client.Custody{Container: r.number}),
				client.Movement(&client.Custody{Container: r.number, Remark: "secret"}))
			require.NoError(r.t, err)
			require.Equal(r.t, expected, r.listReaders(r.port, response.Results[1].Position))
			_, err = r.carrier.Submit(r.t.Context(),
				client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
			require.NoError(r.t, err)
		})
	}
}

func TestFormerHolderCannotDecryptTheHoldOfACompanyThatWasCutOff(t *testing.T) {
	startMembers(t, 3).runTrip(t, "hold", func(r *trip) {
		customs, ctx := r.Companies[3], r.t.Context()
		r.commit(r.customs, client.Remark, &client.Custody{Remark: "seen"})
		require.NoError(r.t, r.Partition(ctx, customs.Nodes, r.ListOtherNodes(customs.Nodes)))
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1"})
		clustertest.RequestHTTP(r.t, customs.Nodes[0], customs.Profile.Token, "/v1/submit",
			`{"timeout_ms": 1000, "transactions": [{"hold": {"container": "`+r.number+`", "remark": "secret"}}]}`)
		require.NoError(r.t, r.ClearFaults(ctx, r.ListNodes()...))
		r.commit(r.customs, client.Hold, &client.Custody{})
		holds := r.getContainer().Holds
		require.Len(r.t, holds, 2)
		require.NotContains(r.t, r.listReaders(r.customs, holds[0].Position), "carrier1")
	})
}
