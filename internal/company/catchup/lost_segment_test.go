package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/storagetest"
)

const secondSegmentPath = currentPath + "private/0000000001.segment"

func readWholeFile(t *testing.T, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	require.NoError(t, err)
	defer file.Close()
	data, err := io.ReadAll(file)
	require.NoError(t, err)
	return data
}

func countReadableEntries(t *testing.T, fixture *storagetest.Fixture) (entryCount int) {
	source := fixture.Storage.Private
	for index := range source.GetSize() {
		err := source.Read(t.Context(), index, index+1, func(_ uint64, entry []byte) error {
			require.Equal(t, storagetest.MakeEntry(storage.PrivateChain, int(index)), string(entry))
			entryCount++
			return nil
		})
		if err != nil {
			require.ErrorIs(t, err, storage.ErrDamaged)
		}
	}
	return entryCount
}

func TestCopyKeepsWhatRemainsOfASegmentThatEveryNodeHasLost(t *testing.T) {
	const sectorBytes = 512
	for name, damage := range map[string]func(data []byte) []byte{
		"header": func(data []byte) []byte { return slices.Concat(make([]byte, sectorBytes), data[sectorBytes:]) },
		"index":  func(data []byte) []byte { return data[:len(data)-sectorBytes] },
		"file":   func([]byte) []byte { return nil },
	} {
		for _, isBackup := range []bool{false, true} {
			company := newCompany(t, map[string]int{"source": 500, "returning": 500})
			source := company["source"]
			damaged := damage(readWholeFile(t, source.FS, secondSegmentPath))
			require.NoError(t, source.FS.Remove(secondSegmentPath))
			if damaged != nil {
				require.NoError(t, durable.WriteBytes(source.FS, secondSegmentPath, damaged))
			}
			source.Reopen()
			copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
			client := company.newClient(t, copied)
			progress, err := client.Fetch(t.Context(), Target{
				Sources: []string{"source"}, AcceptsDamagedSegments: true, MustKeepAllIntactBlocks: isBackup,
			})
			require.NoError(t, err, name)
			installCopy(t, copied)
			require.Equal(t, countReadableEntries(t, source.Fixture), countReadableEntries(t, copied), name)
			if damaged == nil {
				require.Equal(t, 1, progress.LostSegmentCount)
			} else {
				require.Len(t, progress.DamagedSegmentDigests, 1, name)
				require.Equal(t, damaged, readWholeFile(t, copied.FS, secondSegmentPath), name)
			}
			require.NoError(t,
				client.repairSegment(t.Context(), copied.Storage, segmentID{storage.PrivateChain, 1}, []string{"returning"}))
			copied.RequireWrites(500)
		}
	}
}

// unreachableArchive is in an outage.
type unreachableArchive struct{ chain.Archive }

func (unreachableArchive) FindSegment(context.Context, chain.Segment) error {
	return chain.ErrArchiveUnavailable
}

func (unreachableArchive) OpenSegment(context.Context, chain.Segment) (chain.SegmentFile, error) {
	return nil, chain.ErrArchiveUnavailable
}

func (unreachableArchive) OpenCopy(context.Context, chain.Segment) (io.ReadCloser, error) {
	return nil, chain.ErrArchiveUnavailable
}

func TestCopyOmitsNoSegmentThatItsSourceOnlyCannotReach(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500})
	source := company["source"]
	source.Options.Archives[storage.PrivateChain] = unreachableArchive{}
	require.NoError(t, source.FS.Remove(secondSegmentPath))
	source.Reopen()
	copied := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	_, err := company.newClient(t, copied).Fetch(t.Context(),
		Target{Sources: []string{"source"}, AcceptsDamagedSegments: true})
	require.ErrorContains(t, err, "segment 1 of the private chain")
}

// listedArchive is a directoryArchive that knows which files it lacks.
type listedArchive struct{ directoryArchive }

func (a listedArchive) FindSegment(ctx context.Context, segment chain.Segment) error {
	file, err := a.OpenSegment(ctx, segment)
	if err != nil {
		return err
	}
	return file.Close()
}

func (a listedArchive) OpenSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	file, err := a.directoryArchive.OpenSegment(ctx, segment)
	if err != nil {
		return nil, errors.Join(chain.ErrNotArchived, err)
	}
	return file, nil
}

func TestBackupKeepsOrCountsASegmentThatTheArchiveHasLost(t *testing.T) {
	const firstName, secondName = "private/0000000000.segment", "private/0000000001.segment"
	for _, fault := range []string{"none", "missing", "corrupt", "outage"} {
		company := newCompany(t, map[string]int{"source": 500})
		source, previous := company["source"], storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		previous.WriteAndFlush(400)
		require.NoError(t, source.FS.MkdirAll("archive/private", 0o700))
		for _, name := range []string{firstName, secondName} {
			require.NoError(t, source.FS.Rename(currentPath+name, "archive/"+name))
		}
		var archive chain.Archive = listedArchive{directoryArchive{fs: source.FS}}
		switch fault {
		case "missing":
			require.NoError(t, source.FS.Remove("archive/"+firstName))
		case "corrupt":
			source.FlipBit("../archive/" + firstName)
		case "outage":
			archive = unreachableArchive{}
		}
		source.Options.Archives[storage.PrivateChain] = archive
		source.Reopen()
		fetchBackup := func(backup *storagetest.Fixture) (lostCount int, localSizes map[uint64]int64) {
			backup.Options.Archives[storage.PrivateChain] = archive
			progress, err := company.newClient(t, backup).Fetch(t.Context(), Target{
				Sources: []string{"source"}, MustVerifyLocal: true, MustCheckArchive: true,
				AcceptsDamagedSegments: true, MustKeepAllIntactBlocks: true,
			})
			require.NoError(t, err, fault)
			installCopy(t, backup)
			localSizes, err = backup.Storage.Private.ListLocalSegments()
			require.NoError(t, err)
			return progress.LostSegmentCount, localSizes
		}

		lostCount, localSizes := fetchBackup(previous)
		require.Zero(t, lostCount, fault)
		require.Equal(t, fault != "none", localSizes[0] > 0, fault)
		require.Equal(t, fault == "outage", localSizes[1] > 0, fault)
		previous.RequireWrites(500)
		lostCount, _ = fetchBackup(storagetest.New(t, vfs.NewMem(), storagetest.GetOptions()))
		require.Equal(t, fault == "missing", lostCount == 1, fault)
	}
}

func TestBackupIsNotReplacedByOneThatLacksItsEntries(t *testing.T) {
	for name, damage := range map[string]func(data []byte) []byte{
		"first block": func(data []byte) []byte { return slices.Concat(data[:400], make([]byte, 8), data[408:]) },
		"index":       func(data []byte) []byte { return data[:len(data)-512] },
		"file":        func([]byte) []byte { return nil },
	} {
		company := newCompany(t, map[string]int{"source": 500})
		source := company["source"]
		segment, err := source.Storage.Private.GetSegment(1)
		require.NoError(t, err)
		damaged := damage(readWholeFile(t, source.FS, secondSegmentPath))
		require.NoError(t, durable.WriteBytes(source.FS, secondSegmentPath, damaged))
		source.Reopen()
		target := Target{
			Sources: []string{"source"}, MustVerifyLocal: true, AcceptsDamagedSegments: true, MustKeepAllIntactBlocks: true,
		}
		// The backup has the first entry of the segment only in its manifest.
		backup := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		backup.WriteAndFlush(int(segment.Start) + 1)
		_, err = company.newClient(t, backup).Fetch(t.Context(), target)
		require.ErrorContains(t, err, fmt.Sprintf("the last copy of private entry %d,", segment.Start), name)

		// An earlier backup has nothing to lose, and neither has its successor.
		backup = storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		backup.WriteAndFlush(int(segment.Start))
		for range 2 {
			_, err = company.newClient(t, backup).Fetch(t.Context(), target)
			require.NoError(t, err, name)
			installCopy(t, backup)
		}
	}
}

// brokenReadArchive fails each read by range, as one does in a corrupt chunk of an encrypted object.
type brokenReadArchive struct{ listedArchive }

type brokenReadFile struct{ chain.SegmentFile }

func (a brokenReadArchive) OpenSegment(ctx context.Context, segment chain.Segment) (chain.SegmentFile, error) {
	file, err := a.directoryArchive.OpenSegment(ctx, segment)
	return brokenReadFile{file}, err
}

func (brokenReadFile) ReadAt(context.Context, []byte, int64) error { return storage.ErrDamaged }

func TestBackupKeepsWhatRemainsOfACorruptArchivedSegment(t *testing.T) {
	const name = "private/0000000000.segment"
	company := newCompany(t, map[string]int{"source": 500})
	source, backup := company["source"], storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	backup.WriteAndFlush(1)
	require.NoError(t, source.FS.MkdirAll("archive/private", 0o700))
	damaged := readWholeFile(t, source.FS, currentPath+name)
	damaged[0] ^= 1
	damaged[len(damaged)/2] ^= 1
	require.NoError(t, durable.WriteBytes(source.FS, "archive/"+name, damaged))
	require.NoError(t, source.FS.Remove(currentPath+name))
	archive := brokenReadArchive{listedArchive{directoryArchive{fs: source.FS}}}
	source.Options.Archives[storage.PrivateChain], backup.Options.Archives[storage.PrivateChain] = archive, archive
	source.Reopen()
	backup.Reopen()
	progress, err := company.newClient(t, backup).Fetch(t.Context(), Target{
		Sources: []string{"source"}, MustVerifyLocal: true, MustCheckArchive: true,
		AcceptsDamagedSegments: true, MustKeepAllIntactBlocks: true,
	})
	require.NoError(t, err)
	require.Len(t, progress.DamagedSegmentDigests, 1)
	installCopy(t, backup)
	require.Equal(t, damaged, readWholeFile(t, backup.FS, currentPath+name))
}

func TestBackupInAnArchiveOutageDropsNoEntryOfThePreviousOne(t *testing.T) {
	company := newCompany(t, map[string]int{"source": 500, "other": 500})
	source := company["source"]
	segment, err := source.Storage.Private.GetSegment(1)
	require.NoError(t, err)
	source.Options.Archives[storage.PrivateChain] = unreachableArchive{}
	for _, name := range []string{"private/0000000000.segment", "private/0000000001.segment"} {
		require.NoError(t, source.FS.Remove(currentPath+name))
	}
	source.Reopen()
	fetchBackup := func(backup *storagetest.Fixture, sources ...string) error {
		backup.Options.Archives[storage.PrivateChain] = unreachableArchive{}
		progress, err := company.newClient(t, backup).Fetch(t.Context(), Target{
			Sources: sources, HedgeDelay: time.Hour, MustVerifyLocal: true, MustCheckArchive: true,
			AcceptsDamagedSegments: true, MustKeepAllIntactBlocks: true,
		})
		require.Zero(t, progress.LostSegmentCount)
		return err
	}

	// The previous backup has the first entry only in its manifest, or has most of the segment in its active file.
	for _, entryCount := range []uint64{segment.Start + 1, segment.End - 1} {
		backup := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
		backup.WriteAndFlush(int(entryCount))
		err := fetchBackup(backup, "source")
		require.ErrorIs(t, err, chain.ErrArchiveUnavailable)
		require.ErrorContains(t, err, fmt.Sprintf("the last copy of private entry %d,", segment.Start))

		require.NoError(t, fetchBackup(backup, "source", "other"))
		installCopy(t, backup)
		backup.RequireWrites(500)
	}

	// A backup without an entry of the segment is replaced, and so is its successor.
	backup := storagetest.New(t, vfs.NewMem(), storagetest.GetOptions())
	backup.WriteAndFlush(int(segment.Start))
	for range 2 {
		require.NoError(t, fetchBackup(backup, "source"))
		installCopy(t, backup)
	}
}
