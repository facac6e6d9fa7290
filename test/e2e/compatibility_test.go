package e2e_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/preparation"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// A fixture is a ZIP file of a sandbox with one company of one node, as a past version left it after a crash. It also
// holds two receipts, an imported file and responses of the node. Fixtures are never rewritten; see
// test/README.md.
const (
	fixtureDirectory   = "testdata/compatibility"
	responsesFileName  = "responses.json"
	historyReceiptName = "history-receipt.json"
	privateReceiptName = "private-receipt.json"
	importFileName     = "import.csv"

	// Each count fills more than one small segment of its chain.
	flushedBookingCount, flushedContainerCount = 500, 2000
	// The bookings after the flush are enough for a log entry with compressed frames.
	bookingCount = flushedBookingCount + 200

	// Their ids fill an entry of the request journal.
	journaledRequestCount = 400

	deletedKey = "deleted"
	// The fixture's container gets its version 1 before the flush and its version 2 after it.
	fixtureOutsideParty = "Road Haulage"
	tailKey, tailValue  = "tail", `"only in the log"`
)

var fixtureVersion = flag.String("write-fixture", "", "write a compatibility fixture under this version `name`")

// fixtureResponses is the contents of responses.json.
type fixtureResponses struct {
	// Flushed is from the last request before the flush, and Tail from a request that only the log holds.
	Flushed, Tail recordedResponse
}

type recordedResponse struct {
	RequestID, Position string
	Version             uint64
}

func (r recordedResponse) parseIndex(t *testing.T) uint64 {
	position, err := ledger.ParsePosition(r.Position)
	require.NoError(t, err)
	return position.Index
}

func newFixtureSpec(localEngine string) cluster.Spec {
	return cluster.Spec{CompanyCount: 1, NodeCount: 1, LocalEngines: []string{localEngine}}
}

func (c *testCluster) commitAndRecord(transaction *nerovav1.Transaction) recordedResponse {
	requestID := client.NewRequestID()
	response, err := c.clients[c.Companies[0]].SubmitWithID(c.newContext(), requestID, transaction)
	require.NoError(c.t, err)
	require.Equal(c.t, nerovav1.Status_COMMITTED, response.Status)
	return recordedResponse{requestID, response.Results[0].Position, response.Results[0].Version}
}

func TestWriteFixture(t *testing.T) {
	if *fixtureVersion == "" {
		t.Skip("needs -write-fixture")
	}
	for _, localEngine := range []string{"raft", "paxos"} {
		c := startTestCluster(t, newFixtureSpec(localEngine), useSmallSegments)
		c.writeFixtureLedger()
		c.saveFixture(filepath.Join(fixtureDirectory, *fixtureVersion+"-"+localEngine+".zip"))
	}
}

func (c *testCluster) saveFixture(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
	require.NoError(c.t, err)
	writer := zip.NewWriter(file)
	require.NoError(c.t, writer.AddFS(os.DirFS(c.Directory)))
	require.NoError(c.t, writer.Close())
	require.NoError(c.t, file.Close())
}

// writeFixtureLedger writes, restarts the node so that it flushes, writes again and kills the node.
func (c *testCluster) writeFixtureLedger() {
	company := c.Companies[0]
	sender, node := c.clients[company], company.Nodes[0]
	var responses fixtureResponses

	c.putBookings(company, 0, flushedBookingCount)
	var registrations []*nerovav1.Transaction
	for index := range flushedContainerCount {
		registrations = append(registrations,
			client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)}))
	}
	c.commit(sender, registrations...)
	importFile := filepath.Join(c.Directory, importFileName)
	require.NoError(c.t, os.WriteFile(importFile, []byte("container,booking\nNRVU0000044,BK-1\n"), 0o600))
	c.runAs(company, "import", importFile, "--mode", "register")
	c.runAs(company, "governance", "set", company.Name, "--prefixes", "CSQU")
	c.commit(sender,
		client.Register(&client.Custody{Container: provedContainer, Location: "NLRTM", Seals: []string{"0047"}}))
	responses.Flushed = c.commitAndRecord(client.Put(deletedKey, []byte(`"flushed, then deleted"`)))
	for range journaledRequestCount {
		c.commitAndRecord(client.Put("journaled", nil))
	}
	require.NoError(c.t, c.RestartInTurn(c.newContext(), node))

	c.commit(sender, client.Delete(deletedKey))
	c.commit(sender,
		client.Movement(&client.Custody{Container: provedContainer, EventType: "GTOT", OutsideParty: fixtureOutsideParty}))
	responses.Tail = c.commitAndRecord(client.Put(tailKey, []byte(tailValue)))
	c.putBookings(company, flushedBookingCount, bookingCount)
	c.runAs(company, "receipt", "get", "--output", filepath.Join(c.Directory, historyReceiptName), "--container",
		provedContainer, "--disclose", "all")
	c.runAs(company, "receipt", "get", "--output", filepath.Join(c.Directory, privateReceiptName), responses.Tail.Position)
	require.NoError(c.t, c.Kill(c.newContext(), node))

	encoded, err := json.Marshal(responses)
	require.NoError(c.t, err)
	require.NoError(c.t, os.WriteFile(filepath.Join(c.Directory, responsesFileName), encoded, 0o600))
	require.NoError(c.t, os.Remove(node.LogFile))
}

func TestFixturesOfEveryVersionOpen(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(fixtureDirectory, "*.zip"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			fixture, responses := extractFixture(t, path)
			requireFlushBetween(t, fixture.ListNodes()[0], responses)

			fixture, _ = extractFixture(t, path)
			c := createOnFixture(t, fixture)
			c.startAndConnect()
			c.requireFixtureContents(responses)
			for name, expected := range map[string]string{
				historyReceiptName: fixtureOutsideParty, privateReceiptName: "only in the log",
			} {
				output := clustertest.RunCommand(t, c.Cluster, "receipt", "verify", "--genesis", c.GetGenesisFile(),
					filepath.Join(fixture.Directory, name))
				require.Contains(t, output, expected)
			}

			company := c.Companies[0]
			output, importErr := c.RunCommand(c.newContext(), "import", filepath.Join(fixture.Directory, importFileName),
				"--mode", "register", "--profile", company.ProfileFile)
			_, remarkErr := c.RunCommand(c.newContext(), "container", "remark", provedContainer, "--remark", "after the upgrade",
				"--profile", company.ProfileFile)
			if strings.Contains(c.runAs(company, "governance", "show"), "Rule version 5") {
				require.Contains(t, string(output), "1 skipped", importErr)
				require.NoError(t, remarkErr)
			} else {
				// The refusal of the remark follows the commit of an empty batch.
				require.ErrorContains(t, importErr, "governance upgrade-rules")
				require.ErrorContains(t, remarkErr, preparation.ErrOldRules.Error())
			}
			c.putBookings(company, bookingCount, 2*bookingCount)
			require.EqualValues(t, 1, c.auditNode(company.Nodes[0]).Epoch)
		})
	}
}

func TestRequestIDsAreRebuiltFromTheJournalOfAFixture(t *testing.T) {
	t.Parallel()
	fixture, responses := extractFixture(t, filepath.Join(fixtureDirectory, "0.5.0-raft.zip"))
	clustertest.RemoveStateFiles(t, fixture.ListNodes()[0], "dn")
	c := createOnFixture(t, fixture)
	c.startAndConnect()
	c.requireFixtureContents(responses)
}

// extractFixture parses the fixture's company, node and profile files too.
func extractFixture(t *testing.T, path string) (fixture *cluster.Cluster, responses fixtureResponses) {
	reader, err := zip.OpenReader(path)
	require.NoError(t, err)
	defer reader.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, reader))
	fixture, err = cluster.Open(directory)
	require.NoError(t, err)
	encoded, err := os.ReadFile(filepath.Join(directory, responsesFileName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &responses))
	return fixture, responses
}

// requireFlushBetween opens the storage without the log. A running node would hide a storage format that it cannot
// read, by rebuilding the storage from the log.
func requireFlushBetween(t *testing.T, node *cluster.Node, responses fixtureResponses) {
	nodeConfig, err := config.Load(node.ConfigFile)
	require.NoError(t, err)
	secret, err := nodeConfig.LoadCompanySecret()
	require.NoError(t, err)
	opened, err := storage.Open(vfs.Default, filepath.Join(node.DataDirectory, "ledger"),
		storage.Options{Secret: ledger.NewSecret(secret)})
	require.NoError(t, err)
	require.Greater(t, opened.Private.GetSize(), responses.Flushed.parseIndex(t))
	require.LessOrEqual(t, opened.Private.GetSize(), responses.Tail.parseIndex(t))
	require.NoError(t, opened.Close())
	secondSegments, err := filepath.Glob(filepath.Join(node.DataDirectory, "ledger", "current", "*", "*1.segment"))
	require.NoError(t, err)
	require.Len(t, secondSegments, len(storage.ChainIDs), "each chain needs a sealed segment")
}

// createOnFixture prepares a node with the fixture's data, genesis file, keys and tokens. It has new ports and TLS
// certificates, because the fixture's ports may be in use and its certificates expire.
func createOnFixture(t *testing.T, fixture *cluster.Cluster) *testCluster {
	c := &testCluster{Cluster: clustertest.New(t), t: t, clients: map[*cluster.Company]*client.Client{}}
	require.NoError(t, c.Create(c.newContext(), fixture.Spec))
	_, err := os.Stat(fixture.Companies[0].Files.GetPath("common", config.EncryptionKeyDirectoryName))
	hasEncryptionKeys := err == nil // Release 0.1.0 has none.
	listPaths := func(owner *cluster.Cluster) []string {
		nodeConfig, err := config.Load(owner.ListNodes()[0].ConfigFile)
		require.NoError(t, err)
		keys := nodeConfig.Keys
		paths := []string{
			owner.GetGenesisFile(), nodeConfig.GenesisFile, nodeConfig.DataDirectory, keys.SigningKeyDirectory,
			keys.CompanySecretFile, keys.TokensFile,
		}
		if hasEncryptionKeys {
			paths = append(paths, filepath.Join(filepath.Dir(keys.SigningKeyDirectory), config.EncryptionKeyDirectoryName))
		}
		return paths
	}
	sources := listPaths(fixture)
	for index, target := range listPaths(c.Cluster) {
		require.NoError(t, os.RemoveAll(target))
		require.NoError(t, os.Rename(sources[index], target))
	}
	company := c.Companies[0]
	company.Profile.Token = fixture.Companies[0].Profile.Token
	require.NoError(t, company.Profile.Save(company.ProfileFile))
	return c
}

func (c *testCluster) startAndConnect() {
	require.NoError(c.t, c.Up(c.newContext()))
	c.clients[c.Companies[0]] = c.connect(c.Companies[0].Profile)
}

func (c *testCluster) requireFixtureContents(responses fixtureResponses) {
	reader := c.clients[c.Companies[0]]
	c.requireBookings(reader, bookingCount)
	record, err := reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: tailKey})
	require.NoError(c.t, err)
	require.Equal(c.t, tailValue, string(record.Value))
	require.Equal(c.t, responses.Tail.Version, record.Version)
	_, err = reader.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: deletedKey})
	require.ErrorIs(c.t, err, client.ErrNotFound)
	page, err := reader.ListRecordVersions(c.newContext(), &nerovav1.ListRecordVersionsRequest{Key: deletedKey})
	require.NoError(c.t, err)
	require.Len(c.t, page.Versions, 2)
	require.True(c.t, page.Versions[0].GetDeleted())
	require.NotEmpty(c.t, page.Versions[1].Value)

	container, err := reader.GetContainer(c.newContext(), &nerovav1.GetContainerRequest{Container: provedContainer})
	require.NoError(c.t, err)
	require.Equal(c.t, c.Companies[0].Name, container.Holder)
	require.Equal(c.t, fixtureOutsideParty, container.OutsideParty)
	require.EqualValues(c.t, 2, container.Version)

	for _, recorded := range []recordedResponse{responses.Flushed, responses.Tail} {
		response, err := reader.GetRequest(c.newContext(), &nerovav1.GetRequestRequest{RequestId: recorded.RequestID})
		require.NoError(c.t, err)
		require.Equal(c.t, recorded.Position, response.Results[0].Position)
	}
}
