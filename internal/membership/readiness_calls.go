package membership

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/transport"
)

// leaderProbeTimeout limits the search for a leader with a majority, and the call to it.
const leaderProbeTimeout = 2 * time.Second

var (
	// relayService takes another company's readiness statement, which the node submits after its reply.
	relayService = peercall.Service[[]byte, peercall.None]{Name: "readiness-relay"}
	// queryService tells another company whether this one has a leader with a majority that could vote after a change.
	queryService = peercall.Service[governance.ProposalID, bool]{Name: "readiness-query"}
	// canVoteService responds on the mesh with the result of canVoteAfter.
	canVoteService = peercall.Service[governance.ProposalID, bool]{Name: "readiness-can-vote", Timeout: leaderProbeTimeout}
)

// NewReadiness must be called before the mesh and the link run. It submits relayed statements until ctx ends.
func NewReadiness(ctx context.Context, options ReadinessOptions) *Readiness {
	r := &Readiness{ReadinessOptions: options}
	relayService.Handle(r.Companies, func(_ context.Context, company string, payload []byte) (peercall.None, error) {
		go func() {
			err := r.submitRelayed(ctx, company, payload)
			r.Logger.Debug("relayed a readiness statement", "peer_company", company, "error", err)
		}()
		return peercall.None{}, nil
	})
	queryService.Handle(r.Companies, func(ctx context.Context, _ string, id governance.ProposalID) (bool, error) {
		// Both checks run concurrently, because they share the timeout of one probe.
		hasLeader := make(chan bool, 1)
		go func() { hasLeader <- r.canReachLeader(ctx) }()
		return r.canLeaderVoteAfter(ctx, id) && <-hasLeader, nil
	})
	canVoteService.Handle(r.Mesh, func(ctx context.Context, _ string, id governance.ProposalID) (bool, error) {
		return r.canVoteAfter(ctx, id), nil
	})
	return r
}

// canReachLeader reports whether a majority of the company's nodes confirms a leader within leaderProbeTimeout.
func (r *Readiness) canReachLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, leaderProbeTimeout)
	defer cancel()
	_, err := r.Log.ReadIndex(ctx)
	return err == nil
}

// canLeaderVoteAfter asks the company's leader, because only its keys and executable take part in the votes. If the
// leader does not answer, the result is this node's own.
func (r *Readiness) canLeaderVoteAfter(ctx context.Context, id governance.ProposalID) bool {
	if leader := r.Log.Status().Leader; leader != "" && leader != r.NodeName {
		if canVote, err := canVoteService.Call(ctx, r.Mesh, leader, id); err == nil {
			return canVote
		}
	}
	return r.canVoteAfter(ctx, id)
}

// memberProber reaches the members of a proposed configuration.
type memberProber interface {
	// probeMember returns an error unless a node of member answers at its addresses, with a certificate of its CAs.
	probeMember(ctx context.Context, member consortium.Member) error
	// queryMember is probeMember for a company that must also be able to vote once the proposal is enacted.
	queryMember(ctx context.Context, member consortium.Member, id governance.ProposalID) error
}

// newMemberDialer returns a dialer that knows only member.
func (r *Readiness) newMemberDialer(member consortium.Member) peercall.Dialer {
	if agent.IsParticipant(r.Service.GetConfig(), r.getCompany()) {
		ended, cancel := context.WithCancel(context.Background())
		cancel() // The dialer then opens only streams.
		dialer := transport.NewRelayDialer(ended, r.DialOptions)
		dialer.SetVoters([]consortium.Member{member})
		return dialer
	}
	link := transport.NewLink(r.DialOptions)
	link.SetMembers([]consortium.Member{member})
	return peercall.DialFunc(func(ctx context.Context, company, service string) (net.Conn, error) {
		return link.DialStream(ctx, company, "", service)
	})
}

func (r *Readiness) probeMember(ctx context.Context, member consortium.Member) error {
	stream, err := r.newMemberDialer(member).DialStream(ctx, member.Name, queryService.Name)
	if err == nil {
		_ = stream.Close() // The handshake is the answer.
	}
	return err
}

func (r *Readiness) queryMember(ctx context.Context, member consortium.Member, id governance.ProposalID) error {
	canVote, err := queryService.Call(ctx, r.newMemberDialer(member), member.Name, id)
	if err == nil && !canVote {
		return fmt.Errorf("a node of %s reports that it cannot vote", member.Name)
	}
	return err
}

// checkOtherVoters returns an error unless the members of next would have a quorum together with company.
func checkOtherVoters(
	ctx context.Context, prober memberProber, company string, proposal *governance.Proposal, next *consortium.Config,
) error {
	others := slices.DeleteFunc(slices.Clone(next.Members),
		func(member consortium.Member) bool { return member.Name == company })
	if failed := probeMembers(ctx, others, next.GetQuorum()-1, prober.probeMember); failed != "" {
		return fmt.Errorf("the new quorum is %d companies, but these do not answer at their new addresses: %s",
			next.GetQuorum(), failed)
	}
	// A statement stays on the chain after its company has gone down or lost its key. It may then complete a quorum
	// only if enough other companies can take its part.
	ready := slices.DeleteFunc(slices.Clone(others),
		func(member consortium.Member) bool { return !slices.Contains(proposal.ReadyMembers, member.Name) })
	queryVoter := func(ctx context.Context, member consortium.Member) error {
		return prober.queryMember(ctx, member, proposal.ID)
	}
	if probeMembers(ctx, ready, len(ready), queryVoter) == "" {
		return nil
	}
	if failed := probeMembers(ctx, others, next.GetQuorum()-1, queryVoter); failed != "" {
		return fmt.Errorf("the new quorum is %d companies, but these are down or could not vote: %s",
			next.GetQuorum(), failed)
	}
	return nil
}

// probeMembers returns "" once probe has succeeded for requiredCount of members, and else the names of the others.
func probeMembers(
	ctx context.Context, members []consortium.Member, requiredCount int,
	probe func(context.Context, consortium.Member) error,
) string {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var probes sync.WaitGroup
	var missingCount atomic.Int64
	missingCount.Store(int64(requiredCount))
	failed := make([]string, len(members))
	for index, member := range members {
		probes.Go(func() {
			if err := probe(ctx, member); err != nil {
				failed[index] = member.Name
			} else if missingCount.Add(-1) == 0 {
				cancel()
			}
		})
	}
	probes.Wait()
	if missingCount.Load() <= 0 {
		return ""
	}
	return strings.Join(strings.Fields(strings.Join(failed, " ")), ", ")
}
