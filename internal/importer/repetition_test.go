package importer_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func requireOutcomes(t *testing.T, sender *client.Client, text string, expected ...string) {
	t.Helper()
	require.Equal(t, expected, importText(t, sender, text, &options{}))
}

func TestRepeatedImportsMoveNothingTwice(t *testing.T) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	carrier := clustertest.NewClient(t, testCluster.Companies[0])
	port := clustertest.NewClient(t, testCluster.Companies[2])
	containerCount := 0
	registerContainer := func(t *testing.T) string {
		containerCount++
		number := clustertest.FormatContainerNumber(containerCount)
		clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: number}))
		return number
	}
	// waitForResult makes the carrier's client see another company's write.
	waitForResult := func(t *testing.T, result *nerovav1.Result) {
		_, err := carrier.GetEntry(t.Context(),
			&nerovav1.GetEntryRequest{Position: result.Position, MinimumPosition: result.Position})
		require.NoError(t, err)
	}
	returnContainer := func(t *testing.T, number string) {
		waitForResult(t, clustertest.Commit(t, port,
			client.Handoff(&client.Custody{Container: number, To: "carrier1"})))
	}
	getVersion := func(t *testing.T, number string) uint64 {
		container, err := carrier.GetContainer(t.Context(),
			&nerovav1.GetContainerRequest{Container: number, Linearizable: true})
		require.NoError(t, err)
		return container.Version
	}
	getRowRecord := func(t *testing.T, number string) *nerovav1.Record {
		page, err := carrier.ListRecords(t.Context(), &nerovav1.ListRecordsRequest{Prefix: importer.KeyPrefix + number})
		require.NoError(t, err)
		return page.Records[0]
	}

	t.Run("a dry run predicts the results and writes nothing", func(t *testing.T) {
		number := registerContainer(t)
		text := fmt.Sprintf("container,to\n%s,nobody\n%[1]s,port1\n%[1]s,port1\n%[1]s,carrier2\n"+
			"CSQU3054383,port1\n%[1]s,\n", number)
		expected := []string{"REJECTED unknown_company", "VALID", "SKIPPED", "REJECTED not_holder",
			"REJECTED unknown_container", "INVALID"}
		position := carrier.GetObservedPosition()
		require.Equal(t, expected, importText(t, carrier, text, &options{DryRun: true}))
		require.Equal(t, position, carrier.GetObservedPosition())
		expected[1] = "COMMITTED"
		require.Equal(t, expected, importText(t, carrier, text, &options{}))
	})

	t.Run("last month's file does not move a container that came back", func(t *testing.T) {
		number := registerContainer(t)
		text := "container,to,event_time,booking\n" + number + ",port1,2026-07-01T14:00Z,SECRET-1\n"
		requireOutcomes(t, carrier, text, "COMMITTED")
		require.Contains(t, string(getRowRecord(t, number).Value), `"columns":{"booking":"SECRET-1"}`)
		returnContainer(t, number)
		requireOutcomes(t, carrier, text, "SKIPPED")
		requireOutcomes(t, carrier, strings.Replace(text, "booking", "Booking", 1), "SKIPPED")
		text = strings.Replace(text, "-1", "-2", 1)
		requireOutcomes(t, carrier, text, "COMMITTED")
		require.Contains(t, string(getRowRecord(t, number).Value), `"columns":{"booking":"SECRET-2"}`)
		requireOutcomes(t, carrier, text, "SKIPPED")
		require.EqualValues(t, 3, getVersion(t, number))
		text = strings.Replace(text, "2026-07-01T14:00Z", time.Now().Add(time.Minute).Format(time.RFC3339), 1)
		requireOutcomes(t, carrier, text, "COMMITTED")

		page, err := carrier.ListEntries(t.Context(),
			&nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, PageSize: 1000, IncludeRaw: true})
		require.NoError(t, err)
		for _, entry := range page.Entries {
			require.NotContains(t, string(entry.Raw), "SECRET")
		}
	})

	t.Run("another spelling of a row is the same row", func(t *testing.T) {
		number := registerContainer(t)
		requireOutcomes(t, carrier, "container,to,event_type,event_time,location,seal\n"+
			number+",port1,GTIN,2026-07-01T14:00:00+02:00,NLRTM,007\n", "COMMITTED")
		returnContainer(t, number)
		for _, eventTime := range []string{"1 Jul 2026 14:00 +0200", "2026-07-01T12:00Z"} {
			requireOutcomes(t, carrier, "Seal|LOCATION|Event Time|eventType|To|Container\n'007|nl rtm|"+
				eventTime+"|gtin| Port1 |"+strings.ToLower(number), "SKIPPED")
		}
		require.EqualValues(t, 3, getVersion(t, number))
	})

	t.Run("a file without event times that a spreadsheet saved again moves nothing twice", func(t *testing.T) {
		number := registerContainer(t)
		formatFile := func(cells string) string {
			return "container,to,seal,date\n" + number + ",port1," + cells + "\n"
		}
		twoRows := formatFile("0047,2026-07-21") + number + ",port1,0047,2026-07-22\n"
		requireOutcomes(t, carrier, twoRows, "COMMITTED", "REJECTED ambiguous_row")
		requireOutcomes(t, carrier, formatFile("47,2026-07-21"), "WAITING differs")
		returnContainer(t, number)
		requireOutcomes(t, carrier, formatFile("47,2026-07-21"), "WAITING differs")
		requireOutcomes(t, carrier, formatFile("47,21/07/2026"), "WAITING differs")
		requireOutcomes(t, carrier, formatFile("0047,2026-07-21"), "WAITING differs")
		requireOutcomes(t, carrier, formatFile("0047,21/07/2026"), "REJECTED ambiguous_row")

		// Another seal can be a correction as well as a new move.
		resealed := formatFile("0048,2026-07-21")
		requireOutcomes(t, carrier, resealed, "WAITING missing_key")
		require.EqualValues(t, 3, getVersion(t, number))

		require.Equal(t, []string{"COMMITTED", "WAITING missing_key"},
			importText(t, carrier, resealed, &options{Batch: "august"}))
	})

	t.Run("a corrected event time is no new move", func(t *testing.T) {
		number := registerContainer(t)
		importMove := func(eventTime string) string {
			return importText(t, carrier, "container,to,event_time\n"+number+",port1,"+eventTime+"\n", &options{})[0]
		}
		require.Equal(t, "COMMITTED", importMove("2026-07-01T14:00Z"))
		waitForResult(t, clustertest.Commit(t, port,
			client.Handoff(&client.Custody{Container: number, To: "carrier1", EventTime: "2026-07-10T08:00:00+02:00"})))
		for _, test := range [][2]string{
			{"2026-06-30T14:00Z", "WAITING repeated_event"}, {"2026-07-01T14:30Z", "WAITING repeated_event"},
			{"2026-07-10T06:00Z", "WAITING repeated_event"}, {"", "WAITING repeated_event"},
		} {
			require.Equal(t, test[1], importMove(test[0]), test[0])
		}
		require.EqualValues(t, 3, getVersion(t, number))
		require.Equal(t, "COMMITTED", importMove("2026-07-10T06:01Z"))

		returnContainer(t, number)
		require.Equal(t, "REJECTED stale_event", importMove("2026-07-10T09:00Z"),
			"the return has only its commit time")
		require.EqualValues(t, 5, getVersion(t, number))
	})

	t.Run("the same file under another time zone is the same move", func(t *testing.T) {
		number := registerContainer(t)
		text := "container,to,event_time\n" + number + ",port1,2026-07-01 14:00\n"
		require.Equal(t, []string{"COMMITTED"}, importText(t, carrier, text, &options{Timezone: "UTC"}))
		returnContainer(t, number)
		require.Equal(t, []string{"WAITING"}, importText(t, carrier, text, &options{Timezone: "+02:00"}))
		require.EqualValues(t, 3, getVersion(t, number))
	})

	t.Run("a row that did not commit runs again while its container is unchanged", func(t *testing.T) {
		customs := clustertest.NewClient(t, testCluster.Companies[3])
		arguments := &client.Custody{Container: registerContainer(t), Remark: "inspection"}
		text := "container,to\n" + arguments.Container + ",port1\n"
		waitForResult(t, clustertest.Commit(t, customs, client.Hold(arguments)))
		requireOutcomes(t, carrier, text, "REJECTED on_hold")
		waitForResult(t, clustertest.Commit(t, customs, client.Release(arguments)))
		requireOutcomes(t, carrier, text, "COMMITTED")
	})

	t.Run("an old rejected row needs the user's decision", func(t *testing.T) {
		number := registerContainer(t)
		text := "container,to\n" + number + ",port1\n" + number + ",carrier2\n"
		requireOutcomes(t, carrier, text, "COMMITTED", "REJECTED not_holder")
		returnContainer(t, number)
		requireOutcomes(t, carrier, text, "SKIPPED", "WAITING stale_row")
		response, err := carrier.Import(t.Context(), &options{File: []byte(text)})
		require.NoError(t, err)
		require.Equal(t, []string{"COMMITTED"},
			importText(t, carrier, "", &options{Resolve: response.Rows[1].Fact, Apply: true}))
	})

	t.Run("a read-only token allows only a dry run", func(t *testing.T) {
		company, profileFile := testCluster.Companies[0], filepath.Join(t.TempDir(), "reader.toml")
		require.NoError(t, company.Files.IssueToken(token.Grant{Name: "reader", Level: token.LevelRead}, profileFile))
		reader, err := client.Open(profileFile)
		require.NoError(t, err)
		defer reader.Close()
		require.Eventually(t, func() bool { _, err := reader.GetStatus(t.Context()); return err == nil },
			clustertest.Timeout, 50*time.Millisecond)
		number := registerContainer(t)
		text := "container,to\n" + number + ",port1\n" + number + ",carrier2\n"
		_, err = reader.Import(t.Context(), &options{File: []byte(text)})
		require.ErrorContains(t, err, "permission denied")
		require.Equal(t, []string{"VALID", "REJECTED not_holder"}, importText(t, reader, text, &options{DryRun: true}))
		require.EqualValues(t, 1, getVersion(t, number))
		requireOutcomes(t, carrier, text, "COMMITTED", "REJECTED not_holder")
	})

	t.Run("concurrent imports of one file move each container once", func(t *testing.T) {
		const rowCount = 2000
		registrations, handoffs := "container\n", "container,to\n"
		for index := range rowCount {
			registrations += clustertest.FormatContainerNumber(1000+index) + "\n"
			handoffs += clustertest.FormatContainerNumber(1000+index) + ",port1\n"
		}
		for _, text := range []string{registrations, handoffs} {
			var imports errgroup.Group
			for range 3 {
				sender := clustertest.NewClient(t, testCluster.Companies[0])
				imports.Go(func() error {
					_, err := sender.Import(t.Context(), &options{File: []byte(text), Mode: chooseMode(text)})
					return err
				})
			}
			require.NoError(t, imports.Wait())
			require.Equal(t, strings.Repeat("SKIPPED", rowCount),
				strings.Join(importText(t, carrier, text, &options{}), ""))
		}
		for index := range rowCount {
			require.EqualValues(t, 2, getVersion(t, clustertest.FormatContainerNumber(1000+index)))
		}
	})
}
