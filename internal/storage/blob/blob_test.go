package blob

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/damage"
)

const stripeBytes = stripePageCount * pageBytes

// createBlob returns a blob of random content, and the buffer of its file.
func createBlob(t *testing.T, contentBytes int) (Directory, Descriptor, []byte) {
	memory, content := vfs.NewMem(), make([]byte, contentBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	directory := Directory{FS: memory, Path: "/"}
	writer, err := directory.CreateBlob(7)
	require.NoError(t, err)
	_, err = writer.Write(content)
	require.NoError(t, err)
	descriptor, err := writer.Finish()
	require.NoError(t, err)
	file, err := memory.UnsafeGetFileDataBuffer(directory.GetPath(descriptor))
	require.NoError(t, err)
	require.EqualValues(t, descriptor.GetFileBytes(), len(file))
	require.True(t, bytes.HasPrefix(file, content))
	return directory, descriptor, file
}

func TestAnyOneOverwrittenPageIsRepairedOnReceipt(t *testing.T) {
	for _, contentBytes := range []int{1, pageBytes, 5*pageBytes + 1, stripeBytes, stripeBytes + 1} {
		_, descriptor, file := createBlob(t, contentBytes)
		for offset := 0; offset < len(file); offset += pageBytes {
			if offset > 4*pageBytes && offset < len(file)-10*pageBytes {
				continue
			}
			damaged, target := bytes.Clone(file), Directory{FS: vfs.NewMem(), Path: "/"}
			clear(damaged[offset:min(offset+pageBytes, len(file))])
			require.NoError(t, target.Receive(descriptor, bytes.NewReader(damaged)), "offset %d", offset)
			require.NoError(t, target.VerifyFile(descriptor))
		}
	}
}

func TestUnreadableAdjacentSectorsAreRepaired(t *testing.T) {
	directory, descriptor, file := createBlob(t, 2*stripeBytes)
	clear(file[:parityPageCount*pageBytes])
	file[stripeBytes+100] ^= 1
	directory.FS = errorfs.Wrap(directory.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && operation.Offset < parityPageCount*pageBytes {
			return syscall.EIO
		}
		return nil
	}))
	require.NoError(t, directory.Repair(descriptor))
	require.NoError(t, directory.VerifyFile(descriptor))
}

func TestConsecutiveDamageIsRepairedAtAnyOffset(t *testing.T) {
	const damagedBytes, stepBytes = parityPageCount * pageBytes, 3*512 + 1
	for _, pageCount := range []int{4, 5, 6, 7, 40, stripePageCount + 1} {
		_, descriptor, file := createBlob(t, pageCount*pageBytes)
		for offset := max(0, pageCount-10) * pageBytes; offset < len(file); offset += stepBytes {
			damaged, target := bytes.Clone(file), Directory{FS: vfs.NewMem(), Path: "/"}
			clear(damaged[offset:min(offset+damagedBytes, len(file))])
			require.NoError(t, target.Receive(descriptor, bytes.NewReader(damaged)), "%d pages, offset %d", pageCount, offset)
		}
	}
}

func TestFileOfAnEarlierReleaseIsRepaired(t *testing.T) {
	_, descriptor, content := createBlob(t, 21*pageBytes)
	var file bytes.Buffer
	encoder := newEncoder(&file)
	_, err := encoder.Write(content[:descriptor.ContentBytes])
	require.NoError(t, err)
	descriptor, err = encoder.writeTrailer(descriptor.Number, orderChecksumsFirst)
	require.NoError(t, err)
	clear(file.Bytes()[pageBytes+512:][:parityPageCount*pageBytes])
	require.NoError(t, Directory{FS: vfs.NewMem(), Path: "/"}.Receive(descriptor, &file))
}

func TestDamageBeyondTheParityChangesNothing(t *testing.T) {
	directory, descriptor, file := createBlob(t, 10*pageBytes)
	file[0] ^= 1
	file[parityPageCount*pageBytes+1] ^= 1
	require.ErrorIs(t, directory.Repair(descriptor), damage.ErrDamaged)
	names, err := directory.ListFileNames()
	require.NoError(t, err)
	require.Equal(t, map[string]bool{descriptor.GetName(): true}, names)

	target := Directory{FS: vfs.NewMem(), Path: "/"}
	require.ErrorIs(t, target.Receive(descriptor, bytes.NewReader(file)), damage.ErrDamaged)
	names, err = target.ListFileNames()
	require.NoError(t, err)
	require.Empty(t, names)
}
