package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

func TestMissingOrTruncatedColdObjectOnS3IsDamage(t *testing.T) {
	objects := (&Archive{store: newMockStore(t, newMockBucket().handleRequest), prefix: "a/b/private"}).GetColdObjects()
	require.NoError(t, objects.PutObject(t.Context(), "table", []byte("0123456789")))
	buffer := make([]byte, 4)
	require.NoError(t, objects.ReadRange(t.Context(), "table", buffer, 6))
	require.Equal(t, "6789", string(buffer))
	for _, offset := range []int64{8, 20} {
		require.ErrorIs(t, objects.ReadRange(t.Context(), "table", buffer, offset), damage.ErrDamaged)
	}
	listed, err := objects.ListObjects(t.Context())
	require.NoError(t, err)
	require.Len(t, listed, 1)
	require.NoError(t, objects.DeleteObject(t.Context(), listed[0].Name))
	require.ErrorIs(t, objects.ReadRange(t.Context(), "table", buffer, 0), damage.ErrDamaged)
}
