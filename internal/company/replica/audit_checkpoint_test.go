package replica_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/storage"
)

func newAuditedModel(t *testing.T, seed uint64) *model {
	m := &model{
		harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 1)),
		operations: map[replica.RequestDigest][]records.Operation{}, expected: map[string][]byte{},
	}
	m.applyBarrier()
	return m
}

// The follower is audited between any two log entries, also while it has executed slots without a marker.
func TestAuditFromACheckpointEqualsAFullOne(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, follower := newAuditedModel(t, seed), newHarness(t)
			for range 25 {
				m.runStep()
			}
			var previous audit.Report
			for index, data := range m.log {
				_, err := follower.replica.Apply(uint64(index+1), data)
				require.NoError(t, errors.Join(err, follower.replica.DrainSharedLane()))
				if m.random.IntN(3) == 0 {
					report := follower.requireAuditPasses()
					require.Equal(t, previous.PrivateSize, report.PrivateStart)
					previous = report
				}
			}
			require.Greater(t, previous.SharedStart, uint64(1))
		})
	}
}

// editedSource passes each page through edit.
type editedSource struct {
	audit.QueryFunc
	edit func(id storage.ChainID, start uint64, page []byte) error
}

func (s editedSource) ReadPage(ctx context.Context, id storage.ChainID, start, end uint64) ([]byte, error) {
	page, err := s.QueryFunc.ReadPage(ctx, id, start, end)
	return page, errors.Join(err, s.edit(id, start, page))
}

func TestAuditReadsOnlyTheEntriesAfterItsCheckpoint(t *testing.T) {
	m, fs := newAuditedModel(t, 5), vfs.NewMem()
	runAudit := func(audited *harness, edit func(storage.ChainID, uint64, []byte) error) (audit.Report, error) {
		return audit.Run(t.Context(), audit.Options{
			Source: editedSource{audited.replica.Query, edit}, Contracts: m.newRegistry(),
			FS: fs, Directory: "audit", KeepsCheckpoint: true,
		})
	}
	keepPage := func(storage.ChainID, uint64, []byte) error { return nil }
	for range 10 {
		m.runStep()
	}
	first, err := runAudit(m.harness, keepPage)
	require.NoError(t, err)
	m.apply(m.makePut("first", "1"), m.makePut("second", "2"))

	// Neither a failed nor an interrupted audit moves the checkpoint.
	_, err = runAudit(m.harness, func(_ storage.ChainID, _ uint64, page []byte) error {
		page[len(page)-1] ^= 1
		return nil
	})
	require.ErrorAs(t, err, new(*audit.Violation))
	_, err = runAudit(m.harness, func(storage.ChainID, uint64, []byte) error { return context.Canceled })
	require.ErrorIs(t, err, context.Canceled)

	other := newAuditedModel(t, 6)
	_, err = runAudit(other.harness, keepPage)
	require.ErrorContains(t, err, "the node lags")
	for other.getProgress().PrivateSize < first.PrivateSize {
		other.runStep()
	}
	_, err = runAudit(other.harness, keepPage)
	require.ErrorIs(t, err, audit.ErrOtherLedger)
	require.ErrorContains(t, err, "private entries differ")

	var pageCount atomic.Int64
	second, err := runAudit(m.harness, func(id storage.ChainID, start uint64, _ []byte) error {
		if pageCount.Add(1); id != storage.PrivateChain || start != first.PrivateSize {
			return fmt.Errorf("the audit reads entry %d of the %s chain", start, id)
		}
		return nil
	})
	require.NoError(t, err)
	require.EqualValues(t, 1, pageCount.Load())
	require.Equal(t, first.TransactionCount+2, second.TransactionCount)

	// A row that the entries do not explain is found if it is dated after the checkpoint.
	m.apply(m.makePut("third", "3"))
	require.NoError(t, m.replica.UseStorage(func(opened *storage.Storage) error {
		row, _ := opened.State.Get([]byte("precords\x00booking"))
		opened.State.Put([]byte("precords\x00forged"), row)
		return nil
	}))
	_, err = runAudit(m.harness, keepPage)
	require.ErrorContains(t, err, "state differs")
}
