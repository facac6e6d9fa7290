package operations

import (
	"cmp"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// registerUnderLostID returns the response to a registration under the request id "lost".
func (o *outage) registerUnderLostID(company *cluster.Company, container string, timeout time.Duration) string {
	body := fmt.Sprintf(`{"request_id":"lost","timeout_ms":%d,"transactions":[{"register":{"container":%q}}]}`,
		timeout.Milliseconds(), container)
	return clustertest.RequestHTTP(o.t, company.Nodes[0], company.Profile.Token, "/v1/submit", body).Body
}

func TestBackupWithAnAbandonedEntryRejoinsTheRecoveredChain(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, voters, holder := newTestContext(t), o.Companies[:3], o.Companies[3]
	lostContainer := generateContainerNumber("TSTU")
	require.Contains(t, o.registerUnderLostID(holder, lostContainer, time.Minute), "COMMITTED")
	enactChange(t, o.Cluster, voters, "set", holder.Name, "--quota", "5000")
	_, lostPosition := o.registerContainer(holder)
	booking := clustertest.Commit(t, clustertest.NewClient(t, holder), &nerovav1.Transaction{
		Operation: &nerovav1.Transaction_Update{Update: &nerovav1.Update{
			Puts:             []*nerovav1.Put{{Key: "booking", Value: []byte("1")}},
			HolderConditions: []*nerovav1.HolderCondition{{Container: lostContainer, Holder: holder.Name}},
		}},
	})
	backupArguments := []string{"backup", "create", o.getPath(holder.Name), "--config", holder.Nodes[0].ConfigFile}
	o.runAs(holder, backupArguments...)
	o.recoverFromBackups(3)

	o.rejoinFromBackup(holder)
	require.NotContains(t, tryAs(t, o.Cluster, holder, "status"), "has abandoned")
	o.requireOutput(holder, "not registered", "container", "show", lostContainer)
	o.requireOutput(holder, "the last common position is", "entry", "get", lostPosition)
	require.Contains(t, o.getHTTP(holder, "/v1/records/booking").Body, fmt.Sprint(booking.Version))
	require.Equal(t, http.StatusNotFound, o.getHTTP(holder, "/v1/requests/lost").StatusCode)

	// Every quorum now needs the company.
	require.NoError(t, o.Kill(ctx, voters[2].Nodes...))
	require.Contains(t, o.registerUnderLostID(holder, lostContainer, time.Minute), "COMMITTED")
	verifyReceipt(t, o.Cluster, holder, booking.Position)
	verifyReceipt(t, o.Cluster, holder, "--container="+lostContainer)
	auditOutput := o.runAs(holder, "audit", "--genesis", o.GetGenesisFile())
	require.Contains(t, auditOutput, "an offline recovery abandoned")
	require.Contains(t, auditOutput, "restore count 1")
	checkLedgerViewAfterRewind(t, clustertest.NewClient(t, holder), booking.Position)
	o.runAs(holder, backupArguments...)
	o.runAs(holder, "backup", "verify", o.getPath(holder.Name), "--config", holder.Nodes[0].ConfigFile, "--audit")
}

// checkLedgerViewAfterRewind requires that only a new follower can resume at position, which follows abandoned entries.
func checkLedgerViewAfterRewind(t *testing.T, reader *client.Client, position string) {
	ctx := newTestContext(t)
	_, err := reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{After: position})
	require.ErrorContains(t, err, "the last common position is")
	require.ErrorIs(t, err, client.ErrPositionLost)
	_, err = reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{View: nerovav1.View_PRIVATE, After: position})
	require.NoError(t, err)

	all, err := reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{PageSize: nerovav1.MaxPageSize})
	require.NoError(t, err)
	var after, lastShared string
	for _, expected := range all.Entries {
		page, err := reader.ListEntries(ctx, &nerovav1.ListEntriesRequest{After: after, PageSize: 1})
		require.NoError(t, err)
		require.Equal(t, expected.Position, page.Entries[0].Position)
		after = cmp.Or(expected.GetCursor(), expected.Position)
		if strings.HasPrefix(expected.Position, "shared") {
			lastShared = expected.Position
		} else {
			require.Equal(t, lastShared, expected.FindLink(nerovav1.RelationShared), expected.Position)
		}
	}
}

func TestCompanyThatKnowsOfItsAbandonedEntriesRejoinsWithItsLaterRecords(t *testing.T) {
	o := startWithBackups(t, "fastbft")
	ctx, holder := newTestContext(t), o.Companies[4]
	lostContainer := generateContainerNumber("TSTU")
	require.Contains(t, o.registerUnderLostID(holder, lostContainer, time.Minute), "COMMITTED")
	o.recoverFromBackups(4)
	require.NoError(t, o.StartAndWait(ctx, holder.Nodes...))
	o.waitForStatusText(holder, "an offline recovery has abandoned")
	o.runAs(holder, "record", "put", "booking", "12345") // It commits after the record of the abandonment.
	require.NotContains(t, o.registerUnderLostID(holder, lostContainer, time.Second), "COMMITTED")
	require.Contains(t, o.getHTTP(holder, "/v1/requests/lost").Body, "has abandoned the entries of the request")
	response := o.getHTTP(holder, "/v1/containers/"+lostContainer+"?linearizable=true")
	require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
	require.Contains(t, response.Body, "an offline recovery has abandoned")
	require.NotContains(t, response.Body, "restore")
	o.requireOutput(holder, "registered", "container", "history", lostContainer, "--local")
	o.runAs(holder, "backup", "create", "--config", holder.Nodes[0].ConfigFile, o.getPath(holder.Name))

	require.NoError(t, o.Kill(ctx, holder.Nodes...))
	o.rejoinFromBackup(holder)
	o.registerContainer(holder)
	o.requireOutput(holder, "not registered", "container", "show", lostContainer)
	o.requireOutput(holder, "12345", "record", "get", "booking")
}

func TestRejoinFromTheStoppedLedgerKeepsTheLastPrivateWrite(t *testing.T) {
	o := startWithBackups(t, "pbft")
	ctx, holder := newTestContext(t), o.Companies[3]
	lostContainer, _ := o.registerContainer(holder)
	o.recoverFromBackups(3)
	node := holder.Nodes[0]
	require.NoError(t, o.StartAndWait(ctx, node))
	o.waitForStatusText(holder, "restore it from the leader's ledger directory")
	o.runAs(holder, "record", "put", "booking", "12345")
	require.NoError(t, o.Stop(ctx, node))

	require.NoError(t, os.Rename(node.DataDirectory, o.getPath("stopped")))
	o.runAs(holder, "backup", "restore", "--config", node.ConfigFile, "--from", o.getPath("stopped/ledger"))
	require.NoError(t, o.StartAndWait(ctx, node))
	o.requireOutput(holder, "12345", "record", "get", "booking")
	o.requireOutput(holder, "not registered", "container", "show", lostContainer, "--local")
}

func TestCompanyThatJoinedFromAnAbandonedSnapshotKeepsItsRecords(t *testing.T) {
	o := startWithBackups(t, "pbft")
	voters := slices.Clone(o.Companies[:3])
	lostContainer, _ := o.registerContainer(voters[0])
	added := admitCompany(t, o.Cluster, voters, "port2")
	joinFromSnapshot(t, o.Cluster, added)
	node := added.Nodes[0]
	booking := clustertest.Commit(t, clustertest.NewClient(t, added), &nerovav1.Transaction{
		Operation: &nerovav1.Transaction_Update{Update: &nerovav1.Update{
			Puts:             []*nerovav1.Put{{Key: "booking", Value: []byte("12345")}},
			HolderConditions: []*nerovav1.HolderCondition{{Container: lostContainer, Holder: voters[0].Name}},
		}},
	})
	incrementCounter := func() {
		body := `{"request_id":"once","transactions":[{"update":{"increments":[{"key":"counter","by":700001}]}}]}`
		require.Contains(t, clustertest.RequestHTTP(t, node, added.Profile.Token, "/v1/submit", body).Body, "COMMITTED")
		o.requireOutput(added, "700001", "record", "get", "counter")
	}
	incrementCounter()
	require.Contains(t, o.registerUnderLostID(added, generateContainerNumber("TSTU"), time.Minute), "COMMITTED")
	backupArguments := []string{"backup", "create", o.getPath(added.Name), "--config", node.ConfigFile}
	o.runAs(added, backupArguments...)
	o.recoverFromBackups(3)
	position := enactChange(t, o.Cluster, voters, "add-company", added.Files.GetPath(founding.MemberFileName))
	for _, company := range voters {
		waitForPosition(t, company, position)
	}

	o.rejoinFromBackup(added)
	o.requireOutput(added, "12345", "record", "get", "booking")
	require.Contains(t, o.getHTTP(added, "/v1/records/booking").Body, fmt.Sprint(booking.Version))
	incrementCounter()
	waitForPosition(t, added, enactChange(t, o.Cluster, voters, "promote", added.Name))
	o.requireOutput(added, "not registered", "container", "show", lostContainer)
	require.Contains(t, o.registerUnderLostID(added, lostContainer, time.Minute), "COMMITTED")
	verifyReceipt(t, o.Cluster, added, booking.Position)
	o.requireOutput(added, "2 private transactions ran on an abandoned snapshot", "audit", "--genesis", o.GetGenesisFile())
	checkLedgerViewAfterRewind(t, clustertest.NewClient(t, added), booking.Position)
	o.runAs(added, backupArguments...)
	o.runAs(added, "backup", "verify", o.getPath(added.Name), "--config", node.ConfigFile, "--audit")
}

// The private records of the rows outlast their shared entries.
func TestImportRepeatsTheRowsWhoseEntriesWereAbandoned(t *testing.T) {
	o := startWithBackups(t, "pbft")
	const undatedMovement = "container,event_type\n%s,STUF\n"
	holder, container := o.Companies[3], generateContainerNumber("TSTU")
	eventTime := time.Now().UTC().Format(time.RFC3339)
	importRows := func(hasVersionJumped bool) {
		for _, file := range [][2]string{
			{"register", "container\n%s\n"},
			{"movement", "container,event_type,event_time\n%s,INSP," + eventTime + "\n"},
			{"movement", undatedMovement},
		} {
			require.NoError(t, os.WriteFile(o.getPath("rows.csv"), fmt.Appendf(nil, file[1], container), 0o600))
			arguments := []string{"import", o.getPath("rows.csv"), "--mode", file[0]}
			output := tryAs(t, o.Cluster, holder, arguments...)
			if hasVersionJumped && file[1] == undatedMovement {
				// No version shows that the container is where it was at the first import.
				match := regexp.MustCompile(`stale_row.*import resolve (\S+) --apply`).FindStringSubmatch(output)
				require.NotNil(t, match, output)
				output = o.runAs(holder, "import", "resolve", match[1], "--apply")
			}
			require.Contains(t, output, "1 committed")
			o.requireOutput(holder, "1 skipped", arguments...)
		}
	}
	importRows(false)
	o.runAs(holder, "backup", "create", "--config", holder.Nodes[0].ConfigFile, o.getPath(holder.Name))
	o.recoverFromBackups(3)
	o.rejoinFromBackup(holder)
	importRows(true)
}

// rejoinFromBackup restores the stopped company, and has the first three approve its new key.
func (o *outage) rejoinFromBackup(company *cluster.Company) {
	o.restoreBackup(company)
	o.runAs(company, "company", "rotate-key", "--dir", company.Files.Directory)
	require.NoError(o.t, o.StartAndWait(newTestContext(o.t), company.Nodes...))
	approvers, memberFile := o.Companies[:o.Spec.CompanyCount-1], getMemberFile(company)
	waitForPosition(o.t, company, enactChange(o.t, o.Cluster, approvers, "update-company", memberFile))
}
