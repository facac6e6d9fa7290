package backup

import (
	"context"
	"io"
	"sync"

	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// rebuildPrefix is the chain.Prefix with which a restore from the archive rebuilds a lost state file. It reads the
// entries before the company's snapshot from the archive, or else from other companies.
type rebuildPrefix struct {
	*join.History
	// sourcesErr is why no other company can be dialed.
	sourcesErr error
	// once opens the archive's copy, which only the first read can name. stored is nil without one.
	once   sync.Once
	stored io.Closer
}

// newRebuildPrefix sends no request. The caller deletes directory after closeCopy.
func (s *settings) newRebuildPrefix(directory string) *rebuildPrefix {
	sources, err := s.newContactSources()
	options := join.HistoryOptions{FS: s.FS, Directory: directory, Sources: sources, Archive: s.GetHistoryArchive()}
	return &rebuildPrefix{History: join.NewHistory(options), sourcesErr: err}
}

// FetchRange implements chain.Prefix.
func (p *rebuildPrefix) FetchRange(ctx context.Context, index, size uint64, root chain.Hash) (chain.Range, error) {
	p.once.Do(func() {
		if p.DownloadTail(ctx, size, root) == nil {
			p.stored, _ = p.OpenStored(size, root) // The other companies replace an unusable copy.
		}
	})
	if local := p.GetChain(); local != nil {
		entry, err := local.Get(ctx, index)
		if proof, proofErr := local.ProveRange(ctx, index, index+1, size); err == nil && proofErr == nil {
			return chain.Range{Start: index, Entries: [][]byte{entry}, Proof: proof}, nil
		}
	}
	if p.sourcesErr != nil {
		return chain.Range{}, p.sourcesErr
	}
	return p.History.FetchRange(ctx, index, size, root)
}

func (p *rebuildPrefix) closeCopy() error {
	if p.stored == nil {
		return nil
	}
	return p.stored.Close()
}
