package simulation

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/blob"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const currentDirectory = storageDirectory + "/current/"

// damageFiles flips bits on all running nodes of a company at once. Each node's state gets a flip, which stays until
// the node or one that copies it reads that block. Two nodes get flips in different blocks of one segment, and each
// must then repair it from the other's damaged copy.
func (w *world) damageFiles(target *node) func() {
	w.logger.Info("fault: damaged files", "company", target.company.name)
	id, draw := drawItem(w, storage.ChainIDs[:]), w.random.Uint64()
	var running []*node
	sealedCount := uint64(1 << 62)
	for _, member := range target.company.nodes {
		if member.process != nil && !target.company.isFaulty {
			running = append(running, member)
			member.useStorage("damage the state", func(opened *storage.Storage) error {
				sealedCount = min(sealedCount, opened.GetChain(id).GetDurableSegmentCount())
				return member.flipStateBit(opened, draw)
			})
		}
	}
	if len(running) >= 2 && sealedCount > 0 {
		w.damageAndRepairSegment(running[:2], id, draw%sealedCount)
	}
	return func() {}
}

func (n *node) useStorage(action string, use func(*storage.Storage) error) {
	n.world.requireSuccess(n.process.replica.UseStorage(use), action+" of "+n.name)
}

// flipStateBit spares a file that is damaged already, because parity cannot repair every pair of flips.
func (n *node) flipStateBit(opened *storage.Storage, draw uint64) error {
	directory := blob.Directory{FS: n.disk, Path: currentDirectory + "tables"}
	files := opened.GetLane(storage.PrivateChain).State.GetTree().GetManifest().ListFiles()
	if len(files) == 0 {
		return nil
	}
	file := files[draw%uint64(len(files))]
	if file.ContentBytes == 0 || directory.VerifyFile(file) != nil {
		return nil
	}
	return flipBit(n.disk, directory.GetPath(file), func(int64) int64 { return int64(draw>>32) % file.ContentBytes })
}

func (w *world) damageAndRepairSegment(nodes []*node, id storage.ChainID, number uint64) {
	directory := currentDirectory + id.String()
	path := fmt.Sprintf("%s/%010d.segment", directory, number)
	// A small segment may have one block, so the second flip is in its header or its index.
	secondOffset := func(size int64) int64 { return int64(number%2) * (size - 1) }
	firstErr := flipBit(nodes[0].disk, path, func(size int64) int64 { return size / 2 })
	w.requireSuccess(errors.Join(firstErr, flipBit(nodes[1].disk, path, secondOffset)), "damage "+path)
	damagedDisks := []vfs.FS{nodes[0].copyDisk(), nodes[1].copyDisk()}
	for index, member := range nodes {
		member.useStorage("P14: repair "+path, func(opened *storage.Storage) error {
			ctx, damaged := context.Background(), opened.GetChain(id)
			if err := damaged.CheckSegment(ctx, number, io.Discard); !errors.Is(err, storage.ErrDamaged) {
				return errors.Join(errors.New("the check found no damage"), err)
			}
			err := damaged.RepairSegment(ctx, number, chain.GetLocalCopy(damagedDisks[1-index], directory, number))
			return errors.Join(err, damaged.CheckSegment(ctx, number, io.Discard))
		})
	}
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
