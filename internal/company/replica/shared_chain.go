package replica

import (
	"context"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// SharedChain is the part of a replica that other companies may read.
type SharedChain struct{ Replica *Replica }

func (c SharedChain) useChain(ctx context.Context, size uint64, use func(ChainReader) error) error {
	return c.Replica.Query(ctx, func(query *Query) error {
		source, _, err := query.GetChain(contract.Shared, size)
		if err != nil {
			return err
		}
		return use(source)
	})
}

// Read calls visit for each entry from start up to end.
func (c SharedChain) Read(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error {
	return c.useChain(ctx, end, func(source ChainReader) error { return source.Read(ctx, start, end, visit) })
}

// ProveRange returns the proof of the entries from start up to end in the tree
// of size entries.
func (c SharedChain) ProveRange(ctx context.Context, start, end, size uint64) (proof []chain.Hash, err error) {
	err = c.useChain(ctx, size, func(source ChainReader) (err error) {
		proof, err = source.ProveRange(ctx, start, end, size)
		return err
	})
	return proof, err
}

// GetEpochCertificate returns the certificate of the last slot of epoch.
func (c SharedChain) GetEpochCertificate(epoch uint64) (certificate ledger.Certificate, found bool) {
	progress, _ := c.Replica.GetProgress()
	if epoch >= uint64(len(progress.EpochCertificates)) {
		return ledger.Certificate{}, false
	}
	return progress.EpochCertificates[epoch], true
}
