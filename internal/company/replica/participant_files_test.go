package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

// admitParticipants admits count further participants in the next slot.
func (h *harness) admitParticipants(count int) {
	progress, change := h.getProgress(), governance.Change{}
	for index := range count {
		member, _ := consortiumtest.NewMember(fmt.Sprintf("forwarder%dx%d", progress.Applied.Slot, index))
		change.AddParticipants = append(change.AddParticipants, member)
	}
	h.enactRowChange(progress.Applied.Slot+1, progress.Applied.Slot+1, change)
	require.Len(h, h.getProgress().Keyring.Config.Participants.ListRows(),
		len(progress.Keyring.Config.Participants.ListRows())+count)
}

func (h *harness) encodeParticipants() string {
	return string(h.getProgress().Keyring.Config.Participants.Encode())
}

// listAttachmentFiles returns the files of the attachments of lanes.
func (h *harness) listAttachmentFiles(lanes ...storage.ChainID) (files []blob.Descriptor) {
	manifest, err := lsm.ReadManifest(h.fs, tablesDirectory)
	require.NoError(h, err)
	for _, file := range manifest.ListFiles() {
		_, lost := manifest.RemoveFiles([]blob.Descriptor{file})
		for _, id := range lanes {
			if lost.Attachments[id] {
				files = append(files, file)
			}
		}
	}
	return files
}

func TestFlushWritesTheParticipantTableOnlyAfterAChange(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	for range 25 {
		h.admitParticipants(80)
	}
	h.flush()
	files, expected := h.listAttachmentFiles(storage.ChainIDs[:]...), h.encodeParticipants()
	require.Len(t, files, 2)

	h.apply(h.makePut("request", "value"))
	h.flush()
	require.Equal(t, files, h.listAttachmentFiles(storage.ChainIDs[:]...))
	manifest, err := h.fs.Stat(tablesDirectory + "/manifest")
	require.NoError(t, err)
	require.Less(t, 2*manifest.Size(), int64(100_000), "this file has two of the four copies")
	require.NoError(t, h.crash())
	require.Equal(t, expected, h.encodeParticipants())

	h.admitParticipants(1)
	h.flush()
	changedFiles := h.listAttachmentFiles(storage.ChainIDs[:]...)
	require.Len(t, changedFiles, 2)
	require.NotContains(t, files, changedFiles[0])
}

// Releases up to 0.5.0 have stored the rows in the metadata.
func TestMetadataWithParticipantRowsOpensAfterACrashAtEachWriteOfItsNextFlush(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	h.admitParticipants(3)
	expected := h.encodeParticipants()
	require.NoError(t, h.replica.FlushWithParticipantRowsInMetadata())
	require.Empty(t, h.listAttachmentFiles(storage.ChainIDs[:]...))

	var clones []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	h.injector = errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			clones = append(clones, h.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})
	require.NoError(t, h.crash())
	h.flush()
	h.injector = nil
	require.Len(t, h.listAttachmentFiles(storage.ChainIDs[:]...), 2)
	for _, clone := range append(clones, h.fs) {
		h.fs = clone
		require.NoError(t, h.crash())
		require.Equal(t, expected, h.encodeParticipants())
		h.flush()
		require.NoError(t, h.crash())
		require.Equal(t, expected, h.encodeParticipants())
	}
}

// The follower's log lane is often ahead of its shared lane, so that the lanes refer to different tables.
func TestLostParticipantTablesAreRebuiltFromTheSharedChain(t *testing.T) {
	losses := [][]storage.ChainID{{storage.PrivateChain}, {storage.SharedChain}, storage.ChainIDs[:]}
	for seed := range uint64(12) {
		leader := &model{harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 1))}
		follower := newHarness(t)
		leader.applyBarrier()
		leader.admitParticipants(1)
		leader.advanceFollower(follower, 100)
		for range 4 {
			for range 1 + leader.random.IntN(3) {
				leader.admitParticipants(1 + leader.random.IntN(2))
			}
			leader.advanceFollower(follower, 20)
			follower.flush()
			follower.removeStateFiles(follower.listAttachmentFiles(losses[leader.random.IntN(len(losses))]...)...)
			company := &damagedCompany{model: leader, nodes: []*harness{follower}}
			company.discardLedgers()
			require.NoError(t, company.fetchState(0), "seed %d", seed)
			require.NoError(t, follower.replica.Reload(func() error { return storage.Install(follower.fs, "ledger") }))
			require.Equal(t, leader.encodeParticipants(), follower.encodeParticipants())
		}
		require.NoError(t, follower.replica.DrainSharedLane())
		require.Equal(t, leader.getProgress().Applied, follower.getProgress().Executed)
		require.Equal(t, leader.replica.GetStateDigest(), follower.replica.GetStateDigest())
	}
}

func TestEndOfAnEpochKeepsBothParticipantTablesOfTheLogLane(t *testing.T) {
	leader, h := newHarness(t), newHarness(t)
	leader.applyBarrier()
	leader.admitParticipants(1)
	before := leader.encodeParticipants()
	marker := leader.enactChange(governance.Change{Demote: []string{"company0"}, FaultCount: new(0)})
	h.log = leader.log[:len(leader.log)-1] // Without the last certificate, the next epoch does not start.
	h.crashAndReplay()
	h.apply(marker...)

	h.requireRebuildKeepsRows()
	require.Len(t, h.listAttachmentFiles(storage.PrivateChain), 2)
	require.Equal(t, before, h.encodeParticipants())
	h.applyBarrier()
	h.certify(h.getProgress().Applied)
	require.NotNil(t, h.getProgress().Keyring.Config.GetParticipant("company0"))
}

func TestRewindRestoresTheParticipantTableOfItsPosition(t *testing.T) {
	for _, isSharedLaneBehind := range []bool{false, true} {
		leader := &model{harness: newHarness(t), random: rand.New(rand.NewPCG(1, 1))}
		follower := newHarness(t)
		leader.applyBarrier()
		leader.admitParticipants(1)
		leader.advanceFollower(follower, 100)
		leader.admitParticipants(1)
		kept, expected := leader.getProgress().Applied, leader.encodeParticipants()
		leader.admitParticipants(1)
		leader.advanceFollower(follower, map[bool]int{false: 100, true: 0}[isSharedLaneBehind])

		follower.log = leader.log
		follower.restoreRewound(kept.Size)
		require.Equal(t, expected, follower.encodeParticipants())
		follower.requireRebuildKeepsRows()
		require.Equal(t, expected, follower.encodeParticipants())
	}
}

func TestParticipantTableThatIsDamagedBeyondItsParityIsReportedAsDamage(t *testing.T) {
	h := newHarness(t)
	h.applyBarrier()
	h.admitParticipants(1)
	h.flush()
	err := h.replica.Reload(func() error {
		h.damageStateFile(h.listAttachmentFiles(storage.PrivateChain)[0], 0)
		return nil
	})
	require.ErrorIs(t, err, storage.ErrDamaged)
}
