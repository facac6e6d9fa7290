package server

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/receipt"
)

const (
	defaultPageSize = 100
	// maxPageBytes ends a page once its items have this size.
	maxPageBytes = 2 << 20
	// pageWorkingBytes and receiptWorkingBytes are reserved before a page, or the receipt of a whole history, is built.
	pageWorkingBytes    = 2 * maxPageBytes
	receiptWorkingBytes = 2 * receipt.MaxBytes
	// jsonPageWorkingBytes also covers the text of an ordinary page, which then need not ask for more.
	jsonPageWorkingBytes = 3 * pageWorkingBytes
)

// readRequest is a request with the consistency fields that all reads share.
type readRequest interface {
	GetMinimumPosition() string
	GetLinearizable() bool
}

// parseConsistency combines a request's own fields with sessionPosition, the newest position that its
// client has seen on any node.
func (a *ledgerAPI) parseConsistency(request readRequest, sessionPosition string) (service.Consistency, error) {
	consistency := service.Consistency{IsLinearizable: request.GetLinearizable()}
	if text := request.GetMinimumPosition(); text != "" {
		position, err := a.parsePosition("minimum_position", text)
		if err != nil {
			return consistency, err
		}
		consistency.MinimumPositions = append(consistency.MinimumPositions, position)
	}
	if sessionPosition == "" {
		return consistency, nil
	}
	position, err := ledger.ParsePosition(sessionPosition)
	if err != nil {
		return consistency, newInvalidArgument(nerovav1.MinimumPositionHeader, err)
	}
	if position.Company == a.service.GetProgress().Company {
		consistency.SessionPosition = &position
	} else {
		consistency.MinimumPositions = append(consistency.MinimumPositions, position)
	}
	return consistency, nil
}

// parsePosition reads a position that is, or can come to be, in this company's ledger.
func (a *ledgerAPI) parsePosition(field, text string) (ledger.Position, error) {
	position, err := ledger.ParsePosition(text)
	if err != nil {
		return position, newInvalidArgument(field, err)
	}
	// The ledger of a node that is recovering may lack the company's latest generation.
	availabilityErr := a.service.CheckAvailable()
	progress := a.service.GetProgress()
	if _, err := progress.ResolvePosition(position); err != nil && !progress.IsLineageAhead(position) {
		if availabilityErr != nil {
			return position, convertError(availabilityErr)
		}
		return position, newInvalidArgument(field, err)
	}
	return position, nil
}

// waitForLineage returns once the node has the lineage of position, or else knows that it is lost.
func (a *ledgerAPI) waitForLineage(ctx context.Context, position ledger.Position) error {
	isAhead := a.service.GetProgress().IsLineageAhead(position)
	return convertError(a.waitForConsistency(ctx, service.Consistency{IsLinearizable: isAhead}))
}

func getScope(position ledger.Position) contract.Scope {
	if position.IsShared() {
		return contract.Shared
	}
	return contract.Private
}

// isSatisfied reports whether a read under consistency needs no wait.
func (a *ledgerAPI) isSatisfied(consistency service.Consistency) bool {
	return consistency.IsSatisfied(a.service.GetProgress())
}

// waitForConsistency returns once any read satisfies consistency.
func (a *ledgerAPI) waitForConsistency(ctx context.Context, consistency service.Consistency) error {
	if a.isSatisfied(consistency) {
		return nil
	}
	if slices.ContainsFunc(consistency.MinimumPositions, ledger.Position.IsShared) {
		if err := getCall(ctx).checkSharedWait(); err != nil {
			return err
		}
	}
	waitContext, cancel := context.WithTimeout(ctx, consistencyTimeout)
	defer cancel()
	err := a.service.Query(waitContext, consistency, func(*replica.Query) error { return nil })
	if errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, service.ErrUnavailable) && ctx.Err() == nil {
		return status.Errorf(
			codes.DeadlineExceeded,
			"the node did not reach the read's minimum position or read index within %s",
			consistencyTimeout,
		)
	}
	return err
}

// formatEndPosition returns the position of the last entry of the company ledger.
func formatEndPosition(progress *replica.Progress) string {
	return progress.GetPosition(contract.Private, progress.PrivateSize-1).String()
}

type deferredPositionKey struct{}

// deferPositionHeader is for a call that runs several queries with the returned context. setHeader
// sets the position of the last one.
func deferPositionHeader(ctx context.Context) (queryContext context.Context, setHeader func()) {
	var last string
	return context.WithValue(ctx, deferredPositionKey{}, &last), func() {
		if last != "" {
			setPositionText(ctx, last)
		}
	}
}

// setPositionHeader tells the client of a unary call how much of the ledger it has seen.
func setPositionHeader(ctx context.Context, progress *replica.Progress) {
	setPositionText(ctx, formatEndPosition(progress))
}

func setPositionText(ctx context.Context, position string) {
	if last, isDeferred := ctx.Value(deferredPositionKey{}).(*string); isDeferred {
		*last = position
		return
	}
	// This fails only outside a gRPC or gateway call, where there is no header to set.
	_ = grpc.SetHeader(ctx, metadata.MD{nerovav1.PositionHeader: {position}})
}

// runQuery serves a unary read under the request's consistency.
func runQuery[Response any](
	ctx context.Context,
	a *ledgerAPI,
	request readRequest,
	read func(*replica.Query) (Response, error),
) (Response, error) {
	return runRead(ctx, a, request, false, read)
}

// runScan is runQuery for a read whose time and memory are those of a whole page.
func runScan[Response any](
	ctx context.Context,
	a *ledgerAPI,
	request readRequest,
	read func(*replica.Query) (Response, error),
) (Response, error) {
	response, err := runRead(ctx, a, request, true, read)
	if err != nil {
		getCall(ctx).releaseResponse() // The caller may wait for other companies before its next scan.
	}
	return response, err
}

func runRead[Response any](
	ctx context.Context,
	a *ledgerAPI,
	request readRequest,
	isScan bool,
	read func(*replica.Query) (Response, error),
) (Response, error) {
	var response Response
	if err := a.checkRead(ctx, request); err != nil {
		return response, err
	}
	consistency, err := a.parseConsistency(request, getMetadata(ctx, nerovav1.MinimumPositionHeader))
	if err != nil {
		return response, err
	}
	// This also covers a call that waits after its first read, for a certificate, an anchor or the shared time.
	if a.getStateScope(request) != contract.Private {
		if err := getCall(ctx).checkSharedWait(); err != nil {
			return response, convertError(err)
		}
	}
	isPrivate := a.isPrivateRead(request, consistency)
	releaseRead, err := getCall(ctx).policy.AdmitReads(1, isPrivate)
	if err != nil {
		return response, convertError(err)
	}
	defer releaseRead()
	if err := a.waitForReadConsistency(ctx, request, consistency); err != nil {
		return response, convertError(err)
	}
	workers := a.processors.PointReads
	if isScan {
		releaseScan, err := a.admitScan(ctx, request, isPrivate)
		if err != nil {
			return response, convertError(err)
		}
		defer releaseScan()
		workers = a.processors.Scans
	} else {
		ctx = meterEntries(ctx, getCall(ctx).getResponseMemory())
	}
	list := findSnapshotList(request)
	if list != nil && list.owner != "" && list.owner != a.options.NodeName {
		return forwardPage[Response](ctx, a, list)
	}
	release, err := workers.AcquireSlot(ctx)
	if err != nil {
		return response, convertError(err)
	}
	defer release()
	err = a.service.Query(ctx, service.Consistency{}, func(query *replica.Query) (err error) {
		if err := waitForSharedChain(query, request); err != nil {
			return err
		}
		var position string
		if list != nil {
			response, position, err = readSnapshotPage(a, query, list, read)
		} else {
			response, position, err = readAtOnePosition(query, a.getStateScope(request), read)
		}
		if position != "" {
			setPositionText(ctx, position)
		}
		return err
	})
	if err == nil {
		err = getCall(ctx).reserveJSON(ctx, response)
	}
	return response, convertError(err)
}

// getStateScope returns the scope of the changing state that request reads. It is 0 for a read of entries or
// proofs, which has positions of its own.
func (a *ledgerAPI) getStateScope(request readRequest) contract.Scope {
	switch request := request.(type) {
	case *nerovav1.GetRecordRequest, *nerovav1.ListRecordVersionsRequest:
		return contract.Private
	case *nerovav1.GetStateRequest:
		return a.service.GetContracts()[request.Contract].Scope()
	case *nerovav1.GetContainerRequest, *nerovav1.GetHolderRequest, *nerovav1.ListAgreementsRequest,
		*nerovav1.ListEvidenceRequest:
		return contract.Shared
	case *nerovav1.GetHistoryRequest:
		if request.Container != "" { // queryCustody has none.
			return contract.Shared
		}
	}
	return 0
}

// readAtOnePosition returns the result of read, and the position at which the state of scope gives that result. If
// the state changes during read, it repeats read on a view. For scope 0, the position is only an upper bound.
func readAtOnePosition[Response any](
	query *replica.Query, scope contract.Scope, read func(*replica.Query) (Response, error),
) (response Response, position string, err error) {
	before := query.GetProgress()
	response, err = read(query)
	after := query.GetProgress()
	isAnswer := err == nil || status.Code(err) == codes.NotFound
	if scope == 0 || !isAnswer || before.GetSize(scope) == after.GetSize(scope) {
		return response, formatEndPosition(&after), err
	}
	view, err := query.OpenView(scope == contract.Shared)
	if err != nil {
		return response, "", err
	}
	defer view.Close()
	err = query.ReadView(view, func(viewQuery *replica.Query) (err error) {
		response, err = read(viewQuery)
		return err
	})
	return response, view.GetPosition().String(), err
}

// checkRead returns a gRPC status error unless the credential of the call may make request now.
func (a *ledgerAPI) checkRead(ctx context.Context, request any) error {
	current := getCall(ctx)
	grant, err := current.credential.getGrant(token.LevelRead)
	if err == nil {
		err = a.authorizeRead(grant, request)
	}
	if _, isWatch := request.(*nerovav1.WatchRequest); current.access.describeRequest(request) && isWatch && err == nil {
		current.access.logStart()
	}
	return convertError(err)
}

// admitScan takes a scan slot until release, and waits for the memory of the response.
func (a *ledgerAPI) admitScan(ctx context.Context, request readRequest, isPrivate bool) (release func(), err error) {
	releaseSlot, err := getCall(ctx).policy.AdmitScan(isPrivate)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, admission.ReservationTimeout)
	defer cancel()
	// The holders of the quota may be waiting for the memory of this call's previous scan.
	getCall(ctx).releaseResponse()
	var quota *admission.Reservation
	if current := getCall(ctx); !isPrivate && !isHistoryReceipt(request) && current.credential.peerGrant == nil {
		quota, err = current.policy.Memory.SharedPageQuota.Reserve(ctx, current.getPageWorkingBytes())
	}
	release = func() {
		quota.Release()
		releaseSlot()
	}
	if err == nil {
		err = reserveScan(ctx, request)
	}
	if err != nil {
		release()
		return nil, err
	}
	return release, nil
}

func isHistoryReceipt(request readRequest) bool {
	receiptRequest, isReceipt := request.(*nerovav1.GetReceiptRequest)
	return isReceipt && receiptRequest.Container != ""
}

func reserveScan(ctx context.Context, request readRequest) error {
	current := getCall(ctx)
	if isHistoryReceipt(request) {
		return current.reserveResponse(ctx, current.policy.Memory.Receipts, receiptWorkingBytes)
	}
	return current.reservePage(ctx)
}

// reservePage waits for the memory to build a page.
func (c *call) reservePage(ctx context.Context) error {
	if c.credential.peerGrant != nil {
		return c.reserveResponse(ctx, c.policy.Memory.ForwardedPages, pageWorkingBytes)
	}
	return c.reserveResponse(ctx, c.policy.Memory.Pages, c.getPageWorkingBytes())
}

func (c *call) getPageWorkingBytes() int {
	if c.isJSON {
		return jsonPageWorkingBytes
	}
	return pageWorkingBytes
}

// GetState implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetState(ctx context.Context, request *nerovav1.GetStateRequest) (*nerovav1.StateRow, error) {
	if a.service.GetContracts()[request.Contract] == nil {
		return nil, newInvalidArgument("contract", fmt.Errorf("no contract is named %.40q", request.Contract))
	}
	return runQuery(ctx, a, request, func(query *replica.Query) (*nerovav1.StateRow, error) {
		value, isFound := query.GetState(request.Contract).Get(request.Key)
		if !isFound {
			return nil, status.Errorf(codes.NotFound, "contract %s has no key %.80q", request.Contract, request.Key)
		}
		return &nerovav1.StateRow{Value: value}, nil
	})
}
