package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// findContainer returns the container whose number is spelled text.
func findContainer(query *replica.Query, text string) (custody.Container, error) {
	number, err := custody.NormalizeMarking(text)
	if err != nil {
		return custody.Container{}, newInvalidArgument("container", err)
	}
	container, isFound, err := custody.GetContainer(query.GetState(custody.Name), number)
	if err == nil && !isFound {
		err = status.Error(codes.NotFound, custody.DescribeUnknown(number))
	}
	return container, err
}

func readContainer(query *replica.Query, text string) (*nerovav1.Container, error) {
	container, err := findContainer(query, text)
	if err != nil {
		return nil, err
	}
	return describeContainer(query, &container), nil
}

// getExpiryTime returns the earliest commit time of a transaction that is sent now, in Unix milliseconds.
func getExpiryTime(query *replica.Query) int64 {
	return max(time.Now().UnixMilli(), query.GetProgress().SharedTime)
}

func describeContainer(query *replica.Query, container *custody.Container) *nerovav1.Container {
	described := &nerovav1.Container{
		Container: container.Number, Holder: container.Holder, Version: container.Version, Position: formatSharedPosition(container.LastIndex),
		PreviousHolder: container.PreviousHolder, OutsideParty: container.OutsideParty, AsMarked: container.AsMarked,
	}
	if offer := container.Offer; offer.Index != 0 && offer.IsOpen(getExpiryTime(query)) {
		described.Offer = &nerovav1.Offer{Position: formatSharedPosition(offer.Index), To: offer.Receiver, Expiry: newTimestamp(offer.Expiry)}
	}
	for _, hold := range container.Holds {
		described.Holds = append(described.Holds, &nerovav1.Hold{Position: formatSharedPosition(hold.Index), Issuer: hold.Issuer, Reason: hold.Reason})
	}
	return described
}

// GetContainer implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetContainer(ctx context.Context, request *nerovav1.GetContainerRequest) (*nerovav1.Container, error) {
	return runQuery(ctx, a, request, func(query *replica.Query) (*nerovav1.Container, error) {
		return readContainer(query, request.Container)
	})
}

// ListContainers implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListContainers(ctx context.Context, request *nerovav1.ListContainersRequest) (*nerovav1.ListContainersResponse, error) {
	pageSize, after, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	if request.Holder != "" && request.OfferedTo != "" {
		return nil, newInvalidArgument("offered_to", errors.New("cannot be combined with holder"))
	}
	request.Holder, request.OfferedTo = normalizeCompanyName(request.Holder), normalizeCompanyName(request.OfferedTo)
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListContainersResponse, error) {
		page, err := listContainers(query, request, after, pageSize)
		// A removed company can still hold containers, so only an empty list shows a misspelled name.
		company, isListEmpty := cmp.Or(request.Holder, request.OfferedTo), after == "" && len(page.Items) == 0 && page.Next == ""
		if err == nil && isListEmpty && company != "" && query.GetProgress().Keyring.Config.FindMember(company) < 0 {
			return nil, status.Errorf(codes.InvalidArgument, "%.40q is not a member of the consortium", company)
		}
		response := &nerovav1.ListContainersResponse{NextPageToken: formatPageToken(request, page.Next)}
		for index := range page.Items {
			response.Containers = append(response.Containers, describeContainer(query, &page.Items[index]))
		}
		return response, err
	})
}

func listContainers(query *replica.Query, request *nerovav1.ListContainersRequest, after string, pageSize int) (custody.Page[custody.Container], error) {
	scan := query.GetScan(custody.Name)
	if request.OfferedTo == "" {
		return custody.ListContainers(scan, request.Holder, after, pageSize)
	}
	offered, err := custody.ListOffers(scan, request.OfferedTo, getExpiryTime(query), after, pageSize)
	page := custody.Page[custody.Container]{Next: offered.Next}
	// An offer's row shows the container as it was offered, without the holds placed since.
	for _, container := range offered.Items {
		current, readErr := findContainer(query, container.Number)
		if err = cmp.Or(err, readErr); current.Offer.Receiver == request.OfferedTo {
			page.Items = append(page.Items, current)
		}
	}
	return page, err
}

// GetHistory implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetHistory(ctx context.Context, request *nerovav1.GetHistoryRequest) (*nerovav1.GetHistoryResponse, error) {
	pageSize, cursor, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.GetHistoryResponse, error) {
		container, err := findContainer(query, request.Container)
		if err != nil {
			return nil, err
		}
		startIndex := container.LastIndex
		if cursor != "" {
			indexText, isOwnToken := strings.CutPrefix(cursor, container.Number+":")
			if startIndex, err = strconv.ParseUint(indexText, 10, 63); err != nil || !isOwnToken {
				return nil, errInvalidPageToken
			}
		}
		response, progress := &nerovav1.GetHistoryResponse{}, query.GetProgress()
		_, nextIndex, err := custody.ReadHistory(func(index uint64) (ledger.Entry, error) {
			entry, err := query.GetEntry(contract.Shared, index)
			response.Entries = append(response.Entries, describeEntry(&progress, contract.Shared, index, &entry, false))
			return entry, err
		}, container.Number, startIndex, pageSize)
		if nextIndex != 0 {
			response.NextPageToken = formatPageToken(request, container.Number+":"+strconv.FormatUint(nextIndex, 10))
		}
		return response, err
	})
}

// GetHolder implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetHolder(ctx context.Context, request *nerovav1.GetHolderRequest) (*nerovav1.Holder, error) {
	if !request.Time.IsValid() {
		return nil, newInvalidArgument("time", errors.New("a time is required, such as 2026-07-01T14:00:00Z"))
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.Holder, error) {
		container, err := findContainer(query, request.Container)
		if err != nil {
			return nil, err
		}
		found, isFound, err := custody.FindHolderChange(newEntryFunc(query, contract.Shared), &container, request.Time.AsTime().UnixMilli())
		if err != nil {
			return nil, err
		}
		if !isFound {
			return nil, status.Errorf(codes.NotFound, "%s was registered after %s", container.Number, apijson.FormatTime(request.Time))
		}
		entry, err := query.GetEntry(contract.Shared, found.Index)
		progress := query.GetProgress()
		return &nerovav1.Holder{
			Container: container.Number, Holder: found.Output.Holder, Version: found.Output.Version,
			Entry: describeEntry(&progress, contract.Shared, found.Index, &entry, false),
		}, err
	})
}

// ListCorrections implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListCorrections(ctx context.Context, request *nerovav1.ListCorrectionsRequest) (*nerovav1.ListCorrectionsResponse, error) {
	pageSize, after, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListCorrectionsResponse, error) {
		company := cmp.Or(normalizeCompanyName(request.Company), query.GetProgress().Company)
		page, err := custody.ListCorrections(query.GetScan(custody.Name), company, getExpiryTime(query), after, pageSize)
		response := &nerovav1.ListCorrectionsResponse{NextPageToken: formatPageToken(request, page.Next)}
		for _, correction := range page.Items {
			response.Corrections = append(response.Corrections, &nerovav1.Correction{
				Position: formatSharedPosition(correction.Index), Container: correction.Container,
				HandoffPosition: formatSharedPosition(correction.HandoffIndex), Proposer: correction.Proposer,
				Counterparty: correction.Counterparty, Reverse: correction.Reverse, Expiry: newTimestamp(correction.Expiry),
			})
		}
		return response, err
	})
}

// ListAgreements implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListAgreements(ctx context.Context, request *nerovav1.ListAgreementsRequest) (*nerovav1.ListAgreementsResponse, error) {
	return runQuery(ctx, a, request, func(query *replica.Query) (*nerovav1.ListAgreementsResponse, error) {
		progress, state := query.GetProgress(), query.GetState(custody.Name)
		company, config := cmp.Or(normalizeCompanyName(request.Company), progress.Company), progress.Keyring.Config
		if config.FindMember(company) < 0 {
			return nil, newInvalidArgument("company", fmt.Errorf("%.40q is not a member of the consortium", company))
		}
		response := &nerovav1.ListAgreementsResponse{}
		for _, member := range config.Members {
			for _, agreement := range []*nerovav1.Agreement{{Giver: member.Name, Receiver: company}, {Giver: company, Receiver: member.Name}} {
				if custody.HasAgreement(state, config, agreement.Receiver, agreement.Giver) {
					response.Agreements = append(response.Agreements, agreement)
				}
			}
		}
		return response, nil
	})
}
