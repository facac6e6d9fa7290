package rowtable_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/rowtable"
)

// countKnownRows checks each row of model as a query reads it, and returns the number that are in memory.
func countKnownRows(t *testing.T, table *rowtable.Table, model []byte) (knownCount int) {
	t.Helper()
	for expected := range slices.Chunk(model, rowBytes) {
		row, found, isKnown := table.Peek(expected[:keyBytes])
		var err error
		if isKnown {
			knownCount++
		} else {
			row, found, err = table.ReadFlushed(nil, expected[:keyBytes])
		}
		if err != nil || !found || !bytes.Equal(row, expected) {
			t.Fatalf("the row is %x (error %v), expected %x", row, err, expected)
		}
	}
	return knownCount
}

func TestFlushedRowsAboveTheLimitTakeNoMemory(t *testing.T) {
	const residentCount = chunkBytes / rowBytes
	files, random := memoryFiles{}, rand.New(rand.NewPCG(7, 7))
	store := checkStore(t, files, chunkBytes, nil, nil)
	model := writeRows(store.Table, nil, random, residentCount+10_000, 0)
	require.Equal(t, residentCount+10_000, countKnownRows(t, store.Table, model))
	flush := store.BeginFlush()
	files.commit(t, store, flush)
	require.Equal(t, residentCount, countKnownRows(t, store.Table, model))
	store.Close()

	store = checkStore(t, files, chunkBytes, flush.FileNames, model)
	defer store.Close()
	var keys []byte
	for offset := range 100 {
		keys = append(keys, model[(residentCount+97*offset)*rowBytes:][:keyBytes]...)
	}
	store.Prefetch(append(keys, "absnt"...))
	require.Equal(t, residentCount+100, countKnownRows(t, store.Table, model))
}

// Writes, prefetches and the reads of earlier snapshots run while a flush moves the pages and closes their files. Each
// restart draws another memory limit.
func TestPagedTableAgreesWithAModelDuringFlushesAndRestarts(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			files, random := memoryFiles{}, rand.New(rand.NewPCG(seed, 8))
			store := checkStore(t, files, 0, nil, nil)
			model := writeRows(store.Table, nil, random, 20_000, 0)
			for round := range 8 {
				earlier, expectedEarlier := store.TakeSnapshot(), slices.Clone(model)
				model = writeRows(store.Table, model, random, 1+random.IntN(100), random.IntN(3000))
				flush, flushed := store.BeginFlush(), slices.Clone(model)
				var group sync.WaitGroup
				group.Go(func() { files.commit(t, store, flush) })
				group.Go(func() { checkSnapshot(t, earlier, expectedEarlier) })
				for range 20 {
					store.Prefetch(model[random.IntN(len(model)/rowBytes)*rowBytes:][:keyBytes])
					model = writeRows(store.Table, model, random, random.IntN(10), random.IntN(100))
				}
				group.Wait()
				earlier.Release()
				countKnownRows(t, store.Table, model)
				if round%3 == 2 {
					store.Close()
					store, model = checkStore(t, files, int64(random.IntN(3)/2)*chunkBytes, flush.FileNames, flushed), flushed
				}
			}
			store.Close()
		})
	}
}

func TestDamagedPageIsRepairedOrFailsEachAccess(t *testing.T) {
	files := memoryFiles{}
	store := checkStore(t, files, 0, nil, nil)
	model := writeRows(store.Table, nil, rand.New(rand.NewPCG(9, 9)), 100, 0)
	flush := store.BeginFlush()
	files.commit(t, store, flush)
	store.Close()
	intact := files[flush.FileNames[0]]
	file := &memoryFile{content: slices.Clone(intact)}
	store, err := rowtable.OpenStore(layout, 0, flush.FileNames, func(string) (rowtable.File, error) { return file, nil })
	require.NoError(t, err)
	file.content[100] ^= 1

	row, snapshot := model[:rowBytes], store.TakeSnapshot()
	store.Prefetch(row[:keyBytes])
	_, _, err = store.ReadFlushed(nil, row[:keyBytes])
	require.ErrorIs(t, err, rowtable.ErrDamaged)
	_, err = snapshot.ReadPage(nil, 0)
	require.ErrorIs(t, err, rowtable.ErrDamaged)
	changed := encodeRow(0, 1)
	require.ErrorIs(t, store.Put(changed[:]), rowtable.ErrDamaged)

	file.intact = intact
	require.Zero(t, countKnownRows(t, store.Table, model))
	store.Close()
	require.True(t, file.isClosed.Load())
	_, _, err = store.ReadFlushed(nil, row[:keyBytes])
	require.ErrorIs(t, err, rowtable.ErrClosed)
}
