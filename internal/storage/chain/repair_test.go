package chain

import (
	"bytes"
	"errors"
	"io"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func newCopy(data []byte) OpenCopyFunc {
	return func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(data)), nil }
}

func TestDamagedActiveSegmentTakesAppendsAndIsRepaired(t *testing.T) {
	path := getSegmentPath(vfs.NewMem(), testDirectory, 0)
	// The other node's blocks have other lengths.
	otherFS := vfs.NewMem()
	appendUntil(openChain(t, otherFS, nil, Options{BlockBytes: 200, Codec: CodecS2}), 200)
	intactFS := vfs.NewCrashableMem()
	target := openChain(t, intactFS, nil, Options{BlockBytes: 200})
	appendUntil(target, 40)
	mark := flushChain(t, target)

	for offset := -1; offset < int(mark.GetActiveBytes()); offset++ {
		fs, reportCount := intactFS.CrashClone(vfs.CrashCloneCfg{}), 0
		if offset < 0 {
			require.NoError(t, fs.Remove(path))
		} else {
			flipBit(t, fs, path, offset)
		}
		target := openChain(t, fs, mark, Options{OnDamage: func(uint64, error) { reportCount++ }})
		require.Equal(t, 1, reportCount, "offset %d", offset)
		require.ErrorIs(t, target.Read(t.Context(), 0, 40, func(uint64, []byte) error { return nil }), ErrDamaged)
		appendUntil(target, 80)
		requireEntries(t, target, 40, 80)
		laterMark := flushChain(t, target)

		appendDuringRepair := func() (io.ReadCloser, error) {
			appendUntil(target, 120)
			return nil, errors.New("node is down")
		}
		require.NoError(t, target.RepairSegment(t.Context(), 0, appendDuringRepair, GetLocalCopy(otherFS, testDirectory, 0)))
		appendUntil(target, 160)
		requireEntries(t, target, 0, 160)
		require.NoError(t, target.CheckSegment(t.Context(), 0, io.Discard))
		requireEntries(t, openChain(t, fs.CrashClone(vfs.CrashCloneCfg{}), laterMark, Options{}), 0, 80)
	}
}

func TestRepairSkipsACopyWithOtherEntriesAndChangesNothingIfItFails(t *testing.T) {
	fs, otherFS := vfs.NewMem(), vfs.NewMem()
	target, other := openChain(t, fs, nil, smallOptions), openChain(t, otherFS, nil, smallOptions)
	appendUntil(target, 200)
	require.NoError(t, target.Read(t.Context(), 0, 200, func(_ uint64, entry []byte) error {
		other.Append(make([]byte, len(entry)))
		return nil
	}))
	path := getSegmentPath(fs, testDirectory, 0)
	intact := readFile(t, fs, path)
	flipBit(t, fs, path, len(intact)/2)
	damaged, otherCopy := readFile(t, fs, path), GetLocalCopy(otherFS, testDirectory, 0)

	require.ErrorIs(t, target.RepairSegment(t.Context(), 0, otherCopy, newCopy(damaged)), ErrDamaged)
	require.Equal(t, damaged, readFile(t, fs, path))
	require.NoError(t, target.RepairSegment(t.Context(), 0, otherCopy, newCopy(intact)))
	require.Equal(t, intact, readFile(t, fs, path))
}

func TestRepairSkipsACopyWhoseBlocksNoOtherCopyContinues(t *testing.T) {
	fs, otherFS := vfs.NewMem(), vfs.NewMem()
	target, other := openChain(t, fs, nil, smallOptions), openChain(t, otherFS, nil, Options{BlockBytes: 1})
	appendUntil(target, 200)
	// The other chain ends within the first block of target.
	other.Append([]byte("an entry of a lost generation"))
	other.Append([]byte("another"))
	flushChain(t, other)
	path := getSegmentPath(fs, testDirectory, 0)
	intact := readFile(t, fs, path)
	require.NoError(t, fs.Remove(path))
	require.NoError(t, target.RepairSegment(t.Context(), 0, GetLocalCopy(otherFS, testDirectory, 0), newCopy(intact)))
	require.Equal(t, intact, readFile(t, fs, path))
}

func TestOnlyAnUnreadableSegmentIsDamage(t *testing.T) {
	memory := vfs.NewMem()
	target := openChain(t, memory, nil, Options{BlockBytes: 200})
	appendUntil(target, 40)
	mark := flushChain(t, target)
	for readErr, isDamage := range map[error]bool{syscall.EIO: true, syscall.ENOMEM: false, syscall.ESTALE: false} {
		fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				return readErr
			}
			return nil
		}))
		isReported := false
		_, err := Open(fs, testDirectory, mark, Options{OnDamage: func(uint64, error) { isReported = true }})
		require.Equal(t, isDamage, isReported, readErr)
		require.Equal(t, isDamage, err == nil, readErr)
	}
}
