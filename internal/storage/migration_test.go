package storage_test

import (
	"archive/zip"
	"encoding/binary"
	"io/fs"
	"path"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// releasedWriteCount is the number of writes of a storagetest.Fixture in testdata/0.1.0.zip. Release 0.1.0 wrote
	// them in three flushes, and put and later deleted the key "deleted".
	releasedWriteCount = 200
	pebbleDirectory    = storagetest.Directory + "/current/state/"
)

func loadReleasedStorage(t *testing.T) *vfs.MemFS {
	archive, err := zip.OpenReader("testdata/0.1.0.zip")
	require.NoError(t, err)
	defer archive.Close()
	memory := vfs.NewCrashableMem()
	for _, file := range archive.File {
		if !file.FileInfo().IsDir() {
			data, err := fs.ReadFile(archive, file.Name)
			require.NoError(t, err)
			require.NoError(t, durable.CreateDirectory(memory, path.Dir(file.Name)))
			require.NoError(t, durable.WriteBytes(memory, file.Name, data))
		}
	}
	return memory
}

func requireReleasedContents(t *testing.T, memory *vfs.MemFS) {
	t.Helper()
	fixture := storagetest.New(t, memory, storagetest.GetOptions())
	fixture.RequireWrites(releasedWriteCount)
	_, found := fixture.Storage.GetLane(storage.PrivateChain).State.Get([]byte("deleted"))
	require.False(t, found)
	require.NoError(t, fixture.Storage.Close())
}

// requireRefusal requires that Open fails without reporting damage or changing a file, and returns its error.
func requireRefusal(t *testing.T, memory *vfs.MemFS, options storage.Options) error {
	t.Helper()
	listing := memory.String()
	_, err := storage.Open(memory, storagetest.Directory, options)
	require.Error(t, err)
	require.NotErrorIs(t, err, storage.ErrDamaged)
	require.Equal(t, listing, memory.String())
	return err
}

func TestMigrationSurvivesACrashAtEveryFileOperation(t *testing.T) {
	memory := loadReleasedStorage(t)
	recorder := storagetest.NewCrashRecorder(memory)
	opened, err := storage.Open(recorder.FS, storagetest.Directory, storagetest.GetOptions())
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.Greater(t, len(recorder.Images), 50)
	for _, image := range append(recorder.Images, memory) {
		requireReleasedContents(t, image)
		names, err := image.List(pebbleDirectory)
		require.NoError(t, err)
		require.Equal(t, []string{"LOCK"}, names)
	}
}

func TestFlippedBitInAPebbleFileNeverMigratesOtherRows(t *testing.T) {
	memory := loadReleasedStorage(t)
	names, err := memory.List(pebbleDirectory)
	require.NoError(t, err)
	damagedCount := 0
	for _, name := range names {
		info, err := memory.Stat(pebbleDirectory + name)
		require.NoError(t, err)
		step := 1
		if !strings.HasPrefix(name, "MANIFEST") {
			step = 200
		}
		// The first offset is that of a table's format version, which no checksum covers.
		for offset := int(info.Size()) - 12; offset >= 0; offset -= step {
			image := memory.CrashClone(vfs.CrashCloneCfg{})
			data, err := image.UnsafeGetFileDataBuffer(pebbleDirectory + name)
			require.NoError(t, err)
			data[offset] ^= 1
			opened, err := storage.Open(image, storagetest.Directory, storagetest.GetOptions())
			if err != nil {
				require.ErrorIs(t, err, storage.ErrDamaged, "%s at offset %d", name, offset)
				damagedCount++
				continue
			}
			require.NoError(t, opened.Close())
			requireReleasedContents(t, image)
		}
	}
	require.Greater(t, damagedCount, 100)
}

func TestPebbleTablesThatNoManifestListsAreKept(t *testing.T) {
	// The database uses its initial manifest, of which only the first record is left.
	memory := loadReleasedStorage(t)
	const markerPrefix, manifestName = pebbleDirectory + "marker.manifest.000002.", "MANIFEST-000001"
	require.NoError(t, memory.Rename(markerPrefix+"MANIFEST-000012", markerPrefix+manifestName))
	data, err := memory.UnsafeGetFileDataBuffer(pebbleDirectory + manifestName)
	require.NoError(t, err)
	firstRecord := data[:7+binary.LittleEndian.Uint16(data[4:])] // Its header has 7 bytes.
	require.NoError(t, durable.WriteBytes(memory, pebbleDirectory+manifestName, firstRecord))
	names, err := memory.List(pebbleDirectory)
	require.NoError(t, err)
	_, err = storage.Open(memory, storagetest.Directory, storagetest.GetOptions())
	require.ErrorIs(t, err, storage.ErrDamaged)
	keptNames, err := memory.List(pebbleDirectory)
	require.NoError(t, err)
	require.Subset(t, keptNames, names)
}

func TestNewerFormatIsRefusedAndIsNoDamage(t *testing.T) {
	memory := loadReleasedStorage(t)
	newerFormat := identity.Identity{}.Append([]byte{byte(storage.FormatVersion + 1)})
	newerFormat = binary.LittleEndian.AppendUint64(newerFormat, xxhash.Sum64(newerFormat))
	require.NoError(t, durable.WriteBytes(memory, storagetest.Directory+"/format", newerFormat))
	require.ErrorContains(t, requireRefusal(t, memory, storagetest.GetOptions()), "run a newer release")

	memory = loadReleasedStorage(t)
	require.NoError(t, durable.WriteBytes(memory, pebbleDirectory+"marker.format-version.000099.099", nil))
	require.ErrorContains(t, requireRefusal(t, memory, storagetest.GetOptions()), "99")
}

func TestDirectoryOfAnotherOwnerIsRefusedUnchanged(t *testing.T) {
	memory, options := loadReleasedStorage(t), storagetest.GetOptions()
	otherSecret := ledger.NewSecret([32]byte{2})
	require.ErrorIs(t, requireRefusal(t, memory, storage.Options{Secret: otherSecret}), chain.ErrWrongSalt)

	requireReleasedContents(t, memory)
	owner := identity.New(consortium.ID{1}, "carrier1", options.Secret).WithRestoreID(2)
	require.NoError(t, storage.BindIdentity(memory, storagetest.Directory, owner))
	// Damage must not lead another owner to replace the ledger.
	require.NoError(t, memory.Remove(storagetest.Directory+"/current/tables/manifest"))
	for _, other := range []identity.Identity{
		identity.New(consortium.ID{2}, "carrier1", options.Secret), identity.New(consortium.ID{1}, "port1", options.Secret),
		identity.New(consortium.ID{1}, "carrier1", otherSecret), owner.WithRestoreID(3),
	} {
		options.Identity = other
		require.ErrorIs(t, requireRefusal(t, memory, options), identity.ErrMismatch)
	}
}

func TestChangedSegmentSizeIsRefused(t *testing.T) {
	memory, options := loadReleasedStorage(t), storagetest.GetOptions()
	options.SegmentBytes *= 2
	for range 2 {
		require.ErrorContains(t, requireRefusal(t, memory, options), "storage.segment_size is 12288, but")
		requireReleasedContents(t, memory)
	}
}

// Release 0.1.0 locks Pebble's directory before it reads or deletes anything.
func TestFirstReleaseCannotOpenALaterLedger(t *testing.T) {
	directory := t.TempDir()
	opened, err := storage.Open(vfs.Default, directory, storagetest.GetOptions())
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	_, err = pebble.LockDirectory(directory+"/current/state", vfs.Default)
	require.ErrorContains(t, err, "is a directory")
}
