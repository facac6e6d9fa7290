package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/backup/continuous"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/membership"
)

const restoreAdvice = `if it has lost every node, empty their data directories and run "nerova backup restore" on ` +
	"each, with --without-backup in place of --from if it has no backup (see docs/operate/backup.md)"

// ErrCompanyRunning means that Bootstrap created no log, because a peer has one
// that is in use. The node can be started, and then copies its peers.
var ErrCompanyRunning = membership.ErrCompanyRunning

// BootstrapOptions configure Bootstrap.
type BootstrapOptions struct {
	ConfigFile string
	// AssumeNew takes a peer that does not answer for a new one, so that the founders can be
	// bootstrapped one at a time. It is off because it can lose acknowledged writes if the company
	// has ever run. Set it only where the company's keys were just generated (journal/operations.md).
	AssumeNew bool
	// FromSnapshot starts the shared chain at a certified snapshot instead of the genesis. It must be the same on all
	// founding nodes. The one whose name sorts first fetches the snapshot, and the others copy from it when they start.
	FromSnapshot bool
	// OnWait, unless nil, is called with the reason for each peer that does not answer the first query.
	OnWait     func(peer string, reason error)
	Extensions Extensions
}

// Bootstrap makes a node a founding member of a new company log, whose members
// are the configured peers. It is called once for each founding node, and fails
// if the node has a log already.
//
// A founder's replica id is fixed, so a node that is bootstrapped again after it
// lost its disk would vote with an empty log. Bootstrap therefore waits, until
// ctx ends, for every peer to confirm that it has had no election. A peer does so
// while it runs, and while it is in Bootstrap itself.
func Bootstrap(ctx context.Context, options BootstrapOptions) error {
	s, err := loadSettings(options.ConfigFile, options.Extensions)
	if err != nil {
		return err
	}
	// Only a bootstrap from a snapshot marks generation 1.
	interruptedGeneration, _ := assembly.ReadGenerationFile(s.GetSetupMarkerFile())
	isRepetition := options.FromSnapshot && interruptedGeneration == 1
	if isRepetition {
		_, err = s.DiscardInterruptedSetup()
	} else {
		err = s.CheckSetupComplete()
	}
	if err != nil {
		return err
	}
	// During the survey this node tells its peers that it is new.
	if err := companylog.CheckNotBootstrapped(s.FS, s.GetLogDirectory()); err != nil {
		return err
	}
	if options.FromSnapshot {
		return s.bootstrapFromSnapshot(ctx, options, isRepetition)
	}
	if err := s.checkCompanyIsNew(ctx, options); err != nil {
		return err
	}
	if err := s.checkReplayStart(); err != nil {
		return err
	}
	if err := s.checkReplayIsFirst(ctx); err != nil {
		return err
	}
	return companylog.Bootstrap(s.FS, s.GetLogDirectory(), s.Config.Name, s.ListFounders())
}

// checkReplayStart returns an error if the company could not follow the shared chain from the genesis, or could be
// founded twice.
func (s *settings) checkReplayStart() error {
	contacts, err := s.ReadContacts()
	if err != nil {
		return err
	}
	if contacts != nil && !s.HasFounder(contacts, "") {
		return fmt.Errorf("no founder is a member in epoch %d, so none would supply the first shared entries; "+
			"bootstrap every node with --from-snapshot", contacts.Epoch)
	}
	return s.checkPeersAreAMajority(cmp.Or(contacts, s.Genesis))
}

// checkReplayIsFirst is checkNeverRemoved for a replay, if a member in the contacts file answers. It cannot require an
// answer, because rule version 1 has no snapshots. checkRollback then stops the node at the company's first lost batch.
func (s *settings) checkReplayIsFirst(ctx context.Context) error {
	downloader, err := s.newDownloader()
	if err != nil || downloader.Known.Epoch == 0 {
		return err
	}
	removedCompanies, err := downloader.FetchRemovedCompanies(ctx)
	if err != nil {
		s.Logger.Warn("no member has confirmed that the company was never removed", "error", err)
		return context.Cause(ctx)
	}
	return s.checkNeverRemoved(removedCompanies)
}

// checkNeverRemoved does not rely on the company's batches, because a company can commit private writes without any.
func (s *settings) checkNeverRemoved(removedCompanies []string) error {
	if slices.Contains(removedCompanies, s.Config.Company) {
		return fmt.Errorf("%s was a member before, so a bootstrap would reuse its batch numbers and request ids; %s",
			s.Config.Company, restoreAdvice)
	}
	return nil
}

// checkPeersAreAMajority returns an error unless the peers are most of the nodes that known lists for the company, or
// else of those with which it has joined. Two groups of founders then have a node in common, which refuses one of them.
func (s *settings) checkPeersAreAMajority(known *consortium.Config) error {
	var addresses []string
	source := fmt.Sprintf("epoch %d", known.Epoch)
	if own := known.GetAnyMember(s.Config.Company); own != nil {
		addresses = own.Addresses
	} else {
		source = filepath.Join(filepath.Dir(s.Config.GenesisFile), config.InitialAddressesFileName)
		data, err := os.ReadFile(source)
		if err == nil {
			err = json.Unmarshal(data, &addresses)
		}
		if err != nil && !errors.Is(err, os.ErrNotExist) { // An earlier release did not write the file.
			return fmt.Errorf("read %s: %w", source, err)
		}
	}
	if peerCount := len(s.Config.Peers); 2*peerCount <= len(addresses) {
		return fmt.Errorf("peers in %s lists %d nodes, but %s has %d addresses in %s; list all founding nodes, "+
			"because the others could found a second ledger",
			s.Config.File, peerCount, s.Config.Company, len(addresses), source)
	}
	return nil
}

// checkCompanyIsNew is checkPeersAreNew, and also refuses a company that has a backup in its archive. An unreachable
// archive prevents no bootstrap, because the backup of a new ledger never replaces an earlier one.
func (s *settings) checkCompanyIsNew(ctx context.Context, options BootstrapOptions) error {
	var hasBackup bool
	if s.Config.Archive.URL != "" {
		// The other founders can upload a backup as soon as the survey has ended.
		var err error
		if hasBackup, err = continuous.NewRepository(s.Archives, s.Secret).HasBaseBackup(ctx); err != nil {
			s.Logger.Warn("the archive has not confirmed that it holds no backup of the company", "error", err)
		}
	}
	if err := s.checkPeersAreNew(ctx, options); err != nil || !hasBackup {
		return err
	}
	return fmt.Errorf("archive.url holds a backup of %s, so the company is not new; if it has lost every node, run "+
		`"nerova backup restore --from-archive" (see docs/operate/backup.md)`, s.Config.Company)
}

// checkPeersAreNew returns nil once every peer is known to be new, or ErrCompanyRunning.
func (s *settings) checkPeersAreNew(ctx context.Context, options BootstrapOptions) error {
	credentials, err := s.Config.LoadCredentials(s.Logger)
	if err != nil {
		return err
	}
	meshOptions := s.GetTransportOptions(credentials)
	if !options.AssumeNew {
		if meshOptions.Listener, err = s.openListener(ctx, "company", s.Config.Listen.Company); err != nil {
			return err
		}
	}
	return membership.CheckPeersAreNew(ctx, membership.SurveyOptions{
		NodeName: s.Config.Name, Addresses: s.Config.GetPeerAddresses(), Mesh: meshOptions,
		FromSnapshot: options.FromSnapshot, AssumeNew: options.AssumeNew, OnWait: options.OnWait,
	})
}
