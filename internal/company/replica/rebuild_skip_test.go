package replica_test

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// remoteChain is a chain.Prefix that fetches one entry at a time from source.
type remoteChain struct{ source *chain.Chain }

func (remoteChain) GetChain(*chain.Gap) *chain.Chain { return nil }

func (c remoteChain) FetchRange(ctx context.Context, gap *chain.Gap, index uint64) (chain.Range, error) {
	entry, err := c.source.Get(ctx, index)
	if err != nil {
		return chain.Range{}, err
	}
	proof, err := c.source.ProveRange(ctx, index, index+1, gap.GetEnd())
	return chain.Range{Start: index, Entries: [][]byte{entry}, Proof: proof}, err
}

// requireKeyspacesAreRebuilt flushes, and deletes the files of keyspaces. It compares only the log lane's rows, because
// the shared ones are undefined until the snapshot is loaded.
func (s *skipScenario) requireKeyspacesAreRebuilt(keyspaces string) {
	readLogLaneRows := func() map[string]string {
		rows := s.readRows()
		maps.DeleteFunc(rows, func(key, _ string) bool { return key[0] == 'c' || key[0] == 'l' || key[0] == 's' })
		return rows
	}
	s.flush()
	expected := readLogLaneRows()
	s.removeStateFiles(s.listStateFiles(keyspaces)...)
	options := getStorageOptions()
	options.SharedPrefix = remoteChain{s.whole.Chain}
	require.NoError(s, s.replica.Reload(func() error {
		require.NoError(s, storage.Discard(s.fs, "ledger"))
		require.NoError(s, s.fs.Rename("ledger", "old"))
		return storage.CloneDiscarded(s.Context(), s.fs, "old/discarded-1", "ledger", options,
			s.getRebuildOptions().RebuildState)
	}))
	require.Equal(s, expected, readLogLaneRows())
}

func TestStateIsRebuiltAfterEachStepOfASkip(t *testing.T) {
	for stepCount, isLoaded := 0, false; !isLoaded; stepCount++ {
		for _, keyspaces := range []string{"ls", "p", "pls"} {
			s := newSkipScenario(t, 1)
			s.apply(s.makePut("before", "value"), s.record.Encode())
			s.epoch, s.stamp = 1, s.source.stamp
			s.stamp.Time = s.stamp.Time.Add(time.Hour)
			s.source.stamp = s.stamp
			s.weave(4, makeBatch("company1", 3))
			s.source.weave(4, makeBatch("company1", 3))
			s.loadSnapshot(stepCount)
			isLoaded = s.getProgress().SharedPause == nil
			s.apply(s.makePut("after", "value"))

			s.requireKeyspacesAreRebuilt(keyspaces)

			s.loadSnapshot(1000)
			progress := s.apply(replica.EncodeSettlementRecord(s.pending, nil)).Progress
			require.Equal(t, s.source.getProgress().Applied, progress.Applied)
			require.NotEmpty(t, s.snapshots[s.source][4])
			require.Equal(t, s.snapshots[s.source][4], s.snapshots[s.harness][4])
		}
	}
}
