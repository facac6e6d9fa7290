package chain

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
)

const (
	revisedChainSize = 150
	revisedNumber    = 1
)

var revisionOptions = Options{
	BlockBytes: 200, SegmentBytes: 1500, Salt: appendTestSalt, Codec: CodecSplitZstd, EntryCacheBytes: 1 << 20,
}

func makeNamedEntry(index uint64) []byte {
	return fmt.Appendf(nil, "update {name-of-%d;, booking-of-%d;}", index, index)
}

// revisionFixture is a chain with a model of its redacted entries.
type revisionFixture struct {
	*testing.T
	fs      vfs.FS
	chain   *Chain
	mark    *Mark
	segment Segment
	// original is the file of segment before any revision.
	original []byte
	// copies has the copy of each redacted entry.
	copies map[uint64]string
	proofs [][]Hash
}

func newRevisionFixture(t *testing.T, fs vfs.FS, options Options) *revisionFixture {
	f := &revisionFixture{T: t, fs: fs, chain: openChain(t, fs, nil, options), copies: map[uint64]string{}}
	for index := range uint64(revisedChainSize) {
		f.chain.Append(makeNamedEntry(index))
	}
	f.mark = flushChain(t, f.chain)
	f.segment, f.original, f.proofs = f.getSegment(), f.readSegmentFile(), listProofs(t, f.chain)
	return f
}

func (f *revisionFixture) getSegment() Segment {
	segment, err := f.chain.GetSegment(revisedNumber)
	require.NoError(f, err)
	return segment
}

func (f *revisionFixture) getPath() string { return getSegmentPath(f.fs, testDirectory, revisedNumber) }

func (f *revisionFixture) readSegmentFile() []byte { return readFile(f, f.fs, f.getPath()) }

func (f *revisionFixture) replaceFile(path string, data []byte) {
	file, err := f.fs.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(f, err)
	_, err = file.Write(bytes.Clone(data))
	require.NoError(f, err)
	require.NoError(f, file.Close())
	f.chain.cache.invalidateSegment(revisedNumber)
}

func (f *revisionFixture) reopenChain(fs vfs.FS) {
	f.fs, f.chain = fs, openChain(f, fs, f.mark, revisionOptions)
}

// listProofs returns every root, and the inclusion and range proof of every entry at two sizes.
func listProofs(t *testing.T, source *Chain) (proofs [][]Hash) {
	for index := range uint64(revisedChainSize) {
		root, err := source.GetRootAt(t.Context(), index)
		require.NoError(t, err)
		for _, size := range []uint64{index + 1, revisedChainSize} {
			inclusion, err := source.ProveInclusion(t.Context(), index, size)
			require.NoError(t, err)
			ranged, err := source.ProveRange(t.Context(), index, index+1, size)
			require.NoError(t, err)
			proofs = append(proofs, []Hash{root}, inclusion, ranged)
		}
	}
	return proofs
}

// listRedactions has a copy, a range that spans blocks, and the last entry of the segment.
func (f *revisionFixture) listRedactions() []Redaction {
	start, end := f.segment.Start, f.segment.End
	return []Redaction{
		{Start: start, End: start + 1, Copy: fmt.Appendf(nil, "update {booking-of-%d;}", start)},
		{Start: start + 9, End: start + 20}, {Start: end - 1, End: end},
	}
}

func (f *revisionFixture) planRevision(redactions []Redaction) *RevisionPlan {
	plan, err := f.chain.PlanRevision(f.Context(), revisedNumber, redactions, io.Discard)
	require.NoError(f, err)
	reader := codec.NewReader(AppendRevisionPlan(nil, plan))
	decoded := ReadRevisionPlan(reader)
	require.NoError(f, reader.Finish())
	return decoded
}

func (f *revisionFixture) commitRevision(redactions []Redaction) {
	f.chain.CommitRevision(f.planRevision(redactions))
	for _, redaction := range redactions {
		for index := redaction.Start; index < redaction.End; index++ {
			f.copies[index] = string(redaction.Copy)
		}
	}
	f.mark = flushChain(f, f.chain)
}

func (f *revisionFixture) completeRevisions() {
	for _, segment := range f.chain.ListPendingRevisions() {
		require.NoError(f, f.chain.CompleteRevision(f.Context(), segment, io.Discard))
	}
	require.False(f, f.chain.HasPendingRevisions())
	f.mark = flushChain(f, f.chain)
}

// requireModel compares every reader and proof with the model.
func (f *revisionFixture) requireModel() {
	f.Helper()
	for index := range uint64(revisedChainSize) {
		entry, err := f.chain.Get(f.Context(), index)
		readErr := f.chain.Read(f.Context(), index, min(index+2, revisedChainSize),
			func(uint64, []byte) error { return io.EOF })
		if _, isRedacted := f.copies[index]; isRedacted {
			require.ErrorIs(f, err, ErrRedacted)
			require.ErrorIs(f, readErr, ErrRedacted)
			require.NotErrorIs(f, err, ErrDamaged)
			require.Nil(f, entry)
		} else {
			require.NoError(f, err)
			require.ErrorIs(f, readErr, io.EOF)
			require.Equal(f, makeNamedEntry(index), entry)
		}
	}
	copies, originalCount := map[uint64]string{}, 0
	require.NoError(f, f.chain.ReadWithRedacted(f.Context(), 0, revisedChainSize, func(index uint64, entry []byte) error {
		originalCount++
		require.Equal(f, makeNamedEntry(index), entry)
		return nil
	}, func(index uint64, entry *RedactedEntry) error {
		copies[index] = string(entry.Copy)
		require.Equal(f, (&treeHasher{salt: appendTestSalt}).hashLeaf(index, makeNamedEntry(index)), entry.LeafHash)
		return nil
	}))
	require.Equal(f, f.copies, copies)
	require.Equal(f, revisedChainSize-len(copies), originalCount)
	require.Equal(f, f.proofs, listProofs(f.T, f.chain))
}

// requireErased decompresses every intact block of every file in directory, and searches it for the redacted names.
func (f *revisionFixture) requireErased(directory string) {
	f.Helper()
	names, err := f.fs.List(directory)
	require.NoError(f, err)
	for _, name := range names {
		contents := readFile(f, f.fs, f.fs.PathJoin(directory, name))
		salvager, decoded := &blockSalvager{open: GetBytesCopy(contents), end: MaxSize}, new(block)
		for frame := salvager.peekFrame(); frame != nil; frame = salvager.peekFrame() {
			require.NoError(f, decoded.decode(frame))
			contents, salvager.offset = append(contents, decoded.data...), salvager.offset+len(frame)
		}
		for index := range f.copies {
			require.False(f, bytes.Contains(contents, fmt.Appendf(nil, "name-of-%d;", index)), "%s has entry %d", name, index)
		}
	}
}

// corruptByte returns a copy of data with a changed byte at the given percentage of its length.
func corruptByte(data []byte, percent int) []byte {
	corrupted := bytes.Clone(data)
	corrupted[len(data)*percent/100] ^= 4
	return corrupted
}

func TestRevisionsKeepAllProofsAndOtherEntries(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	f.requireModel() // It fills the caches.
	f.commitRevision(f.listRedactions())
	f.requireModel()
	f.completeRevisions()
	f.requireModel()
	f.requireErased(testDirectory)
	require.EqualValues(t, revisedSegmentVersion, f.readSegmentFile()[len(segmentMagic)])

	// Two revisions are pending at once, and the first of them redacts a copy.
	start := f.segment.Start
	f.commitRevision([]Redaction{{Start: start, End: start + 2}})
	f.commitRevision([]Redaction{{Start: start + 25, End: start + 26, Copy: []byte("remainder")}})
	f.reopenChain(f.fs)
	f.requireModel()
	f.completeRevisions()
	f.reopenChain(f.fs)
	f.requireModel()
	f.requireErased(testDirectory)
	revised := f.getSegment()
	require.EqualValues(t, 3, revised.Revision.Number)
	require.NoError(t, f.chain.VerifySegment(bytes.NewReader(f.readSegmentFile()), revised))
	revised.Revision = Revision{}
	require.Equal(t, f.segment, revised)

	visitedCount := 0
	require.NoError(t, SalvageEntries(t.Context(), f.fs, testDirectory, f.mark, appendTestSalt, 0,
		func(index uint64, entry []byte) error {
			visitedCount++
			require.Equal(t, makeNamedEntry(index), entry)
			return nil
		}))
	require.Equal(t, revisedChainSize-len(f.copies), visitedCount)
}

func TestRevisionDigestIsDeterministicAndCoversCopies(t *testing.T) {
	otherOptions := revisionOptions
	otherOptions.Codec = CodecS2
	f, other := newRevisionFixture(t, vfs.NewMem(), revisionOptions), newRevisionFixture(t, vfs.NewMem(), otherOptions)
	plan := f.planRevision(f.listRedactions())
	require.Equal(t, plan, other.planRevision(f.listRedactions()))

	altered := f.listRedactions()
	altered[0].Copy = []byte("another copy")
	require.NotEqual(t, plan.Segment.Revision.Digest, f.planRevision(altered).Segment.Revision.Digest)
	other.chain.CommitRevision(&RevisionPlan{Segment: plan.Segment, Redactions: altered})
	_, err := other.chain.RewriteSegment(t.Context(), revisedNumber, io.Discard)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, other.original, other.readSegmentFile())

	// This file has valid checksums, the right root and the committed revision in each block, but another copy.
	forged, boundaries := []byte(nil), []boundary(nil)
	forged = append(forged, f.original[:getSegmentHeaderBytes(f.segment.Start)]...)
	appendFrame := func(next *block, _ uint64) error {
		boundaries = append(boundaries, boundary{next.start, int64(len(forged))})
		forged = new(blockEncoder).appendBlock(forged, next, storedSource{}, CodecZstd)
		return nil
	}
	require.NoError(t, other.chain.readBlocks(t.Context(), f.segment.Start, f.segment.End, appendFrame))
	boundaries = append(boundaries, boundary{f.segment.End, int64(len(forged))})
	forged = append(forged, encodeFooter(boundaries, f.segment.Root)...)
	require.ErrorContains(t, f.chain.VerifySegment(bytes.NewReader(forged), plan.Segment), "do not match its digest")
}

func TestOnlyTheFirstPlanOfARevisionNumberTakesEffect(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	competing := f.planRevision([]Redaction{{Start: f.segment.Start + 3, End: f.segment.Start + 4}})
	f.commitRevision(f.listRedactions())
	for range 2 { // The first plan is pending, and then complete.
		f.chain.CommitRevision(competing)
		flushChain(t, f.chain)
		f.requireModel()
		f.completeRevisions()
		f.requireModel()
		require.NotEqual(t, competing.Segment, f.getSegment())
	}
}

func TestRevisionIsNotPendingBeforeItsFlush(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	f.chain.CommitRevision(f.planRevision(f.listRedactions()))
	require.Empty(t, f.chain.ListPendingRevisions())
	f.reopenChain(f.fs)
	f.requireModel()
}

func TestPlanRevisionRejectsInvalidRedactions(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	start, end := f.segment.Start, f.segment.End
	for name, redactions := range map[string][]Redaction{
		"before the segment": {{Start: start - 1, End: start + 1}},
		"after the segment":  {{Start: end, End: end + 1}},
		"empty":              {{Start: start, End: start}},
		"overlapping":        {{Start: start, End: start + 2}, {Start: start + 1, End: start + 3}},
		"copy of a range":    {{Start: start, End: start + 2, Copy: []byte{1}}},
		"too large":          {{Start: start, End: start + 1, Copy: make([]byte, MaxPlanBytes)}},
	} {
		_, err := f.chain.PlanRevision(t.Context(), revisedNumber, redactions, io.Discard)
		require.ErrorContains(t, err, "redaction", name)
	}
	_, err := f.chain.PlanRevision(t.Context(), f.mark.sealedCount, nil, io.Discard)
	require.ErrorIs(t, err, ErrOutOfRange)
}

func TestRevisionDropsUnreferencedBytesOfSources(t *testing.T) {
	options := revisionOptions
	options.Locate = func(entry []byte) (start, end int) { return 0, len(entry) }
	fs := vfs.NewMem()
	target, retried := openChain(t, fs, nil, options), []byte("retried request")
	entry := bytes.Repeat([]byte("entry;"), 300)
	data := append(bytes.Clone(retried), entry...)
	compressed := CodecZstd.AppendCompressed(nil, data)
	target.SetSources([]Source{{Data: data, Compressed: compressed}})
	target.SkipSourceBytes(len(retried), true)
	target.Append(entry)
	flushChain(t, target)
	require.True(t, bytes.Contains(readFile(t, fs, getSegmentPath(fs, testDirectory, 0)), compressed))

	plan, err := target.PlanRevision(t.Context(), 0, nil, io.Discard)
	require.NoError(t, err)
	target.CommitRevision(plan)
	require.NoError(t, target.CompleteRevision(t.Context(), plan.Segment, io.Discard))
	header, err := checkFrame((&blockSalvager{open: GetLocalCopy(fs, testDirectory, 0), end: MaxSize}).peekFrame())
	require.NoError(t, err)
	require.False(t, header.hasSource)
	stored, err := target.Get(t.Context(), 0)
	require.NoError(t, err)
	require.Equal(t, entry, stored)
}

func TestRevisionSurvivesACrashAtEachFileOperation(t *testing.T) {
	memory := vfs.NewCrashableMem()
	var images []*vfs.MemFS
	isRecording, random := false, rand.New(rand.NewPCG(1, 1))
	recordImages := func() {
		for _, percent := range []int{0, 50, 100} {
			images = append(images, memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}))
		}
	}
	f := newRevisionFixture(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isRecording && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			recordImages()
		}
		return nil
	})), revisionOptions)
	for _, redactions := range [][]Redaction{f.listRedactions(), {{Start: f.segment.Start, End: f.segment.Start + 3}}} {
		f.commitRevision(redactions)
		pendingMark, pending := f.mark, f.chain.ListPendingRevisions()[0]
		images, isRecording = nil, true
		f.completeRevisions()
		isRecording = false
		recordImages()
		require.Greater(t, len(images), 20)
		for number, image := range images {
			recovered := *f
			if number < len(images)-3 { // Only the last images can follow the storing of the later mark.
				recovered.mark = pendingMark
			}
			recovered.reopenChain(image)
			require.NoError(t, recovered.chain.RebuildCatalog(t.Context(), nil))
			recovered.requireModel()
			recovered.completeRevisions()
			require.Equal(t, pending, recovered.getSegment())
			recovered.requireErased(testDirectory)
		}
	}
}

func TestReadsDuringARevisionNeverReturnTheOriginalAfterItsCommit(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	ctx, cancel := context.WithCancel(t.Context())
	var redactedEnd atomic.Uint64
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for ctx.Err() == nil {
				end, index := redactedEnd.Load(), f.segment.Start+rand.Uint64N(12)
				_, getErr := f.chain.Get(t.Context(), index)
				readErr := f.chain.Read(t.Context(), index, index+2, func(uint64, []byte) error { return nil })
				for _, err := range []error{getErr, readErr} {
					if index < end || err != nil {
						assert.ErrorIs(t, err, ErrRedacted)
					}
				}
			}
		})
	}
	defer readers.Wait()
	defer cancel()
	for index := f.segment.Start; index < f.segment.Start+12; index++ {
		f.commitRevision([]Redaction{{Start: index, End: index + 1}})
		redactedEnd.Store(index + 1)
		f.completeRevisions()
	}
}

func TestRepairRedactsAnOriginalWhileTheRevisionIsPending(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	f.commitRevision(f.listRedactions())
	require.NoError(t, f.fs.Remove(f.getPath()))
	require.NoError(t, f.chain.RepairSegment(t.Context(), revisedNumber, GetBytesCopy(f.original)))
	f.requireErased(testDirectory)
	f.requireModel()
}

func TestRepairRefusesTheOriginalOfACompleteRevision(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	f.commitRevision(f.listRedactions())
	f.completeRevisions()
	revised, original := f.readSegmentFile(), GetBytesCopy(f.original)
	for percent := 15; percent < 90; percent += 5 {
		f.replaceFile(f.getPath(), corruptByte(revised, percent))
		require.ErrorIs(t, f.chain.RepairSegment(t.Context(), revisedNumber, original), ErrDamaged)
		isReplaced, err := f.chain.RepairPartly(t.Context(), revisedNumber, original)
		require.NoError(t, err)
		require.False(t, isReplaced)
		f.requireErased(testDirectory)
		// A node sends its discarded copies as one concatenation.
		require.NoError(t, f.chain.RepairSegment(t.Context(), revisedNumber, original,
			GetBytesCopy(append(bytes.Clone(f.original), revised...))))
		require.Equal(t, revised, f.readSegmentFile())
	}

	f.replaceFile(f.getPath(), f.original) // An operator has put back an old file.
	f.reopenChain(f.fs)
	_, err := f.chain.Get(t.Context(), f.segment.Start)
	require.ErrorIs(t, err, ErrDamaged)
	require.ErrorIs(t, f.chain.CheckSegment(t.Context(), revisedNumber, io.Discard), ErrDamaged)
	require.NoError(t, f.chain.RepairSegment(t.Context(), revisedNumber, GetBytesCopy(revised)))
	f.requireModel()
}

func TestRepairOfALaggingChainTakesALaterRevisionAndKeepsIt(t *testing.T) {
	f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	lagging := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
	f.commitRevision(f.listRedactions())
	f.completeRevisions()
	revised := f.readSegmentFile()
	lagging.replaceFile(lagging.getPath(), corruptByte(f.original, 50))
	require.NoError(t, lagging.chain.RepairSegment(t.Context(), revisedNumber, GetBytesCopy(revised)))
	require.Equal(t, revised, lagging.readSegmentFile())

	lagging.replaceFile(lagging.getPath(), corruptByte(revised, 50))
	require.ErrorIs(t, lagging.chain.RepairSegment(t.Context(), revisedNumber, GetBytesCopy(f.original)), ErrDamaged)
}

func TestCatalogRepairKeepsTheRevision(t *testing.T) {
	for _, lostNames := range []string{
		"catalog", "revisions", "catalog revisions", "catalog 0000000001.segment", "catalog revisions 0000000001.segment",
	} {
		t.Run(lostNames, func(t *testing.T) {
			f := newRevisionFixture(t, vfs.NewMem(), revisionOptions)
			f.commitRevision(f.listRedactions())
			f.completeRevisions()
			expected, offered := f.getSegment(), f.segment
			for name := range strings.FieldsSeq(lostNames) {
				require.NoError(t, f.fs.Remove(f.fs.PathJoin(testDirectory, name)))
			}
			if len(strings.Fields(lostNames)) == 3 { // Only another node knows the revision.
				offered = expected
			}
			f.reopenChain(f.fs)
			_, err := f.chain.GetSegment(revisedNumber)
			require.ErrorIs(t, err, ErrDamaged)
			require.NoError(t, f.chain.RebuildCatalog(t.Context(), func(uint64) (Segment, error) { return offered, nil }))
			require.Equal(t, expected, f.getSegment())
		})
	}
}

func TestCopyRefusesTheOriginalFromEverySource(t *testing.T) {
	f, outdated := newRevisionFixture(t, vfs.NewMem(), revisionOptions), "outdated"
	_, err := vfs.Clone(f.fs, f.fs, testDirectory, outdated)
	require.NoError(t, err)
	f.commitRevision(f.listRedactions())
	f.completeRevisions()
	segments := make([]Segment, f.mark.sealedCount)
	for number := range segments {
		segments[number], err = f.chain.GetSegment(uint64(number))
		require.NoError(t, err)
	}
	ctx, segment := t.Context(), f.getSegment()
	copied, err := BeginCopy(f.fs, "copy", f.mark, segments, appendTestSalt)
	require.NoError(t, err)
	record, err := Files{FS: f.fs, Directory: "copy"}.ReadRecord(revisedNumber)
	require.NoError(t, err)
	require.Equal(t, segment, record)

	damagedRevision := corruptByte(f.readSegmentFile(), 50)
	for _, offered := range [][]byte{f.original, corruptByte(f.original, 50), append(damagedRevision, f.original...)} {
		copies := []OpenCopyFunc{GetBytesCopy(offered)}
		require.ErrorIs(t, copied.WriteSegment(segment, copies), ErrDamaged)
		require.False(t, copied.LinkSegment(ctx, segment, outdated, nil, false))
		require.False(t, copied.WriteDamagedSegment(ctx, segment, copies[0]))
		_, err = copied.WriteLeastDamagedSegment(ctx, segment, nil, copies)
		require.Error(t, err)
		digest, err := copied.WriteRemainder(ctx, segment, copies)
		require.NoError(t, err)
		require.Empty(t, digest)
		f.requireErased("copy")
	}
	_, err = copied.WriteLeastDamagedSegment(ctx, segment, nil,
		[]OpenCopyFunc{GetBytesCopy(f.original), GetBytesCopy(damagedRevision)})
	require.NoError(t, err)
	require.NotEmpty(t, findReadableBlocks(ctx, f.fs, "copy", segment))
	f.requireErased("copy")
}

func FuzzDecodeRevisedBlock(f *testing.F) {
	seed := &block{start: 4, data: []byte("firstsecond"), ends: []int{5, 11}, revision: Revision{Number: 1}}
	seed.redactEntries([]Redaction{{Start: 5, End: 6, Copy: []byte("copy")}}, new(treeHasher))
	for _, codec := range []Codec{codecNone, CodecZstd, CodecSplitZstd} {
		f.Add(new(blockEncoder).appendBlock(nil, seed, storedSource{}, codec)[8:])
	}
	f.Fuzz(func(_ *testing.T, contents []byte) {
		frame := append(byteOrder.AppendUint32(make([]byte, 4), uint32(8+len(contents))), contents...)
		byteOrder.PutUint32(frame, computeChecksum(frame[4:]))
		if decoded := new(block); decoded.decode(frame) == nil {
			newRevisionHasher().addBlock(decoded, new(treeHasher))
			decoded.hashLeaves(decoded.start, decoded.getEnd(), new(treeHasher))
		}
	})
}
