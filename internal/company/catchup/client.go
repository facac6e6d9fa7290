package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// maxWorkerCount bounds the sealed segments in flight. Verifying one takes a core.
	maxWorkerCount = 4
	dialTimeout    = 3 * time.Second
)

// Options configures a Client.
type Options struct {
	// FS, Directory and Storage are the arguments of storage.Open.
	FS        vfs.FS
	Directory string
	Storage   storage.Options
	// Dial opens a stream to the Server of a node.
	Dial func(ctx context.Context, node string) (net.Conn, error)
	// BytesPerSecond limits all downloads together. Zero selects DefaultBytesPerSecond.
	BytesPerSecond int64
	Logger         *slog.Logger
}

// Client downloads from other nodes' Servers.
type Client struct {
	options  Options
	limiter  *rate.Limiter
	progress atomic.Pointer[progressCounter]
	// failedSource is the last node whose snapshot could not be copied.
	failedSource string
}

// NewClient returns a Client.
func NewClient(options Options) *Client {
	return &Client{options: options, limiter: newLimiter(options.BytesPerSecond)}
}

// Target says which snapshot Fetch accepts. See Source.CreateSnapshot.
type Target struct {
	MinimumIndex  uint64
	MustBeCurrent bool
	// Sources lists the nodes to copy from. The last one, normally the leader,
	// is used only when the others fail.
	Sources []string
	// MustVerifyLocal verifies the current storage's segments before it reuses
	// them, for a copy that no Repairer looks after.
	MustVerifyLocal bool
	// CheckManifest, if set, can reject a snapshot before anything is written.
	CheckManifest func(*storage.Manifest) error
}

// Fetch copies and verifies a snapshot, for storage.Install to make current. It
// downloads only the files that the local disk lacks, so after an error a new
// call resumes. Calls must not overlap.
func (c *Client) Fetch(ctx context.Context, target Target) (Progress, error) {
	group, groupContext := errgroup.WithContext(ctx)
	primary, source, inventory, err := c.openSnapshot(groupContext, target)
	if err != nil {
		return Progress{}, err
	}
	defer primary.close()
	c.failedSource = source
	incoming, err := storage.BeginIncoming(ctx, c.options.FS, c.options.Directory, inventory, c.options.Storage)
	if err != nil {
		return Progress{}, fmt.Errorf("snapshot of %s: %w", source, err)
	}
	job := &fetchJob{Client: c, target: target, incoming: incoming, inventory: inventory, counter: newProgressCounter(inventory)}
	for _, id := range storage.ChainIDs {
		for _, segment := range incoming.ListRequiredSegments(id) {
			job.segments = append(job.segments, segmentTask{id, segment})
			job.counter.totalBytes.Add(segment.Size)
		}
	}
	c.progress.Store(job.counter)
	defer c.progress.Store(nil)
	c.options.Logger.Info("copying a snapshot", "source", source, "bytes", job.counter.totalBytes.Load(), "segment_count", len(job.segments))

	group.Go(func() error {
		defer primary.close() // Unpin the snapshot early.
		if err := job.fetchPinnedFiles(primary); err != nil {
			return fmt.Errorf("snapshot of %s: %w", source, err)
		}
		return nil
	})
	for worker := range min(maxWorkerCount, max(2, runtime.GOMAXPROCS(0))) {
		sources := rotateSources(target.Sources, worker)
		group.Go(func() error { return job.fetchSealedSegments(groupContext, sources) })
	}
	if err = group.Wait(); err == nil {
		err = incoming.Finish(ctx)
	}
	if err == nil {
		c.failedSource = ""
	}
	return job.counter.getProgress(), err
}

// rotateSources returns a copy of sources in which all but the last are rotated.
func rotateSources(sources []string, steps int) []string {
	last := len(sources) - 1
	steps %= max(last, 1)
	return slices.Concat(sources[steps:last], sources[:steps], sources[last:])
}

// openSnapshot asks each source in turn, starting after the one that failed last.
func (c *Client) openSnapshot(ctx context.Context, target Target) (*stream, string, *storage.Inventory, error) {
	failures := []error{fmt.Errorf("none of the %d source nodes provided a snapshot", len(target.Sources))}
	first := slices.Index(target.Sources, c.failedSource) + 1
	for _, source := range slices.Concat(target.Sources[first:], target.Sources[:first]) {
		opened, err := c.dial(ctx, source)
		if err == nil {
			var inventory *storage.Inventory
			if inventory, err = requestInventory(opened, target); err == nil {
				return opened, source, inventory, nil
			}
			opened.close()
		}
		failures = append(failures, fmt.Errorf("%s: %w", source, err))
	}
	return nil, "", nil, errors.Join(failures...)
}

func (c *Client) dial(ctx context.Context, node string) (*stream, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := c.options.Dial(dialContext, node)
	if err != nil {
		return nil, err
	}
	return newStream(ctx, connection, c.limiter), nil
}

// call sends a request and returns the successful response.
func call(peer *stream, sent request, timeout time.Duration) (*codec.Reader, error) {
	if err := peer.writeMessage(sent.encode()); err != nil {
		return nil, err
	}
	data, err := peer.readMessage(maxResponseBytes, timeout)
	if err != nil {
		return nil, err
	}
	response := codec.NewReader(data)
	if refusal := response.ReadString(); refusal != "" {
		return nil, errors.New(refusal)
	}
	return response, nil
}

func requestInventory(peer *stream, target Target) (*storage.Inventory, error) {
	response, err := call(peer, request{kind: requestSnapshot, minimumIndex: target.MinimumIndex, mustBeCurrent: target.MustBeCurrent}, responseTimeout)
	if err != nil {
		return nil, err
	}
	inventory, err := readInventory(response)
	if err == nil && target.CheckManifest != nil {
		err = target.CheckManifest(inventory.Manifest)
	}
	return inventory, err
}

// download requests a file and passes its paced bytes to store. counter counts
// them while they arrive, and on success as expectedBytes done.
func download(peer *stream, sent request, expectedBytes int64, counter *progressCounter, store func(body io.Reader, length int64) error) error {
	response, err := call(peer, sent, idleTimeout)
	if err != nil {
		return err
	}
	length, received := readSize(response), int64(0)
	if err := response.Finish(); err != nil {
		return err
	}
	body := &bodyReader{stream: peer, remaining: length, onRead: func(byteCount int) error {
		received += int64(byteCount)
		counter.downloadedBytes.Add(int64(byteCount))
		counter.doneBytes.Add(int64(byteCount))
		return peer.limiter.WaitN(peer.ctx, byteCount)
	}}
	if err = store(body, length); err == nil && body.remaining > 0 {
		err = fmt.Errorf("file has %d trailing bytes", body.remaining)
	}
	if err != nil {
		expectedBytes = 0
	}
	counter.doneBytes.Add(expectedBytes - received)
	return err
}

// downloadSegment tries sources in order, and moves each that fails to the end.
func (c *Client) downloadSegment(ctx context.Context, sources []string, task segmentTask, counter *progressCounter, store func(io.Reader) error) error {
	failures := []error{fmt.Errorf("no node provided segment %d of the %s chain", task.Number, task.chainID)}
	for range sources {
		source := sources[0]
		peer, err := c.dial(ctx, source)
		if err == nil {
			err = download(peer, request{kind: requestSealedSegment, chainID: task.chainID, segment: task.Segment}, task.Size, counter,
				func(body io.Reader, _ int64) error { return store(body) })
			peer.close()
		}
		if err == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		// A source's damage is not this node's, so the error is not wrapped.
		failures = append(failures, errors.New(source+": "+err.Error()))
		copy(sources, sources[1:])
		sources[len(sources)-1] = source
	}
	return errors.Join(failures...)
}

type segmentTask struct {
	chainID storage.ChainID
	storage.SegmentSize
}

// fetchJob is one call of Fetch.
type fetchJob struct {
	*Client
	target      Target
	incoming    *storage.Incoming
	inventory   *storage.Inventory
	counter     *progressCounter
	segments    []segmentTask
	nextSegment atomic.Int64
}

func (j *fetchJob) fetchSealedSegments(ctx context.Context, sources []string) error {
	for ctx.Err() == nil {
		position := j.nextSegment.Add(1) - 1
		if position >= int64(len(j.segments)) {
			break
		}
		task := j.segments[position]
		if j.incoming.ReuseSegment(ctx, task.chainID, task.Segment, j.target.MustVerifyLocal) {
			j.counter.doneBytes.Add(task.Size)
			continue
		}
		err := j.downloadSegment(ctx, sources, task, j.counter, func(body io.Reader) error {
			return j.incoming.Chains[task.chainID].WriteSegment(task.Segment, body)
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// fetchPinnedFiles downloads what only the snapshot's source can provide.
func (j *fetchJob) fetchPinnedFiles(primary *stream) error {
	for _, file := range j.inventory.Manifest.State.ListFiles() {
		if j.incoming.ReuseStateFile(file) {
			j.counter.doneBytes.Add(file.GetFileBytes())
			continue
		}
		store := func(body io.Reader, _ int64) error { return j.incoming.WriteStateFile(file, body) }
		if err := download(primary, request{kind: requestStateFile, stateFile: file}, file.GetFileBytes(), j.counter, store); err != nil {
			return fmt.Errorf("state file %s: %w", file.GetName(), err)
		}
	}
	for _, id := range storage.ChainIDs {
		err := download(primary, request{kind: requestActiveSegment, chainID: id}, j.inventory.Manifest.Marks[id].GetActiveBytes(), j.counter,
			func(body io.Reader, _ int64) error { return j.incoming.Chains[id].WriteActiveSegment(body) })
		if err != nil {
			return fmt.Errorf("active segment of the %s chain: %w", id, err)
		}
	}
	return nil
}
