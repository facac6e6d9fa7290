package snapshot_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/snapshot/snapshottest"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

var benchmarkContainerCount = flag.Int("containers", 1_000_000, "container count of BenchmarkSnapshot")

const privateMarker = "a private value"

// writeContainer writes a row of the container table that no contract reads.
func (l *testLane) writeContainer(number int, random *rand.Rand) {
	var row [custody.TableRowBytes]byte
	binary.LittleEndian.PutUint32(row[:], uint32(number))
	row[custody.TableKeyBytes-1] = 0xff
	binary.LittleEndian.PutUint64(row[len(row)-8:], random.Uint64())
	if err := l.storage.GetLane(storage.SharedChain).State.GetResidentTable().Put(row[:]); err != nil {
		l.t.Fatal(err)
	}
}

// writeRows writes or deletes rowCount shared rows among keyCount, with values of up to maxValueBytes.
func (l *testLane) writeRows(random *rand.Rand, rowCount, keyCount, maxValueBytes int) {
	store, value := l.storage.GetLane(storage.SharedChain).State, make([]byte, maxValueBytes)
	for range rowCount {
		key := fmt.Appendf(nil, "%ctest\x00%09d", execution.SharedKeyPrefix, random.IntN(keyCount))
		for offset := 0; offset < len(value); offset += 7 {
			value[offset] = byte(random.Uint32())
		}
		if random.IntN(10) == 0 {
			store.Delete(key)
		} else {
			store.Put(key, value[:random.IntN(len(value))])
		}
	}
}

func (l *testLane) encodeSnapshot() []byte {
	var encoded bytes.Buffer
	require.NoError(l.t, l.snapshot.WriteSnapshot(&encoded))
	return encoded.Bytes()
}

func requireSnapshot(t *testing.T, fs vfs.FS, directory string, size uint64, expected []byte) {
	t.Helper()
	require.Equal(t, sha256.Sum256(expected), sha256.Sum256(snapshottest.ReadSnapshot(t, fs, directory, size)))
}

// The point falls before, during and after a flush. Later flushes and merges delete the files that the pin links.
func TestPinnedSnapshotOutlivesTheFilesOfItsState(t *testing.T) {
	lane, files := newLaneWithFiles(t)
	random := rand.New(rand.NewPCG(1, 1))
	writeState := func() {
		for range 20_000 {
			lane.writeContainer(random.IntN(60_000), random)
		}
		lane.writeRows(random, 3000, 20_000, 300)
	}
	lane.writeRows(random, 2, 1_000_000, 5<<20) // Such a row spans several chunks.
	for epoch := range uint64(4) {
		writeState()
		flush := lane.BeginFlush()
		if epoch%2 == 1 {
			require.NoError(t, flush.Commit())
		}
		writeState()
		size, expected := lane.executeEpochEnd(epoch), lane.encodeSnapshot()
		require.NoError(t, flush.Commit())
		writeState()
		require.EqualValues(t, len(expected), lane.storeSnapshot(files).Count)
		lane.snapshot.Close()
		for range 5 {
			writeState()
			require.NoError(t, lane.BeginFlush().Commit())
		}
		lane.storage.State.GetTree().FinishMaintenance()
		requireSnapshot(t, files.FS, files.Directory, size, expected)
	}
}

func TestPinLinksTheFlushedSharedStateAndNothingPrivate(t *testing.T) {
	lane, files := newLaneWithFiles(t)
	random := rand.New(rand.NewPCG(2, 2))
	for number := range 50_000 {
		lane.writeContainer(number, random)
	}
	lane.writeRows(random, 20_000, 1_000_000, 300)
	private := lane.storage.GetLane(storage.PrivateChain)
	private.State.Put([]byte{execution.PrivateKeyPrefix}, []byte(privateMarker))
	require.NoError(t, storage.CommitFlushes(private.BeginFlush([]byte(privateMarker)), lane.BeginFlush()))
	lane.executeEpochEnd(0)
	claim := lane.storeSnapshot(files)

	var writtenBytes int64
	paths, _ := filepath.Glob(filepath.Join(files.Directory, "*.pin", "*"))
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NotContains(t, string(content), privateMarker)
		pinned, _ := os.Stat(path)
		original, err := os.Stat(filepath.Join(files.Directory, "../ledger/current/tables", filepath.Base(path)))
		if err != nil || !os.SameFile(pinned, original) {
			writtenBytes += pinned.Size()
		}
	}
	require.Greater(t, claim.Count, uint64(4<<20))
	require.Positive(t, writtenBytes)
	require.Less(t, writtenBytes, int64(128<<10))
}

func TestDamagedPinIsRepairedOrRefusedButNeverServed(t *testing.T) {
	lane, files := newLaneWithFiles(t)
	random := rand.New(rand.NewPCG(3, 3))
	for number := range 30_000 {
		lane.writeContainer(number, random)
	}
	lane.writeRows(random, 5000, 1_000_000, 300)
	require.NoError(t, lane.BeginFlush().Commit())
	size, expected := lane.executeEpochEnd(0), lane.encodeSnapshot()
	lane.storeSnapshot(files)
	flipByte := func(pattern string, getOffset func(length int) int) {
		paths, _ := filepath.Glob(filepath.Join(files.Directory, pattern))
		require.NotEmpty(t, paths)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[getOffset(len(content))] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	flipByte("*.pin/*.blob", func(length int) int { return length / 100 })
	requireSnapshot(t, files.FS, files.Directory, size, expected)

	flipByte("*.starts", func(length int) int { return length - 1 })
	lastChunk := uint32(len(expected) >> 20)
	_, err := files.ReadChunk(size, lastChunk, false)
	require.Error(t, err)
	_, err = files.ReadChunk(size, lastChunk+1, false)
	require.ErrorContains(t, err, "is requested, but the snapshot has")
}

// spaciousFS adds the disk usage that a vfs.MemFS lacks.
type spaciousFS struct{ vfs.FS }

func (spaciousFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: 1 << 40}, nil
}

// A power loss at any file operation leaves the whole snapshot or none. Once the pin exists, it is never lost.
func TestPinSurvivesAPowerLossDuringItsHashing(t *testing.T) {
	memory := vfs.NewCrashableMem()
	recorder := storagetest.NewCrashRecorder(memory)
	lane := openTestLane(t, recorder.FS, "ledger")
	files := &snapshot.Files{FS: spaciousFS{recorder.FS}, Directory: "snapshots"}
	random := rand.New(rand.NewPCG(4, 4))
	lane.writeContainer(0, random)
	lane.writeRows(random, 100, 1000, 300)
	require.NoError(t, lane.BeginFlush().Commit())
	size, expected := lane.executeEpochEnd(0), lane.encodeSnapshot()
	recorder.Images = nil
	lane.storeSnapshot(files)
	completedCount := 0
	for _, image := range append(recorder.Images, memory.CrashClone(vfs.CrashCloneCfg{})) {
		restarted := &snapshot.Files{FS: image, Directory: files.Directory}
		_, pinErr := image.Stat(fmt.Sprint("snapshots/", size, ".pin"))
		if pinErr == nil && !restarted.HasDigests(size) {
			completedCount++
		}
		require.NoError(t, snapshot.CompletePins(t.Context(), restarted))
		if require.Equal(t, pinErr == nil, restarted.HasDigests(size)); pinErr == nil {
			requireSnapshot(t, image, files.Directory, size, expected)
		}
	}
	require.Positive(t, completedCount)
}

func TestReplayedPointReplacesOnlyADifferentSnapshot(t *testing.T) {
	lane, files := newLaneWithFiles(t)
	size := lane.executeEpochEnd(0)
	lane.storeSnapshot(files)
	markerPath := filepath.Join(files.Directory, fmt.Sprint(size, ".pin"), "marker")
	require.NoError(t, os.WriteFile(markerPath, nil, 0o600))
	lane.storeSnapshot(files)
	require.FileExists(t, markerPath)

	_, err := files.ReadChunk(size, 0, true)
	require.NoError(t, err)
	other, _ := newLaneWithFiles(t)
	other.writeRows(rand.New(rand.NewPCG(5, 5)), 10, 10, 10)
	require.Equal(t, size, other.executeEpochEnd(0))
	other.storeSnapshot(files)
	chunk, err := files.ReadChunk(size, 0, true)
	require.NoError(t, err)
	require.Equal(t, other.encodeSnapshot(), chunk)
}

func readWrittenBytes(b *testing.B) (byteCount float64) {
	counters, err := os.ReadFile("/proc/self/io")
	require.NoError(b, err)
	_, rest, _ := strings.Cut(string(counters), "wchar:")
	_, err = fmt.Sscan(rest, &byteCount)
	require.NoError(b, err)
	return byteCount
}

// BenchmarkSnapshot keeps and serves the snapshot of a fleet that has made 4,000 uniform handoffs a second for a whole
// sweep of its table, with a flush each minute. It has one other row for each five containers.
func BenchmarkSnapshot(b *testing.B) {
	lane, files := newLaneWithFiles(b)
	random, containerCount := rand.New(rand.NewPCG(6, 6)), *benchmarkContainerCount
	for number := range containerCount {
		lane.writeContainer(number, random)
	}
	for range 110 {
		require.NoError(b, lane.BeginFlush().Commit())
		for range containerCount / 208 {
			lane.writeContainer(random.IntN(containerCount), random)
		}
		lane.writeRows(random, containerCount/5/110, 1<<30, 200)
	}
	lane.storage.State.GetTree().FinishMaintenance()
	for epoch := uint64(0); b.Loop(); epoch++ {
		size := lane.executeEpochEnd(epoch)
		startBytes, startTime := readWrittenBytes(b), time.Now()
		claim := lane.storeSnapshot(files)
		b.ReportMetric(time.Since(startTime).Seconds(), "store-s")
		b.ReportMetric((readWrittenBytes(b)-startBytes)/1e6, "written-MB")
		b.ReportMetric(float64(claim.Count)/1e6, "snapshot-MB")
		startTime = time.Now()
		for chunkIndex := range uint32(claim.Count >> 20) {
			_, err := files.ReadChunk(size, chunkIndex, true)
			require.NoError(b, err)
		}
		b.ReportMetric(float64(claim.Count)/1e6/time.Since(startTime).Seconds(), "served-MB/s")
	}
}
