package chain

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/damage"
)

// errOtherEntries means that a copy has valid checksums, but not the expected entries.
var errOtherEntries = damage.Errorf("the entries of the segment do not match the chain's root")

// errMissingBlock means that no copy continues the blocks so far. Those may have come from a copy with other entries,
// or with other block boundaries.
var errMissingBlock = damage.Errorf("no copy of the segment has an intact block")

var errMissingHeader = damage.Errorf("no copy of the segment has an intact header")

// segmentBuilder writes a segment's file, taking each block from the first copy in which it is intact.
type segmentBuilder struct {
	fs   vfs.FS
	path string
	salt SaltFunc
	// start and end delimit the entries of the file.
	start, end uint64
	// laterBlocks follow those entries, and root is the chain's root after them.
	laterBlocks []block
	root        Hash
	isSealed    bool
	// revision is that of the new file. If the last of plans leads to it, blocks from minRevision on are revised.
	revision, minRevision Revision
	plans                 planList
	// meter, unless nil, gets the entries of each block that is decoded or encoded.
	meter io.Writer

	// boundaries is the block index of the written file.
	boundaries []boundary
	// laterRevision is the latest one that a block of any copy has had.
	laterRevision Revision
}

// newSealedBuilder returns the builder of the last revision that segment or plans have.
func newSealedBuilder(fs vfs.FS, directory string, segment Segment, plans planList, salt SaltFunc) *segmentBuilder {
	builder := &segmentBuilder{
		fs: fs, path: getSegmentPath(fs, directory, segment.Number), salt: salt,
		start: segment.Start, end: segment.End, root: segment.Root, isSealed: true,
		revision: plans.getTarget(segment), minRevision: segment.Revision,
	}
	if builder.revision != segment.Revision {
		builder.plans = plans
	}
	return builder
}

// acceptsRevision also sets laterRevision.
func (b *segmentBuilder) acceptsRevision(revision Revision) bool {
	b.laterRevision = selectLaterRevision(b.laterRevision, revision)
	return revision == b.revision ||
		len(b.plans) > 0 && revision.Number < b.revision.Number && revision.IsAtLeast(b.minRevision)
}

// replaceFile falls back to a later revision of a sealed segment, whose commit this chain has not reached.
func (b *segmentBuilder) replaceFile(copies []OpenCopyFunc) error {
	file, err := b.buildFile(copies)
	if errors.Is(err, ErrDamaged) && b.isSealed && b.laterRevision.Number > b.revision.Number {
		b.revision, b.plans = b.laterRevision, nil
		file, err = b.buildFile(copies)
	}
	if err != nil {
		return err
	}
	return b.commitFile(file)
}

func (b *segmentBuilder) commitFile(file *durable.PendingFile) error {
	if err := file.Commit(b.path); err != nil {
		return err
	}
	return durable.SyncDirectory(b.fs, b.fs.PathDir(b.path))
}

// buildFile returns the verified file. If a copy may hold other entries, it tries again with the next copy first.
func (b *segmentBuilder) buildFile(copies []OpenCopyFunc) (*durable.PendingFile, error) {
	for first := 0; ; first++ {
		file, err := durable.CreatePendingFile(b.fs, b.path+durable.TemporarySuffix)
		if err != nil {
			return nil, err
		}
		err = b.writeFromCopies(file, slices.Concat(copies[first:], copies[:first]))
		if err == nil {
			return file, nil
		}
		err = errors.Join(err, file.Abort())
		mayBeOtherCopy := errors.Is(err, errOtherEntries) || errors.Is(err, errMissingBlock) && len(b.boundaries) > 1
		if !mayBeOtherCopy || first+1 >= len(copies) {
			return nil, err
		}
	}
}

func (b *segmentBuilder) writeFromCopies(output io.Writer, copies []OpenCopyFunc) error {
	salvagers := make([]*blockSalvager, len(copies))
	for index, open := range copies {
		salvagers[index] = &blockSalvager{open: open, start: b.start, end: b.end, acceptsRevision: b.acceptsRevision}
	}
	err := b.writeSegment(output, salvagers)
	for _, salvager := range salvagers {
		if readErr := salvager.close(); err != nil && !errors.Is(readErr, os.ErrNotExist) {
			err = errors.Join(err, readErr)
		}
	}
	return err
}

func (b *segmentBuilder) meterBlock(metered *block) (err error) {
	if b.meter != nil {
		_, err = b.meter.Write(metered.data)
	}
	return err
}

func (b *segmentBuilder) writeSegment(output io.Writer, salvagers []*blockSalvager) error {
	tree, hasHeader := frontier{}, b.start == 0
	for index := 0; index < len(salvagers) && !hasHeader; index++ {
		tree, hasHeader = salvagers[index].findHeader()
	}
	if !hasHeader {
		return errMissingHeader
	}
	headerBytes, err := output.Write(encodeRevisionHeader(&tree, b.revision))
	next := boundary{index: b.start, offset: int64(headerBytes)}
	b.boundaries = []boundary{next}
	hasher, decoded := &treeHasher{salt: b.salt}, new(block)
	digest, encoder := newRevisionHasher(), new(blockEncoder)
	for next.index < b.end && err == nil {
		var frame []byte
		for index := 0; index < len(salvagers) && frame == nil; index++ {
			frame = salvagers[index].findFrame(next.index)
		}
		if frame == nil {
			return fmt.Errorf("%w at index %d", errMissingBlock, next.index)
		}
		if decoded.decode(frame) != nil || decoded.replay(&tree, hasher) != nil {
			return errOtherEntries
		}
		meterErr := b.meterBlock(decoded)
		if decoded.revision != b.revision {
			b.plans.reviseBlock(decoded, b.salt)
			frame = encoder.appendBlock(nil, decoded, storedSource{}, CodecSplitZstd)
			meterErr = b.meterBlock(decoded)
		}
		if meterErr != nil {
			return meterErr
		}
		digest.addBlock(decoded, hasher)
		_, err = output.Write(frame)
		next = boundary{index: tree.size, offset: next.offset + int64(len(frame))}
		b.boundaries = append(b.boundaries, next)
	}
	if err != nil {
		return err
	}
	failsReplay := func(later block) bool { return later.replay(&tree, hasher) != nil }
	if slices.ContainsFunc(b.laterBlocks, failsReplay) || tree.computeRoot() != b.root ||
		digest.computeRevision(b.root, b.revision.Number) != b.revision {
		return errOtherEntries
	}
	if b.isSealed {
		_, err = output.Write(encodeFooter(b.boundaries, b.root))
	}
	return err
}
