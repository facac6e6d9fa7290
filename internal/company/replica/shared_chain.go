package replica

import (
	"context"

	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// SharedChain is the part of a replica that other companies may read.
type SharedChain struct{ Replica *Replica }

// GetSize returns the number of entries, or 0 if the replica is closed.
func (c SharedChain) GetSize() uint64 {
	progress, _ := c.Replica.GetProgress()
	return progress.Applied.Size
}

// Read calls visit for each entry from start up to end.
func (c SharedChain) Read(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error {
	return c.Replica.Query(ctx, func(query *Query) error { return query.GetStorage().Shared.Read(ctx, start, end, visit) })
}

// ProveRange returns the proof of the entries from start up to end in the tree
// of size entries.
func (c SharedChain) ProveRange(ctx context.Context, start, end, size uint64) (proof []chain.Hash, err error) {
	err = c.Replica.Query(ctx, func(query *Query) (err error) {
		proof, err = query.GetStorage().Shared.ProveRange(ctx, start, end, size)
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
