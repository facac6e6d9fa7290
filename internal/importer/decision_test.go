package importer_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var commandPattern = regexp.MustCompile(`"nerova (import resolve [^"]+)"`)

func (r *trip) runPortCommand(arguments ...string) string {
	return clustertest.RunCommand(r.t, r.Cluster, append(arguments, "--profile", r.Companies[2].ProfileFile)...)
}

func (r *trip) writeFile(text string) string {
	path := filepath.Join(r.t.TempDir(), "input")
	require.NoError(r.t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "#", r.number)), 0o600))
	return path
}

func TestSourcesAndDecisions(t *testing.T) {
	m := startMembers(t)
	testDecisions(t, m)
	testSources(t, m)
	testRowKeys(t, m)
}

func testDecisions(t *testing.T, m *members) {
	for _, test := range []struct{ history, code, expected string }{
		{"O1@8:A | R2@9:B<A | C2@7:C<A:3", "unordered", `^(09\[2\]|07\[3\])$`},
		{"O1@8:A | O2@9:A", "invalid_sequence", `^09\[2\]$`},
		{"O1@8:A | O2@8:B", "conflict", `^08\[2\]$`},
		{"O1@8:A | X2@8:B", "missing_original", `^08\[1\]$`},
	} {
		m.runTripAtPort(t, "the printed command decides "+test.code, func(r *trip) {
			r.importAll(r.formatFiles(test.history)...)
			response, err := r.port.Import(r.t.Context(), &options{Waiting: true})
			require.NoError(r.t, err)
			require.Len(r.t, response.Rows, 1)
			require.Equal(r.t, "WAITING "+test.code, response.Rows[0].Status+" "+response.Rows[0].Code)
			r.runPortCommand(strings.Fields(commandPattern.FindStringSubmatch(response.Rows[0].Reason)[1])...)
			require.Regexp(r.t, test.expected, strings.Join(r.listGateOuts(), " "))
			r.requireWaitingCount(0)
		})
	}
	m.runTripAtPort(t, "two recorded moves become one, and then none", func(r *trip) {
		files := r.formatFiles("O1@8:A | O2@9:B")
		r.importAll(files...)
		r.requireDecision(r.port, files[1], &options{SameAs: r.predictRow(r.port, files[0]).Fact}, "COMMITTED")
		require.Equal(r.t, []string{"09[2]"}, r.listGateOuts())
		r.requireDecision(r.port, files[1], &options{Discard: true}, "COMMITTED")
		require.Equal(r.t, []string{"08[1]"}, r.listGateOuts())
		r.requireDecision(r.port, files[0], &options{Discard: true}, "COMMITTED")
		require.Empty(r.t, r.listGateOuts())
	})
	m.runTripAtPort(t, "discarding a row restores an entry that no import has sent", func(r *trip) {
		r.commit(r.port, client.Movement, &client.Custody{EventType: "GTOT", EventTime: "2026-07-02T08:00Z"})
		text := formatMovements("GTOT,2026-07-02 08:00,1")
		r.requireImport(r.port, text, "COMMITTED")
		r.requireDecision(r.port, text, &options{Discard: true}, "COMMITTED")
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "discarding a row names the copy that still states its move", func(r *trip) {
		const text = "container,event_type,event_time,note\n#,GTOT,2026-07-02 08:00,"
		r.importAll(text+"A", text+"B")
		require.Contains(r.t, r.runPortCommand("import", "resolve", r.predictRow(r.port, text+"B").Fact, "--discard"),
			r.predictRow(r.port, text+"A").Fact+" still states")
	})
	m.runTripAtPort(t, "invalid requests", func(r *trip) {
		r.requireImportWith(r.port, "container,id\n#,2.02607E+11", &options{Identity: "column:id"}, "INVALID")
		r.requireImportWith(r.port, "", &options{Resolve: r.number + "/0", Apply: true}, "INVALID")
		for expected, request := range map[string]*options{
			"expected one of --same-as":   {Resolve: r.number + "/0", Apply: true, Discard: true},
			"expected CONTAINER/DIGEST":   {Resolve: "7", Apply: true},
			"a decision needs its fact":   {Waiting: true, Apply: true},
			"expected document, event":    {File: []byte(gateOut), Identity: "nearest"},
			"does not apply to a CSV":     {File: []byte("container,to\n" + r.number + ",a"), Identity: "document"},
			`in a private column "id"`:    {File: []byte("container,to\n" + r.number + ",a"), Identity: "column:id"},
			"which is no member":          {SetSource: true, Source: "a", File: []byte(`parties.MSK = "carier1"`)},
			"Mars/Base":                   {SetSource: true, Source: "a", File: []byte(`timezone = "Mars/Base"`)},
			"identty":                     {SetSource: true, Source: "a", File: []byte(`identty = "event"`)},
			"but set_source needs a name": {SetSource: true},
		} {
			_, err := r.port.Import(r.t.Context(), request)
			require.ErrorContains(r.t, err, expected)
		}
		gate := r.issuePortToken("gate", token.Scope{Operations: []string{"read_shared", "read_records", "put", "delete"}})
		require.Equal(r.t, http.StatusForbidden, r.postToPort(gate, "/v1/import?set_source=true&source=a", "\n").StatusCode)
	})
}

func testSources(t *testing.T, m *members) {
	m.runTripAtPort(t, "an amendment waits for its sender's identity rule, and a new zone needs apply", func(r *trip) {
		files := r.formatFiles("O1@8:A | C2@9:A")
		for index, expected := range []string{"", "identity_undeclared"} {
			files[index] = strings.NewReplacer("#", r.number, "DELTA", "RWG").Replace(files[index])
			response, err := r.port.Import(r.t.Context(), &options{File: []byte(files[index]), Timezone: "UTC"})
			require.NoError(r.t, err)
			require.Equal(r.t, expected, response.Rows[0].Code)
		}
		r.runPortCommand("import", r.writeFile(files[1]), "--identity", "document", "--timezone", "UTC")
		require.Equal(r.t, "2026-07-02T09:00:00Z", r.listEvents()[0].EventTime)
		require.Contains(r.t, r.runPortCommand("import", r.writeFile(files[1])), "1 skipped")
		_, err := r.port.Import(r.t.Context(), &options{File: []byte(files[1]), Identity: "event"})
		require.ErrorContains(r.t, err, "--identity event contradicts the source RWG")

		const source = "identity = 'document'\ntimezone = 'Europe/Amsterdam'\n"
		require.Equal(r.t, []string{"VALID"}, importText(r.t, r.port, source, &options{SetSource: true, Source: "rwg"}))
		require.Contains(r.t, r.runPortCommand("import", r.writeFile(files[1])), "1 skipped")
		require.Contains(r.t, r.runPortCommand("import", "source", "set", "RWG", r.writeFile(source), "--apply"),
			"1 committed")
		require.Contains(r.t, r.runPortCommand("import", r.writeFile(files[1])), "1 skipped")
		require.Equal(r.t, "2026-07-02T09:00:00+02:00", r.listEvents()[0].EventTime)
	})
	m.runTripAtPort(t, "a reference identifies the stored facts once it is declared", func(r *trip) {
		replacer := strings.NewReplacer("#", r.number, "DELTA", "APM")
		_, err := r.port.Import(r.t.Context(),
			&options{File: []byte(replacer.Replace(formatGateOut(1, "9", "RFF+BN:B1"))), Timezone: "UTC"})
		require.NoError(r.t, err)
		r.requireImportWith(r.port, replacer.Replace(formatInterchange(2, "36+G7+4", "021100", "RFF+BN:B1")),
			&options{Identity: "reference:BN"}, "COMMITTED")
		require.Equal(r.t, []string{"11[]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "a CSV source has its columns and revisions", func(r *trip) {
		r.runPortCommand("import", "source", "set", "gate", r.writeFile(`identity = "column:Ticket"
revision_column = "Rev"
timezone = "UTC"
columns = { container = "Box", event_type = "Move", event_time = "At", remark = "Note" }
patterns = { remark = "any" }`))
		for _, cells := range []string{"09:00,dent,T1,10", "08:00,hole,T1,9"} {
			r.runPortCommand("import", r.writeFile("Box,Move,At,Note,Ticket,Rev\n#,GTOT,2026-07-02 "+cells), "--source", "gate")
			require.Equal(r.t, []string{"09[]dent"}, r.listGateOuts())
		}
	})
}

func testRowKeys(t *testing.T, m *members) {
	m.runTrip(t, "an id column makes a time that is edited past the container's return a correction", func(r *trip) {
		const text = "id,container,to,event_time\n7,#,port1,2026-07-02 08:00\n"
		r.requireImportWith(r.carrier, text, &options{Identity: "column:id"}, "COMMITTED")
		r.commit(r.port, client.Handoff, &client.Custody{To: "carrier1", EventTime: "2026-07-05T08:00Z"})
		r.requireImportWith(r.carrier, strings.Replace(text, "07-02", "07-06", 1), &options{Identity: "column:id"}, "WAITING")
		require.Equal(r.t, "carrier1", r.getContainer().Holder)
		require.Len(r.t, r.listEvents(), 2)
	})
	m.runTrip(t, "a value of a rejected row reaches no entry through a later version", func(r *trip) {
		text, request := formatMovements("GTOT,2026-07-02 08:00,BK7"), &options{PrivateColumn: []string{"seal"}}
		r.requireImportWith(r.port, text, request, "REJECTED not_holder")
		r.requireImport(r.port, text, "REJECTED not_holder")
		r.commit(r.carrier, client.Handoff, &client.Custody{To: "port1", EventTime: "2026-07-01T14:00Z"})
		r.requireImportWith(r.port, text, request, "COMMITTED")
		require.Equal(r.t, []string{"08[]"}, r.listGateOuts())
	})
	m.runTripAtPort(t, "an empty cell keeps a sent value", func(r *trip) {
		for _, test := range [][2]string{{"1,A", "08[1]"}, {",B", "08[1]"}, {"2,C", "08[2]"}} {
			r.requireImport(r.port, "container,event_type,event_time,seal,note\n#,GTOT,2026-07-02 08:00,"+test[0], "COMMITTED")
			require.Equal(r.t, test[1:], r.listGateOuts())
		}
	})
	m.runTripAtPort(t, "an index of several pages keeps private cells out of the shared entries", func(r *trip) {
		const rowCount = 140
		random := rand.New(rand.NewPCG(1, 0))
		for fileIndex, expected := range []string{"COMMITTED", "COMMITTED", "SKIPPED"} {
			text, revision := "container,event_type,event_time,seal,id,booking\n", min(fileIndex, 1)
			for _, index := range random.Perm(rowCount) {
				if fileIndex == 0 || index%10 == 0 {
					text += fmt.Sprintf("%s,INSP,2026-07-02 %02d:%02d,%d,MARKER%d,MARKER%[4]d\n",
						r.number, 1+index/60, index%60, revision, index)
				}
			}
			for _, outcome := range importText(r.t, r.port, text, &options{Identity: "column:id", Timezone: "UTC"}) {
				require.Equal(r.t, expected, outcome)
			}
		}
		history, err := r.port.GetHistory(r.t.Context(), &nerovav1.GetHistoryRequest{Container: r.number, PageSize: 1000})
		require.NoError(r.t, err)
		require.Len(r.t, history.Entries, 2+rowCount+rowCount/10)
		require.NotContains(r.t, history.String(), "MARKER")
		pages, err := r.port.ListRecords(r.t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.IndexPrefix + r.number})
		require.NoError(r.t, err)
		require.Len(r.t, pages.Records, 10)
		require.NotContains(r.t, pages.String(), "MARKER")
	})
}
