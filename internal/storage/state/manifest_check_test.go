package state

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func getManifestName(t testing.TB, fs vfs.FS) string {
	description, err := pebble.Peek(testDirectory, fs)
	require.NoError(t, err)
	return fs.PathBase(description.ManifestFilename)
}

func TestFlippedManifestBitCostsNoFlush(t *testing.T) {
	memory, _, models := createFlushedStore(t)
	checkManifestBitFlips(t, memory, len(models)-1)
	// Each Open starts a manifest, in which only the last record holds the sequence number that makes rows visible.
	require.NoError(t, openStore(t, memory, testDirectory, Options{DisableBackgroundWork: true}).Close())
	checkManifestBitFlips(t, memory, len(models)-1)
}

func checkManifestBitFlips(t *testing.T, memory *vfs.MemFS, minimumFlushCount int) {
	name := getManifestName(t, memory)
	info, err := memory.Stat(memory.PathJoin(testDirectory, name))
	require.NoError(t, err)
	for offset := range int(info.Size()) {
		image := memory.CrashClone(vfs.CrashCloneCfg{})
		flipBits(t, image, name, offset, 1<<(offset%8))
		store, err := Open(image, testDirectory, Options{DisableBackgroundWork: true})
		if err != nil {
			require.ErrorIs(t, err, ErrDamaged)
			continue
		}
		flushCount := len(store.GetMetadata())
		require.NoError(t, store.Close())
		require.GreaterOrEqual(t, flushCount, minimumFlushCount, "offset %d", offset)
	}
}

func TestTablesWithoutAManifestMarkerAreDamage(t *testing.T) {
	memory, _, _ := createFlushedStore(t)
	markerName := "marker.manifest.000001." + getManifestName(t, memory)
	require.NoError(t, memory.Remove(memory.PathJoin(testDirectory, markerName)))
	_, err := Open(memory, testDirectory, Options{})
	require.ErrorIs(t, err, ErrDamaged)
}

func TestManifestWithPaddingAndAnIncompleteLastRecordIsValid(t *testing.T) {
	memory, _, _ := createFlushedStore(t)
	path := memory.PathJoin(testDirectory, getManifestName(t, memory))
	for paddingBytes := range 2 * chunkHeaderBytes {
		var manifest bytes.Buffer
		writer := record.NewWriter(&manifest)
		for _, length := range []int{manifestBlockBytes - chunkHeaderBytes - paddingBytes, 10, 2 * manifestBlockBytes, 10, 3 * manifestBlockBytes} {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{0xff}, length))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		replaceFile(t, memory, path, manifest.Bytes())
		require.NoError(t, checkManifest(memory, testDirectory))

		// The last record loses its first chunk and its end, and keeps the chunks between them.
		incomplete := manifest.Bytes()[:manifest.Len()-1]
		clear(incomplete[3*manifestBlockBytes+4096:][:4096])
		replaceFile(t, memory, path, incomplete)
		require.NoError(t, checkManifest(memory, testDirectory))
	}
}

func TestLastManifestRecordThatLacksItsEndOrASectorIsNoDamage(t *testing.T) {
	memory, _, _ := createFlushedStore(t)
	path := memory.PathJoin(testDirectory, getManifestName(t, memory))
	for _, firstBytes := range []int{100, sectorBytes - chunkHeaderBytes - 3, sectorBytes - chunkHeaderBytes} {
		var buffer bytes.Buffer
		writer := record.NewWriter(&buffer)
		for _, length := range []int{firstBytes, 3 * sectorBytes} {
			_, err := writer.WriteRecord(bytes.Repeat([]byte{0xff}, length))
			require.NoError(t, err)
		}
		require.NoError(t, writer.Close())
		manifest, start := buffer.Bytes(), chunkHeaderBytes+firstBytes
		for offset := start; offset < len(manifest); offset++ {
			zeroed := bytes.Clone(manifest)
			sectorStart := offset - offset%sectorBytes
			clear(zeroed[max(start, sectorStart):min(len(zeroed), sectorStart+sectorBytes)])
			for _, incomplete := range [][]byte{manifest[:offset], zeroed} {
				replaceFile(t, memory, path, incomplete)
				require.NoError(t, checkManifest(memory, testDirectory), "start %d, offset %d", start, offset)
			}
		}
	}
}

func replaceFile(t testing.TB, fs vfs.FS, path string, data []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

func FuzzCheckManifest(f *testing.F) {
	memory, _, _ := createFlushedStore(f)
	path := memory.PathJoin(testDirectory, getManifestName(f, memory))
	manifest, err := memory.UnsafeGetFileDataBuffer(path)
	require.NoError(f, err)
	f.Add(manifest)
	f.Fuzz(func(t *testing.T, data []byte) {
		replaceFile(t, memory, path, data)
		if err := checkManifest(memory, testDirectory); err != nil {
			require.ErrorIs(t, err, ErrDamaged)
		}
	})
}
