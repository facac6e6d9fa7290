package backup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// updateHistory copies the shared entries that copied, the ledger in directory, has skipped. The company may hold their
// last copy. It reports whether some are still missing, as they are until the nodes have fetched them.
func (s *settings) updateHistory(
	ctx context.Context, mesh *transport.Mesh, nodes []string, directory string, copied *replica.Replica,
) (isIncomplete bool) {
	size, root := assembly.GetSkippedTree(copied)
	if size == 0 {
		return false
	}
	err := join.NewHistory(join.HistoryOptions{
		FS: s.FS, Directory: filepath.Join(directory, assembly.HistoryDirectoryName), Archive: s.GetHistoryArchive(),
		Sources: join.Sources{
			ListCompanies: func() []string { return nodes },
			DialCompany: func(ctx context.Context, node string) (net.Conn, error) {
				return mesh.DialStream(ctx, node, join.Service)
			},
		},
		ListPeerCopies: func(context.Context, uint64) []chain.OpenCopyFunc { return nil },
		GetFirstIndex:  func() (uint64, bool) { return assembly.GetFirstSkippedIndex(copied) },
		CheckDiskSpace: func() error { return nil }, Logger: s.Logger,
	}).Update(ctx, size, root)
	if err != nil {
		s.Logger.Error("the backup lacks shared entries from before the company's snapshot", "error", err)
	}
	return err != nil
}

// copyHistory copies the skipped shared entries of a backup, or those beside a node's ledger, from source to target.
// An empty source is the archive. It reports whether restored needs more, and returns an error for damage in a backup.
func (s *settings) copyHistory(
	ctx context.Context, source, target string, restored *replica.Replica,
) (isIncomplete bool, _ error) {
	size, root := assembly.GetSkippedTree(restored)
	if size == 0 || source != "" && storage.IsDiscarded(s.FS, source) { // The runbook of a discarded ledger copies it.
		return false, nil
	}
	history := join.NewHistory(join.HistoryOptions{FS: s.FS, Directory: target, Archive: s.GetHistoryArchive()})
	var err error
	mustBeIntact := true
	if source == "" {
		source, err = "the archive's history", history.DownloadTail(ctx, size, root)
		mustBeIntact = !errors.Is(err, chain.ErrNotArchived)
	} else {
		defer lockBackupContents(source)()
		if _, err := s.FS.Stat(filepath.Join(source, backupFileName)); err != nil {
			source, mustBeIntact = filepath.Join(source, ".."), false
		}
		source = filepath.Join(source, assembly.HistoryDirectoryName)
		_, err = vfs.Clone(s.FS, s.FS, source, target, vfs.CloneSync)
	}
	var end uint64
	if err == nil {
		end, err = history.CheckCopy(ctx)
	}
	// An earlier release stored none, and a surviving ledger is usable whatever lies beside it.
	if err != nil && mustBeIntact && (errors.Is(err, storage.ErrDamaged) || !errors.Is(err, os.ErrNotExist)) {
		return true, fmt.Errorf("%s: %w", source, err)
	}
	if isIncomplete = err != nil || end < size; isIncomplete {
		s.Logger.Warn("the backup lacks shared entries from before the company's snapshot; the nodes must fetch them "+
			"from the archive or another company", "stored_size", end, "error", err)
	}
	return isIncomplete, nil
}

func (j *restoreJob) getStagedHistoryDirectory() string {
	return filepath.Join(filepath.Dir(j.stagingDirectory), assembly.HistoryDirectoryName)
}

// installHistory keeps a history that is in the data directory already.
func (j *restoreJob) installHistory() error {
	target := filepath.Join(j.Config.DataDirectory, assembly.HistoryDirectoryName)
	if _, err := j.FS.Stat(target); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := durable.Rename(j.FS, j.getStagedHistoryDirectory(), target); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
