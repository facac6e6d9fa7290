package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/containerindex"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// listTimeSeparator joins a container number and the time of the first page, in the cursor of a duration filter.
const listTimeSeparator = "@"

func (a *ledgerAPI) newContainerIndex() *containerindex.Index {
	return containerindex.New(containerindex.Options{
		Directory: a.options.ContainerIndexDirectory, MemoryBytes: a.options.ContainerIndexBytes,
		NewSource: a.newExpirySource, Logger: a.options.Logger, Budget: a.options.Budget, IsDiskFull: a.options.IsDiskFull,
		RunQuery: func(ctx context.Context, read func(*replica.Query) error) error {
			return a.service.Query(ctx, service.Consistency{}, read)
		},
	})
}

// ListContainers implements nerovav1.LedgerServer.
func (a *ledgerAPI) ListContainers(
	ctx context.Context, request *nerovav1.ListContainersRequest,
) (*nerovav1.ListContainersResponse, error) {
	lookahead := &expiryLookahead{api: a, startTime: time.Now()}
	isOverdue := func(page *nerovav1.ListContainersResponse) bool {
		return lookahead.isOverdue || slices.ContainsFunc(page.Containers, hasOverdueOffer)
	}
	read := func(ctx context.Context) (*nerovav1.ListContainersResponse, error) {
		return a.listContainers(ctx, request, lookahead)
	}
	return readWithExpiryAt(ctx, a, lookahead.startTime, isOverdue, read)
}

func (a *ledgerAPI) listContainers(
	ctx context.Context, request *nerovav1.ListContainersRequest, lookahead *expiryLookahead,
) (*nerovav1.ListContainersResponse, error) {
	pageSize, cursor, err := parsePage(request)
	if err != nil {
		return nil, err
	}
	after, timeText, hasTime := strings.Cut(cursor, listTimeSeparator)
	listTime, _ := strconv.ParseInt(timeText, 10, 64) // The token's checksum covers it.
	if !hasTime {
		listTime = lookahead.startTime.UnixMilli()
	}
	filter, err := parseContainerFilter(request, listTime)
	if err != nil {
		return nil, err
	}
	filter.HasVersion1Rows = a.preparer.HasVersion1History
	return runScan(ctx, a, request, func(query *replica.Query) (*nerovav1.ListContainersResponse, error) {
		source := a.newExpirySource(query)
		config, byteCount := source.Clock.Config, 0
		response := &nerovav1.ListContainersResponse{
			Position: formatSharedPosition(config, query.GetProgress().Applied.Size-1),
		}
		page, err := a.containers.List(ctx, source, filter, after, func(row *containerindex.Row) (bool, error) {
			described, err := describeContainerRow(source, row)
			response.Containers, byteCount = append(response.Containers, described), byteCount+described.SizeVT()
			return len(response.Containers) < pageSize && byteCount < maxPageBytes && !source.HasReachedScanLimit(), err
		})
		if err != nil {
			return nil, err
		}
		if page.IndexedSize > 0 {
			response.IndexPosition = formatSharedPosition(config, page.IndexedSize-1)
		}
		if page.Next != "" && filter.HasTimeLimit() {
			page.Next += listTimeSeparator + strconv.FormatInt(listTime, 10)
		}
		response.NextPageToken, response.UnreadableCount = formatPageToken(request, page.Next), uint32(page.UnreadableCount)
		if after == "" && len(response.Containers) == 0 {
			err = cmp.Or(checkCompanyName(config, "holder", filter.Holder), checkCompanyName(config, "owner", filter.Owner),
				checkCompanyName(config, "offered_to", filter.OfferedTo),
				checkCompanyName(config, "assigned_to", filter.AssignedTo))
		}
		if err == nil && after == "" && page.Next != "" {
			err = lookahead.scanOffers(source)
		}
		return response, err
	})
}

// checkCompanyName refuses a company, the value of field, that has never been a member. It accepts "".
func checkCompanyName(config *consortium.Config, field, company string) error {
	if company != "" && config.GetAnyMember(company) == nil && config.GetMemberID(company) == 0 {
		return newInvalidArgument(field, fmt.Errorf("%.40q is not a member of the consortium", company))
	}
	return nil
}

// parseContainerFilter counts the durations back from listTime, in Unix milliseconds.
func parseContainerFilter(request *nerovav1.ListContainersRequest, listTime int64) (*containerindex.Filter, error) {
	filter := &containerindex.Filter{
		Filter: custody.Filter{
			Holder: normalizeCompanyName(request.Holder), OfferedTo: normalizeCompanyName(request.OfferedTo),
			AssignedTo: normalizeCompanyName(request.AssignedTo), IsRequested: request.Requested, IsOnHold: request.OnHold,
		},
		Owner:    normalizeCompanyName(request.Owner),
		Facility: request.Facility, Vessel: request.Vessel, Voyage: request.Voyage,
	}
	if filter.OfferedTo != "" && (filter.Holder != "" || filter.IsRequested || filter.IsOnHold) {
		return nil, newInvalidArgument("offered_to", errors.New("cannot be combined with holder, requested or on_hold"))
	}
	if filter.AssignedTo != "" && (filter.OfferedTo != "" || filter.IsRequested || filter.IsOnHold) {
		return nil, newInvalidArgument("assigned_to", errors.New("cannot be combined with offered_to, requested or on_hold"))
	}
	err := cmp.Or(checkLabel("location", request.Location), checkLabel("facility", request.Facility),
		checkLabel("vessel", request.Vessel), checkLabel("voyage", request.Voyage))
	if err != nil {
		return nil, err
	}
	if filter.Location, err = custody.ParseLocation(request.Location); err != nil {
		return nil, newInvalidArgument("location", err)
	}
	stateName := strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(request.State), "_", " ")), "-")
	state := slices.Index(custody.LocationStateNames[:], stateName)
	if filter.State = custody.LocationState(state); state < 0 {
		return nil, newInvalidArgument("state",
			fmt.Errorf("%.40q is not one of %s", request.State, strings.Join(custody.LocationStateNames[1:], ", ")))
	}
	if filter.HeldBefore, err = parseTimeLimit("held_longer_than", request.HeldLongerThan, listTime); err != nil {
		return nil, err
	}
	filter.InYardBefore, err = parseTimeLimit("in_yard_longer_than", request.InYardLongerThan, listTime)
	return filter, err
}

// parseTimeLimit returns listTime minus the duration in text, the value of field. It returns 0 only if text is empty.
func parseTimeLimit(field, text string, listTime int64) (int64, error) {
	if text == "" {
		return 0, nil
	}
	duration, err := timetext.ParseDuration(strings.Join(strings.Fields(strings.ToLower(text)), ""))
	if err != nil || duration < 0 {
		return 0, newInvalidArgument(field, fmt.Errorf("%.40q is not a duration such as 5d or 36h", text))
	}
	return cmp.Or(listTime-duration.Milliseconds(), -1), nil
}

func checkLabel(field, label string) error {
	if length := len(strings.TrimSpace(label)); label != "" && (length == 0 || length > custody.MaxLabelBytes) {
		return newInvalidArgument(field,
			fmt.Errorf("has %d bytes without its outer spaces, expected 1 to %d", length, custody.MaxLabelBytes))
	}
	return nil
}

func describeContainerRow(source *custodyquery.Source, row *containerindex.Row) (*nerovav1.Container, error) {
	var described *nerovav1.Container
	var err error
	switch container := &row.Container; {
	case row.Summary.Holder == "":
		described, err = describeContainer(source, container)
	case container.IsAfterReversal():
		described, err = describeContainerState(source, container, row.Summary.OutsideParty, row.Summary.Giver)
	default:
		described, err = describeContainerState(source, container, row.Summary.OutsideParty, container.PreviousHolder)
	}
	if err != nil {
		return nil, err
	}
	summary := describeSummary(source.Clock.Config, described.Holder, row.Owner, &row.Summary)
	described.Owner, described.State, described.Load = summary.Owner, summary.State, summary.Load
	described.Location, described.Facility = summary.Location, summary.Facility
	described.Vessel, described.Voyage = summary.Vessel, summary.Voyage
	described.HeldSince, described.InYardSince = summary.HeldSince, summary.InYardSince
	described.LastEvent = summary.LastEvent
	return described, nil
}

func describeSummary(
	config *consortium.Config, holder, owner string, summary *custody.Summary,
) *nerovav1.ContainerSummary {
	described := &nerovav1.ContainerSummary{
		Holder: holder, Owner: owner, State: custody.LocationStateNames[summary.GetLocationState()],
		Location: summary.Location, Facility: summary.Facility, Vessel: summary.Vessel, Voyage: summary.Voyage,
		Load: loadNames[summary.Load], HeldSince: newTimestamp(summary.HeldSince),
		InYardSince:      newTimestamp(summary.InYardSince),
		WithOutsideParty: summary.OutsideParty.IsPresent, OutsideParty: summary.OutsideParty.Name,
		LastEvent: &nerovav1.LastEvent{
			EventType: summary.EventType, EventTime: formatEventTime(summary.EventTime),
			DetailsAccess: nerovav1.DetailsAccess(summary.Access),
		},
	}
	if summary.MoveIndex != 0 {
		described.LastEvent.Position = formatSharedPosition(config, summary.MoveIndex)
	}
	return described
}
