package importer_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// reservePrefix reserves the prefix of the trip's container for owner.
func (r *trip) reservePrefix(owner string) {
	arguments := []string{"set", owner, "--prefixes", r.number[:4]}
	for _, company := range r.Companies[:3] {
		output := clustertest.RunCommand(r.t, r.Cluster,
			append([]string{"governance", "--json", "--profile", company.ProfileFile, "--wait", "1m"}, arguments...)...)
		var result struct {
			Approvals struct {
				ProposalID string `json:"proposal_id"`
			} `json:"approvals"`
		}
		require.NoError(r.t, json.Unmarshal([]byte(output), &result))
		arguments = []string{"approve", result.Approvals.ProposalID, "--prefixes", r.number[:4]}
	}
	// A public remark causes no disclosure, which would add an entry at an unknown time.
	r.commit(r.carrier, client.Remark, &client.Custody{Remark: "in the next epoch", Visibility: "public"})
}

func TestPrefixOwnerIsTheCarrierThatGetsCopies(t *testing.T) {
	clustertest.RunFromRuleVersion2(t, testPrefixOwnerIsTheCarrierThatGetsCopies)
}

func testPrefixOwnerIsTheCarrierThatGetsCopies(t *testing.T, ruleVersion int) {
	const gateIn = "container,event_type,event_time\n#,GTIN,2026-07-02 08:15\n"
	for name, expected := range map[string]struct{ owner, rivalOutcome, giverOutcome string }{
		"no owner":            {"", "WAITING conflict", "SKIPPED"},
		"owner has the copy":  {"carrier2", "SKIPPED", "SKIPPED"},
		"owner made the move": {"port1", "WAITING conflict", "WAITING conflict"},
	} {
		startMembers(t, ruleVersion).runTrip(t, name, func(r *trip) {
			if expected.owner != "" {
				r.reservePrefix(expected.owner)
			}
			r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventType: "DISC", EventTime: "2026-07-01T08:00Z"})
			r.commit(r.port, client.Movement, &client.Custody{EventType: "GTIN", EventTime: "2026-07-02T08:15Z"})
			r.requireImport(r.rival, gateIn, expected.rivalOutcome)
			r.requireImport(r.carrier, gateIn, expected.giverOutcome)
		})
	}
}
