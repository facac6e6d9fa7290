package join

import (
	"bufio"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

func (f *fixture) openReplica(prefix chain.Prefix) *replica.Replica {
	fs, options := vfs.NewMem(), storagetest.GetOptions()
	options.SharedPrefix, options.BlockBytes = prefix, 0
	opened, err := replica.Open(replica.Options{
		Company: "joined", Genesis: f.Config, Secret: options.Secret,
		CheckEngine: func(*consortium.Config) error { return nil },
		OpenStorage: func() (*storage.Storage, error) { return storage.Open(fs, "ledger", options) },
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { require.NoError(f.t, opened.Close()) })
	return opened
}

// A request that the server passed on could come back to it, and wait for the first one.
func TestServerPassesNoRequestOnToOtherCompanies(t *testing.T) {
	f := newFixture(t, 10, 1)
	f.certifySnapshot()
	sources := f.newSources(f.answerHonestly)
	file, err := vfs.NewMem().OpenReadWrite("snapshot", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	downloader := Downloader{Sources: sources, Genesis: f.Config, Known: f.Config, Logger: slog.New(slog.DiscardHandler)}
	snapshot, err := downloader.FetchSnapshot(t.Context(), file)
	require.NoError(t, err)
	server := &Server{Replica: f.openReplica(NewHistory(HistoryOptions{Sources: sources}))}
	require.NoError(t, server.Replica.LoadJoinSnapshot(snapshot, 1))

	response := server.buildResponse(t.Context(), "other", request{requestRange, f.snapshotSize, 0, 1}.encode())
	require.EqualValues(t, statusFailure, response[0])
	_, err = proveRange(t.Context(), server.getChain(), 0, 1, f.snapshotSize)
	require.NoError(t, err, "the node's own reads use the other companies")
}

func TestReplicaThatIsBeingReloadedRefusesEachRequest(t *testing.T) {
	opened := newFixture(t, 0, 0).openReplica(nil)
	server := &Server{Replica: opened}
	require.NoError(t, opened.Close())
	for _, kind := range []requestKind{requestManifest, requestChunk, requestRange} {
		response := server.buildResponse(t.Context(), "joining", request{kind, 1, 0, 1}.encode())
		require.EqualValues(t, statusFailure, response[0])
	}
}

func TestCompanyWithAbandonedEntriesOffersNoSnapshot(t *testing.T) {
	files := &snapshot.Files{FS: vfs.NewMem(), Directory: "snapshots"}
	server := &Server{Replica: newFixture(t, 0, 0).openReplica(nil), Files: files}
	message := request{kind: requestManifest}.encode()
	_, err := server.readRequested(t.Context(), "joining", message)
	require.ErrorIs(t, err, errNoSnapshot)

	record := agentlog.Record{Barrier: 1, Sequence: 1, Writes: []global.Write{agentlog.NewAbandonmentWrite(1)}}
	stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}
	_, err = server.Replica.Apply(1, replica.EncodeLogEntry(stamp, [][]byte{
		replica.AppendAgentRecord(nil, (&agentlog.Record{}).Encode()), replica.AppendAgentRecord(nil, record.Encode()),
	}))
	require.NoError(t, err)
	_, err = server.readRequested(t.Context(), "joining", message)
	require.ErrorContains(t, err, "abandoned entries")
}

func TestServerLogsGrantedAndRefusedRequests(t *testing.T) {
	accesses := make(chan catchup.Access, 1)
	server := &Server{
		Replica: newFixture(t, 0, 0).openReplica(nil), LogAccess: func(access catchup.Access) { accesses <- access },
	}
	clientStream, serverStream := net.Pipe()
	defer clientStream.Close()
	go server.ServeStream(t.Context(), "joining", serverStream)
	for asked, expected := range map[request]catchup.Access{
		{requestRange, 1, 0, 1}:       {Operation: "CopySharedEntries", Resource: "0-1", IsGranted: true},
		{requestRange, 1, 0, 1 << 20}: {Operation: "CopySharedEntries", Resource: "0-1048576"},
		{kind: 200}:                   {Operation: "UnknownJoinRequest"},
	} {
		require.NoError(t, writeMessage(clientStream, asked.encode()))
		expected.Peer, expected.RemoteAddress, expected.IsRecurring = "joining", serverStream.RemoteAddr(), true
		require.Equal(t, expected, <-accesses)
		_, err := readMessage(bufio.NewReader(clientStream), maxResponseBytes)
		require.NoError(t, err)
	}
}
