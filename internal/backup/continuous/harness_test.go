package continuous

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/backup/continuous/continuoustest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

const (
	testBaseInterval = time.Minute
	testRetention    = 3 * time.Minute
	secretValue      = "confidential rate"
)

var errStoreDown = errors.New("the store is down")

// interceptor replaces a request of a store, and may call send for it.
type interceptor func(ctx context.Context, method, key string, send func() error) error

type faultyStore struct {
	archive.Store
	intercept atomic.Pointer[interceptor]
}

func (s *faultyStore) setInterceptor(intercept interceptor) { s.intercept.Store(&intercept) }

func (s *faultyStore) sendRequest(ctx context.Context, method, key string, send func() error) error {
	if intercept := s.intercept.Load(); intercept != nil && *intercept != nil {
		return (*intercept)(ctx, method, key, send)
	}
	return send()
}

func (s *faultyStore) Put(
	ctx context.Context, key string, source io.Reader, size int64, mode archive.PutMode,
) error {
	return s.sendRequest(ctx, "put", key, func() error { return s.Store.Put(ctx, key, source, size, mode) })
}

func (s *faultyStore) Delete(ctx context.Context, key string) error {
	return s.sendRequest(ctx, "delete", key, func() error { return s.Store.Delete(ctx, key) })
}

func (s *faultyStore) List(ctx context.Context, keys archive.KeyRange) (objects []archive.ObjectInfo, err error) {
	err = s.sendRequest(ctx, "list", keys.Directory, func() error {
		objects, err = s.Store.List(ctx, keys)
		return err
	})
	// Unlike a real file system, vfs.MemFS dates a file only at its first write. Pruning would take it for an old one.
	for index := range objects {
		if objects[index].ModificationTime.IsZero() {
			objects[index].ModificationTime = time.Now()
		}
	}
	return objects, err
}

func (s *faultyStore) ListMissingNames(
	ctx context.Context, directory string, names []string,
) (missing []string, err error) {
	err = s.sendRequest(ctx, "list", directory, func() error {
		missing, err = s.Store.ListMissingNames(ctx, directory, names)
		return err
	})
	return missing, err
}

func failRequest(context.Context, string, string, func() error) error { return errStoreDown }

func failKeys(suffix string) interceptor {
	return func(_ context.Context, _, key string, send func() error) error {
		if strings.HasSuffix(key, suffix) {
			return errStoreDown
		}
		return send()
	}
}

func hangRequest(ctx context.Context, _, _ string, _ func() error) error {
	<-ctx.Done()
	return ctx.Err()
}

// testCompany has a store in memory, and runs in virtual time.
type testCompany struct {
	*testing.T
	store      archive.DirectoryStore
	options    replica.Options
	repository *Repository
	writeCount int
	// onLostSegment is storage.Options.OnLostSegment.
	onLostSegment func(storage.ChainID, uint64, error)
	// revocations is the list of every node.
	revocations atomic.Pointer[revocation.List]
}

func runWithCompany(t *testing.T, test func(*testCompany)) {
	// Two collections empty the pools of compressors, whose channels belong to an earlier bubble.
	runtime.GC()
	runtime.GC()
	virtualtime.RunTest(t, func(t *testing.T) {
		// The virtual clock starts in 2000, and generations follow only a time from 2026 on.
		time.Sleep(time.Until(time.Now().AddDate(27, 0, 0)))
		contracts, err := execution.NewRegistry(records.Contract{})
		require.NoError(t, err)
		c := &testCompany{T: t, store: archive.DirectoryStore{FS: vfs.NewMem(), Root: "archive"}, options: replica.Options{
			Company: "company0", Genesis: consortiumtest.New("pbft", 4, 1).Config, Secret: ledger.NewSecret([32]byte{1}),
			Contracts: contracts, CheckEngine: func(*consortium.Config) error { return nil },
		}}
		require.NoError(t, durable.CreateDirectory(c.store.FS, c.store.Root))
		require.NoError(t, durable.WriteBytes(c.store.FS, path.Join(c.store.Root, archive.MarkerFileName), nil))
		c.repository = c.newRepository(c.store)
		c.revocations.Store(&revocation.List{})
		test(c)
	})
}

func (c *testCompany) newRepository(store archive.Store) *Repository {
	var segments [len(storage.ChainIDs)]*archive.Archive
	for _, id := range storage.ChainIDs {
		segments[id] = archive.New(store, c.options.Genesis.ComputeID(), c.options.Company, id, c.options.Secret)
	}
	return NewRepository(segments, c.options.Secret)
}

func (c *testCompany) newDestination() Destination {
	options := storage.Options{
		Secret: c.options.Secret, SegmentBytes: 64 << 10, State: state.Options{DisableBackgroundWork: true},
		OnLostSegment: c.onLostSegment,
	}
	for id, segments := range c.repository.segments {
		options.Archives[id] = segments
	}
	return Destination{vfs.NewMem(), "ledger", options, c.options, slog.New(slog.DiscardHandler)}
}

func (c *testCompany) openReplica(destination Destination) *replica.Replica {
	options := c.options
	options.OpenStorage = (&restoreJob{Destination: destination}).openStorage
	opened, err := replica.Open(options)
	require.NoError(c, err)
	c.Cleanup(func() { require.NoError(c, opened.Close()) })
	return opened
}

type testNode struct {
	*continuoustest.Node
	replica  *replica.Replica
	store    *faultyStore
	fs       vfs.FS
	uploader *Uploader
	stop     func()
}

// write is a log entry with the state after it.
type write struct {
	data        []byte
	time        time.Time
	stateDigest uint64
}

func (c *testCompany) startNode(role companylog.Role, log ...write) *testNode {
	node := c.newNode(role, log)
	c.startUploader(node)
	return node
}

// newUnactivatedNode returns a leader with the rules of the first release.
func (c *testCompany) newUnactivatedNode() *testNode {
	node := &testNode{replica: c.openReplica(c.newDestination()), store: &faultyStore{Store: c.store}, fs: vfs.NewMem()}
	node.Node = continuoustest.NewNode(node.replica)
	return node
}

func (c *testCompany) newNode(role companylog.Role, log []write) *testNode {
	node := c.newUnactivatedNode()
	require.NoError(c, node.replica.ActivateLatestRules())
	node.SetRole(role, "leader")
	for _, written := range log {
		require.NoError(c, node.CommitEntry(written.data))
	}
	return node
}

// startUploader gives node a new uploader, as a restart does.
func (c *testCompany) startUploader(node *testNode) {
	node.uploader = &Uploader{
		Repository: c.newRepository(node.store), Log: node, Source: node, Logger: slog.New(slog.DiscardHandler),
		BaseInterval: testBaseInterval, Retention: testRetention, FS: node.fs, ProgressFile: "progress",
		EncodeRevocations: func() []byte { return c.revocations.Load().Encode() },
	}
	ctx, cancel := context.WithCancel(c.Context())
	var running sync.WaitGroup
	running.Go(func() { node.uploader.Run(ctx) })
	node.stop = func() {
		cancel()
		running.Wait()
	}
	c.Cleanup(node.stop)
	time.Sleep(time.Millisecond) // No write then coincides with a tick.
}

// startRestoredNode returns a leader that has the state after writes, and whose log continues no archived object.
func (c *testCompany) startRestoredNode(writes ...write) *testNode {
	node := c.newNode(companylog.RoleLeader, append([]write{{}}, writes...))
	seed := replica.LineageSeed{Nonce: 2, Time: time.Now()}
	require.NoError(c, node.replica.StartGeneration(uint64(len(writes)+1), seed))
	c.startUploader(node)
	return node
}

// commitWrites commits count puts on nodes, and lets interval pass after each. Eight of them fill a segment.
func (c *testCompany) commitWrites(count int, interval time.Duration, nodes ...*testNode) (writes []write) {
	for range count {
		c.writeCount++
		key := fmt.Sprint("booking/", c.writeCount)
		stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour, Nonce: 1, Sequence: uint64(c.writeCount)}
		data := replica.EncodeLogEntry(stamp, [][]byte{c.encodePut(key, strings.Repeat(secretValue, 500))})
		for _, node := range nodes {
			require.NoError(c, node.CommitEntry(data))
		}
		writes = append(writes, write{data, stamp.Time.UTC(), nodes[0].replica.GetStateDigest()})
		time.Sleep(interval)
	}
	return writes
}

func (c *testCompany) restoreLedger(target Target) (stateDigest uint64, _ Result, _ error) {
	destination := c.newDestination()
	result, err := c.repository.Restore(c.Context(), target, destination)
	if err != nil {
		return 0, result, err
	}
	return c.openReplica(destination).GetStateDigest(), result, nil
}

func (c *testCompany) requireRestoreEndsWith(expected write, target Target) Result {
	c.Helper()
	stateDigest, result, err := c.restoreLedger(target)
	require.NoError(c, err)
	require.NotZero(c, stateDigest)
	require.Equal(c, expected.stateDigest, stateDigest)
	return result
}

func (c *testCompany) listTimelines() []Timeline {
	contents, err := c.repository.ListContents(c.Context())
	require.NoError(c, err)
	return contents.Timelines
}

// listPaths returns the files of the store below directory, which is relative to the company's.
func (c *testCompany) listPaths(directory string) (paths []string) {
	directory = path.Join(c.options.Genesis.ComputeID().String(), c.options.Company, directory)
	objects, err := c.store.List(c.Context(), archive.KeyRange{Directory: directory})
	require.NoError(c, err)
	for _, object := range objects {
		paths = append(paths, path.Join(c.store.Root, directory, object.Name))
	}
	return paths
}

func (c *testCompany) readFile(path string) []byte { return c.readFileFrom(c.store.FS, path) }

func (c *testCompany) readFileFrom(fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(c, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(c, err)
	return data
}

func getLast[T any](items []T) T { return items[len(items)-1] }

func (c *testCompany) encodePut(key, value string) []byte {
	payload, err := records.Operation{Writes: []records.Write{{Key: key, Value: []byte(value)}}}.Encode()
	require.NoError(c, err)
	transactions := []ledger.Transaction{{Contract: records.Name, Payload: payload}}
	record, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey(key), 0, transactions)
	return record
}
