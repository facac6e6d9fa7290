package cli_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/cli"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/node"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// companyCLI runs commands with one company's profile. A command line is split at spaces.
type companyCLI struct{ profileFile string }

func (c companyCLI) run(t *testing.T, commandLine string, extraArguments ...string) (string, error) {
	var output bytes.Buffer
	root := cli.NewRootCommand(node.Extensions{})
	root.SetOut(&output)
	root.SetArgs(append(append(strings.Fields(commandLine), extraArguments...), "--profile", c.profileFile))
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func (c companyCLI) requireSuccess(t *testing.T, commandLine string, extraArguments ...string) string {
	t.Helper()
	output, err := c.run(t, commandLine, extraArguments...)
	require.NoError(t, err, "%s\n%s", commandLine, output)
	return output
}

func (c companyCLI) requireFailure(t *testing.T, expected, commandLine string, extraArguments ...string) string {
	t.Helper()
	output, err := c.run(t, commandLine, extraArguments...)
	require.ErrorContains(t, err, expected, commandLine)
	return output
}

// commandResult holds the top-level fields that scripts rely on.
type commandResult struct {
	Status, Position, Holder, Action, Time string
	Version                                uint64
	Value                                  json.RawMessage
}

func (c companyCLI) requireJSON(t *testing.T, commandLine string, extraArguments ...string) (result commandResult) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(c.requireSuccess(t, commandLine+" --json", extraArguments...)), &result))
	return result
}

func TestFreightTasks(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	companies := testCluster.Companies
	carrier, port, customs := companyCLI{companies[0].ProfileFile}, companyCLI{companies[2].ProfileFile},
		companyCLI{companies[3].ProfileFile}
	containerCount := 0
	registerContainer := func(t *testing.T) string {
		containerCount++
		number := clustertest.FormatContainerNumber(containerCount)
		require.Equal(t, "COMMITTED", carrier.requireJSON(t, "container register", number).Status)
		return number
	}

	t.Run("records", func(t *testing.T) {
		version := carrier.requireJSON(t, "record put booking/1 --expected-version 0", `{"teu":2.50}`).Version
		require.Equal(t, "{\"teu\":2.50}\n", carrier.requireSuccess(t, "record get booking/1"))
		port.requireFailure(t, "not found", "record get booking/1")
		carrier.requireFailure(t, "version_mismatch", "record put booking/1 text --expected-version 0")
		carrier.requireFailure(t, "holder_mismatch", "record put booking/1 text --if-holder", registerContainer(t)+"=port1")
		carrier.requireSuccess(t, "record put booking/2", "two\tcells")
		require.JSONEq(t, `"two\tcells"`, string(carrier.requireJSON(t, "record get booking/2").Value))
		require.Contains(t, carrier.requireSuccess(t, "record list booking/ --limit 1"), "--page-token")
		carrier.requireSuccess(t, fmt.Sprint("record delete booking/1 --expected-version ", version))
		require.Equal(t, []string{"KEY", "VERSION", "VALUE", "booking/2"},
			strings.Fields(carrier.requireSuccess(t, "record list"))[:4])
	})

	t.Run("holder now and earlier, with a retried request", func(t *testing.T) {
		number := registerContainer(t)
		registration := carrier.requireJSON(t, "entry get", carrier.requireJSON(t, "container show", number).Position)
		require.Eventually(t, func() bool {
			return time.Now().UTC().Format("2006-01-02T15:04:05.000Z") > registration.Time
		}, time.Minute, time.Millisecond)
		handoff := carrier.requireJSON(t, "container handoff --to port1 --request-id gate-1", number)
		require.Equal(t, handoff, carrier.requireJSON(t, "container handoff --to port1 --request-id gate-1", number))
		require.Equal(t, handoff, carrier.requireJSON(t, "request get gate-1"))
		shown := port.requireJSON(t, "container show", number, "--minimum-position", handoff.Position)
		require.Equal(t, commandResult{Position: handoff.Position, Holder: "port1", Version: 2}, shown)
		require.Equal(t, "carrier1", port.requireJSON(t, "container holder", number, "--at", registration.Time).Holder)
		port.requireFailure(t, "registered after", "container holder --at -1h", number)
		require.Contains(t, port.requireSuccess(t, "container list"), number)
		require.NotContains(t, carrier.requireSuccess(t, "container list"), number)
		require.Contains(t, carrier.requireFailure(t, "not_holder", "container handoff --to carrier2 --json", number),
			`"status": "REJECTED"`)
		carrier.requireFailure(t, "1 of 2", "container handoff --to port1", number, registerContainer(t))
		carrier.requireFailure(t, "refused", "container register CSQU3054384")
	})

	t.Run("a repeated command with relative times gets its first result", func(t *testing.T) {
		number := registerContainer(t)
		const handoff = "container handoff --request-id gate-3 --deadline 10m --offer-expiry 2d"
		first := carrier.requireJSON(t, handoff, number, "--to=Port1")
		require.Equal(t, "port1", first.Holder)
		require.Equal(t, first, carrier.requireJSON(t, handoff, number, "--to=port1"))
		carrier.requireFailure(t, "other contents", handoff, number, "--to=carrier2")
		carrier.requireSuccess(t, "record put delivered yes --if-holder", number+"=PORT1")
		require.Contains(t, carrier.requireSuccess(t, "container list --holder Port1"), number)
	})

	t.Run("a binary value keeps its bytes", func(t *testing.T) {
		carrier.requireSuccess(t, "record put scan", "\xff\x01")
		require.Equal(t, "\xff\x01", carrier.requireSuccess(t, "record get scan"))
	})

	t.Run("a mistake names its cause", func(t *testing.T) {
		for commandLine, expected := range map[string]string{
			"container list --holder prot1":                          `"prot1" is not a member`,
			"container shwo CSQU3054383":                             "expected one of accept,",
			"container register":                                     "Usage: nerova container register ID...",
			"receipt get CSQU3054383":                                "--container ID",
			"receipt get shared:99999":                               "no entry at shared:99999: this node's chain ends at",
			"export --output ledger.xlsx":                            "a spreadsheet opens a .csv file",
			"record put a b --request-id=":                           "--request-id is empty",
			"container move CSQU3054383 --expected-version 0":        "first version is 1",
			"container holder X --at tuesday":                        "or a duration",
			"receipt verify --genesis " + carrier.profileFile + " -": "the receipt was not checked",
		} {
			carrier.requireFailure(t, expected, commandLine)
		}
		require.Contains(t, carrier.requireSuccess(t, "version"), runtime.Version())
	})

	t.Run("offers", func(t *testing.T) {
		port.requireSuccess(t, "agreement revoke carrier1")
		require.NotRegexp(t, `carrier1 +port1`, port.requireSuccess(t, "agreement list"))
		number := registerContainer(t)
		offerContainer := func(flags string) {
			offer := carrier.requireJSON(t, "container handoff --to port1 --seal 007 "+flags, number)
			require.Equal(t, "offered", offer.Action)
			port.requireSuccess(t, "entry get", offer.Position, "--minimum-position", offer.Position)
		}
		offerContainer("")
		require.Contains(t, port.requireSuccess(t, "container offers"), number)
		port.requireSuccess(t, "container decline", number)
		offerContainer("")
		carrier.requireSuccess(t, "container cancel", number)
		offerContainer("--offer-expiry 3s")
		require.Eventually(t, func() bool {
			return !strings.Contains(port.requireSuccess(t, "container offers"), number)
		}, time.Minute, 100*time.Millisecond)
		port.requireFailure(t, "expired", "container accept", number)
		offerContainer("")
		require.Equal(t, "port1", port.requireJSON(t, "container accept", number, "--remark", "dent\nleft door").Holder)
		require.Contains(t, port.requireSuccess(t, "container history", number), `remark: "dent\nleft door"`)
		port.requireSuccess(t, "agreement grant carrier1")
	})

	t.Run("holds and corrections", func(t *testing.T) {
		number := registerContainer(t)
		carrier.requireFailure(t, "not_authorized", "container hold --remark x", number)
		customs.requireSuccess(t, "container hold --remark scan", number)
		carrier.requireFailure(t, "of customs1, so it can arrive", "container handoff --to port1", number)
		carrier.requireFailure(t, "rejected", "container release", number)
		customs.requireSuccess(t, "container release", number)
		carrier.requireFailure(t, "deadline_passed", "container handoff --to port1 --deadline -1h", number)
		carrier.requireSuccess(t, "container handoff --to port1", number)
		proposal := carrier.requireJSON(t, "container correct --reverse", number)
		require.Contains(t, port.requireSuccess(t, "container corrections --minimum-position", proposal.Position), number)
		require.Equal(t, "carrier1",
			port.requireJSON(t, "container confirm-correction", number, "--reference", proposal.Position).Holder)
		require.Regexp(t, `(?s)transferred.*correction_proposed.*reversed`,
			port.requireSuccess(t, "container history", number))
	})

	t.Run("an annulled claim has no holder", func(t *testing.T) {
		number := registerContainer(t)
		port.requireSuccess(t, "container annul", number)
		customs.requireSuccess(t, "container annul", number)
		annulment := carrier.requireJSON(t, "container annul", number)
		for _, commandLine := range []string{"container show", "container holder --at 1h"} {
			require.Regexp(t, `(?s)holder +none: the claim was annulled.*last entry +`+annulment.Position,
				carrier.requireSuccess(t, commandLine, number))
		}
	})

	t.Run("import and export", func(t *testing.T) {
		directory, number := t.TempDir(), clustertest.FormatContainerNumber(900)
		inputFile, reportFile, exportFile := filepath.Join(directory, "in.csv"), filepath.Join(directory, "report.csv"),
			filepath.Join(directory, "out.csv")
		require.NoError(t, os.WriteFile(inputFile, []byte("Box;Receiver\n"+number+";port1\n=1+1;port1\n"), 0o600))
		output := carrier.requireFailure(t, "1 of 2 rows failed", "import --column container=Box --mode register", inputFile,
			"--report", reportFile)
		require.Contains(t, output, "Registering the containers in 2 rows")
		report, err := os.ReadFile(reportFile)
		require.NoError(t, err)
		require.Contains(t, string(report), "3,'=1+1,INVALID")
		carrier.requireFailure(t, "is the input file", "import --column container=Box --mode register", inputFile,
			"--report", inputFile)
		output = carrier.requireFailure(t, "1 of 2 rows failed",
			"import --column container=Box --column to=Receiver", inputFile)
		require.Contains(t, output, "transferred")

		var remark struct{ Results []struct{ Position string } }
		output = carrier.requireSuccess(t, "container remark --json --remark =HYPERLINK(1)", number)
		require.NoError(t, json.Unmarshal([]byte(output), &remark))
		// The remark's disclosure to the holder would otherwise appear in a later export.
		clustertest.WaitForDisclosures(t, clustertest.NewClient(t, companies[0]), remark.Results[0].Position)
		// A node's claim of the shared state can extend the ledger between two exports.
		lines := carrier.requireSuccess(t, "export")
		for earlierLines := ""; earlierLines != lines; lines = carrier.requireSuccess(t, "export") {
			earlierLines = lines
			carrier.requireSuccess(t, "export --output", exportFile)
		}
		exported, err := os.ReadFile(exportFile)
		require.NoError(t, err)
		rows, err := csv.NewReader(bytes.NewReader(exported)).ReadAll()
		require.NoError(t, err)
		require.Contains(t, slices.Concat(rows...), "'=HYPERLINK(1)")
		require.Equal(t, len(rows)-1, strings.Count(lines, "\n"))
		require.Equal(t, lines, carrier.requireSuccess(t, fmt.Sprint("watch --json --limit ", len(rows)-1)))
		require.NotContains(t, carrier.requireSuccess(t, "export --view shared"), "booking/")
	})

	t.Run("an export has no formula under any delimiter", func(t *testing.T) {
		const remark = "a;=1+1\t@b\n-2;\"+3; =4, -5"
		number := registerContainer(t)
		previous := carrier.requireJSON(t, "container show", number).Position
		carrier.requireSuccess(t, "container remark --seal 1 --seal =6", number, "--remark", remark)
		carrier.requireSuccess(t, "record put indented", "[\n\t-1\n]")
		exported := carrier.requireSuccess(t, "export --format csv --after", previous)
		require.NotRegexp(t, `[;\t\n][ "]*[-=+@]`, exported)
		rows, err := csv.NewReader(strings.NewReader(exported)).ReadAll()
		require.NoError(t, err)
		rows = slices.DeleteFunc(rows, func(row []string) bool {
			return strings.Contains(row[len(row)-1], `"contract":"commitment"`)
		})
		require.Len(t, rows, 3)
		require.Contains(t, rows[1], "a;'=1+1\t'@b\n'-2;'\"+3;' =4, -5")
		jsonIndex := len(rows[0]) - 1
		const expected = `{"remark":{"container":%q,"seals":["1","=6"],"remark":%q,"readers":["carrier1"]}}`
		require.JSONEq(t, fmt.Sprintf(expected, number, remark), rows[1][jsonIndex])
		require.JSONEq(t, `{"put":{"key":"indented","value":[-1]}}`, rows[2][jsonIndex])
	})

	t.Run("an export continues across pages", func(t *testing.T) {
		const putCount = 10_000
		requestFile := filepath.Join(t.TempDir(), "request.json")
		puts := strings.Repeat(`,{"put":{"key":"paged","value":1}}`, putCount)[1:]
		require.NoError(t, os.WriteFile(requestFile, []byte(`{"transactions":[`+puts+`]}`), 0o600))
		customs.requireSuccess(t, "request submit", requestFile)
		customs.requireSuccess(t, "request submit", requestFile)
		require.Equal(t, 2*putCount, strings.Count(customs.requireSuccess(t, "export"), `"paged"`))
	})

	t.Run("a pending write fails, and its outcome follows", func(t *testing.T) {
		number := registerContainer(t)
		last := carrier.requireJSON(t, "container show", number).Position
		others := testCluster.ListNodes()[2:]
		require.NoError(t, testCluster.Pause(others...))
		const handoff = "container handoff --to port1 --json --request-id gate-2 --deadline 1h --timeout"
		require.Contains(t, carrier.requireFailure(t, "request get gate-2", handoff, "3s", number), `"status": "PENDING"`)
		require.Contains(t, carrier.requireFailure(t, "request get gate-2", handoff, "3s", number), `"status": "PENDING"`)
		carrier.requireSuccess(t, "record put gate open")
		require.NoError(t, testCluster.Resume(others...))
		const watch = "watch --view shared --limit 1 --after"
		line := carrier.requireSuccess(t, watch, last)
		// The nodes submit their claims of the shared state at any time.
		for strings.Contains(line, "call commitment") {
			line = carrier.requireSuccess(t, watch, strings.Fields(line)[0])
		}
		require.Contains(t, line, "handoff "+number)
		carrier.requireSuccess(t, handoff, "1m", number)
	})
}
