package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
)

const currentDirectory = storageDirectory + "/current/"

// companyDamage records the damage to a company's files. It stays until the product finds and repairs it.
type companyDamage struct {
	isInjected bool
	// segmentPaths lists the damaged segments. None is damaged twice, which could leave a block without a copy.
	segmentPaths []string
}

// listDamageTargets returns the running nodes of an honest company, and starts their background checks.
func (w *world) listDamageTargets(damaged *company) []*node {
	if damaged.isFaulty {
		return nil
	}
	if !damaged.damage.isInjected {
		damaged.damage.isInjected = true
		for _, member := range damaged.nodes {
			member.scheduleScrub()
		}
	}
	return slices.DeleteFunc(slices.Clone(damaged.nodes), func(member *node) bool { return member.process == nil })
}

// damageFiles flips bits on all running nodes of a company at once: one in each node's state, and one in a segment, in
// another part of it on each node.
func (w *world) damageFiles(target *node) func() {
	w.logger.Info("fault: damaged files", "company", target.company.name)
	id, draw := drawItem(w, storage.ChainIDs[:]), w.random.Uint64()
	nodes, sealedCount := w.listDamageTargets(target.company), uint64(1<<62)
	for _, member := range nodes {
		member.useStorage("damage the state", func(opened *storage.Storage) error {
			sealedCount = min(sealedCount, opened.GetChain(id).GetDurableSegmentCount())
			return member.flipStateBit(opened.State.GetTree().GetManifest(), draw)
		})
	}
	// The genesis entry can fill a segment before the checker has read it.
	if len(nodes) >= 3 && sealedCount > 0 && len(w.shared.entries) > 0 && target.company.resize == nil {
		w.damageSegment(nodes, fmt.Sprintf("%s%s/%010d.segment", currentDirectory, id, draw%sealedCount))
	}
	return func() {}
}

func (n *node) useStorage(action string, use func(*storage.Storage) error) {
	n.world.requireSuccess(n.process.replica.UseStorage(use), action+" of "+n.name)
}

func (n *node) getStateDirectory() blob.Directory {
	return blob.Directory{FS: n.disk, Path: currentDirectory + "tables"}
}

// flipStateBit spares a file that is damaged already, because parity cannot repair every pair of flips.
func (n *node) flipStateBit(manifest *lsm.Manifest, draw uint64) error {
	directory, files := n.getStateDirectory(), manifest.ListFiles()
	if len(files) == 0 {
		return nil
	}
	file := files[draw%uint64(len(files))]
	if file.ContentBytes == 0 || directory.VerifyFile(file) != nil {
		return nil
	}
	return flipBit(n.disk, directory.GetPath(file), func(int64) int64 { return int64(draw>>32) % file.ContentBytes })
}

// damageSegment damages the header, a block and the index on three nodes, and deletes the file on the others. Each part
// thus has a copy even if one node then loses its disk.
func (w *world) damageSegment(nodes []*node, path string) {
	damage := &nodes[0].company.damage
	if slices.Contains(damage.segmentPaths, path) {
		return
	}
	damage.segmentPaths = append(damage.segmentPaths, path)
	for part, index := range w.random.Perm(len(nodes)) {
		var err error
		if disk := nodes[index].disk; part > 2 {
			err = disk.Remove(path)
		} else {
			err = flipBit(disk, path, func(size int64) int64 { return (size - 1) * int64(part) / 2 })
		}
		w.requireSuccess(err, "damage "+path)
	}
}

var contractKeyspaces = []byte{execution.PrivateKeyPrefix, execution.SharedKeyPrefix, execution.RateLimitKeyPrefix}

// destroyStateFiles lets the nodes of a company flush at different times and trim their logs. It then overwrites state
// files with zeros on all of them at once. Only company.damagedNode loses rows that its chains do not determine.
func (w *world) destroyStateFiles(target *node) func() {
	damaged := target.company
	for _, member := range w.listDamageTargets(damaged) {
		member.process.schedule(w.drawDuration(0, 100*time.Millisecond), member.process.flushState)
	}
	return func() {
		w.logger.Info("fault: destroyed state files", "company", damaged.name)
		if len(damaged.nodes) > 1 && damaged.damagedNode == nil {
			damaged.damagedNode = target
		}
		w.damageFiles(target)
		for _, member := range w.listDamageTargets(damaged) {
			member.useStorage("destroy the state", func(opened *storage.Storage) error {
				return member.destroyRandomFiles(opened.State.GetTree().GetManifest())
			})
		}
	}
}

func (n *node) destroyRandomFiles(manifest *lsm.Manifest) error {
	mayLoseAnyRow := n == n.company.damagedNode && n.company.resize == nil
	for _, listed := range manifest.ListFiles() {
		_, lost := manifest.RemoveFiles([]blob.Descriptor{listed})
		isDerived := len(lost.Keyspaces) == 0 || slices.Contains(contractKeyspaces, lost.Keyspaces[0])
		if !isDerived && !mayLoseAnyRow || n.world.drawWithPercent(30) {
			continue
		}
		file, err := n.disk.OpenReadWrite(n.getStateDirectory().GetPath(listed), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		_, err = file.WriteAt(make([]byte, listed.GetFileBytes()), 0)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// flipBit durably flips a bit at the offset that getOffset returns for the file's size.
func flipBit(disk vfs.FS, path string, getOffset func(size int64) int64) error {
	info, err := disk.Stat(path)
	if err != nil {
		return err
	}
	file, err := disk.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	data, offset := make([]byte, 1), getOffset(info.Size())
	_, readErr := file.ReadAt(data, offset)
	_, writeErr := file.WriteAt([]byte{data[0] ^ 1}, offset)
	return errors.Join(readErr, writeErr, file.Sync(), file.Close())
}
