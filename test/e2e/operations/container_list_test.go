package operations

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// requireContainerRows requires each list of company, until its index serves one, and a copy of the view EVENTS from
// cursor on, to have the expected "owner voyage" of each container. It returns the cursor of the end.
func requireContainerRows(t *testing.T, company *cluster.Company, cursor string, expected map[string]string) string {
	t.Helper()
	ctx, reader := newTestContext(t), clustertest.NewClient(t, company)
	waitUntil(t, "the index serves a list", func() bool {
		page, err := reader.ListContainers(ctx, &nerovav1.ListContainersRequest{Linearizable: true})
		require.NoError(t, err)
		listed := map[string]string{}
		for _, row := range page.Containers {
			if _, isExpected := expected[row.Container]; isExpected || (cursor == "" && row.Voyage != "") {
				listed[row.Container] = row.Owner + " " + row.Voyage
			}
		}
		require.Equal(t, expected, listed)
		return page.IndexPosition == page.Position
	})
	copied := map[string]string{}
	for isAtEnd := false; !isAtEnd; {
		request := &nerovav1.ListEntriesRequest{View: nerovav1.View_EVENTS, After: cursor, PageSize: 1}
		page, err := reader.ListEntries(ctx, request)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			if row := entry.Change.Summary; row.GetVoyage() != "" {
				copied[entry.Change.Key] = row.Owner + " " + row.Voyage
			}
		}
		cursor, isAtEnd = page.Cursor, page.AtEnd
	}
	require.Equal(t, expected, copied)
	return cursor
}

func registerOnVoyage(t *testing.T, company *cluster.Company, prefix, voyage string) (container string) {
	container = generateContainerNumber(prefix)
	clustertest.Commit(t, clustertest.NewClient(t, company),
		client.Register(&client.Custody{Container: container, EventType: "LOAD", Vessel: "9811000", Voyage: voyage}))
	return container
}

func TestContainerIndexSurvivesKillsCorruptionAndARecovery(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, holder := newTestContext(t), o.Companies[3]
	checkpointFile := filepath.Join(holder.Nodes[0].DataDirectory, "container-index", "checkpoint")
	restartWithCheckpoint := func(data []byte) {
		require.NoError(t, o.Kill(ctx, holder.Nodes...))
		require.NoError(t, os.MkdirAll(filepath.Dir(checkpointFile), 0o700))
		require.NoError(t, os.WriteFile(checkpointFile, data, 0o600))
		require.NoError(t, o.StartAndWait(ctx, holder.Nodes...))
	}
	expected := map[string]string{registerOnVoyage(t, holder, "TSTU", "1W"): "customs1 1W"}
	lostCursor := requireContainerRows(t, holder, "", expected)
	var checkpoint []byte
	waitUntil(t, "the index has a checkpoint", func() bool {
		checkpoint, _ = os.ReadFile(checkpointFile)
		return checkpoint != nil
	})
	for _, data := range [][]byte{checkpoint, checkpoint[:len(checkpoint)-1]} {
		expected[registerOnVoyage(t, holder, "TSTU", "2W")] = "customs1 2W"
		restartWithCheckpoint(data)
		requireContainerRows(t, holder, "", expected)
	}

	o.recoverFromBackups(3)
	o.rejoinFromBackup(holder)
	expected = map[string]string{registerOnVoyage(t, holder, "TSTU", "3W"): "customs1 3W"}
	restartWithCheckpoint(checkpoint)
	requireContainerRows(t, holder, "", expected)
	o.requireOutput(holder, "the last common position is", "watch", "--view", "events", "--after", lostCursor+"/1")
}

func TestListsAndEventsFollowTheReservationOfAPrefix(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t,
		cluster.Spec{CompanyCount: 1, NodeCount: 1, ParticipantCount: 1})
	voter, participant := testCluster.Companies[0], testCluster.Companies[1]
	for prefix, companies := range map[string][2]*cluster.Company{
		"AAAU": {voter, participant}, "BBBU": {participant, voter},
	} {
		registrant, owner := companies[0], companies[1].Name
		registerOnVoyage(t, registrant, "CCCU", "1W")
		first, second := registerOnVoyage(t, registrant, prefix, "1W"), registerOnVoyage(t, registrant, prefix, "2W")
		cursor := requireContainerRows(t, registrant, nerovav1.AfterNow, map[string]string{})
		for _, step := range []struct{ prefixes, expectedOwner string }{{prefix, owner}, {"", registrant.Name}} {
			runAs(t, testCluster, voter, "governance", "set", owner, "--prefixes", step.prefixes)
			registerOnVoyage(t, registrant, "CCCU", "") // It commits under the new configuration.
			cursor = requireContainerRows(t, registrant, cursor,
				map[string]string{first: step.expectedOwner + " 1W", second: step.expectedOwner + " 2W"})
		}
	}
}

func TestContainerListFormatsAndRefusals(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}), t, t.TempDir()}
	carrier := o.Companies[0]
	registerOnVoyage(t, o.Companies[1], "AAAU", "=1+1")
	container := registerOnVoyage(t, carrier, "TSTU", "=1+1")
	require.Regexp(t,
		fmt.Sprintf(`^container,holder,owner,state,.*\n%s,carrier1,carrier1,on-vessel,.*,'=1\+1,.*\n$`, container),
		o.runAs(carrier, "container", "list", "--vessel", "imo 9811000", "--state", "On_Vessel", "--format", "CSV"))
	o.requireOutput(carrier, `"unreadable_count": 1`, "container", "list", "--voyage", "=1+1", "--format", "json")
	o.requireOutput(carrier, container+" registered: upsert events", "watch", "--view", "events", "--party", "carrier1",
		"--limit", "1")
	o.requireOutput(carrier, "--voyage is empty", "container", "list", "--voyage", "")
	o.requireOutput(carrier, "--action is empty", "watch", "--view", "events", "--action", "")
	for target, field := range map[string]string{
		"containers?state=afloat": "state", "containers?owner=nobody": "owner", "containers?holder=nobody": "holder",
		"containers?location=Rotterdam": "location", "containers?held_longer_than=-5d": "held_longer_than",
		"containers?voyage=+": "voyage", "watch?action=held": "action", "watch?view=events&action=hold": "action",
		"watch?view=events&party=nobody": "party", "entries?view=events&container=CSQU3054384": "container",
		"entries?view=events&after=shared:1/x": "after",
	} {
		response := o.getHTTP(carrier, "/v1/"+target)
		require.Equal(t, http.StatusBadRequest, response.StatusCode, target)
		require.Contains(t, response.Body, `"`+field+": ", target)
	}
}
