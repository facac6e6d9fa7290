package importer_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestUndeclaredMessageIsHeldIfItsPartiesShowAnotherReporter(t *testing.T) {
	m := startMembers(t)
	for name, test := range map[string]struct {
		sender, operator, party, expected string
	}{
		"the company is the operator":     {"DELTA", "CARRIER1", "", "WAITING kind_undeclared"},
		"a flag maps the operator":        {"DELTA", "MSK", "MSK=carrier1", "WAITING kind_undeclared"},
		"the sender is another member":    {"PORT1", "MSK", "", "WAITING kind_undeclared"},
		"a flag maps the sender":          {"DELTA", "MSK", "DELTA=port1", "WAITING kind_undeclared"},
		"the sender is the company":       {"CARRIER1", "CARRIER1", "", "COMMITTED"},
		"nothing shows another reporter":  {"DELTA", "MSK", "", "COMMITTED"},
		"the operator is another member":  {"DELTA", "CARRIER2", "", "COMMITTED"},
		"a flag makes the sender its own": {"DELTA", "CARRIER1", "DELTA=carrier1", "COMMITTED"},
	} {
		m.runTrip(t, name, func(r *trip) {
			text := formatGateOut(1, "9", "NAD+CF+"+test.operator)
			text = strings.NewReplacer("DELTA", test.sender, "#", r.number).Replace(text)
			// No source stores these flags, so a later run has only the fact.
			request := &options{File: []byte(text), Timezone: "UTC", Party: strings.Fields(test.party)}
			response, err := r.carrier.Import(r.t.Context(), request)
			require.NoError(r.t, err)
			require.Equal(r.t, test.expected, strings.TrimSpace(response.Rows[0].Status+" "+response.Rows[0].Code))
			importText(r.t, r.carrier, "", &options{Waiting: true})
			r.waitForMembers(r.carrier)
			require.Equal(r.t, test.expected == "COMMITTED", len(r.listEvents()) == 1)
		})
	}
	m.runTrip(t, "an earlier message is a copy, and no source stores that", func(r *trip) {
		r.requireUnsentImport(removeEnvelope(formatGateOut(1, "9")), &options{Kind: "copy"}, "WAITING missing_move")
		r.requireUnsentImport(removeEnvelope(formatGateOut(2, "5")), &options{},
			"WAITING kind_undeclared, WAITING missing_move")
	})
	m.runTrip(t, "the company owns the prefix", func(r *trip) {
		r.reservePrefix("carrier1")
		r.requireHeldCopy(formatGateOut(1, "9", "NAD+CF+MSK"), "WAITING missing_move")
	})
}

func TestSourceStoresItsKind(t *testing.T) {
	m := startMembers(t)
	gateIn, gateOut := formatCarrierReport(1, "34+G1+9", "020800"), formatInterchange(2, "36+G2+9", "030800")
	m.runTrip(t, "a depot is no member", func(r *trip) {
		r.requireUnsentImport(gateIn+gateOut, &options{}, "WAITING kind_undeclared, WAITING kind_undeclared")
		r.requireImportWith(r.carrier, gateIn, &options{Kind: "own"}, "COMMITTED, COMMITTED")
	})
	m.runTrip(t, "its later files need no flag", func(r *trip) {
		r.requireImport(r.carrier, gateIn, "COMMITTED")
		for kind, expected := range map[string]string{"copy": "contradicts the source", "other": "expected own or copy"} {
			_, err := r.carrier.Import(r.t.Context(), completeRequest(gateIn, &options{Kind: kind}))
			require.ErrorContains(r.t, err, expected)
		}
	})
	m.runTrip(t, "a source becomes a copy after its row has been recorded", func(r *trip) {
		r.requireImport(r.carrier, gateIn, "COMMITTED")
		request := &options{SetSource: true, Apply: true, Source: "DELTA", File: []byte("kind = 'copy'\ntimezone = 'UTC'")}
		response, err := r.carrier.Import(r.t.Context(), request)
		require.NoError(r.t, err)
		require.Empty(r.t, response.Rows)
		r.requireUnsentImport(gateOut, &options{}, "WAITING missing_move")
		r.requireDecision(r.carrier, gateOut, &options{Apply: true}, "WAITING missing_move")
		r.requireDecision(r.carrier, gateOut, &options{Discard: true}, "SKIPPED discarded")
		r.requireDecision(r.carrier, gateIn, &options{Discard: true}, "COMMITTED")
		require.Empty(r.t, r.listEvents())
	})
}

func TestCopyFollowsTheTerminalsEntries(t *testing.T) {
	m := startMembers(t)
	original := formatCarrierReport(1, "36+G1+9", "020800", "SEL+1", "RFF+BN:B1")
	cancellation := formatCarrierReport(3, "36+G1+1", "020800")
	m.runTripAtPort(t, "a change, a cancellation and a reissue", func(r *trip) {
		change, reissue := formatCarrierReport(2, "36+G1+4", "020810"), formatCarrierReport(4, "36+G2+9", "020810")
		r.importAll(original, change)
		r.requireCopy(original, "SKIPPED superseded")
		page, err := r.carrier.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + r.number})
		require.NoError(r.t, err)
		require.Contains(r.t, string(page.Records[0].Value), `"booking":"B1"`)
		r.requireCopy(change, "SKIPPED")
		r.requireCopy(cancellation, "WAITING differs")
		r.importAll(cancellation, reissue)
		r.requireCopy(reissue, "SKIPPED, SKIPPED")
	})
	m.runTripAtPort(t, "the terminal is ahead with a cancellation", func(r *trip) {
		r.importAll(original, cancellation)
		r.requireCopy(original, "WAITING retracted")
		r.requireCopy(cancellation, "SKIPPED")
	})
	m.runTripAtPort(t, "a load has another receiver", func(r *trip) {
		r.importAll(formatLoad(1, "L1+9", "1", "CARRIER2"))
		r.requireCopy(formatLoad(1, "L1+9", "1", "CARRIER1"), "WAITING differs")
	})
	m.runTrip(t, "the company's own row takes no value from a copy", func(r *trip) {
		r.requireCopy(original, "WAITING missing_move")
		r.requireImport(r.carrier, formatMovements("GTOT,2026-07-02 08:00,"), "COMMITTED, WAITING differs")
		require.Empty(r.t, r.listEvents()[0].Seals)
	})
}

func TestCarriersCopyOfAGateInTakesNoCustody(t *testing.T) {
	m := startMembers(t)
	clustertest.Commit(t, m.port, client.Agree(&client.Custody{Company: "carrier1", ReceiverReports: true}))
	for _, test := range [][2]string{
		{"2026-07-02 08:00", "2026-07-02 08:00"}, {"2026-07-02", "2026-07-02"}, {"2026-07-02 08:00:37", "2026-07-02 08:00"},
	} {
		for _, eventType := range []string{"DISC", "LOAD", ""} {
			m.runTrip(t, test[0]+" after a delivery by "+eventType, func(r *trip) {
				r.commit(r.carrier, client.Handoff,
					&client.Custody{To: "port1", EventType: eventType, EventTime: "2026-07-01T14:00Z"})
				r.requireImport(r.port, formatMovements("GTIN,"+test[0]+","), "COMMITTED")
				row := formatMovements("GTIN," + test[1] + ",")
				r.requireUnsentImport(row, &options{}, "WAITING conflict")
				r.requireUnsentImport(row, &options{Kind: "copy"}, "SKIPPED")
				r.requireUnsentImport(row, &options{}, "SKIPPED")
			})
		}
	}
	m.runTripAtPort(t, "the gate-in is retracted", func(r *trip) {
		row := formatMovements("GTIN,2026-07-02 08:00,")
		r.requireImport(r.port, row, "COMMITTED")
		r.answerCorrection(r.port, client.Retract)
		r.requireUnsentImport(row, &options{}, "REJECTED retracted")
	})
	m.runTripAtPort(t, "the carrier is no reader of the details", func(r *trip) {
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier2", EventTime: "2026-07-01T18:00Z"})
		r.requireImport(r.rival, formatMovements("GTIN,2026-07-02 08:00,1"), "COMMITTED")
		r.requireCopy(formatMovements("GTIN,2026-07-02 08:00,1"), "REJECTED differs")
	})
}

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
