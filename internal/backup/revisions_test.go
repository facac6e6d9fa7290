package backup

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

func createSettingsWithArchive(t *testing.T) *settings {
	configFile, root := createTestSettings(t, "node1").Config.File, t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(root, archive.MarkerFileName), nil, 0o600))
	contents, err := os.ReadFile(configFile)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configFile, fmt.Appendf(contents, "\n[archive]\nurl = %q\n", root), 0o600))
	s, err := loadSettings(configFile, assembly.Extensions{})
	require.NoError(t, err)
	return s
}

// useLedger opens the ledger in directory, applies any logRecords, flushes it, and calls use with its private chain.
func useLedger(t *testing.T, s *settings, directory string, use func(*chain.Chain), logRecords ...[]byte) {
	opened, err := s.OpenReplicaIn(directory, s.GetStorageOptions(), nil)
	require.NoError(t, err)
	defer func() { require.NoError(t, opened.Close()) }()
	progress, err := opened.GetProgress()
	require.NoError(t, err)
	stamp := replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}
	_, err = opened.Apply(progress.AppliedIndex+1, replica.EncodeLogEntry(stamp, logRecords))
	require.NoError(t, err)
	require.NoError(t, opened.BeginFlush()())
	require.NoError(t, opened.UseStorage(func(current *storage.Storage) error {
		use(current.Private)
		return nil
	}))
}

func TestRestoreOfAnEarlierBackupAdoptsTheArchivedRevision(t *testing.T) {
	for _, isLocal := range []bool{true, false} {
		s := createSettingsWithArchive(t)
		private, backupDirectory := s.Archives[storage.PrivateChain], assemblytest.CreateLedger(t, s.Settings)
		payload, err := records.Operation{Writes: []records.Write{{Key: "driver", Value: []byte("a name")}}}.Encode()
		require.NoError(t, err)
		put, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey("put"), 0,
			[]ledger.Transaction{{Contract: records.Name, Payload: payload}})
		var plan *chain.RevisionPlan
		useLedger(t, s, backupDirectory, func(source *chain.Chain) {
			segment, err := source.GetSegment(0)
			require.NoError(t, err)
			redactions := []chain.Redaction{{Start: segment.End - 1, End: segment.End}}
			plan, err = source.PlanRevision(t.Context(), 0, redactions, io.Discard)
			require.NoError(t, err)
			if !isLocal {
				require.NoError(t, private.MoveSealedSegments(t.Context(), source))
			}
		}, put, replica.EncodeSealRecord(0))

		laterDirectory := filepath.Join(t.TempDir(), "later")
		require.NoError(t, os.CopyFS(laterDirectory, os.DirFS(backupDirectory)))
		useLedger(t, s, laterDirectory, func(source *chain.Chain) {
			require.NoError(t, private.PublishRevision(t.Context(), source, source.ListPendingRevisions()[0]))
		}, replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}),
			replica.EncodeRevisionRecord(plan))

		_, err = Restore(t.Context(), RestoreOptions{ConfigFile: s.Config.File, Directory: backupDirectory})
		require.NoError(t, err)
		useLedger(t, s, s.GetStorageDirectory(), func(restored *chain.Chain) {
			segment, err := restored.GetSegment(0)
			require.NoError(t, err)
			require.Equal(t, plan.Segment, segment)
			require.False(t, restored.HasLocalSegment(0))
			_, err = restored.Get(t.Context(), segment.End-1)
			require.ErrorIs(t, err, chain.ErrRedacted)
		})
	}
}
