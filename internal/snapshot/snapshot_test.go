package snapshot_test

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// fixedCertificates replaces generated ones, whose bytes can differ between Go releases.
const fixedCertificates = "-----BEGIN CERTIFICATE-----"

// testLane is a shared lane of a consortium of one company under rule version 2.
type testLane struct {
	*sharedlane.Lane
	t       testing.TB
	storage *storage.Storage
	// snapshot is the last capture of commitment.KindSnapshot.
	snapshot *sharedlane.Capture
}

func newTestLane(t *testing.T) *testLane { return openTestLane(t, vfs.NewMem(), "ledger") }

// newLaneWithFiles returns a lane with the directory of its snapshots, on the real file system.
func newLaneWithFiles(t testing.TB) (*testLane, *snapshot.Files) {
	directory := t.TempDir()
	files := &snapshot.Files{FS: vfs.Default, Directory: filepath.Join(directory, "snapshots")}
	t.Cleanup(func() { require.NoError(t, files.Close()) })
	return openTestLane(t, vfs.Default, filepath.Join(directory, "ledger")), files
}

// storeSnapshot pins and hashes the last capture.
func (l *testLane) storeSnapshot(files *snapshot.Files) commitment.Claim {
	claim, err := snapshot.ComputeClaim(l.t.Context(), files, l.snapshot, true)
	require.NoError(l.t, err)
	return claim
}

func openTestLane(t testing.TB, fs vfs.FS, directory string) *testLane {
	opened, err := storage.Open(fs, directory, storage.Options{Secret: ledger.NewSecret([32]byte{})})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	contracts, err := execution.NewRegistry(custody.Contract{}, governance.Contract{}, commitment.Contract{})
	require.NoError(t, err)
	genesis := consortiumtest.NewWithVersion(consortium.RuleVersion2, "pbft", 1, 0).Config
	genesis.Members[0].CACertificates = fixedCertificates
	lane := &testLane{t: t, storage: opened}
	lane.Lane, err = sharedlane.Open(sharedlane.Options{
		Genesis: genesis, Contracts: contracts,
		CheckEngine: func(*consortium.Config) error { return nil },
		HandleCapture: func(capture *sharedlane.Capture) {
			t.Cleanup(capture.Close)
			if capture.Point.Kind == commitment.KindSnapshot {
				lane.snapshot = capture
			}
		},
	}, opened.GetLane(storage.SharedChain), nil)
	require.NoError(t, err)
	return lane
}

// executeEpochEnd executes a slot that registers 100 containers and adds a non-voting member, which opens a point.
func (l *testLane) executeEpochEnd(epoch uint64) (size uint64) {
	batch := ledger.Batch{BatchHeader: ledger.BatchHeader{Origin: "company0", Number: epoch + 1}}
	addTransaction := func(name string, operation interface{ Encode() ([]byte, error) }) {
		payload, err := operation.Encode()
		require.NoError(l.t, err)
		batch.Body = ledger.AppendTransaction(batch.Body, ledger.Transaction{Contract: name, Payload: payload})
		batch.TransactionCount++
	}
	for index := range 100 {
		number := fmt.Sprintf("TSTU%03d%03d", epoch, index)
		number += string(custody.ComputeCheckDigit(number))
		addTransaction(custody.Name, custody.Operation{Kind: custody.KindRegister, Container: number})
	}
	added, _ := consortiumtest.NewMember(fmt.Sprint("added", epoch))
	added.CACertificates = fixedCertificates
	change := governance.Change{AddNonVoting: []consortium.Member{added}}
	addTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Epoch: epoch, Change: change})
	_, err := l.ExecuteBlock(ledger.Block{Time: 1_800_000_000_000, Batches: []ledger.Batch{batch}}.Encode(), 0)
	require.NoError(l.t, err)
	return l.snapshot.Point.Size
}

// endEpoch returns the claim for the point of executeEpochEnd.
func (l *testLane) endEpoch(epoch uint64) commitment.Claim {
	l.executeEpochEnd(epoch)
	claim, err := snapshot.ComputeClaim(l.t.Context(), &snapshot.Files{}, l.snapshot, false)
	require.NoError(l.t, err)
	require.EqualValues(l.t, 100*(epoch+1), l.snapshot.Rows.GetRowCount())
	return claim
}

// Companies on different releases must certify the same snapshot.
func TestSnapshotOfRuleVersion2NeverChanges(t *testing.T) {
	require.Equal(t, "be4e4630d27911f4d568f4d8f37393b4063a71c18ddd93d73d0acb993b5bf07b",
		hex.EncodeToString(new(newTestLane(t).endEpoch(0).Digest)[:]))
}

func TestLaneThatLoadsASnapshotContinuesIdentically(t *testing.T) {
	original, loaded := newTestLane(t), newTestLane(t)
	size := original.endEpoch(0).Size
	var encoded bytes.Buffer
	require.NoError(t, original.snapshot.WriteSnapshot(&encoded))
	snapshot, err := sharedlane.NewSnapshotReader(&encoded)
	require.NoError(t, err)
	frontier, err := original.storage.Shared.ProveRange(t.Context(), size, size, size)
	require.NoError(t, err)
	require.NoError(t, loaded.LoadSnapshot(snapshot, frontier, nil))
	require.Equal(t, original.endEpoch(1), loaded.endEpoch(1))
}

type renameHookFS struct {
	vfs.FS
	beforeRename func()
}

func (fs renameHookFS) Rename(oldPath, newPath string) error {
	fs.beforeRename()
	return fs.FS.Rename(oldPath, newPath)
}

func TestCleanupDoesNotFailTheWriteOfAnObsoleteSnapshot(t *testing.T) {
	lane, files := newLaneWithFiles(t)
	size, cleanupCount := lane.endEpoch(0).Size, 0
	files.FS = renameHookFS{vfs.Default, func() {
		cleanupCount++
		require.NoError(t, snapshot.RemoveSnapshots(files, size+1, 0))
	}}
	lane.storeSnapshot(files)
	require.Positive(t, cleanupCount)
}
