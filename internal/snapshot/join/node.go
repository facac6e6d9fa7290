package join

import (
	"context"
	"net"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// ownNodePrefix starts the source name of one of the company's nodes. No company's name has a space.
const ownNodePrefix = "node "

// skipCheckInterval is how soon the backfill notices that the ledger has skipped entries.
const skipCheckInterval = 250 * time.Millisecond

// NewMemberSources returns the members of the configuration that getConfig returns, except ownCompany.
func NewMemberSources(ownCompany string, dialStream peercall.DialFunc, getConfig func() *consortium.Config) Sources {
	return Sources{
		ListCompanies: func() (names []string) {
			for _, member := range getConfig().Members {
				if member.Name != ownCompany {
					names = append(names, member.Name)
				}
			}
			return names
		},
		DialCompany: func(ctx context.Context, company string) (net.Conn, error) {
			return dialStream(ctx, company, Service)
		},
	}
}

// AddOwnNodes returns the sources followed by the company's other nodes, which listNodes names and mesh reaches.
func (s Sources) AddOwnNodes(listNodes func() []string, mesh peercall.Dialer) Sources {
	return Sources{
		ListCompanies: func() []string {
			names := s.ListCompanies()
			for _, name := range listNodes() {
				names = append(names, ownNodePrefix+name)
			}
			return names
		},
		DialCompany: func(ctx context.Context, source string) (net.Conn, error) {
			if name, isNode := strings.CutPrefix(source, ownNodePrefix); isNode {
				return mesh.DialStream(ctx, name, Service)
			}
			return s.DialCompany(ctx, source)
		},
	}
}

// ServeOptions are what a node serves, and to whom.
type ServeOptions struct {
	Replica *replica.Replica
	// Files holds the node's own snapshots. Only the company's nodes get those in Downloads too.
	Files, Downloads *snapshot.Files
	Companies, Mesh  peercall.Listener
	LogAccess        func(catchup.Access)
}

// Serve registers the handlers of Service, which answer until ctx ends.
func Serve(ctx context.Context, options ServeOptions) {
	server := &Server{Replica: options.Replica, Files: options.Files, LogAccess: options.LogAccess}
	options.Companies.HandleStream(Service, func(company string, stream net.Conn) {
		server.ServeStream(ctx, company, stream)
	})
	ownServer := &Server{
		Replica: options.Replica, Files: options.Files, Downloads: options.Downloads, LogAccess: options.LogAccess,
	}
	options.Mesh.HandleStream(Service, func(name string, stream net.Conn) {
		ownServer.ServeStream(ctx, ownNodePrefix+name, stream)
	})
}

// Run calls Backfill for the latest result of getSkippedTree, until ctx ends. That has the size 0 while the ledger has
// skipped nothing, or is empty: a node with an empty disk learns of the snapshot from its peers' state.
func (h *History) Run(ctx context.Context, getSkippedTree func() (size uint64, root chain.Hash)) error {
	for timing.WaitForTick(ctx, skipCheckInterval) {
		size, root := getSkippedTree()
		if size == 0 { // A rebuild of the state needs the stored entries while the replica is still empty.
			size, root = h.GetRequestedTree()
		}
		if size == 0 {
			continue
		}
		backfillContext, cancel := context.WithCancel(ctx)
		go func() {
			for timing.WaitForTick(backfillContext, skipCheckInterval) {
				if currentSize, _ := getSkippedTree(); currentSize > size {
					cancel()
				}
			}
		}()
		h.Backfill(backfillContext, size, root)
		cancel()
	}
	return nil
}
