package archive

import (
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

func TestWithheldObjectIsDamagedIfItIsTheOnlyOneOfItsPrefix(t *testing.T) {
	store := newWithholdingStore(t)
	segments := New(store, consortium.ID{1}, "carrier1", storage.SharedChain, ledger.NewSecret([32]byte{1}))
	history := segments.NewSibling("history")
	require.NoError(t, history.WriteObject(t.Context(), "only.tail", []byte("entries")))
	require.NoError(t, segments.NewSibling("backup").WriteObject(t.Context(), "bases/first", []byte("manifest")))
	store.isWithheld = func(key string) bool { return path.Base(key) == "only.tail" }
	_, err := history.ReadObject(t.Context(), "only.tail")
	require.ErrorIs(t, err, chain.ErrDamaged)
}
