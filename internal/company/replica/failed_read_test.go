package replica_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

func TestFailedReadOfTheStateAppendsNoFalseEntry(t *testing.T) {
	h := newHarness(t)
	var puts []ledger.Transaction
	for index := range 100 {
		key := fmt.Sprint("booking/", index)
		operation := records.Operation{
			VersionConditions: []records.VersionCondition{{Key: key}}, Writes: []records.Write{{Key: key}},
		}
		puts = append(puts, h.makeTransaction(records.Name, operation))
	}
	h.apply(encodeRequest(contract.Private, "first", puts...))
	h.flush()
	require.NoError(t, h.crash())
	size := h.getProgress().PrivateSize
	names, err := h.fs.List("ledger/current/tables")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".blob") {
			data, err := h.fs.UnsafeGetFileDataBuffer("ledger/current/tables/" + name)
			require.NoError(t, err)
			clear(data)
		}
	}
	_, err = h.tryApply(encodeRequest(contract.Private, "second", puts...))
	require.ErrorIs(t, err, storage.ErrDamaged)
	require.NoError(t, h.replica.UseStorage(func(opened *storage.Storage) error {
		require.Equal(t, size, opened.Private.GetSize())
		return nil
	}))
}
