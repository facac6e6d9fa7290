package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/attest"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/proof/join"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

func (s *settings) newJoinSources(link *transport.Link, getConfig func() *consortium.Config) join.Sources {
	return join.Sources{
		ListCompanies: func() (names []string) {
			for _, member := range getConfig().Members {
				if member.Name != s.config.Company {
					names = append(names, member.Name)
				}
			}
			return names
		},
		DialCompany: func(ctx context.Context, company string) (net.Conn, error) {
			return link.DialStream(ctx, company, "", join.Service)
		},
	}
}

func (s *settings) bootstrapFromSnapshot(ctx context.Context, options BootstrapOptions) (err error) {
	workDirectory := filepath.Join(s.config.DataDirectory, "join"+durable.TemporarySuffix)
	if err := errors.Join(s.fs.RemoveAll(workDirectory), durable.CreateDirectory(s.fs, workDirectory)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, s.fs.RemoveAll(workDirectory)) }()
	stagingDirectory := filepath.Join(workDirectory, "ledger")
	isFirstNode := s.config.Name == slices.Min(slices.Collect(maps.Keys(s.config.GetPeerAddresses())))
	if isFirstNode {
		if err := s.createStorageFromSnapshot(ctx, stagingDirectory); err != nil {
			return err
		}
	}
	if err := s.checkPeersAreNew(ctx, options); err != nil {
		return err
	}
	if isFirstNode {
		if err := durable.Rename(s.fs, stagingDirectory, s.getStorageDirectory()); err != nil {
			return err
		}
	}
	start := companylog.GetGenerationStart(1)
	return companylog.BootstrapAt(s.fs, s.getLogDirectory(), s.config.Name, s.listFounders(), start)
}

// createStorageFromSnapshot creates a storage in directory, and a temporary file beside that.
func (s *settings) createStorageFromSnapshot(ctx context.Context, directory string) error {
	file, err := s.fs.OpenReadWrite(directory+".snapshot", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	snapshot, err := s.fetchSnapshot(ctx, file)
	if err != nil {
		return fmt.Errorf("fetch a snapshot, which needs \"nerova governance add-company\" to be enacted: %w", err)
	}
	if config := snapshot.State.Position.Config; config.FindMember(s.config.Company) >= 0 {
		return fmt.Errorf("%s votes in epoch %d, so it is not new; restore it from a backup", s.config.Company,
			config.Epoch)
	}
	created, err := replica.Open(s.getReplicaOptions(directory, s.getStorageOptions()))
	if err != nil {
		return err
	}
	err = created.LoadJoinSnapshot(snapshot, companylog.GetGenerationStart(1).Index)
	return errors.Join(err, created.Close())
}

func (s *settings) fetchSnapshot(ctx context.Context, file join.File) (*replica.JoinSnapshot, error) {
	credentials, err := s.config.LoadCredentials(s.logger)
	if err != nil {
		return nil, err
	}
	contacts, err := s.readContacts()
	if err != nil {
		return nil, err
	}
	known, link := cmp.Or(contacts, s.genesis), transport.NewLink(s.getTransportOptions(credentials))
	link.SetMembers(known.Members)
	downloader := join.Downloader{
		Sources: s.newJoinSources(link, func() *consortium.Config { return known }),
		Genesis: s.genesis, Known: known, Logger: s.logger,
	}
	return downloader.FetchSnapshot(ctx, file)
}

// newHistory returns the source of the shared entries before the snapshot that the company may have started from.
func (n *node) newHistory() *join.History {
	options := join.HistoryOptions{
		FS:             n.fs,
		Directory:      filepath.Join(n.config.DataDirectory, "history"),
		Logger:         n.logger,
		Sources:        n.newJoinSources(n.link, func() *consortium.Config { return n.service.GetProgress().Keyring.Config }),
		CheckDiskSpace: n.checkDiskSpace,
	}
	if shared := n.archives[storage.SharedChain]; shared != nil {
		options.Archive = shared.NewSibling("history")
	}
	return join.NewHistory(options)
}

func (n *node) serveJoiningCompanies(source *replica.Replica, files *attest.SnapshotFiles) {
	n.mesh.HandleStream(joinedService, func(_ string, stream net.Conn) {
		_ = writeFoundedAnswer(stream, answerFounded) // The peer repeats its query after a failure.
	})
	server := &join.Server{Replica: source, Files: files}
	n.link.HandleStream(join.Service,
		func(company string, stream net.Conn) { server.ServeStream(n.ctx, company, stream) })
}

// backfillHistory runs until the node stops. A node with an empty disk learns of the snapshot from its peers' state.
func (n *node) backfillHistory() error {
	for timing.Sleep(n.ctx, epochCheckInterval) {
		var size uint64
		var root chain.Hash
		err := n.replica.UseStorage(func(opened *storage.Storage) error {
			size, root = opened.Shared.GetSkipped()
			return nil
		})
		if err == nil && size > 0 {
			n.history.Backfill(n.ctx, size, root)
		}
	}
	return nil
}
