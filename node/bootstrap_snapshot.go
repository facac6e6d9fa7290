package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
)

// bootstrapFromSnapshot asks no peer if isRepetition, since all have confirmed the interrupted call and may run by now.
func (s *settings) bootstrapFromSnapshot(ctx context.Context, options BootstrapOptions, isRepetition bool) (err error) {
	workDirectory := filepath.Join(s.Config.DataDirectory, "join"+durable.TemporarySuffix)
	if err := errors.Join(s.FS.RemoveAll(workDirectory), durable.CreateDirectory(s.FS, workDirectory)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.FS.RemoveAll(workDirectory)) }()
	stagingDirectory := filepath.Join(workDirectory, "ledger")
	isFirstNode := s.Config.Name == slices.Min(slices.Collect(maps.Keys(s.Config.GetPeerAddresses())))
	if isFirstNode {
		if err := s.createStorageFromSnapshot(ctx, stagingDirectory); err != nil {
			return err
		}
	}
	if !isRepetition {
		if err := s.checkCompanyIsNew(ctx, options); err != nil {
			return err
		}
	}
	createLog := func() error {
		start := companylog.GetGenerationStart(1)
		return companylog.BootstrapAt(s.FS, s.GetLogDirectory(), s.Config.Name, s.ListFounders(), start)
	}
	if !isFirstNode {
		return createLog()
	}
	if _, err := s.FS.Stat(s.GetStorageDirectory()); err == nil {
		return fmt.Errorf("%s must not exist; move it aside, and repeat the command", s.GetStorageDirectory())
	}
	return s.RunSetup(1, func() error {
		if err := durable.Rename(s.FS, stagingDirectory, s.GetStorageDirectory()); err != nil {
			return err
		}
		return createLog()
	})
}

// createStorageFromSnapshot creates a storage in directory, and a temporary file beside that.
func (s *settings) createStorageFromSnapshot(ctx context.Context, directory string) error {
	file, err := s.FS.OpenReadWrite(directory+".snapshot", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	snapshot, err := s.fetchSnapshot(ctx, file)
	if err != nil {
		return fmt.Errorf("fetch a snapshot, which needs \"nerova governance add-company\" to be enacted: %w", err)
	}
	if config := snapshot.State.Position.Config; config.FindMember(s.Config.Company) >= 0 {
		return fmt.Errorf("%s votes in epoch %d, so it is not new; %s", s.Config.Company, config.Epoch, restoreAdvice)
	}
	if err := s.checkNeverRemoved(snapshot.RemovedCompanies); err != nil {
		return err
	}
	// The rollback check stops a participant whose first batch follows the snapshot.
	if snapshot.State.Position.LastBatchNumbers.GetNumbers(s.Config.Company).CountBatches() > 0 {
		return fmt.Errorf("%s has written to the shared chain, so it is not new; %s", s.Config.Company, restoreAdvice)
	}
	if err := s.checkPeersAreAMajority(snapshot.State.Position.Config); err != nil {
		return err
	}
	created, err := replica.Open(s.GetReplicaOptions(directory, s.GetStorageOptions()))
	if err != nil {
		return err
	}
	err = created.LoadJoinSnapshot(snapshot, companylog.GetGenerationStart(1).Index)
	return errors.Join(err, created.Close())
}

func (s *settings) fetchSnapshot(ctx context.Context, file join.File) (*replica.JoinSnapshot, error) {
	downloader, err := s.newDownloader()
	if err != nil {
		return nil, err
	}
	return downloader.FetchSnapshot(ctx, file)
}

func (s *settings) newDownloader() (*join.Downloader, error) {
	contacts, err := s.ReadContacts()
	if err != nil {
		return nil, err
	}
	downloader := &join.Downloader{
		Company: s.Config.Company, Genesis: s.Genesis, Known: cmp.Or(contacts, s.Genesis), Logger: s.Logger,
	}
	downloader.Sources, err = s.NewDialOnlySources(downloader.Known)
	return downloader, err
}
