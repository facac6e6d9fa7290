package catchup

import (
	"context"
	"errors"
	"io"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
)

// discardedSource is the source of a snapshot that is a discarded storage of this node.
const discardedSource = "this node's discarded ledger"

// findDiscardedSnapshot is the fallback for a company in which every node has lost a state file. The result has no
// stream, and has no inventory if no discarded storage satisfies target.
func (c *Client) findDiscardedSnapshot(target Target) offeredSnapshot {
	if target.MustBeCurrent || len(target.Sources) == 0 {
		return offeredSnapshot{}
	}
	isUsable := func(manifest *storage.Manifest) bool { return c.options.GetIndex(manifest) >= target.MinimumIndex }
	inventory := storage.FindSalvageableInventory(c.options.FS, c.options.Directory, isUsable)
	return offeredSnapshot{source: discardedSource, inventory: inventory}
}

// salvageStateFile takes file from the local disk or any source.
func (j *fetchJob) salvageStateFile(ctx context.Context, file blob.Descriptor) (failures error) {
	if j.incoming.ReuseStateFile(file) {
		j.counter.doneBytes.Add(file.GetFileBytes())
		return nil
	}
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
	return failures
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
