package state

import (
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func newAttachment(name, content string) Attachment {
	return Attachment{Name: name, Write: func(writer io.Writer) error {
		_, err := io.WriteString(writer, content)
		return err
	}}
}

func readAttachments(t *testing.T, store *Store) map[string]string {
	contents := map[string]string{}
	for _, name := range store.ListAttachments() {
		require.NoError(t, store.ReadAttachment(name, func(reader io.Reader, size int64) error {
			content := make([]byte, size)
			_, err := io.ReadFull(reader, content)
			contents[name] = string(content)
			return err
		}))
	}
	return contents
}

func TestLanesFlushTheirOwnRowsMetadataAndAttachments(t *testing.T) {
	memory, options := vfs.NewCrashableMem(), Options{DisableBackgroundWork: true}
	lanes, err := OpenLanes(memory, testDirectory, options, 2)
	require.NoError(t, err)
	lanes[0].Put([]byte("p"), []byte("1"))
	lanes[1].Put([]byte("s"), []byte("1"))
	shared := lanes[1].BeginFlush([]byte("shared 1"), newAttachment("base", "rows"), newAttachment("delta", "old"))
	require.NoError(t, CommitFlushes(shared, lanes[0].BeginFlush([]byte("private 1"))))

	// The private lane commits while the shared lane is writing its files.
	lanes[0].Put([]byte("p"), []byte("2"))
	commitPrivate := func(io.Writer) error { return lanes[0].BeginFlush([]byte("private 2")).Commit() }
	shared = lanes[1].BeginFlush([]byte("shared 2"), Attachment{Name: "base"},
		Attachment{Name: "empty", Write: commitPrivate})
	lanes[1].Put([]byte("s"), []byte("unflushed"))
	require.NoError(t, shared.Commit())
	require.NoError(t, lanes[0].Close())

	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	files := lanes[0].GetTree().GetManifest().ListFiles()
	flipBits(t, memory, files[len(files)-2].GetName(), 1, 1)
	lanes, err = OpenLanes(memory, testDirectory, options, 2)
	require.NoError(t, err)
	require.Equal(t, "private 2", string(lanes[0].GetMetadata()))
	require.Equal(t, "shared 2", string(lanes[1].GetMetadata()))
	require.Equal(t, []string{"p=2", "s=1"}, collectRows(t, lanes[0].NewIterator(nil, nil)))
	require.Empty(t, readAttachments(t, lanes[0]))
	require.Equal(t, map[string]string{"base": "rows", "empty": ""}, readAttachments(t, lanes[1]))
	require.Len(t, files, strings.Count(memory.String(), ".blob"))

	require.ErrorContains(t, lanes[1].BeginFlush(nil, Attachment{Name: "delta"}).Commit(), "has not been committed")
	require.NoError(t, lanes[1].Close())
}

func TestViewFailsOnceItOrTheStoreIsClosed(t *testing.T) {
	store := openStore(t, vfs.NewMem(), testDirectory, Options{})
	store.Put([]byte("a"), []byte("1"))
	closedView, openView := store.NewView(), store.NewView()
	iterator := closedView.NewIterator(nil, nil)
	closedView.Close()
	require.ErrorIs(t, closedView.NewIterator(nil, nil).Close(), ErrClosed)
	require.Equal(t, []string{"a=1"}, collectRows(t, iterator))

	require.NoError(t, store.Close())
	_, _, err := openView.Get([]byte("a"))
	require.ErrorIs(t, err, ErrClosed)
}

// A row is also overwritten by one that expires sooner, which must not uncover it.
func TestExpiringRowsMatchModel(t *testing.T) {
	const windowBucketCount = 20
	memory, options := vfs.NewMem(), smallCache
	options.DisableBackgroundWork = true
	store, model := openStore(t, memory, testDirectory, options), rowModel{}
	random := rand.New(rand.NewPCG(1, 1))
	for now := range uint64(10 * windowBucketCount) {
		firstLiveBucket := now - min(now, windowBucketCount)
		store.ExpireRows('i', firstLiveBucket)
		store.ExpireRows('i', 0)
		maps.DeleteFunc(model, func(_, value string) bool {
			bucket, _ := binary.Uvarint([]byte(value))
			return bucket < firstLiveBucket
		})
		for range 100 {
			key, bucket := fmt.Sprint("i", random.IntN(5000)), now
			if random.IntN(50) == 0 {
				bucket = []uint64{NeverExpires, now + 3*windowBucketCount}[random.IntN(2)]
			}
			stored, _ := store.Get([]byte(key))
			require.Equal(t, model[key], string(stored))
			model[key] = string(binary.AppendUvarint(nil, bucket))
			store.Put([]byte(key), []byte(model[key]))
		}
		require.NoError(t, store.BeginFlush(nil).Commit())
		if now%7 == 0 {
			require.NoError(t, store.Close())
			store = openStore(t, memory, testDirectory, options)
			require.Equal(t, model.listRows(nil, nil), collectRows(t, store.NewIterator(nil, nil)))
		}
	}
	const maxBytesPerLiveRow = 24
	require.Less(t, store.tree.GetManifest().GetKeyspaceBytes('i'), int64(maxBytesPerLiveRow*len(model)))
}
