package membership

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const foundedRetryInterval = 200 * time.Millisecond

// foundedService takes whether the caller is being bootstrapped from a snapshot, and responds whether the node's
// company log has had an election.
var foundedService = peercall.Service[bool, bool]{Name: "founded", Timeout: 3 * time.Second}

// ErrCompanyRunning means that a peer has a company log that is in use.
var ErrCompanyRunning = errors.New("the company is running already")

var errFounderRefused = errors.New("nothing was created, because the founding nodes differ")

// SurveyOptions configure CheckPeersAreNew.
type SurveyOptions struct {
	NodeName string
	// Addresses holds the address of each founding node.
	Addresses map[string]string
	// Mesh needs a Listener, except with AssumeNew.
	Mesh transport.Options
	// These are the fields of node.BootstrapOptions.
	FromSnapshot, AssumeNew bool
	OnWait                  func(peer string, reason error)
}

// founderSurvey tracks which peers have yet to confirm that they are new.
type founderSurvey struct {
	SurveyOptions
	dialer *transport.Mesh

	mutex            sync.Mutex
	unconfirmedPeers map[string]string
}

// CheckPeersAreNew returns nil once every peer is known to be new, or ErrCompanyRunning.
func CheckPeersAreNew(ctx context.Context, options SurveyOptions) error {
	s := &founderSurvey{
		SurveyOptions: options, dialer: transport.NewMesh(options.Mesh), unconfirmedPeers: maps.Clone(options.Addresses),
	}
	s.dialer.SetPeers(s.Addresses)
	s.confirmPeer(s.NodeName)
	ctx, cancel := context.WithCancelCause(ctx)
	var server, queries sync.WaitGroup
	defer server.Wait()
	defer cancel(nil)
	if !s.AssumeNew {
		server.Go(func() { cancel(s.serveQueries(ctx)) })
	}
	for _, peer := range s.listUnconfirmedPeers() {
		queries.Go(func() {
			if err := s.waitForPeer(ctx, peer); err != nil {
				cancel(err)
			}
		})
	}
	queries.Wait()
	if err := context.Cause(ctx); err == nil || errors.Is(err, ErrCompanyRunning) || errors.Is(err, errFounderRefused) {
		return err
	}
	return fmt.Errorf("nothing was created, because the company may exist on nodes that did not answer (%s): %w",
		strings.Join(s.listUnconfirmedPeers(), ", "), context.Cause(ctx))
}

// waitForPeer returns once peer is confirmed or ctx has ended. Its error ends the survey.
func (s *founderSurvey) waitForPeer(ctx context.Context, peer string) error {
	for isFirstQuery := true; slices.Contains(s.listUnconfirmedPeers(), peer); isFirstQuery = false {
		isFounded, err := foundedService.Call(ctx, s.dialer, peer, s.FromSnapshot)
		if isFounded {
			return ErrCompanyRunning
		}
		if refusal := s.dialer.GetRefusal(peer); refusal != nil {
			return fmt.Errorf("%w: %w", errFounderRefused, refusal)
		}
		if err == nil {
			s.confirmPeer(peer)
		}
		if err == nil || ctx.Err() != nil || s.AssumeNew {
			break
		}
		if isFirstQuery && s.OnWait != nil {
			s.OnWait(peer, err)
		}
		timing.Sleep(ctx, foundedRetryInterval)
	}
	return nil
}

func (s *founderSurvey) listUnconfirmedPeers() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.unconfirmedPeers))
}

func (s *founderSurvey) confirmPeer(peer string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.unconfirmedPeers, peer)
}

// serveQueries answers the other founders until ctx ends. A query confirms its sender as well, but only after the
// reply. Either of two founders can therefore exit after one exchange without leaving the other waiting.
func (s *founderSurvey) serveQueries(ctx context.Context) error {
	mesh := transport.NewMesh(s.Mesh)
	foundedService.Handle(mesh, func(ctx context.Context, peer string, isFromSnapshot bool) (bool, error) {
		if isFromSnapshot != s.FromSnapshot {
			return false, errors.New("only one of the two nodes is being bootstrapped with --from-snapshot")
		}
		context.AfterFunc(ctx, func() { s.confirmPeer(peer) })
		return false, nil
	})
	return mesh.Run(ctx)
}

// ServeFounders makes a running node answer the queries of CheckPeersAreNew.
func ServeFounders(mesh peercall.Listener, log Log) {
	foundedService.Handle(mesh, func(_ context.Context, _ string, isFromSnapshot bool) (bool, error) {
		var firstTerm uint64
		if isFromSnapshot { // Such a log starts in a later term than another new one.
			firstTerm = companylog.GetGenerationStart(1).Term
		}
		return log.Status().Term != firstTerm, nil
	})
}
