package membership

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
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/network/identity"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// proposalPollInterval separates two reads of the proposals, and retryInterval two attempts at the same statement.
	proposalPollInterval = 100 * time.Millisecond
	retryInterval        = time.Second
)

// probeTimeout bounds one round of probes, and one relay.
const probeTimeout = 5 * time.Second

// keyReplacementDelay outlasts every groupkey.KeyLease that began before the approval, with a margin for clock rates.
const keyReplacementDelay = groupkey.KeyLease + groupkey.KeyLease/10

// ReadinessOptions are what a Readiness reads and calls.
type ReadinessOptions struct {
	NodeName    string
	Contracts   []contract.Contract
	Credentials *pki.Credentials
	Service     *service.Service
	Log         Log
	Keys        *Keys
	GetAgent    AgentFunc
	// Companies reaches the current voters, and Mesh the company's nodes.
	Companies, Mesh peercall.Network
	// DialOptions open a connection to a member at the addresses, and under the CAs, of a proposed configuration.
	DialOptions transport.Options
	// GetRuleVersions returns the shared rules that another node of the company supports, if it is connected.
	GetRuleVersions func(node string) (supported identity.Range, isConnected bool)
	// AcceptProbes lets voters connect to the node of a participant, which otherwise only dials.
	AcceptProbes func(voters []consortium.Member)
	Logger       *slog.Logger
}

// Readiness signs the company's readiness statements, and submits those of companies that cannot do so themselves.
type Readiness struct {
	ReadinessOptions
	unreadiness atomic.Pointer[string]
	// relayCount rotates the members that are asked to relay.
	relayCount int
	// relayedCompanies holds the companies whose statement this node is submitting.
	relayedCompanies sync.Map
}

// DescribeUnreadiness says why the company is not ready for an approved proposal, or returns "".
func (r *Readiness) DescribeUnreadiness() string {
	if cause := r.unreadiness.Load(); cause != nil {
		return *cause
	}
	return ""
}

// Run signs statements until ctx ends. The company's leader calls it.
func (r *Readiness) Run(ctx context.Context) {
	defer r.unreadiness.Store(nil)
	// approvalTimes holds when this leader first saw each change that AwaitsLeases approved.
	approvalTimes := map[governance.ProposalID]time.Time{}
	waits := disclosureWaits{}
	for delay := proposalPollInterval; timing.WaitForTick(ctx, delay); {
		delay = proposalPollInterval
		keyring, proposals, err := r.listProposals(ctx)
		if err != nil {
			continue
		}
		var causes []string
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
			if err := r.declareReady(ctx, keyring, proposal, waits); err != nil {
				causes = append(causes,
					fmt.Sprintf("not ready for the approved proposal %s: %v", proposal.ID, err))
				delay = retryInterval
			}
		}
		cause := strings.Join(causes, "; ")
		if cause != "" && cause != r.DescribeUnreadiness() && ctx.Err() == nil {
			r.Logger.Warn("the company is not ready for a change", "cause", cause)
		}
		r.unreadiness.Store(&cause)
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
	ctx context.Context, keyring *consortium.Keyring, proposal *governance.Proposal, waits disclosureWaits,
) error {
	company, current := r.getCompany(), keyring.Config
	next, err := proposal.Change.BuildConfig(current)
	if err != nil || next.GetMember(company) == nil {
		return err
	}
	keys := r.Keys.waitForSigningKeys(ctx)
	key := findSigningKey(keys, next.GetMember(company))
	if key == nil {
		return fmt.Errorf("the leader lacks the signing key %.8x", []byte(next.GetMember(company).SigningKey))
	}
	if err := errors.Join(r.checkOwnSupport(next), r.checkCaughtUp()); err != nil {
		return err
	}
	if err := checkOtherVoters(ctx, r, company, proposal, next); err != nil {
		return err
	}
	if err := waits.checkDisclosuresSent(ctx, r.Service, proposal); err != nil {
		return err
	}
	payload, err := proposal.SignReadiness(company, consortium.NewSigner(keyring.ID, key)).Encode()
	if err != nil {
		return err
	}
	if findSigningKey(keys, current.GetMember(company)) != nil {
		// A rejection is normal: the statements of a quorum may come first and end the epoch.
		r.Logger.Debug("submitted a readiness statement",
			"error", r.Service.SubmitStatement(ctx, governance.Name, payload))
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	r.relayCount++
	if relay := current.Members[r.relayCount%len(current.Members)]; relay.Name != company {
		_, err = relayService.Call(ctx, r.Companies, relay.Name, payload)
		return err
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
	own := next.GetMember(r.getCompany())
	return errors.Join(contract.CheckSupport(next, r.Contracts),
		checkRuleSupport(r.Log.Status().Members, r.GetRuleVersions, next.Version),
		cmp.Or(checkCertificate(r.Credentials, own), r.Keys.checkNewKeys(*own)))
}

func checkCertificate(credentials *pki.Credentials, own *consortium.Member) error {
	anchors, err := pki.ParseTrustAnchors([]byte(own.CACertificates))
	if err != nil || anchors.VerifyCertificate(credentials.GetCertificate().Leaf) != nil {
		return errors.New("the leader's certificate is not valid under the company's new ca_certificates")
	}
	return nil
}

// checkRuleSupport returns an error if a connected node of the company would stop at the start of ruleVersion.
func checkRuleSupport(
	members []companylog.MemberStatus, getVersions func(node string) (identity.Range, bool), ruleVersion int,
) error {
	for _, member := range members {
		if supported, isConnected := getVersions(member.Name); isConnected && !supported.Contains(uint64(ruleVersion)) {
			return fmt.Errorf("node %s runs a release without rule version %d", member.Name, ruleVersion)
		}
	}
	return nil
}

func (r *Readiness) checkCaughtUp() error {
	runner := r.GetAgent()
	if runner == nil {
		return errors.New("this node does not lead")
	}
	if status := runner.GetStatus(); !status.IsReady || status.CertifiedSlot > status.AppliedSlot+4*agent.Window {
		return errors.New("the company is catching up")
	}
	return r.Service.GetProgress().SharedPause
}

// canVoteAfter reports whether this node has all that its company needs to vote once the proposal is enacted.
func (r *Readiness) canVoteAfter(ctx context.Context, id governance.ProposalID) bool {
	keyring, proposals, err := r.listProposals(ctx)
	index := slices.IndexFunc(proposals, func(proposal governance.Proposal) bool { return proposal.ID == id })
	if err != nil || index < 0 {
		return false
	}
	next, err := proposals[index].Change.BuildConfig(keyring.Config)
	return err == nil && findSigningKey(r.Keys.waitForSigningKeys(ctx), next.GetMember(r.getCompany())) != nil &&
		r.checkOwnSupport(next) == nil
}

// submitRelayed submits the statement of company in payload, if it is valid and not on the chain yet.
func (r *Readiness) submitRelayed(ctx context.Context, company string, payload []byte) error {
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
	return r.Service.SubmitStatement(ctx, governance.Name, payload)
}
