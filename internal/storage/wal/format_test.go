package wal

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// loadFixture returns a log that the writer of a format version has left between frame 40 and its end marker.
func loadFixture(t *testing.T, version int) (*vfs.MemFS, logContents) {
	archive, err := zip.OpenReader(fmt.Sprintf("testdata/version%d.zip", version))
	require.NoError(t, err)
	defer archive.Close()
	memory := vfs.NewCrashableMem()
	require.NoError(t, durable.CreateDirectory(memory, testDirectory))
	for _, file := range archive.File {
		data, err := fs.ReadFile(archive, file.Name)
		require.NoError(t, err)
		require.NoError(t, durable.WriteBytes(memory, memory.PathJoin(testDirectory, file.Name), data))
	}
	contents := logContents{hardState: []byte("vote"), snapshot: Snapshot{22, 1, []byte("members")}}
	for index := uint64(23); index <= 40; index++ {
		contents.entries = append(contents.entries, createEntry(index, int(index%4)*3000+1))
	}
	return memory, contents
}

func TestLogOfEachVersionIsContinued(t *testing.T) {
	for version := 1; version <= formatVersion; version++ {
		memory, contents := loadFixture(t, version)
		log := openLog(t, memory, testDirectory, Options{})
		require.Equal(t, contents, readContents(t, log), "version %d", version)
		appendAndSync(t, log, 2, 10)
		require.Equal(t, version < formatVersion, log.segments[len(log.segments)-1].start == 41,
			"only an older version needs a new segment")
		contents = readContents(t, log)
		require.NoError(t, log.Close())
		require.Equal(t, contents, recoverContents(t, memory), "version %d", version)
	}
}

func TestTornLastFrameOfEachVersionIsDropped(t *testing.T) {
	for version := 1; version <= formatVersion; version++ {
		memory, contents := loadFixture(t, version)
		intact := openLog(t, memory.CrashClone(vfs.CrashCloneCfg{}), testDirectory, Options{})
		data := getSegmentData(t, memory, intact, intact.segments[len(intact.segments)-1])
		clear(data[intact.locations[len(intact.locations)-1].offset:])
		log := openLog(t, memory, testDirectory, Options{})
		require.Equal(t, contents.entries[:len(contents.entries)-1], readContents(t, log).entries)
		require.Equal(t, version >= firstParityVersion, log.GetUncertainTail() == Position{Term: 1, Index: 40})
	}
}

// A reader that took a newer segment for a torn one would delete it.
func TestNewerVersionIsRefused(t *testing.T) {
	memory, log, _ := createRecycledLog(t)
	data := getSegmentData(t, memory, log, log.segments[2])
	require.True(t, hasValidChecksum(data[:52]), "the readers of versions 1 and 2 check these bytes")
	data[7]++
	putChecksum(data[:headerPrefixBytes])
	_, err := Open(memory, testDirectory, testOptions)
	require.ErrorContains(t, err, "has format version 4, expected at most 3")
}
