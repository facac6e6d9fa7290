package chain

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Extent is what the files of a closed and possibly damaged chain show of its end.
type Extent struct {
	// Root is the root at Size, before the first damaged block of the last segment with an intact header.
	Size uint64
	Root Hash
	// MinSize is a lower bound of the chain's size, which the blocks after any damage can raise above Size.
	MinSize uint64
}

// ReadExtent returns the extent of the chain in directory, without a mark.
func ReadExtent(fs vfs.FS, directory string, salt SaltFunc) (extent Extent, err error) {
	names, err := fs.List(directory)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if number, isSegment := parseSegmentName(name); isSegment && extent.Size == 0 && err == nil {
			err = extent.replaySegment(GetLocalCopy(fs, directory, number), salt)
		}
	}
	return extent, err
}

func (e *Extent) replaySegment(open OpenCopyFunc, salt SaltFunc) error {
	salvager := &blockSalvager{open: open, end: MaxSize}
	tree, isIntact := salvager.findOwnHeader()
	hasher, decoded := &treeHasher{salt: salt}, new(block)
	for isIntact {
		isIntact = decoded.decode(salvager.findFrame(tree.size)) == nil && decoded.replay(&tree, hasher) == nil
	}
	salvager.start = 0
	salvager.findFrame(MaxSize)
	*e = Extent{Size: tree.size, Root: tree.computeRoot(), MinSize: max(e.MinSize, tree.size, salvager.lastStart)}
	return salvager.close()
}
