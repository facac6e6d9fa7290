package join

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	markFileName = "mark"
	// readSessionCount sessions serve reads, and backfillSessionCount others the backfill.
	readSessionCount     = 4
	backfillSessionCount = 8
	// readEntryCount entries are fetched for one read.
	readEntryCount = 256
	// maxShareRangeCount limits the ranges that a session fetches in one round.
	maxShareRangeCount = 4
	// backfillInterval separates two rounds of the backfill, which limits it to about 500,000 entries a second.
	backfillInterval      = 250 * time.Millisecond
	backfillRetryInterval = 5 * time.Second
)

// HistoryOptions configure a History.
type HistoryOptions struct {
	FS vfs.FS
	// Directory holds the gap from index 0. That of another gap has its start as a suffix.
	Directory string
	Sources   Sources
	// Archive, unless nil, is that of the shared chain. Its siblings take each sealed segment.
	Archive *archive.Archive
	// CheckDiskSpace pauses the backfill while it returns an error.
	CheckDiskSpace func() error
	Logger         *slog.Logger
}

// History is the chain.Prefix of a node that has loaded a snapshot. It copies the entries of each gap to a chain of its
// own, and meanwhile reads them from the other companies. Its directories can be deleted while the node is stopped.
type History struct {
	options HistoryOptions
	// locals holds a *chain.Chain for the start of each gap that is being copied.
	locals   sync.Map
	sessions chan *session
}

// gapCopy is the backfill of one gap.
type gapCopy struct {
	options HistoryOptions
	gap     *chain.Gap
	locals  *sync.Map
	damage  chan error
}

// isServingKey marks the context of a read for another company. It must not ask other companies in turn, or two with
// the same gap would wait for each other.
type isServingKey struct{}

// NewHistory returns a History that has no local entries until Backfill runs.
func NewHistory(options HistoryOptions) *History {
	history := &History{options: options, sessions: make(chan *session, readSessionCount)}
	for range readSessionCount {
		history.sessions <- &session{sources: options.Sources, sourceIndex: int(rand.Int32())}
	}
	return history
}

// GetChain implements chain.Prefix.
func (h *History) GetChain(gap *chain.Gap) *chain.Chain {
	stored, _ := h.locals.Load(gap.GetStart())
	local, _ := stored.(*chain.Chain)
	return local
}

// FetchRange implements chain.Prefix.
func (h *History) FetchRange(ctx context.Context, gap *chain.Gap, index uint64) (chain.Range, error) {
	if ctx.Value(isServingKey{}) != nil {
		return chain.Range{}, errors.New("the read is for another company")
	}
	size, root := gap.GetEnd(), gap.GetEndRoot()
	select {
	case idle := <-h.sessions:
		defer func() { h.sessions <- idle }()
		start := index - index%readEntryCount
		end := min(start+readEntryCount, size)
		start = max(start, gap.GetStart())
		for {
			fetched, err := idle.fetchRange(ctx, start, end, size, root)
			start += uint64(len(fetched.Entries))
			if err != nil || start > index {
				return fetched, err
			}
		}
	case <-ctx.Done():
		return chain.Range{}, ctx.Err()
	}
}

// Backfill copies the entries of gap, and serves them until ctx ends. It starts again if they are damaged.
func (h *History) Backfill(ctx context.Context, gap *chain.Gap) {
	copied := &gapCopy{options: h.options, gap: gap, locals: &h.locals, damage: make(chan error, 1)}
	if gap.GetStart() > 0 {
		copied.options.Directory += fmt.Sprint("-", gap.GetStart())
	}
	if h.options.Archive != nil {
		copied.options.Archive = h.options.Archive.NewSibling(h.options.FS.PathBase(copied.options.Directory))
	}
	for {
		err := copied.fillAndServe(ctx, gap.GetEnd(), gap.GetEndRoot())
		if errors.Is(err, chain.ErrDamaged) {
			err = errors.Join(err, h.options.FS.RemoveAll(copied.options.Directory))
		}
		if ctx.Err() != nil {
			return
		}
		h.options.Logger.Warn("storing the entries before the snapshot failed", "error", err)
		if !timing.Sleep(ctx, backfillRetryInterval) {
			return
		}
	}
}

func (c *gapCopy) fillAndServe(ctx context.Context, size uint64, root chain.Hash) error {
	local, err := c.openChain()
	if err != nil {
		return err
	}
	defer local.Close()
	defer c.locals.Delete(c.gap.GetStart())
	sessions := make([]session, backfillSessionCount)
	for index := range sessions {
		sessions[index] = session{sources: c.options.Sources, sourceIndex: index}
		defer sessions[index].closeStream()
	}
	for delay := time.Duration(0); local.GetSize() < size; {
		if !timing.Sleep(ctx, delay) {
			return ctx.Err()
		}
		ranges, err := c.fetchRanges(ctx, sessions, local.GetSize(), size, root)
		delay = backfillInterval
		if err != nil {
			c.options.Logger.Debug("fetching the entries before the snapshot failed", "error", err)
			delay = retryInterval
		} else if err := c.appendRanges(ctx, local, ranges); err != nil {
			return err
		}
	}
	if local.GetRoot() != root {
		return fmt.Errorf("%w: the entries before the snapshot do not match its root", chain.ErrDamaged)
	}
	c.locals.Store(c.gap.GetStart(), local)
	c.options.Logger.Info("the node has all entries before its snapshot", "shared_size", size)
	select {
	case err := <-c.damage:
		return err
	case <-ctx.Done():
		return nil
	}
}

func (c *gapCopy) getMarkPath() string {
	return c.options.FS.PathJoin(c.options.Directory, markFileName)
}

func (c *gapCopy) openChain() (*chain.Chain, error) {
	options := chain.Options{Codec: chain.CodecS2, OnDamage: func(_ uint64, cause error) {
		select {
		case c.damage <- cause:
		default:
		}
	}}
	if c.options.Archive != nil {
		options.Archive = c.options.Archive
	}
	mark, err := c.readMark()
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	local, err := chain.Open(c.options.FS, c.options.Directory, mark, options)
	if err != nil || mark != nil {
		return local, err
	}
	if err := c.gap.StartChain(local); err != nil {
		return nil, errors.Join(err, local.Close())
	}
	return local, nil
}

func (c *gapCopy) readMark() (*chain.Mark, error) {
	file, err := c.options.FS.Open(c.getMarkPath())
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data, err := io.ReadAll(file)
	if err != nil {
		return nil, err
	}
	return chain.DecodeMark(data)
}

// fetchRanges returns consecutive ranges from start on, up to maxRangeEntryCount entries from each session.
func (c *gapCopy) fetchRanges(
	ctx context.Context, sessions []session, start, size uint64, root chain.Hash,
) ([]chain.Range, error) {
	if err := c.options.CheckDiskSpace(); err != nil {
		return nil, err
	}
	var group errgroup.Group
	shares := make([][]chain.Range, len(sessions))
	for index := range sessions {
		next := min(start+uint64(index)*maxRangeEntryCount, size)
		end := min(next+maxRangeEntryCount, size)
		group.Go(func() error {
			// Large entries end a share early, which bounds the memory.
			for range maxShareRangeCount {
				if next == end {
					break
				}
				fetched, err := sessions[index].fetchRange(ctx, next, end, size, root)
				if err != nil {
					return err
				}
				shares[index], next = append(shares[index], fetched), next+uint64(len(fetched.Entries))
			}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(shares...), err
}

// appendRanges durably appends ranges as far as they are consecutive.
func (c *gapCopy) appendRanges(ctx context.Context, local *chain.Chain, ranges []chain.Range) error {
	// The proof starts with the frontier of the entries before it, and so verifies the stored ones too.
	if ranges[0].ComputeStartRoot() != local.GetRoot() {
		return fmt.Errorf("%w: the stored entries belong to another chain", chain.ErrDamaged)
	}
	c.locals.Store(c.gap.GetStart(), local)
	for _, fetched := range ranges {
		if fetched.Start != local.GetSize() {
			break
		}
		for _, entry := range fetched.Entries {
			local.Append(entry)
		}
	}
	flush := local.BeginFlush()
	if err := flush.Commit(); err != nil {
		return err
	}
	if err := durable.WriteBytes(c.options.FS, c.getMarkPath(), flush.Mark.Encode()); err != nil {
		return err
	}
	flush.Confirm()
	if c.options.Archive == nil {
		return nil
	}
	return c.options.Archive.MoveSealedSegments(ctx, local)
}
