package join

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// The tail of a complete history is what its archived segments lack: the catalog, the active segment and the mark. Its
// object is the version byte, and a map from the name of each file to its contents.
const tailVersion = 1

func formatTailName(size uint64, root chain.Hash) string {
	return fmt.Sprintf("%020d-%x.tail", size, root[:16])
}

// archiveCheckInterval separates the calls of repairArchivedCopy, unless the tail is missing.
const archiveCheckInterval = time.Hour

// isArchiveCheckDue takes the time of the last successful repairArchivedCopy.
func (h *History) isArchiveCheckDue(ctx context.Context, local *chain.Chain, checkTime time.Time) bool {
	name := formatTailName(local.GetSize(), local.GetRoot())
	return h.options.Archive != nil && (time.Since(checkTime) >= archiveCheckInterval ||
		errors.Is(h.options.Archive.FindObject(ctx, name), chain.ErrNotArchived))
}

// repairArchivedCopy replaces a missing or corrupt tail, and reports the missing segments of one pass to runRepairs.
func (h *History) repairArchivedCopy(ctx context.Context, local *chain.Chain) error {
	numbers := h.archiveCursor.SelectNumbers(local.GetDurableSegmentCount())
	for _, number := range local.ListUnconfirmedSegments(ctx, numbers) {
		if err := local.CheckSegmentExists(ctx, number); errors.Is(err, chain.ErrDamaged) {
			h.damaged.LoadOrStore(number, err)
		} else if err != nil {
			return err
		}
	}
	return h.archiveTail(ctx, local)
}

// archiveTail stores the tail of local, which is complete and has no local sealed segment, unless the archive has it.
func (h *History) archiveTail(ctx context.Context, local *chain.Chain) error {
	name := formatTailName(local.GetSize(), local.GetRoot())
	if _, err := h.options.Archive.ReadObject(ctx, name); !errors.Is(err, chain.ErrDamaged) {
		return err
	}
	if err := local.CheckSegment(ctx, local.GetDurableSegmentCount(), io.Discard); err != nil {
		return err
	}
	fileNames, err := h.options.FS.List(h.options.Directory)
	files := map[string][]byte{}
	for _, fileName := range fileNames {
		if err == nil && !strings.HasSuffix(fileName, durable.TemporarySuffix) {
			files[fileName], err = h.readFile(fileName)
		}
	}
	if err != nil {
		return err
	}
	return h.options.Archive.WriteObject(ctx, name, codec.AppendMap([]byte{tailVersion}, files, codec.AppendBytes))
}

// DownloadTail fills a directory without a mark from the archive. It does so once for each size, because the result
// may turn out to be unusable.
func (h *History) DownloadTail(ctx context.Context, size uint64, root chain.Hash) error {
	if _, err := h.readMark(); !errors.Is(err, os.ErrNotExist) || h.options.Archive == nil || h.downloadedSize == size {
		return nil
	}
	data, err := h.options.Archive.ReadObject(ctx, formatTailName(size, root))
	if err != nil {
		return err
	}
	reader := codec.NewReader(data)
	reader.ReadVersion("history tail", tailVersion)
	files := codec.ReadMap(reader, (*codec.Reader).ReadBytes)
	if err := reader.Finish(); err != nil {
		return err
	}
	if err := errors.Join(h.discardChain(), durable.CreateDirectory(h.options.FS, h.options.Directory)); err != nil {
		return err
	}
	for _, isMark := range []bool{false, true} { // A mark shows that the other files are complete.
		for name, contents := range files {
			if err == nil && isMark == (name == markFileName || name == checkedMarkFileName) {
				err = durable.WriteBytes(h.options.FS, h.getPath(name), contents)
			}
		}
	}
	if err == nil {
		h.downloadedSize = size
	}
	return err
}

// Update makes the directory an intact copy of the tree with the given size and root. Unlike Backfill, it returns
// then, or as soon as no source answers.
func (h *History) Update(ctx context.Context, size uint64, root chain.Hash) error {
	update := func() error {
		local, err := h.openForTree(ctx, size, root)
		if err != nil {
			return err
		}
		defer local.Close()
		defer h.local.Store(nil)
		repairSegment := func(number uint64, _ error) error { return h.repairSegment(ctx, local, number, size, root) }
		if err := checkLocalSegments(ctx, local, repairSegment); err != nil {
			return err
		}
		if err := h.fetchMissingEntries(ctx, local, size, root, false); err != nil {
			return err
		}
		return errors.Join(h.flushChain(local), h.removeDiscardedChain(ctx, local))
	}
	err := update()
	if errors.Is(err, errUnusableMark) && h.discardChain() == nil {
		return update()
	}
	return err
}

// CheckCopy reads the stored entries, which need not be all of the tree, and returns the index after them.
func (h *History) CheckCopy(ctx context.Context) (end uint64, _ error) {
	if _, err := h.readMark(); err != nil {
		return 0, err
	}
	local, err := h.openChain()
	if err != nil {
		return 0, err
	}
	defer local.Close()
	return local.GetSize(), checkLocalSegments(ctx, local, func(_ uint64, cause error) error { return cause })
}

// checkLocalSegments calls handleDamage for each segment that is corrupt, or neither on the disk nor in the archive.
func checkLocalSegments(ctx context.Context, local *chain.Chain, handleDamage func(uint64, error) error) error {
	sizes, err := local.ListLocalSegments()
	activeNumber := local.GetDurableSegmentCount()
	unconfirmed := local.ListUnconfirmedSegments(ctx, local.ListSealedNumbers())
	for number := uint64(0); number <= activeNumber && err == nil; number++ {
		if _, isLocal := sizes[number]; isLocal || number == activeNumber {
			err = local.CheckSegment(ctx, number, io.Discard)
		} else if _, isUnconfirmed := slices.BinarySearch(unconfirmed, number); isUnconfirmed {
			err = local.CheckSegmentExists(ctx, number)
		}
		if errors.Is(err, chain.ErrDamaged) {
			err = handleDamage(number, err)
		}
	}
	return err
}
