package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
)

func TestImportsFollowTheOperatorAndTheSiteOfAHold(t *testing.T) {
	m := startMembersWithRules(t, consortium.RuleVersion6)
	m.runTrip(t, "the carrier owns the prefix", func(r *trip) { r.reservePrefix("carrier1") })
	runLeasedTrip := func(name string, giver *client.Client, test func(*trip)) {
		m.runTrip(t, name, func(r *trip) {
			r.commit(r.carrier, client.AssignOperator, &client.Custody{To: "carrier2"})
			r.commit(r.rival, client.AcceptOperator, &client.Custody{})
			if giver == r.rival {
				r.commit(r.carrier, client.Handoff, &client.Custody{To: "carrier2", EventTime: "2026-07-01T10:00Z"})
			}
			r.commit(giver, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
			test(r)
		})
	}
	loadForUnknownCode := formatLoad(1, "L1+9", "1", "MSC")
	runLeasedTrip("a load returns to the operator that brought it", m.rival, func(r *trip) {
		r.requireImport(r.port, loadForUnknownCode, "COMMITTED")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
	})
	runLeasedTrip("a load does not return to the owner", m.carrier, func(r *trip) {
		require.Equal(r.t, "REJECTED", r.predictRow(r.port, loadForUnknownCode).Status)
	})
	runLeasedTrip("the operator gets the copies", m.rival, func(r *trip) {
		message := formatGateOut(1, "9", "NAD+CF+MSC")
		require.Equal(r.t, "kind_undeclared", r.predictRow(r.rival, message).Code)
		require.NotEqual(r.t, "kind_undeclared", r.predictRow(r.carrier, message).Code)
	})
	for site, expected := range map[string]string{"carrier2": "COMMITTED", "port1": "REJECTED on_hold"} {
		m.runTripAtPort(t, "a hold at "+site, func(r *trip) {
			r.commit(r.customs, client.Hold, &client.Custody{HoldSite: site})
			r.requireImport(r.port, formatGateOut(1, "9"), expected)
		})
	}
}
