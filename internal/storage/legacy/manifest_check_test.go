package legacy

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const testDirectory = "state"

// createDatabase returns an empty database and the path of its manifest.
func createDatabase(t testing.TB) (*vfs.MemFS, string) {
	memory := vfs.NewMem()
	database, err := pebble.Open(testDirectory, &pebble.Options{FS: memory, Logger: silentLogger{}})
	require.NoError(t, err)
	require.NoError(t, database.Close())
	description, err := pebble.Peek(testDirectory, memory)
	require.NoError(t, err)
	return memory, description.ManifestFilename
}

func TestTablesWithoutAManifestMarkerAreDamage(t *testing.T) {
	memory := vfs.NewMem()
	require.NoError(t, memory.MkdirAll(testDirectory, 0o700))
	replaceFile(t, memory, testDirectory+"/000004.sst", nil)
	_, err := Open(memory, testDirectory)
	require.ErrorIs(t, err, damage.ErrDamaged)
}

func TestFatalErrorPrintsNoKey(t *testing.T) {
	require.PanicsWithValue(t, "state store: Pebble reports a fatal error: bound violation: %s", func() {
		silentLogger{}.Fatalf("bound violation: %s", []byte("booking/NRV-1042"))
	})
}

func TestManifestWithPaddingAndAnIncompleteLastRecordIsValid(t *testing.T) {
	memory, path := createDatabase(t)
	for paddingBytes := range 2 * chunkHeaderBytes {
		var manifest bytes.Buffer
		writer := record.NewWriter(&manifest)
		for _, length := range []int{manifestBlockBytes - chunkHeaderBytes - paddingBytes, 10, 2 * manifestBlockBytes, 10,
			3 * manifestBlockBytes} {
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
	memory, path := createDatabase(t)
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
	memory, path := createDatabase(f)
	manifest, err := memory.UnsafeGetFileDataBuffer(path)
	require.NoError(f, err)
	f.Add(manifest)
	f.Fuzz(func(t *testing.T, data []byte) {
		replaceFile(t, memory, path, data)
		if err := checkManifest(memory, testDirectory); err != nil {
			require.ErrorIs(t, err, damage.ErrDamaged)
		}
	})
}
