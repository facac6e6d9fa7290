package attest

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// probeTimeout bounds one round of probes, and one relay.
const probeTimeout = 5 * time.Second

// keyReplacementDelay outlasts every groupkey.KeyLease that began before the approval, with a margin for clock rates.
const keyReplacementDelay = groupkey.KeyLease + groupkey.KeyLease/10

// Readiness signs the company's readiness statements, and submits those of companies that cannot do so themselves.
type Readiness struct {
	Service   *service.Service
	Contracts []contract.Contract
	// GetKeys returns the signing keys that the node may use.
	GetKeys func() []ed25519.PrivateKey
	// CheckCaughtUp returns an error while the company is too far behind the others to vote.
	CheckCaughtUp func() error
	// CheckRuleSupport returns an error if one of the company's other nodes lacks ruleVersion.
	CheckRuleSupport func(ruleVersion int) error
	// CheckOwnCertificate returns an error unless the node's certificate is valid under own.CACertificates.
	CheckOwnCertificate func(own *consortium.Member) error
	// Probe returns an error unless a node of member answers at its addresses, with a certificate of its CAs.
	Probe func(ctx context.Context, member consortium.Member) error
	// ProbeReady is Query, but also succeeds if the node's release cannot answer.
	ProbeReady func(ctx context.Context, member consortium.Member, id governance.ProposalID) error
	// Query is Probe for a node that must have a leader with a majority, and whose CanVoteAfter must be true.
	Query func(ctx context.Context, member consortium.Member, id governance.ProposalID) error
	// AcceptProbes lets voters connect to the node of a participant, which otherwise only dials.
	AcceptProbes func(voters []consortium.Member)
	// Relay passes payload to SubmitRelayed on a node of member.
	Relay  func(ctx context.Context, member consortium.Member, payload []byte) error
	Logger *slog.Logger

	obstacle atomic.Pointer[string]
	// relayCount rotates the members that are asked to relay.
	relayCount int
	// relayedCompanies holds the companies whose statement this node is submitting.
	relayedCompanies sync.Map
}

// GetObstacle says why the company is not ready for an approved proposal, or returns "".
func (r *Readiness) GetObstacle() string {
	if obstacle := r.obstacle.Load(); obstacle != nil {
		return *obstacle
	}
	return ""
}

// Run signs statements until ctx ends. The company's leader calls it.
func (r *Readiness) Run(ctx context.Context) {
	defer r.obstacle.Store(nil)
	// approvalTimes holds when this leader first saw each change that AwaitsLeases approved.
	approvalTimes := map[governance.ProposalID]time.Time{}
	for delay := pollInterval; timing.WaitForTick(ctx, delay); {
		delay = pollInterval
		keyring, proposals, err := r.listProposals(ctx)
		if err != nil {
			continue
		}
		var obstacles []string
		for index := range proposals {
			proposal := &proposals[index]
			if company := r.getCompany(); proposal.ApprovalIndex != 0 && keyring.Config.GetParticipant(company) != nil &&
				slices.Contains(proposal.Change.Promote, company) {
				r.AcceptProbes(keyring.Config.Members)
			}
			if proposal.ApprovalIndex == 0 || slices.Contains(proposal.ReadyMembers, r.getCompany()) ||
				proposal.Change.CheckRowVersions(keyring.Config) != nil {
				continue
			}
			if proposal.Change.AwaitsLeases(keyring.Config) {
				approvalTimes[proposal.ID] = cmp.Or(approvalTimes[proposal.ID], time.Now())
				if time.Since(approvalTimes[proposal.ID]) < keyReplacementDelay {
					continue
				}
			}
			if err := r.declareReady(ctx, keyring, proposal); err != nil {
				obstacles = append(obstacles,
					fmt.Sprintf("not ready for the approved proposal %s: %v", proposal.ID, err))
				delay = retryInterval
			}
		}
		obstacle := strings.Join(obstacles, "; ")
		if obstacle != "" && obstacle != r.GetObstacle() && ctx.Err() == nil {
			r.Logger.Warn("the company is not ready for a change", "cause", obstacle)
		}
		r.obstacle.Store(&obstacle)
	}
}

func (r *Readiness) getCompany() string { return r.Service.GetProgress().Company }

func (r *Readiness) listProposals(ctx context.Context) (*consortium.Keyring, []governance.Proposal, error) {
	var keyring *consortium.Keyring
	var proposals []governance.Proposal
	err := r.Service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		keyring = query.GetProgress().Keyring
		// A scan sorts the unflushed rows of all shared contracts, which is too costly for each poll.
		if !governance.HasOpenProposals(query.GetState(governance.Name), keyring.Config) {
			return nil
		}
		proposals, err = governance.ListProposals(query.GetScan(governance.Name), keyring.Config.Epoch)
		return err
	})
	return keyring, proposals, err
}

// declareReady puts the company's statement on the chain, or returns the reason why the company is not ready.
func (r *Readiness) declareReady(
	ctx context.Context, keyring *consortium.Keyring, proposal *governance.Proposal,
) error {
	company, current := r.getCompany(), keyring.Config
	next, err := proposal.Change.BuildConfig(current)
	if err != nil || next.GetMember(company) == nil {
		return err
	}
	keys := r.GetKeys()
	key := findSigningKey(keys, next.GetMember(company))
	if key == nil {
		return fmt.Errorf("the leader lacks the signing key %.8x", []byte(next.GetMember(company).SigningKey))
	}
	if err := r.checkAbleToVote(ctx, proposal, current, next); err != nil {
		return err
	}
	payload, err := proposal.SignReadiness(company, consortium.NewSigner(keyring.ID, key)).Encode()
	if err != nil {
		return err
	}
	if findSigningKey(keys, current.GetMember(company)) != nil {
		// A rejection is normal: the statements of a quorum may come first and end the epoch.
		r.Logger.Debug("submitted a readiness statement",
			"error", submitTransaction(ctx, r.Service, governance.Name, payload))
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	r.relayCount++
	if relay := current.Members[r.relayCount%len(current.Members)]; relay.Name != company {
		return r.Relay(ctx, relay, payload)
	}
	return nil
}

// findSigningKey returns the key of member, which may be nil, or nil.
func findSigningKey(keys []ed25519.PrivateKey, member *consortium.Member) ed25519.PrivateKey {
	for _, key := range keys {
		if member != nil && member.SigningKey.Equal(key.Public()) {
			return key
		}
	}
	return nil
}

// checkOwnSupport returns an error if the company's executables or files do not suffice for next.
func (r *Readiness) checkOwnSupport(next *consortium.Config) error {
	return errors.Join(contract.CheckSupport(next, r.Contracts), r.CheckRuleSupport(next.Version),
		r.CheckOwnCertificate(next.GetMember(r.getCompany())))
}

// CanVoteAfter reports whether this node has all that its company needs to vote once the proposal is enacted.
func (r *Readiness) CanVoteAfter(ctx context.Context, id governance.ProposalID) bool {
	keyring, proposals, err := r.listProposals(ctx)
	index := slices.IndexFunc(proposals, func(proposal governance.Proposal) bool { return proposal.ID == id })
	if err != nil || index < 0 {
		return false
	}
	next, err := proposals[index].Change.BuildConfig(keyring.Config)
	return err == nil && findSigningKey(r.GetKeys(), next.GetMember(r.getCompany())) != nil &&
		r.checkOwnSupport(next) == nil
}

func (r *Readiness) checkAbleToVote(
	ctx context.Context, proposal *governance.Proposal, current, next *consortium.Config,
) error {
	if err := errors.Join(r.checkOwnSupport(next), r.CheckCaughtUp()); err != nil {
		return err
	}
	others := slices.DeleteFunc(slices.Clone(next.Members),
		func(member consortium.Member) bool { return member.Name == r.getCompany() })
	if failed := probeMembers(ctx, others, next.GetQuorum()-1, r.Probe); failed != "" {
		return fmt.Errorf("the new quorum is %d companies, but these do not answer at their new addresses: %s",
			next.GetQuorum(), failed)
	}
	// A statement stays on the chain after its company has gone down or lost its key. It may then complete a quorum
	// only if enough other companies can take its part.
	isReady := func(member consortium.Member) bool { return slices.Contains(proposal.ReadyMembers, member.Name) }
	ready := slices.DeleteFunc(slices.Clone(others), func(member consortium.Member) bool { return !isReady(member) })
	probeVoter := func(ctx context.Context, member consortium.Member) error {
		if isReady(member) {
			return r.ProbeReady(ctx, member, proposal.ID)
		}
		return r.Query(ctx, member, proposal.ID)
	}
	if probeMembers(ctx, ready, len(ready), probeVoter) == "" {
		return nil
	}
	if failed := probeMembers(ctx, others, next.GetQuorum()-1, probeVoter); failed != "" {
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

// SubmitRelayed submits the statement of company in payload, if it is valid and not on the chain yet.
func (r *Readiness) SubmitRelayed(ctx context.Context, company string, payload []byte) error {
	operation, err := governance.DecodeOperation(payload)
	if err != nil || operation.Kind != governance.KindReady || operation.Company != company {
		return fmt.Errorf("the payload is not a readiness statement of %s", company)
	}
	if _, isBusy := r.relayedCompanies.LoadOrStore(company, nil); isBusy {
		return nil
	}
	defer r.relayedCompanies.Delete(company)
	keyring, proposals, err := r.listProposals(ctx)
	if err != nil {
		return err
	}
	index := slices.IndexFunc(proposals, func(proposal governance.Proposal) bool { return proposal.ID == operation.ID })
	if index < 0 || operation.Epoch != keyring.Config.Epoch {
		return fmt.Errorf("epoch %d has no open proposal %s", operation.Epoch, operation.ID)
	}
	if err := proposals[index].CheckReadiness(keyring, &operation); err != nil {
		return err
	}
	return submitTransaction(ctx, r.Service, governance.Name, payload)
}
