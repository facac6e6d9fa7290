package replica

import (
	"context"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/ledger"
)

// ReadViews calls read once the shared lane has executed the slot of certificate. The Reader is valid until then.
func (c SharedChain) ReadViews(
	ctx context.Context, certificate ledger.Certificate, read func(*viewlog.Reader) error,
) error {
	return c.Replica.Query(ctx, func(query *Query) error {
		source, _, err := query.GetChain(contract.Shared, certificate.Size)
		if err != nil {
			return err
		}
		return read(&viewlog.Reader{
			Context: ctx, Certificate: certificate, Chain: source, Publisher: c.Replica.shared.lane.GetViewPublisher(),
			ReadRow: func(key []byte, isLocal bool) ([]byte, bool, error) {
				getRow := query.getRow
				if isLocal {
					getRow = query.getLocalRow
				}
				value, found := getRow(contract.Shared, key)
				return value, found, query.Err()
			},
		})
	})
}

// FillViewGaps runs one step of viewlog.FillGaps.
func (c SharedChain) FillViewGaps(ctx context.Context) (isDone bool, err error) {
	err = c.Replica.UseStorage(func(opened *storage.Storage) (err error) {
		isDone, err = viewlog.FillGaps(ctx, opened.State.GetTree(), opened.Shared.Read, viewlog.DefaultFillEntryCount)
		return err
	})
	return isDone, err
}
