package importer_test

import (
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var (
	discharge             = formatInterchange(1, "44+D1+9", "011400", "RFF+BN:BK77", "SEL+007")
	dischargeCancellation = formatInterchange(5, "44+D1+1", "011400")
	gateOut               = formatInterchange(2, "36+G1+9", "020800", "TDT+1++3++Janssen")
	gateOutCancellation   = formatInterchange(6, "36+G1+1", "020800")
)

func listPermutations(texts []string) (permutations [][]string) {
	if len(texts) == 0 {
		return [][]string{nil}
	}
	for index, last := range texts {
		for _, others := range listPermutations(slices.Concat(texts[:index], texts[index+1:])) {
			permutations = append(permutations, append(others, last))
		}
	}
	return permutations
}

func TestTerminalReports(t *testing.T) {
	m := startMembers(t)
	m.runTrip(t, "without an agreement a discharge is a request", func(r *trip) {
		r.requireImport(r.port, gateOut+discharge, "WAITING not_holder, WAITING")
		r.requireWaitingCount(2)
		r.commit(r.carrier, client.Accept, &client.Custody{Company: "port1"})
		r.requireWaitingRun("SKIPPED, COMMITTED")
		require.Equal(r.t, "Janssen", r.getContainer().OutsideParty)
		r.requireWaitingCount(0)
	})
	m.runTrip(t, "a cancellation withdraws a request", func(r *trip) {
		r.requireImport(r.port, discharge, "WAITING")
		r.requireImport(r.port, dischargeCancellation, "COMMITTED")
		require.Empty(r.t, r.getContainer().Requests)
		r.requireWaitingCount(0)
	})
	for _, carrier := range []*client.Client{m.carrier, m.rival} {
		clustertest.Commit(t, carrier, client.Agree(&client.Custody{Company: "port1", ReceiverReports: true}))
	}
	testReportedMoves(t, m)
	testAmendments(t, m)
	testChangedOperators(t, m)
	testArrivalOrders(t, m)
	testREST(t, m)
}

func testReportedMoves(t *testing.T, m *members) {
	m.runTrip(t, "an early gate-out is applied with its discharge, and a hold keeps it listed", func(r *trip) {
		r.requireImport(r.port, gateOut, "WAITING not_holder")
		r.requireImport(r.port, gateOut, "WAITING not_holder")
		r.commit(r.customs, client.Hold, &client.Custody{})
		r.requireImport(r.port, discharge, "COMMITTED, REJECTED on_hold")
		r.requireWaitingCount(1)
		r.commit(r.customs, client.Release, &client.Custody{})
		r.requireWaitingRun("COMMITTED")
		r.requireWaitingCount(0)
		r.requireImport(r.port, discharge+gateOut, "SKIPPED, SKIPPED")
		r.requireCopy(discharge+gateOut, "SKIPPED, SKIPPED")
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTrip(t, "a load goes to its operator", func(r *trip) {
		load := formatInterchange(3, "46+N3", "030900", "NAD+CF+RIV")
		r.requireImport(r.port, discharge+load, "COMMITTED, REJECTED unknown_company")
		r.requireImportWith(r.port, load, &options{Party: []string{"RIV=carrier2"}}, "COMMITTED")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
		r.requireImport(r.rival, gateOut, "WAITING stale_event")
		r.requireImport(r.port, gateOut, "COMMITTED")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
		require.Empty(r.t, r.getContainer().OutsideParty)
	})
	m.runTrip(t, "the terminal adds its findings to the carrier's own report", func(r *trip) {
		r.commit(r.carrier, client.Handoff,
			&client.Custody{To: "port1", EventType: "DISC", EventTime: "2026-07-01T14:00Z"})
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, discharge, "SKIPPED")
		require.Equal(r.t, []string{"007"}, r.listEvents()[0].Seals)
	})
}

func testAmendments(t *testing.T, m *members) {
	m.runTrip(t, "cancellations retract a movement and reverse a transfer", func(r *trip) {
		r.requireImport(r.port, discharge+gateOut, "COMMITTED, COMMITTED")
		r.requireImport(r.port, gateOutCancellation, "COMMITTED")
		r.requireImport(r.port, gateOutCancellation, "SKIPPED")
		r.requireImport(r.port, gateOut, "SKIPPED superseded")
		r.requireImport(r.port, dischargeCancellation, "WAITING")
		r.requireImport(r.port, dischargeCancellation, "WAITING")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("SKIPPED")
		require.Empty(r.t, r.listEvents())
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
	})
	m.runTrip(t, "a report that is sent again withdraws its cancellation", func(r *trip) {
		r.requireImport(r.port, discharge, "COMMITTED")
		r.requireImport(r.port, dischargeCancellation, "WAITING")
		r.requireImport(r.port, formatInterchange(9, "44+D3+9", "011400", "SEL+008"), "WAITING, SKIPPED")
		r.answerCorrection(r.carrier, client.ConfirmCorrection)
		r.requireWaitingRun("SKIPPED")
		open, err := r.carrier.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		require.Empty(r.t, open.Corrections)
		require.Equal(r.t, []string{"008"}, r.listEvents()[0].Seals)
	})
	m.runTrip(t, "a change does not undo a cancellation of the same minute", func(r *trip) {
		r.requireImport(r.port, discharge+gateOut, "COMMITTED, COMMITTED")
		r.requireImport(r.port, gateOutCancellation, "COMMITTED")
		r.requireImport(r.port, formatInterchange(6, "36+G1+4", "020800", "TDT+1++3++Smit"), "SKIPPED superseded")
		require.Len(r.t, r.listEvents(), 1)
	})
	m.runTrip(t, "a replacement removes what it omits", func(r *trip) {
		r.requireImport(r.port, discharge+formatInterchange(2, "36+G1", "020800", "FTX+DAR+++dent"),
			"COMMITTED, COMMITTED")
		r.requireImport(r.port, formatInterchange(3, "36+G1+5", "020800"), "COMMITTED")
		require.Empty(r.t, r.listEvents()[0].Remark)
	})
}

func testChangedOperators(t *testing.T, m *members) {
	wrongLoad := formatInterchange(2, "46+L1+9", "030900", "NAD+CF+CARRIER1", "SEL+007")
	cancellation := formatInterchange(3, "46+L1+1", "030900", "NAD+CF+CARRIER1")
	change := formatInterchange(4, "46+L1+4", "030900", "NAD+CF+CARRIER2")
	for name, texts := range map[string][]string{
		"a change":                          {change},
		"a replacement":                     {formatInterchange(4, "46+L1+5", "030930", "NAD+CF+CARRIER2")},
		"a new original":                    {cancellation, formatInterchange(4, "46+L2+9", "030900", "NAD+CF+CARRIER2")},
		"a new original of the same minute": {cancellation, formatInterchange(3, "46+L1", "030900", "NAD+CF+CARRIER2")},
	} {
		m.runTrip(t, name+" hands a load to another operator", func(r *trip) {
			r.requireImport(r.port, discharge+wrongLoad, "COMMITTED, COMMITTED")
			for _, text := range texts {
				r.requireImport(r.port, text, "WAITING"+strings.Repeat(", SKIPPED", strings.Count(text, "+L2+")))
			}
			r.answerCorrection(r.carrier, client.ConfirmCorrection)
			r.requireWaitingRun("COMMITTED")
			r.requireWaitingCount(0)
			r.requireImport(r.port, wrongLoad, "SKIPPED superseded")
			r.requireImport(r.port, texts[len(texts)-1], "SKIPPED")
			require.Equal(r.t, texts[0] == change, slices.Contains(r.listEvents()[0].Seals, "007"))
			require.Equal(r.t, "carrier2", r.getContainer().Holder)
		})
	}
	m.runTrip(t, "a change back to the first operator withdraws the reversal", func(r *trip) {
		r.requireImport(r.port, discharge+wrongLoad, "COMMITTED, COMMITTED")
		r.requireImport(r.port, change, "WAITING")
		r.requireImport(r.port, formatInterchange(5, "46+L1+4", "030900", "NAD+CF+CARRIER1"), "SKIPPED")
		r.requireWaitingCount(0)
		open, err := r.port.ListCorrections(r.t.Context(), &nerovav1.ListCorrectionsRequest{})
		require.NoError(r.t, err)
		require.Empty(r.t, open.Corrections)
	})
	m.runTrip(t, "a changed operator needs a member, and replaces a movement at once", func(r *trip) {
		r.requireImportWith(r.port, discharge+formatInterchange(2, "46+L1", "030900", "NAD+CF+PORT1"),
			&options{Kind: "own"}, "COMMITTED, COMMITTED")
		unknown := formatInterchange(3, "46+L1+4", "030900", "NAD+CF+XYZ")
		r.requireImport(r.port, unknown, "REJECTED unknown_company")
		r.requireImportWith(r.port, unknown, &options{Party: []string{"XYZ=carrier2"}}, "COMMITTED")
		r.requireImport(r.port, unknown, "SKIPPED")
		require.Equal(r.t, "carrier2", r.getContainer().Holder)
		require.Len(r.t, r.listEvents(), 2)
	})
}

// testArrivalOrders imports messages in every order, as separate files and as one, and then all of them again.
func testArrivalOrders(t *testing.T, m *members) {
	for expected, texts := range map[string][]string{
		"GTOT 08:30 Jansen, DISC 14:00": {
			discharge, gateOut, formatInterchange(3, "36+G2+5'RFF+ACW:G1", "020830", "TDT+1++3++Jansen"),
		},
		"DISC 14:00": {discharge, gateOut, gateOutCancellation},
		"GTOT 08:00 Smit, DISC 14:00": {
			discharge + gateOut, gateOutCancellation, formatInterchange(7, "36+G1+9", "020800", "TDT+1++3++Smit"),
		},
		"DISC 11:00, LOAD 09:00, DISC 14:00": {
			formatInterchange(1, "44+N1", "011400", "NAD+CF+CARRIER1"),
			formatInterchange(2, "46+N2", "030900", "NAD+CF+CARRIER2"),
			formatInterchange(3, "44+N3", "201100", "NAD+CF+CARRIER2"),
		},
	} {
		for _, order := range listPermutations(texts) {
			for _, files := range [][]string{order, {strings.Join(order, "")}} {
				m.runTrip(t, expected, func(r *trip) {
					for range 2 {
						for _, text := range files {
							importText(r.t, r.port, strings.ReplaceAll(text, "#", r.number), &options{Timezone: "UTC"})
						}
						var events []string
						for _, event := range r.listEvents() {
							summary := event.EventType + " " + event.EventTime[11:16] + " " + event.OutsideParty
							events = append(events, strings.TrimSpace(summary))
						}
						require.Equal(r.t, expected, strings.Join(events, ", "))
						r.requireWaitingCount(0)
					}
				})
			}
		}
	}
}

// issuePortToken returns a write token of the port.
func (r *trip) issuePortToken(name string, scope token.Scope) string {
	company, profileFile := r.Companies[2], filepath.Join(r.t.TempDir(), "profile.toml")
	grant := token.Grant{Name: name, Level: token.LevelWrite, Scope: scope}
	require.NoError(r.t, company.Files.IssueToken(grant, profileFile))
	profile, err := client.LoadProfile(profileFile)
	require.NoError(r.t, err)
	require.Eventually(r.t, func() bool {
		response := clustertest.RequestHTTP(r.t, company.Nodes[0], profile.Token, "/v1/status", "")
		return response.StatusCode != http.StatusUnauthorized
	}, clustertest.Timeout, 50*time.Millisecond)
	return profile.Token
}

func (r *trip) postToPort(bearer, path, text string) clustertest.HTTPResponse {
	return clustertest.RequestHTTP(r.t, r.Companies[2].Nodes[0], bearer, path, strings.ReplaceAll(text, "#", r.number))
}

func (r *trip) postFile(bearer, text string) clustertest.HTTPResponse {
	return r.postToPort(bearer, "/v1/import?timezone=UTC", text)
}

func testREST(t *testing.T, m *members) {
	m.runTrip(t, "a waiting report keeps the scope of its sender", func(r *trip) {
		yard := r.issuePortToken("yard", token.Scope{
			Operations: []string{"read_shared", "read_records", "put", "delete"},
		})
		require.Contains(r.t, r.postFile(yard, gateOut).Body, "FAILED")
		head := r.readIndexHead()
		for _, write := range []*nerovav1.Transaction{client.Put(head.Key, head.Value), client.Delete(head.Key)} {
			request := apijson.Marshal(&nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{write}})
			require.Equal(r.t, http.StatusForbidden, r.postToPort(yard, "/v1/submit", string(request)).StatusCode)
		}
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00:00+02:00"})
		r.requireWaitingRun("FAILED")
		r.requireImport(r.port, gateOut, "COMMITTED")
		r.requireWaitingCount(0)
	})
	m.runTripAtPort(t, "a scoped token cannot read another credential's row in another zone", func(r *trip) {
		gate := r.issuePortToken("zone", token.Scope{
			Operations: []string{"read_shared", "read_records", "put", "delete", "movement", "correct"},
		})
		text := formatMovements("GTOT,2026-07-02 08:00,1")
		r.requireImport(r.port, text, "COMMITTED")
		require.Contains(r.t, r.postFile(gate, text).Body, `"SKIPPED"`)
		require.Regexp(r.t, `"FAILED".*permission denied`, r.postToPort(gate, "/v1/import?timezone=Asia/Tokyo", text).Body)
		require.Equal(r.t, "2026-07-02T08:00:00Z", r.listEvents()[0].EventTime)
	})
	m.runTripAtPort(t, "a scoped token runs another credential's waiting change", func(r *trip) {
		gate := r.issuePortToken("change", token.Scope{
			Operations: []string{"read_shared", "read_records", "put", "delete", "movement", "correct"},
		})
		r.requireImport(r.port, formatGateOut(3, "4", "SEL+2"), "WAITING missing_original")
		require.NotContains(r.t, r.postFile(gate, formatGateOut(2, "9", "SEL+1")).Body, "FAILED")
		require.Equal(r.t, []string{"08[2]"}, r.listGateOuts())
	})
	m.runTrip(t, "REST applies a token's scope and the memory limit", func(r *trip) {
		response := r.postFile(r.issuePortToken("bookings", token.Scope{Prefixes: []string{"booking/"}}), discharge)
		require.Equal(r.t, http.StatusForbidden, response.StatusCode)
		quay := r.issuePortToken("quay", token.Scope{
			Prefixes:   []string{"import"},
			Operations: []string{"read_shared", "read_records", "put", "delete", "receive"},
		})
		require.Regexp(r.t, `"REJECTED".*"COMMITTED","action":"received".*"FAILED".*permission denied`,
			r.postFile(quay, discharge+gateOut).Body)
		require.Equal(r.t, "2026-07-01T14:00:00Z", r.listEvents()[0].EventTime)
		response = r.postFile(quay, "container\n"+strings.Repeat("A\n", 1_000_000))
		require.Equal(r.t, http.StatusBadRequest, response.StatusCode)
		require.Contains(r.t, response.Body, "split the file")
	})
}
