package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

func (a *ledgerAPI) newCustodySource(query *replica.Query) *custodyquery.Source {
	return custodyquery.NewViewSource(query, a.preparer.Opener)
}

// findContainer returns the container whose number is spelled text.
func findContainer(source *custodyquery.Source, text string) (custody.Container, error) {
	number, err := custody.NormalizeMarking(text)
	if err != nil {
		return custody.Container{}, newInvalidArgument("container", err)
	}
	container, isFound, err := source.GetContainer(number)
	if err == nil && !isFound {
		err = status.Error(codes.NotFound, custody.DescribeUnknown(number))
	}
	return container, err
}

func (a *ledgerAPI) readContainer(query *replica.Query, text string) (*nerovav1.Container, error) {
	source := a.newExpirySource(query)
	container, err := findContainer(source, text)
	if err != nil {
		return nil, err
	}
	return describeContainer(source, &container)
}

func describeContainer(source *custodyquery.Source, container *custody.Container) (*nerovav1.Container, error) {
	outsideParty, err := source.GetOutsideParty(container)
	// Only the holder can cause this, and its container must not fail other companies' lists.
	if errors.Is(err, custody.ErrHistoryTooLong) {
		outsideParty, err = custody.OutsideParty{Access: custody.AccessUndecryptable}, nil
	}
	if err != nil {
		return nil, err
	}
	previousHolder, err := source.FindPreviousHolder(container)
	if err != nil {
		return nil, err
	}
	return describeContainerState(source, container, outsideParty, previousHolder)
}

// describeContainerState takes the two values that can depend on the history.
func describeContainerState(
	source *custodyquery.Source, container *custody.Container, outsideParty custody.OutsideParty, previousHolder string,
) (*nerovav1.Container, error) {
	config := source.Clock.Config
	described := &nerovav1.Container{
		Container: container.Number, Holder: container.Holder, Version: container.Version,
		Position: formatSharedPosition(config, container.LastIndex), PreviousHolder: previousHolder,
		AsMarked: container.AsMarked, WithOutsideParty: outsideParty.IsPresent,
		OutsideParty:  strings.Clone(outsideParty.Name), // It would keep the whole payload of its entry.
		DetailsAccess: nerovav1.DetailsAccess(outsideParty.Access),
	}
	if offer := container.Offer; offer.IsOpen(source.Clock) {
		described.Offer = &nerovav1.Offer{
			Position: formatSharedPosition(config, offer.Index), To: offer.Receiver,
			Expiry: newTimestamp(offer.GetExpiry(source.Clock)),
		}
	}
	for _, request := range container.Requests {
		if request.IsOpen(source.Clock) {
			described.Requests = append(described.Requests, &nerovav1.TransferRequest{
				Position: formatSharedPosition(config, request.Index), Receiver: request.Receiver,
				Expiry: newTimestamp(request.GetExpiry(source.Clock)),
			})
		}
	}
	for _, hold := range container.Holds {
		entry, err := source.GetEntry(container.Number, hold.Index)
		if err != nil {
			return nil, err
		}
		described.Holds = append(described.Holds, describeHold(config, &entry))
	}
	return described, describeOperator(source, container, described)
}

// describeOperator sets the operator and the assignment of described.
func describeOperator(source *custodyquery.Source, container *custody.Container, described *nerovav1.Container) error {
	config := source.Clock.Config
	row, isAwaited, err := container.LoadOperator(source.GetState(), source.Clock)
	if described.Operator = row.Name; isAwaited {
		assignment := &row.Assignment
		described.Assignment = &nerovav1.Assignment{
			Position: formatSharedPosition(config, assignment.Index), Assigner: assignment.Assigner, To: assignment.Assignee,
			Expiry: newTimestamp(assignment.GetExpiry(config)), Uncertain: row.IsUncertain(config),
		}
	}
	return err
}

func describeHold(config *consortium.Config, entry *custody.HistoryEntry) *nerovav1.Hold {
	return &nerovav1.Hold{
		Position: formatSharedPosition(config, entry.Index), Issuer: entry.Origin,
		Reason: strings.Clone(entry.Operation.Event.Remark), Scope: holdScopeNames[entry.Operation.HoldScope],
		Site: strings.Clone(entry.Operation.HoldSite), DetailsAccess: nerovav1.DetailsAccess(entry.Access),
	}
}

// GetContainer implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetContainer(
	ctx context.Context, request *nerovav1.GetContainerRequest,
) (*nerovav1.Container, error) {
	return readWithFinalExpiry(ctx, a, hasOverdueOffer, func(ctx context.Context) (*nerovav1.Container, error) {
		return runQuery(ctx, a, request, func(query *replica.Query) (*nerovav1.Container, error) {
			return a.readContainer(query, request.Container)
		})
	})
}

// checkListedCompany refuses a misspelled company. A removed one can still have items, so only an empty list shows it.
func checkListedCompany[Item any](source *custodyquery.Source, company, after string, page custody.Page[Item]) error {
	isListEmpty := after == "" && len(page.Items) == 0 && page.Next == ""
	if isListEmpty && company != "" && source.Clock.Config.GetAnyMember(company) == nil {
		return status.Errorf(codes.InvalidArgument, "%.40q is not a member of the consortium", company)
	}
	return nil
}

// ListCorrections implements nerovav1.LedgerServer. The largest page is smaller than maxPageBytes.
func (a *ledgerAPI) ListCorrections(
	ctx context.Context, request *nerovav1.ListCorrectionsRequest,
) (*nerovav1.ListCorrectionsResponse, error) {
	lookahead := &expiryLookahead{api: a, startTime: time.Now()}
	isOverdue := func(page *nerovav1.ListCorrectionsResponse) bool {
		return lookahead.isOverdue ||
			slices.ContainsFunc(page.Corrections, func(next *nerovav1.Correction) bool { return hasPassed(next.Expiry) })
	}
	read := func(ctx context.Context) (*nerovav1.ListCorrectionsResponse, error) {
		return a.listCorrections(ctx, request, lookahead)
	}
	return readWithExpiryAt(ctx, a, lookahead.startTime, isOverdue, read)
}

func (a *ledgerAPI) listCorrections(
	ctx context.Context, request *nerovav1.ListCorrectionsRequest, lookahead *expiryLookahead,
) (*nerovav1.ListCorrectionsResponse, error) {
	pageSize, after, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListCorrectionsResponse, error) {
		source := a.newExpirySource(query)
		company, clock := cmp.Or(normalizeCompanyName(request.Company), query.GetProgress().Company), source.Clock
		page, err := custody.ListCorrections(query.GetScan(custody.Name), company, clock, after, pageSize)
		if err := cmp.Or(err, checkListedCompany(source, normalizeCompanyName(request.Company), after, page)); err != nil {
			return nil, err
		}
		response := &nerovav1.ListCorrectionsResponse{NextPageToken: formatPageToken(request, page.Next)}
		for _, correction := range page.Items {
			container, _, err := source.GetContainer(correction.Container)
			if err != nil {
				return nil, err
			}
			if !correction.CanBeConfirmed(query.GetState(custody.Name), &container) {
				continue
			}
			response.Corrections = append(response.Corrections, &nerovav1.Correction{
				Position:  formatSharedPosition(clock.Config, correction.Index),
				Container: correction.Container,
				HandoffPosition: formatSharedPosition(
					clock.Config,
					correction.HandoffIndex,
				),
				Proposer:     correction.Proposer,
				Counterparty: correction.Counterparty,
				Reverse:      correction.Reverse,
				Expiry:       newTimestamp(correction.GetExpiry(clock)),
			})
		}
		if after == "" && page.Next != "" {
			err = lookahead.scanCorrections(source, company, page.Next)
		}
		return response, err
	})
}

// ListAgreements implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListAgreements(
	ctx context.Context, request *nerovav1.ListAgreementsRequest,
) (*nerovav1.ListAgreementsResponse, error) {
	return runQuery(ctx, a, request, func(query *replica.Query) (*nerovav1.ListAgreementsResponse, error) {
		progress, state := query.GetProgress(), query.GetState(custody.Name)
		company, config := cmp.Or(normalizeCompanyName(request.Company), progress.Company), progress.Keyring.Config
		if !config.IsActiveMember(company) {
			return nil, newInvalidArgument("company", fmt.Errorf("%.40q is not a member of the consortium", company))
		}
		response := &nerovav1.ListAgreementsResponse{Groups: custody.ListAgreedGroups(state, config, company)}
		for member := range config.VisitActiveMembers {
			for _, agreement := range []*nerovav1.Agreement{
				{Giver: member.Name, Receiver: company}, {Giver: company, Receiver: member.Name},
			} {
				if custody.HasAgreement(state, config, agreement.Receiver, agreement.Giver) {
					response.Agreements = append(response.Agreements, agreement)
				}
				if custody.HasReportAgreement(state, agreement.Giver, agreement.Receiver) {
					response.ReportAgreements = append(response.ReportAgreements, agreement)
				}
			}
		}
		return response, nil
	})
}
