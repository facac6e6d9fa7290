package wal

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable/tornwrite"
)

func TestPowerLossDuringOpenTurnsNoTornFrameIntoALostOne(t *testing.T) {
	memory, options := vfs.NewCrashableMem(), testOptions
	log := openLog(t, memory, testDirectory, options)
	for number := uint64(1); number <= 2; number++ {
		appendAndSync(t, log, 1, 10)
		end := LogEnd{Position: Position{Term: 1, Index: number}}
		require.NoError(t, log.SyncDescribedEndMarker(EndMarker{Number: number, End: end}))
	}
	appendAndSync(t, log, 1, 10)
	require.NoError(t, log.Close())
	flipBitAndParity(t, memory, log.getSegmentPath(1), 2*smallFrameBytes+frameHeaderBytes)
	memory = cloneWithDamage(memory)

	random := rand.New(rand.NewPCG(1, 1))
	checkCrashImages := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for i := 0; i < 50 && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
			image := memory.CrashClone(vfs.CrashCloneCfg{})
			require.NoError(t, tornwrite.RandomBlocks.ApplyPartially(image, memory, testDirectory, random))
			require.Zero(t, openLog(t, image, testDirectory, options).GetLostTail())
		}
		return nil
	})
	require.EqualValues(t, 2, openLog(t, errorfs.Wrap(memory, checkCrashImages), testDirectory, options).GetLastIndex())
}
