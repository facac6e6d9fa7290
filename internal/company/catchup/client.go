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
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// maxWorkerCount bounds the sealed segments in flight. Verifying one takes a core.
	maxWorkerCount = 4
	// stateTimeoutFactor lengthens the stall timeout of the state files, which no other source can continue.
	stateTimeoutFactor = 3
)

// Options configures a Client.
type Options struct {
	// FS, Directory and Storage are the arguments of storage.Open.
	FS        vfs.FS
	Directory string
	Storage   storage.Options
	// GetIndex returns the index of the company log that a flush includes.
	GetIndex func(*storage.Manifest) uint64
	// Dial opens a stream to the Server of a node.
	Dial func(ctx context.Context, node string) (net.Conn, error)
	// BytesPerSecond limits all downloads together. Zero selects DefaultBytesPerSecond.
	BytesPerSecond int64
	Logger         *slog.Logger
}

// Client downloads from other nodes' Servers.
type Client struct {
	options  Options
	limiter  transferLimiter
	progress atomic.Pointer[progressCounter]
	fetchErr atomic.Pointer[error]
	// damagedSegments has the segmentID of each segment that a copy has failed to read, for the next rebuild.
	damagedSegments sync.Map

	mutex         sync.Mutex
	stallTimeout  time.Duration
	hasStalled    bool
	demotionTimes map[string]time.Time
}

// NewClient returns a Client.
func NewClient(options Options) *Client {
	return &Client{
		options: options, limiter: newLimiter(options.BytesPerSecond, options.Storage.State.Budget),
		stallTimeout: minStallTimeout, demotionTimes: map[string]time.Time{},
	}
}

// Target says which snapshot Fetch accepts. See Source.CreateSnapshot.
type Target struct {
	MinimumIndex  uint64
	MustBeCurrent bool
	// Sources lists the nodes to copy from. The last one, normally the leader,
	// is used only when the others fail.
	Sources []string
	// HedgeDelay is how long a source has for its flush before the next one is asked too. Zero selects the default.
	HedgeDelay time.Duration
	// MustVerifyLocal checks the checksums of the current storage's segments before it reuses
	// them, for a copy that no Repairer looks after.
	MustVerifyLocal bool
	// MustCheckArchive looks up each segment that the copy leaves to the archive, and stores one that it has lost.
	MustCheckArchive bool
	// AcceptsDamagedSegments keeps the local file of a sealed segment with a block that no source supplies, for a
	// Repairer to complete later.
	AcceptsDamagedSegments bool
	// MustKeepAllIntactBlocks limits AcceptsDamagedSegments to a file with every block that any copy has intact, or
	// else the best copy. Either must have every entry that the current storage has.
	MustKeepAllIntactBlocks bool
	// IntactPrivateEnd, unless zero, exempts the private segments with at least that End from AcceptsDamagedSegments.
	IntactPrivateEnd uint64
	// IgnoresDiscarded keeps Fetch from taking back a discarded storage when no source offers a snapshot.
	IgnoresDiscarded bool
	// CheckManifest, if set, can reject a snapshot before anything is written.
	CheckManifest func(*storage.Manifest) error
	// RebuildState, if set, replaces the state files that no node has intact. It may read SharedPrefix.
	RebuildState storage.RebuildFunc
	SharedPrefix chain.Prefix
}

// Fetch copies and verifies a snapshot, for storage.Install to make current. It
// downloads only the files that the local disk lacks, so after an error a new
// call resumes. Calls must not overlap.
func (c *Client) Fetch(ctx context.Context, target Target) (Progress, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var progress Progress
	snapshot, err := c.openSnapshot(ctx, target)
	if err == nil {
		progress, err = (&fetchJob{Client: c, target: target, snapshot: snapshot}).fetchFiles(ctx)
		if errors.Is(err, storage.ErrDamaged) {
			// The source may be the only node with a block of its newest entries, and never repair it before this
			// node has applied them again.
			progress, err = c.fetchDiscarded(ctx, target, snapshot.source, err)
		}
	} else {
		progress, err = c.fetchDiscarded(ctx, target, "", err)
	}
	c.updateStallTimeout(err)
	c.fetchErr.Store(&err)
	return progress, err
}

// Err returns the error of the last Fetch that has ended. It is safe for concurrent use.
func (c *Client) Err() error {
	if err := c.fetchErr.Load(); err != nil {
		return *err
	}
	return nil
}

// segmentID names a segment of one chain.
type segmentID struct {
	chainID storage.ChainID
	number  uint64
}

type listedSegment struct {
	chainID storage.ChainID
	storage.SegmentSize
	// isArchived marks a segment that the copy needs only if the archive has lost it.
	isArchived bool
}

// fetchJob is one call of Fetch.
type fetchJob struct {
	*Client
	target   Target
	snapshot offeredSnapshot
	// damagedSource, unless empty, offers a snapshot that could not be completed.
	damagedSource string
	// lostFiles lists the state files of a discarded storage that no source has supplied.
	lostFiles   []blob.Descriptor
	incoming    *storage.Incoming
	counter     *progressCounter
	segments    []listedSegment
	nextSegment atomic.Int64
}

func (j *fetchJob) fetchFiles(ctx context.Context) (_ Progress, err error) {
	source, inventory := j.snapshot.source, j.snapshot.inventory
	j.counter = newProgressCounter(source, inventory)
	options := j.options.Storage
	options.SharedPrefix = j.target.SharedPrefix
	options.OnSegmentDamage = func(id storage.ChainID, number uint64, cause error) {
		j.damagedSegments.Store(segmentID{id, number}, cause)
		if report := j.options.Storage.OnSegmentDamage; report != nil {
			report(id, number, cause)
		}
	}
	options.IsLostAtSource = func(id storage.ChainID, number uint64) bool {
		return j.isLostAtSource(ctx, segmentID{id, number})
	}
	options.IsDamagedAtSource = func(id storage.ChainID, segment chain.Segment) bool {
		return j.isDamagedAtSource(ctx, id, segment)
	}
	listOthers := sync.OnceValue(func() nodeStorages {
		others := j.fetchNodeStorages(ctx, j.target.Sources)
		if others.err != nil {
			j.options.Logger.Warn("the copy omits any segment that only a node without a response has", "error", others.err)
		}
		return others
	})
	options.IsStoredElsewhere = func(id storage.ChainID, segment chain.Segment) bool {
		return listOthers().hasSegmentFile(id, segment)
	}
	options.HaveAllNodesResponded = func() bool { return listOthers().err == nil }
	j.incoming, err = storage.BeginIncoming(ctx, j.options.FS, j.options.Directory, inventory, options)
	if err == nil {
		err = j.runWorkers(ctx)
	}
	if err == nil && len(j.lostFiles) > 0 {
		err = j.rebuildState(ctx)
	} else if err == nil {
		err = j.incoming.Finish(ctx)
	}
	if err != nil {
		j.demoteSource(source) // The next call starts from another node's snapshot.
		err = fmt.Errorf("snapshot of %s: %w", source, err)
	}
	return j.counter.getProgress(), err
}

// isLostAtSource reports whether the snapshot's source responds that its archive lacks the segment id.
func (j *fetchJob) isLostAtSource(ctx context.Context, id segmentID) bool {
	ignoreCopy := func(io.Reader) error { return nil }
	return j.failsAtSource(ctx, request{kind: requestSegment, segment: id}, chain.ErrNotArchived, ignoreCopy)
}

// failsAtSource reports whether the snapshot's source refuses sent with cause, or sends a file for which checkCopy
// returns cause.
func (j *fetchJob) failsAtSource(ctx context.Context, sent request, cause error, checkCopy func(io.Reader) error) bool {
	if j.snapshot.stream == nil {
		return false
	}
	peer, err := j.dial(ctx, j.snapshot.source)
	if err != nil {
		return false
	}
	defer peer.close()
	file, err := peer.requestFile(sent, func(int) {})
	if err != nil {
		return strings.Contains(err.Error(), cause.Error()) // The protocol carries an error only as text.
	}
	return errors.Is(checkCopy(&remoteCopy{client: j.Client, source: j.snapshot.source, stream: peer, file: file}), cause)
}

func (j *fetchJob) runWorkers(ctx context.Context) error {
	for _, id := range storage.ChainIDs {
		for _, segment := range j.incoming.ListRequiredSegments(id) {
			j.segments = append(j.segments, listedSegment{chainID: id, SegmentSize: segment})
			j.counter.totalBytes.Add(segment.Size)
		}
		var checked []storage.SegmentSize
		if j.target.MustCheckArchive {
			checked = j.incoming.ListUnconfirmedSegments(ctx, id)
		} else if j.target.AcceptsDamagedSegments { // No node may have them.
			checked = j.incoming.ListUnarchivedSegments(ctx, id)
		}
		for _, segment := range checked {
			j.segments = append(j.segments, listedSegment{id, segment, true})
		}
	}
	j.progress.Store(j.counter)
	defer j.progress.Store(nil)
	j.options.Logger.Info("copying a snapshot",
		"source", j.snapshot.source, "bytes", j.counter.totalBytes.Load(), "segment_count", len(j.segments))

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return j.fetchStateAndActiveSegments(ctx) })
	for worker := range min(maxWorkerCount, max(2, runtime.GOMAXPROCS(0))) {
		group.Go(func() error { return j.fetchSealedSegments(ctx, rotateSources(j.target.Sources, worker)) })
	}
	return group.Wait()
}

func (j *fetchJob) fetchSealedSegments(ctx context.Context, sources []string) error {
	for ctx.Err() == nil {
		index := j.nextSegment.Add(1) - 1
		if index >= int64(len(j.segments)) {
			break
		}
		segment := j.segments[index]
		var canSkip bool
		var outageErr error
		if segment.isArchived {
			canSkip, outageErr = j.incoming.CanSkipSegment(ctx, segment.chainID, segment.Segment)
		}
		if canSkip {
			continue
		}
		if j.incoming.ReuseSegment(ctx, segment.chainID, segment.Segment, j.target.MustVerifyLocal) {
			j.counter.doneBytes.Add(segment.Size)
		} else if err := j.fetchSegment(ctx, sources, segment); err != nil {
			if outageErr != nil && j.target.MustCheckArchive { // A node keeps its old storage as a discarded one.
				return errors.Join(outageErr, err)
			}
			// Another attempt could only take a snapshot of the node with the damaged file.
			isOptional := segment.isArchived && j.incoming.MayBeArchived(ctx, segment.chainID, segment.Segment)
			if !j.target.AcceptsDamagedSegments && !isOptional || !j.keepDamagedSegment(ctx, segment) {
				return err
			}
			if j.target.MustKeepAllIntactBlocks {
				if err := j.incoming.CheckKeepsLocalEntries(ctx, segment.chainID, segment.Segment); err != nil {
					return err
				}
			}
			j.options.Logger.Error("keeping a damaged segment that could not be repaired yet", "error", err)
		}
	}
	return ctx.Err()
}

// keepDamagedSegment takes a segment with a lost block from all copies, or else from the local disk or the source.
func (j *fetchJob) keepDamagedSegment(ctx context.Context, segment listedSegment) bool {
	if end := j.target.IntactPrivateEnd; end != 0 && segment.chainID == storage.PrivateChain && segment.End >= end {
		return false
	}
	if j.keepLeastDamagedSegment(ctx, segment) {
		return true
	}
	if j.target.MustKeepAllIntactBlocks {
		return j.keepRemainder(ctx, segment)
	}
	var copies []chain.OpenCopyFunc
	if j.snapshot.stream != nil {
		sent := request{segment: segmentID{segment.chainID, segment.Number}, minimumIndex: segment.End}
		copies = j.listRequestedCopies(ctx, []string{j.snapshot.source}, sent, func(int) {}, requestSegment)
	}
	return j.incoming.ReuseDamagedSegment(ctx, segment.chainID, segment.Segment, copies) ||
		j.keepRemainder(ctx, segment)
}

// keepRemainder takes what is left of a segment that has lost its header, its index or its whole file. It requires that
// the snapshot's source or the archive has reported that loss, so that a failed download drops nothing.
func (j *fetchJob) keepRemainder(ctx context.Context, segment listedSegment) bool {
	if (!segment.isArchived || segment.Size > 0) && !j.isDamagedAtSource(ctx, segment.chainID, segment.Segment) {
		return false
	}
	sent := request{segment: segmentID{segment.chainID, segment.Number}}
	copies := j.listRemoteCopies(ctx, j.target.Sources, sent, func(int) {})
	digest, err := j.incoming.WriteRemainder(ctx, segment.chainID, segment.Segment, copies)
	switch {
	case err != nil:
		j.options.Logger.Error("cannot keep a damaged segment",
			"chain", segment.chainID.String(), "segment", segment.Number, "error", err)
	case digest != "":
		j.counter.damagedDigests.Store(digest, true)
	case !j.incoming.MayBeArchived(ctx, segment.chainID, segment.Segment):
		j.counter.lostSegmentCount.Add(1)
	}
	return err == nil
}

// isDamagedAtSource reports whether the snapshot's source has a damaged file of segment, or has lost the file.
func (j *fetchJob) isDamagedAtSource(ctx context.Context, id storage.ChainID, segment chain.Segment) bool {
	sent := request{kind: requestSegment, segment: segmentID{id, segment.Number}, minimumIndex: segment.End}
	return j.failsAtSource(ctx, sent, storage.ErrDamaged, func(copied io.Reader) error {
		return chain.VerifySegment(copied, segment, j.options.Storage.GetSalt(id))
	})
}

// keepLeastDamagedSegment compares all copies, so that the damage of one does not spread.
func (j *fetchJob) keepLeastDamagedSegment(ctx context.Context, segment listedSegment) bool {
	sent := request{segment: segmentID{segment.chainID, segment.Number}}
	copies := j.listRemoteCopies(ctx, j.target.Sources, sent, func(int) {})
	digest, err := j.incoming.WriteLeastDamagedSegment(ctx, segment.chainID, segment.Segment, copies)
	if err != nil {
		j.options.Logger.Warn("no copy of a damaged segment has its header, its index and every intact block",
			"chain", segment.chainID.String(), "segment", segment.Number, "error", err)
		return false
	}
	j.counter.damagedDigests.Store(digest, true)
	return true
}

func (j *fetchJob) fetchSegment(ctx context.Context, sources []string, segment listedSegment) error {
	id := segmentID{segment.chainID, segment.Number}
	err := j.counter.countDownload(segment.Size, func(onRead func(int)) error {
		writeFrom := func(sources []string, minimumSize uint64) error {
			copies := j.listRemoteCopies(ctx, sources, request{segment: id, minimumIndex: minimumSize}, onRead)
			return j.incoming.WriteSegment(ctx, id.chainID, id.number, copies)
		}
		// The second attempt also uses nodes that have only a part of the segment. It starts with the snapshot's
		// source, because the blocks of a node that was created with another segment size do not fit.
		err := writeFrom(sources, segment.End)
		if j.snapshot.stream != nil {
			sources = slices.Concat([]string{j.snapshot.source}, sources)
		}
		if err != nil && writeFrom(sources, 0) != nil {
			return err
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("segment %d of the %s chain: %w", id.number, id.chainID, err)
	}
	return nil
}

func (j *fetchJob) fetchStateAndActiveSegments(ctx context.Context) error {
	manifest := j.snapshot.inventory.Manifest
	if err := j.fetchState(ctx); err != nil {
		return err
	}
	for _, id := range storage.ChainIDs {
		mark := manifest.Marks[id]
		active := storage.SegmentSize{Segment: chain.Segment{Number: mark.GetSealedCount()}, Size: mark.GetActiveBytes()}
		if err := j.fetchSegment(ctx, j.target.Sources, listedSegment{chainID: id, SegmentSize: active}); err != nil {
			return err
		}
	}
	return nil
}

func (j *fetchJob) fetchState(ctx context.Context) error {
	fetchFile := j.salvageStateFile
	if pinned := j.snapshot.stream; pinned != nil {
		defer pinned.close() // Unpin the snapshot early.
		defer context.AfterFunc(ctx, pinned.close)()
		pinned.readTimeout *= stateTimeoutFactor
		fetchFile = j.fetchPinnedStateFile
	}
	for _, file := range j.snapshot.inventory.Manifest.State.ListFiles() {
		if err := fetchFile(ctx, file); err != nil {
			return fmt.Errorf("state file %s: %w", file.GetName(), err)
		}
	}
	return nil
}

func (j *fetchJob) fetchPinnedStateFile(_ context.Context, file blob.Descriptor) error {
	if !j.incoming.ReuseStateFile(file) {
		return j.downloadStateFile(j.snapshot.stream, file)
	}
	j.counter.doneBytes.Add(file.GetFileBytes())
	// Checking many local files can take longer than the source waits for a request.
	_, err := j.snapshot.stream.sendRequest(request{kind: requestKeepAlive}, responseTimeout)
	return err
}

func (j *fetchJob) downloadStateFile(peer *stream, file blob.Descriptor) error {
	return j.counter.countDownload(file.GetFileBytes(), func(onRead func(int)) error {
		body, err := peer.requestFile(request{kind: requestStateFile, stateFile: file}, onRead)
		if err == nil {
			err = j.incoming.WriteStateFile(file, body)
		}
		if err == nil {
			_, err = io.Copy(io.Discard, io.LimitReader(body, 1)) // Consume the chunk that ends the file.
		}
		return err
	})
}
