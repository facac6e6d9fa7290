package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/ledger"
)

var testLogger = slog.New(slog.DiscardHandler)

// testNode serves a storage. Its log index is its number of writes.
type testNode struct {
	*storagetest.Fixture
	// sentBytes counts what the node has sent. Its connections fail beyond
	// sendLimit, if that is positive.
	sentBytes, sendLimit atomic.Int64
	isHung               bool
	repairer             *Repairer
}

func (n *testNode) CreateSnapshot(ctx context.Context, minimumIndex uint64, _ bool) (*storage.Snapshot, error) {
	err := n.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) error {
		if size := opened.Private.GetSize(); size < minimumIndex {
			return fmt.Errorf("applied index %d is below %d", size, minimumIndex)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return n.Storage.CreateSnapshot()
}

func (n *testNode) UseStorage(ctx context.Context, use storage.UseFunc) error {
	if n.isHung {
		<-ctx.Done()
		return ctx.Err()
	}
	return use(ctx, n.Storage)
}

type meteredConnection struct {
	net.Conn
	node *testNode
}

func (c meteredConnection) Write(data []byte) (int, error) {
	if total, limit := c.node.sentBytes.Add(int64(len(data))), c.node.sendLimit.Load(); limit > 0 && total > limit {
		count, _ := c.Conn.Write(data[:len(data)/2])
		return count, errors.New("node has stopped")
	}
	return c.Conn.Write(data)
}

type testCompany map[string]*testNode

// newCompany returns nodes with the given numbers of flushed writes.
func newCompany(t *testing.T, writeCounts map[string]int) testCompany {
	company := testCompany{}
	for name, writeCount := range writeCounts {
		repairer, options := NewRepairer(), storagetest.GetOptions()
		options.OnSegmentDamage = repairer.ReportDamage
		company[name] = &testNode{Fixture: storagetest.New(t, vfs.NewMem(), options), repairer: repairer}
		company[name].WriteAndFlush(writeCount)
	}
	return company
}

func (c testCompany) newClient(t *testing.T, fixture *storagetest.Fixture) *Client {
	var handlers sync.WaitGroup
	t.Cleanup(handlers.Wait)
	return NewClient(Options{
		FS: fixture.FS, Directory: storagetest.Directory, Storage: fixture.Options, Logger: testLogger,
		GetIndex: func(manifest *storage.Manifest) uint64 { return manifest.Marks[storage.PrivateChain].GetSize() },
		Dial: func(_ context.Context, name string) (net.Conn, error) {
			if c[name] == nil {
				return nil, errors.New("connection refused")
			}
			clientSide, serverSide := net.Pipe()
			handlers.Go(func() {
				NewServer(c[name], 0, testLogger).Serve(t.Context(), "client", meteredConnection{serverSide, c[name]})
			})
			return clientSide, nil
		},
	})
}

func installCopy(t *testing.T, fixture *storagetest.Fixture) {
	t.Helper()
	require.NoError(t, fixture.Storage.Close())
	require.NoError(t, storage.Install(fixture.FS, storagetest.Directory))
	fixture.Reopen()
}

func TestEmptyNodeCopiesFromFollowersAndSparesTheLeader(t *testing.T) {
	company := newCompany(t, map[string]int{"behind": 100, "first": 3000, "second": 3000, "leader": 3000})
	target := storagetest.New(t, vfs.NewCrashableMem(), storagetest.GetOptions())
	progress, err := company.newClient(t, target).Fetch(t.Context(),
		Target{MinimumIndex: 2000, Sources: []string{"down", "behind", "first", "second", "leader"}})
	require.NoError(t, err)
	require.Equal(t, progress.TotalBytes, progress.DoneBytes)
	require.Equal(t, progress.TotalBytes, progress.DownloadedBytes)
	require.Zero(t, company["leader"].sentBytes.Load())

	installCopy(t, target)
	target.Crash()
	target.RequireWrites(3000)
	target.WriteAndFlush(3500)
	company["first"].WriteAndFlush(3500)
	require.Equal(t, company["first"].Storage.Private.GetRoot(), target.Storage.Private.GetRoot())
}

func TestCrashDuringInstallLeavesTheOldOrTheNewStorage(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 300})
	target := storagetest.New(t, vfs.NewCrashableMem(), storagetest.GetOptions())
	target.WriteAndFlush(100)
	_, err := company.newClient(t, target).Fetch(t.Context(), Target{Sources: []string{"source"}})
	require.NoError(t, errors.Join(err, target.Storage.Close()))
	recorder := storagetest.NewCrashRecorder(target.FS)
	require.NoError(t, storage.Install(recorder.FS, storagetest.Directory))
	writeCounts := map[int]bool{}
	for _, image := range recorder.Images {
		recovered := storagetest.New(t, image, target.Options)
		writeCount := int(recovered.Storage.Private.GetSize())
		require.NoError(t, recovered.Storage.RemoveDiscarded(t.Context()))
		recovered.RequireWrites(writeCount)
		writeCounts[writeCount] = true
	}
	require.Equal(t, map[int]bool{100: true, 300: true}, writeCounts)
}

func TestSourcesMayUseDifferentCodecs(t *testing.T) {
	options := storagetest.GetOptions()
	options.PrivateCodec = chain.CodecS2
	company := newCompany(t, map[string]int{"zstd": 3000})
	company["s2"] = &testNode{Fixture: storagetest.New(t, vfs.NewMem(), options)}
	company["s2"].WriteAndFlush(3000)
	target := storagetest.New(t, vfs.NewMem(), options)
	_, err := company.newClient(t, target).Fetch(t.Context(), Target{Sources: []string{"zstd", "s2", "leader"}})
	require.NoError(t, err)
	installCopy(t, target)
	target.WriteAndFlush(3200)
	target.RequireWrites(3200)
}

func TestFetchFailsIfNoSourceHasTheIndex(t *testing.T) {
	company := newCompany(t, map[string]int{"behind": 100})
	target := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	_, err := company.newClient(t, target).Fetch(t.Context(), Target{MinimumIndex: 101, Sources: []string{"behind"}})
	require.ErrorContains(t, err, "behind: applied index 100 is below 101")
	_, err = company.newClient(t, target).Fetch(t.Context(), Target{})
	require.ErrorContains(t, err, "none of the 0 source nodes")
}

func TestFetchRejectsAnotherCompanySecret(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 100})
	options := storagetest.GetOptions()
	options.Secret = ledger.NewSecret([32]byte{99})
	_, err := company.newClient(t, storagetest.New(t, vfs.NewMem(), options)).Fetch(t.Context(),
		Target{Sources: []string{"source"}})
	require.ErrorIs(t, err, chain.ErrWrongSalt)
}

func TestLaggingOrDiscardedStorageIsReused(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 3000})
	for _, isDiscarded := range []bool{false, true} {
		target := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		target.WriteAndFlush(2800)
		if isDiscarded {
			target.FlipBit("current/shared/0000000002.segment")
			require.NoError(t, target.Storage.Close())
			require.NoError(t, storage.Discard(target.FS, storagetest.Directory))
			target.Reopen()
		}
		progress, err := company.newClient(t, target).Fetch(t.Context(), Target{Sources: []string{"source"}})
		require.NoError(t, err)
		require.Less(t, progress.DownloadedBytes, progress.TotalBytes/2)
		installCopy(t, target)
		target.RequireWrites(3000)
	}
}

func TestLocalSegmentWithADamagedHeaderIsDownloaded(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 600})
	target := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	target.WriteAndFlush(500)
	file, err := target.FS.OpenReadWrite(storagetest.Directory+"/current/shared/0000000002.segment",
		vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), 20)
	require.NoError(t, errors.Join(err, file.Close()))
	_, err = company.newClient(t, target).Fetch(t.Context(), Target{Sources: []string{"source"}})
	require.NoError(t, err)
}

func TestFetchResumesAfterEitherSideStops(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 3000})
	target := storagetest.New(t, vfs.NewCrashableMem(), storagetest.GetOptions())
	reference, err := company.newClient(t, storagetest.New(t, vfs.NewMem(), target.Options)).Fetch(t.Context(),
		Target{Sources: []string{"source"}})
	require.NoError(t, err)

	// No attempt may transfer more than half, so only a resumed copy completes.
	attemptCount := 0
	for err = errors.New("not started"); err != nil; attemptCount++ {
		require.Less(t, attemptCount, 100, "last error: %v", err)
		target.Crash()
		target.RequireWrites(0)
		company["source"].sendLimit.Store(company["source"].sentBytes.Load() + reference.TotalBytes/2)
		_, err = company.newClient(t, target).Fetch(t.Context(), Target{Sources: []string{"source"}})
	}
	require.Greater(t, attemptCount, 1)
	installCopy(t, target)
	target.RequireWrites(3000)
}

func TestSnapshotIsUnaffectedByLaterWrites(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500})
	target := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	var writer sync.WaitGroup
	writer.Go(func() {
		for writeCount := 600; writeCount <= 3000; writeCount += 100 {
			company["source"].WriteAndFlush(writeCount)
		}
	})
	defer writer.Wait()
	for writeCount := 0; writeCount < 3000; {
		_, err := company.newClient(t, target).Fetch(t.Context(), Target{Sources: []string{"source"}})
		require.NoError(t, err)
		installCopy(t, target)
		writeCount = int(target.Storage.Private.GetSize())
		target.RequireWrites(writeCount)
	}
}

func TestStreamPacesWritesInChunks(t *testing.T) {
	clientSide, serverSide := net.Pipe()
	limiter := newLimiter(1, nil)
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	defer cancel()
	paced := newStream(ctx, clientSide, limiter)
	defer paced.close()
	go func() { _, _ = io.Copy(io.Discard, serverSide) }()
	// At one byte a second, the chunk after the burst cannot be sent within the deadline.
	written, err := io.WriteString(paced, strings.Repeat("x", limiter.rate.Burst()+chunkBytes))
	require.Error(t, err)
	require.Equal(t, limiter.rate.Burst(), written)
}

func FuzzDecodeRequest(f *testing.F) {
	f.Add((&request{kind: requestSegment, segment: segmentID{number: 3}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeRequest(data); err == nil {
			require.Equal(t, data, decoded.encode())
		}
	})
}

func FuzzReadInventory(f *testing.F) {
	fixture := storagetest.New(f, vfs.NewMem(), storagetest.GetOptions())
	fixture.WriteAndFlush(200)
	snapshot, err := fixture.Storage.CreateSnapshot()
	require.NoError(f, err)
	f.Add(AppendInventory(nil, &snapshot.Inventory))
	snapshot.Close()
	f.Fuzz(func(t *testing.T, data []byte) {
		if inventory, err := ReadInventory(codec.NewReader(data)); err == nil {
			_, _ = storage.BeginIncoming(t.Context(), vfs.NewMem(), "copy", inventory, fixture.Options)
			_, err = ReadInventory(codec.NewReader(AppendInventory(nil, inventory)))
			require.NoError(t, err)
		}
	})
}
