package catchup

import (
	"context"
	"errors"
	"io"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// The sources of a snapshot that is a discarded storage.
const (
	discardedSource       = "this node's discarded ledger"
	remoteDiscardedSource = "another node's discarded ledger"
)

// fetchDiscarded is the fallback of Fetch if no node offers a snapshot, or damagedSource an incomplete one, which
// offerErr explains. It completes any discarded storage of this node that satisfies target or, if it has none, one of
// another node.
func (c *Client) fetchDiscarded(
	ctx context.Context, target Target, damagedSource string, offerErr error,
) (progress Progress, _ error) {
	if target.MustBeCurrent || target.IgnoresDiscarded {
		return progress, offerErr
	}
	isUsable := func(manifest *storage.Manifest) bool { return c.options.GetIndex(manifest) >= target.MinimumIndex }
	fetchRecord := func(id storage.ChainID, number uint64) (chain.Segment, error) {
		return c.fetchCatalogRecordFromAny(ctx, target.Sources, segmentID{id, number})
	}
	inventories, failures := storage.ListDiscardedInventories(
		ctx, c.options.FS, c.options.Directory, c.options.Storage, isUsable, fetchRecord)
	source := discardedSource
	if len(inventories) == 0 && target.RebuildState != nil {
		source, inventories = remoteDiscardedSource, c.fetchDiscardedInventories(ctx, target.Sources, isUsable)
	}
	target.MustVerifyLocal = true // An earlier attempt may have linked a segment that is damaged now.
	for _, inventory := range inventories {
		job := &fetchJob{
			Client: c, target: target, snapshot: offeredSnapshot{source: source, inventory: inventory},
			damagedSource: damagedSource,
		}
		var err error
		if progress, err = job.fetchFiles(ctx); err == nil {
			return progress, nil
		}
		failures = errors.Join(failures, err)
	}
	return progress, errors.Join(offerErr, failures)
}

// fetchDiscardedInventories returns the inventories of the reusable storages on nodes whose manifest isUsable accepts.
// A node without a log does not take its own back, and a leader without a state cannot give it a log.
func (c *Client) fetchDiscardedInventories(
	ctx context.Context, nodes []string, isUsable func(*storage.Manifest) bool,
) (inventories []*storage.Inventory) {
	for _, node := range nodes {
		sources, _ := c.fetchSalvageSources(ctx, node) // The caller reports why node has offered no snapshot.
		for _, source := range sources {
			if source.IsReusable && isUsable(source.Manifest) {
				inventories = append(inventories, source.Inventory)
			}
		}
	}
	return inventories
}

// salvageStateFile takes file from the local disk or any source, or leaves it to rebuildState.
func (j *fetchJob) salvageStateFile(ctx context.Context, file blob.Descriptor) (failures error) {
	if j.incoming.ReuseStateFile(file) {
		j.counter.doneBytes.Add(file.GetFileBytes())
		return nil
	}
	failures = damage.Errorf("this node has no intact copy")
	for _, source := range j.orderSources(j.target.Sources) {
		peer, err := j.dial(ctx, source)
		if err == nil {
			err = j.downloadStateFile(peer, file)
			peer.close()
		}
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, j.recordFailure(source, err))
	}
	if j.target.RebuildState == nil || ctx.Err() != nil {
		return failures
	}
	j.lostFiles = append(j.lostFiles, file)
	return nil
}

// sendUnpinnedStateFile answers a requestStateFile on a stream that has no snapshot.
func (s *session) sendUnpinnedStateFile(ctx context.Context, file blob.Descriptor) error {
	hasAnswered := false
	err := s.source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
		defer context.AfterFunc(ctx, s.stream.close)()
		return opened.ReadStateFile(file, func(content io.Reader) error {
			hasAnswered = true
			return s.sendFile(func(output io.Writer) error {
				_, err := io.Copy(output, content)
				return err
			})
		})
	})
	if !hasAnswered {
		return s.sendError(err)
	}
	return err
}
