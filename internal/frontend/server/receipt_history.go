package server

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/google/uuid"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/preparation"
	"github.com/nerova-freight/ledger/internal/proof/prover"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

const (
	// commitmentTimeout bounds the wait for a certified table that includes a container's latest entry.
	commitmentTimeout = 8 * time.Second
	// A certified table that is older than maxCommitmentAge is used only if no newer one comes in refreshTimeout.
	maxCommitmentAge = 2 * commitment.TableInterval
	refreshTimeout   = 3 * time.Second
	// maxSharedTimeLead is three times the clock difference that a voter accepts.
	maxSharedTimeLead = 30 * time.Second
	// commitmentPollInterval separates the attempts to build a receipt, and pointRequestInterval a node's requests for
	// a new point.
	commitmentPollInterval = 25 * time.Millisecond
	pointRequestInterval   = commitment.RequestInterval / 4
)

var errNoStateBeforeRemoval = status.Error(codes.FailedPrecondition, "this node has no state that was certified "+
	"before this company's removal and has the container's last entry; get each entry's receipt by position, "+
	"or ask a member for the history's")

// historyProver proves one container's history, in as many attempts as it takes to get a certified table.
type historyProver struct {
	api       *ledgerAPI
	container string
	startTime time.Time
	// canWrite reports that the credential and the company may send shared writes.
	canWrite bool
	// lastIndex is the container's latest entry at the first attempt. A busy container would never be covered
	// otherwise.
	lastIndex uint64
	// needsPoint reports that the last attempt needs a newer table, and version1Number is set if that must first
	// receive the container.
	needsPoint     bool
	version1Number string
}

// getHistoryReceipt asks the consortium to certify the container table, unless a recent one includes the container's
// latest entry. For a credential of level read, a table of any age suffices, and it requests a point only if the writes
// open none within snapshot.IdlePointInterval.
func (a *ledgerAPI) getHistoryReceipt(
	ctx context.Context, request *nerovav1.GetReceiptRequest,
) (*nerovav1.Receipt, error) {
	isActive := a.service.GetProgress().Keyring.Config.IsActiveMember(a.options.Company)
	history := historyProver{
		api: a, container: request.Container, startTime: time.Now(),
		canWrite: isActive && getCredential(ctx).checkLevel(token.LevelWrite) == nil,
	}
	timeout := commitmentTimeout
	if !history.canWrite {
		timeout += snapshot.IdlePointInterval
	}
	prove := func(query *replica.Query) (*receipt.Receipt, error) { return history.prove(ctx, query) }
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		history.needsPoint = false
		response, err := a.readReceipt(ctx, request, prove)
		if !history.needsPoint {
			return response, err
		}
		if history.version1Number != "" {
			if err := a.carryOver(waitContext, history.version1Number); err != nil {
				return nil, convertError(err)
			}
		}
		if history.canWrite || isActive && a.options.ReservePointRequest(snapshot.IdlePointInterval) {
			a.pointRequests.request(a.lifetime, a.preparer)
		}
		select {
		case <-time.After(commitmentPollInterval):
		case <-waitContext.Done():
			if ctx.Err() == nil && isRemoved(a.service.GetProgress().Keyring.Config, a.options.Company) {
				err = errNoStateBeforeRemoval // A restart has lost the certified table.
			}
			return nil, err
		}
	}
}

// checkSharedTimeLead refuses a receipt that would claim to be complete up to a time after now.
func checkSharedTimeLead(progress *replica.Progress, now time.Time) error {
	lead := time.UnixMilli(progress.GetPresentSharedTime()).Sub(now)
	if lead > maxSharedTimeLead && progress.Keyring.Config.HasRuleVersion(consortium.RuleVersion2) {
		return status.Errorf(codes.FailedPrecondition, "the shared time is %s ahead of this node's clock, so the "+
			`receipt would claim completeness for the future; fix the clock, or run "nerova governance correct-time"`,
			lead.Round(time.Second))
	}
	return nil
}

func isRemoved(config *consortium.Config, company string) bool {
	return config.GetAnyMember(company) == nil &&
		(config.HasFormerMember(company) || config.Participants.Find(company) != nil)
}

func (h *historyProver) prove(ctx context.Context, query *replica.Query) (*receipt.Receipt, error) {
	container, err := findContainer(h.api.newCustodySource(query), h.container)
	if err != nil {
		return nil, err
	}
	h.lastIndex = cmp.Or(h.lastIndex, container.LastIndex)
	h.version1Number = ""
	if container.GetTableKey() == nil {
		h.version1Number = container.Number
	}
	certified := commitment.GetCertified(query.GetCommitmentState(), commitment.KindTable)
	if err := checkSharedTimeLead(new(query.GetProgress()), time.Now()); err != nil {
		return nil, err
	}
	if config := query.GetProgress().Keyring.Config; h.lastIndex >= certified.Size &&
		config.HasRuleVersion(consortium.RuleVersion2) && isRemoved(config, h.api.options.Company) {
		return nil, errNoStateBeforeRemoval
	}
	isOld := certified.Size > 0 && h.startTime.Sub(time.UnixMilli(certified.Time)) > maxCommitmentAge
	if isOld && time.Since(h.startTime) < refreshTimeout && h.canWrite {
		h.needsPoint = true
		return nil, prover.ErrNoCommitment
	}
	built, err := prover.ProveHistory(ctx, query, h.api.options.GetCommittedTable, &container, h.lastIndex)
	h.needsPoint = errors.Is(err, prover.ErrNoCommitment)
	return built, err
}

// carryOver moves a container that was last changed under rule version 1 into the container table.
func (a *ledgerAPI) carryOver(ctx context.Context, number string) error {
	payload, err := custody.Operation{Kind: custody.KindCarryOver, Container: number}.Encode()
	if err != nil {
		return err
	}
	request := service.Request{
		ID: uuid.NewString(), Transactions: []ledger.Transaction{{Contract: custody.Name, Payload: payload}},
	}
	_, err = a.service.SubmitAndWait(ctx, request, commitmentTimeout)
	return err
}

// pointRequester sends the empty batches that open points of the container table, one at a time for all of a node's
// callers.
type pointRequester struct{ isBusy atomic.Bool }

func (p *pointRequester) request(lifetime context.Context, sender *preparation.Preparer) {
	if p.isBusy.Swap(true) {
		return
	}
	go func() {
		_ = sender.ConfirmState(lifetime, time.Now()) // A caller that still waits asks again.
		time.AfterFunc(pointRequestInterval, func() { p.isBusy.Store(false) })
	}()
}
