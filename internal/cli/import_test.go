package cli_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func writeInputFile(t testing.TB, text string) string {
	path := filepath.Join(t.TempDir(), "input")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

// formatForContainers joins the results of format for count containers from firstSerial.
func formatForContainers(format string, firstSerial, count int) string {
	var text strings.Builder
	for offset := range count {
		fmt.Fprintf(&text, format, clustertest.FormatContainerNumber(firstSerial+offset))
	}
	return text.String()
}

func TestImportKeepsAContainersRowsInOneRequest(t *testing.T) {
	const containerCount = 3000
	carrier := companyCLI{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0].ProfileFile}
	carrier.requireSuccess(t, "import", "--mode", "register",
		writeInputFile(t, "container\n"+formatForContainers("%s\n", 0, containerCount)))
	rows := formatForContainers("%s,GTOT,2026-07-01 14:00Z\n", 0, containerCount)
	output := carrier.requireSuccess(t, "import",
		writeInputFile(t, "container,event_type,event_time\n"+rows+strings.ToLower(rows)))
	require.Contains(t, output, "6000 rows, 3000 committed, 3000 skipped")
}

func TestReconcileListsEachDifferenceWithItsLastEntry(t *testing.T) {
	companies := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}).Companies
	port := companyCLI{companies[2].ProfileFile}
	list, expected := "Container No;Seal No;F/E;Location\n", map[string]string{}
	for index, test := range []struct{ command, cells, code string }{
		{"move --event-type GTIN --seal 1 --seal 2 --load laden", "2,1;F;A-01-3", ""},
		{"move --event-type GTIN --seal 1", "9;F", "other_seals"},
		{"move --event-type GTIN --load laden", "9;E", "other_load"},
		{"move --event-type GTIN", "", "not_listed"},
		{"move --event-type GTIN --location BEANR", ";", "other_yard"},
		{"move --event-type GTIN --location BEANR", "", ""},
		{"move --event-type GTOT", ";", "departed"},
		{"move --event-type GTOT", "", ""},
		{"move --outside-party Jansen", ";", "departed"},
		{"move --outside-party Jansen", "", ""},
		{"handoff --to carrier1", ";", "other_holder"},
	} {
		number := clustertest.FormatContainerNumber(index)
		port.requireSuccess(t, "container register", number)
		position := port.requireJSON(t, "container "+test.command, number).Position
		if test.cells != "" {
			list += number + ";" + test.cells + "\n"
		}
		if test.code != "" {
			expected[number] = test.code + " " + position
		}
		if index == 0 {
			port.requireSuccess(t, "reconcile", writeInputFile(t, list))
		}
	}
	list += "CSQU3054383\n;7\n" + clustertest.FormatContainerNumber(0) + "\nTotal;10\n"
	expected["CSQU3054383"], expected[""] = "unknown_container ", "invalid_row "
	expected[clustertest.FormatContainerNumber(0)] = "repeated_row "
	var report struct {
		Differences []struct {
			Container, Code string
			LastEntry       struct{ Position string } `json:"last_entry"`
		}
	}
	output := port.requireFailure(t, "differences: 10", "reconcile --json --location NLRTM", writeInputFile(t, list))
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	actual := map[string]string{}
	for _, difference := range report.Differences {
		actual[difference.Container] = difference.Code + " " + difference.LastEntry.Position
	}
	require.Equal(t, expected, actual)
}

func TestReconcileReportsDetailsThatItCannotRead(t *testing.T) {
	companies := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}).Companies
	port, rival := companyCLI{companies[2].ProfileFile}, companyCLI{companies[1].ProfileFile}
	sealed, plain := clustertest.FormatContainerNumber(0), clustertest.FormatContainerNumber(1)
	port.requireSuccess(t, "container register", sealed, plain)
	port.requireSuccess(t, "container move --event-type GTIN", plain)
	position := port.requireJSON(t, "container move --event-type GTIN --location DEHAM --seal 1", sealed).Position
	rival.requireSuccess(t, "container show --minimum-position", position, sealed)
	rival.requireSuccess(t, "reconcile --holder port1", writeInputFile(t, "container\n"+sealed+"\n"+plain))
	for command, list := range map[string]string{
		"reconcile --holder port1":                  "container,seal\n" + sealed + ",2\n" + plain + ",2",
		"reconcile --holder port1 --location NLRTM": "container\n" + plain,
	} {
		require.Contains(t, rival.requireFailure(t, "differences: 1", command, writeInputFile(t, list)),
			"unreadable_details")
	}
}

// BenchmarkImportVesselCall times the whole command for a COARRI of 10,000 discharges, on 9 companies of 5 nodes.
func BenchmarkImportVesselCall(b *testing.B) {
	const moveCount = 10_000
	started := clustertest.Start(b, cluster.Spec{CompanyCount: 9, NodeCount: 5, Limits: clustertest.RaisedLimits})
	runAs := func(name string, arguments ...string) time.Duration {
		company, err := started.FindCompany(name)
		require.NoError(b, err)
		startTime := time.Now()
		clustertest.RunCommand(b, started, append(arguments, "--profile", company.ProfileFile)...)
		return time.Since(startTime)
	}
	runAs("carrier1", "agreement", "grant", "port1", "--receiver-reports")
	durations := map[string]time.Duration{}
	for firstSerial := 0; b.Loop(); firstSerial += moveCount {
		fleet := writeInputFile(b, "container\n"+formatForContainers("%s\n", firstSerial, moveCount))
		durations["register-s"] += runAs("carrier1", "import", fleet, "--mode", "register")
		moves := formatForContainers("EQD+CN+%s+45G1+++5'RFF+BN:B%[1]s'DTM+203:202607011405:203'SEL+S%[1]s'\n",
			firstSerial, moveCount)
		message := writeInputFile(b, fmt.Sprintf(
			"UNH+1+COARRI:D:95B:UN'BGM+44+D1+9'TDT+20+042W+1+++++9811000'LOC+11+NLRTM+DLT'%sUNT+%d+1'",
			moves, 4*moveCount+5))
		durations["discharge-s"] += runAs("port1", "import", message, "--timezone", "UTC")
		durations["repeat-s"] += runAs("port1", "import", message, "--timezone", "UTC")
	}
	for unit, duration := range durations {
		b.ReportMetric(duration.Seconds()/float64(b.N), unit)
	}
}
