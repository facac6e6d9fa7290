package lsm

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

func TestEitherCopyOfAManifestSurvivesAChangeOfLength(t *testing.T) {
	fs, written := vfs.NewMem(), &Manifest{}
	written.lanes[0].metadata = bytes.Repeat([]byte{7}, 3*manifestPageBytes)
	require.NoError(t, WriteManifest(fs, "", written))
	intact, err := fs.UnsafeGetFileDataBuffer(manifestFileName)
	require.NoError(t, err)
	for name, data := range map[string][]byte{
		"without a sector":    intact[:len(intact)-512],
		"without a copy":      intact[:len(intact)/2],
		"longer, and damaged": append(append([]byte{0}, intact[1:]...), make([]byte, 512)...),
	} {
		require.NoError(t, durable.WriteBytes(fs, manifestFileName, data))
		read, err := ReadManifest(fs, "")
		require.NoError(t, err, name)
		require.Equal(t, written.Encode(), read.Encode(), name)
	}
}
