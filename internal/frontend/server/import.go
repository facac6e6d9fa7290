package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/importer"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// maxImportNameBytes limits file_name and batch, which are stored with each row.
	maxImportNameBytes = 256
	// importSubmitTimeout bounds each write of an import, and its wait for an overloaded node.
	importSubmitTimeout = 30 * time.Second
	importRetryInterval = 100 * time.Millisecond
	// importParseTimeout bounds how long a file with costly patterns holds its memory. It is below the wait of other
	// imports for that memory.
	importParseTimeout = 15 * time.Second
)

// linearizableRead is the consistency of an import, since an earlier one may have run on another node.
var linearizableRead readRequest = &nerovav1.GetContainerRequest{Linearizable: true}

// Import implements nerovav1.LedgerServer.
func (a *ledgerAPI) Import(ctx context.Context, request *nerovav1.ImportRequest) (*nerovav1.ImportResponse, error) {
	current := getCall(ctx)
	current.access.describeRequest(request)
	current.connection.importCount.Add(1)
	defer current.connection.importCount.Add(-1)
	grant, err := authorizeImport(&current.credential, request)
	refusal := admission.SharedWriteCalls.CheckUsage(current.policy.Calls.GetUsage())
	if !request.DryRun {
		refusal = current.checkSharedWriteSlot()
	}
	if err := cmp.Or(err, checkImportRequest(request), refusal); err != nil {
		return nil, convertError(err)
	}
	node := &importNode{api: a, call: current, grant: grant, decisionID: getMetadata(ctx, nerovav1.DecisionIDHeader)}
	waitForConsistency := sync.OnceValue(func() error {
		consistency, err := a.parseConsistency(linearizableRead, getMetadata(ctx, nerovav1.MinimumPositionHeader))
		if err != nil {
			return err
		}
		return a.waitForReadConsistency(ctx, linearizableRead, consistency)
	})
	layout, err := readImportRows(ctx, request, func(name string) (stored *importfile.Source, err error) {
		if err = waitForConsistency(); err == nil {
			err = node.Query(ctx, func(source *custodyquery.Source) (err error) {
				stored, err = importer.ReadSource(source, name)
				return err
			})
		}
		return stored, convertError(err)
	})
	if err == nil {
		err = waitForConsistency()
	}
	if err != nil {
		return nil, convertError(err)
	}
	parsedValues := listParsedValues(request)
	response, err := importer.Run(ctx, node, a.options.Company, request)
	// A client repeats the request on another node after UNAVAILABLE, but that error means that nothing was written.
	isUnavailable := status.Code(convertError(err)) == codes.Unavailable
	if response == nil || isUnavailable && !node.mayHaveWritten.Load() {
		return nil, convertError(err)
	}
	// A node that stops answers its unfinished write as pending.
	if isUnavailable || err != nil && a.service.CheckAvailable() != nil {
		// This fails only outside a gRPC or REST call, where there is no header to set.
		_ = grpc.SetHeader(ctx, metadata.Pairs(nerovav1.RetryHeader, "1"))
	}
	response.Layout = layout
	for index, shared := range parsedValues {
		response.Rows[index].Shared = shared
	}
	current.isWritten = true
	setPositionHeader(ctx, a.service.GetReadProgress())
	return response, nil
}

// listParsedValues returns the shared values of each row of a dry run. They are nil for a row with an error.
func listParsedValues(request *nerovav1.ImportRequest) []*nerovav1.CustodyOperation {
	if !request.DryRun {
		return nil
	}
	values := make([]*nerovav1.CustodyOperation, len(request.Rows))
	for index, row := range request.Rows {
		if row.Error == "" {
			values[index] = proto.CloneOf(row.Shared)
		}
		if row.Report == nil && values[index] != nil && values[index].EventType == "" {
			values[index].ClearFields = nil // It marks a trucker, which is shared unless the row's move is an arrival.
		}
	}
	return values
}

// addImportRoute serves Import over REST. The gateway would take the file only as JSON.
func (s *Server) addImportRoute() {
	handler := func(writer http.ResponseWriter, request *http.Request) {
		var stream runtime.ServerTransportStream
		ctx := grpc.NewContextWithServerTransportStream(request.Context(), &stream)
		response, err := s.importBody(request.WithContext(ctx))
		if err != nil {
			writeHTTPError(writer, request, err)
			return
		}
		writer.Header().Set("Content-Type", jsonContentType)
		for name, values := range stream.Header() {
			writer.Header().Set(name, values[0])
		}
		_, _ = writer.Write(append(apijson.Marshal(response), '\n')) // A failed write means that the client is gone.
	}
	s.httpRoutes.Handle("POST /v1/import",
		s.authenticateRequest(limitMemory(checkParameters(http.HandlerFunc(handler)))))
}

func (s *Server) importBody(request *http.Request) (*nerovav1.ImportResponse, error) {
	importRequest := &nerovav1.ImportRequest{}
	values, err := url.ParseQuery(request.URL.RawQuery)
	if err == nil {
		err = strictQueryParser{}.Parse(importRequest, values, utilities.NewDoubleArray(nil))
	}
	if err == nil {
		importRequest.File, err = io.ReadAll(request.Body)
	}
	if err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	incoming, _ := metadata.FromIncomingContext(request.Context())
	incoming = metadata.Join(incoming,
		metadata.Pairs(nerovav1.DecisionIDHeader, request.Header.Get(nerovav1.DecisionIDHeader)))
	return s.api.Import(metadata.NewIncomingContext(request.Context(), incoming), importRequest)
}

// authorizeImport checks the access that every import needs. Each custody operation is checked for its own row.
func authorizeImport(presented *credential, request *nerovav1.ImportRequest) (*token.Grant, error) {
	level, operations := token.LevelRead, []string{token.ReadShared, token.ReadRecords}
	if !request.DryRun {
		level, operations = token.LevelWrite, append(operations, token.Put, token.Delete)
	}
	grant, err := presented.getGrant(level)
	if err != nil {
		return nil, err
	}
	return grant, grant.Authorize(func(grant *token.Grant) (err error) {
		for _, operation := range operations {
			err = cmp.Or(err, grant.CheckOperation(operation))
		}
		return cmp.Or(err, grant.CheckKey(importer.CommonPrefix))
	})
}

func checkImportRequest(request *nerovav1.ImportRequest) error {
	subjects := []bool{
		len(request.File) > 0 || request.SetSource, len(request.Rows) > 0, request.Waiting, request.Resolve != "",
	}
	hasDecision := request.SameAs+request.After != "" || request.NewMove || request.Discard ||
		(request.Apply && !request.SetSource)
	switch {
	case len(slices.DeleteFunc(subjects, func(isSet bool) bool { return !isSet })) > 1:
		return newInvalidArgument("request", errors.New("expected only one of file, rows, waiting and resolve"))
	case request.StartContainer != "" && !request.Waiting && !request.SetSource:
		return newInvalidArgument("start_container", errors.New("applies only with waiting or set_source"))
	case hasDecision && request.Resolve == "":
		return newInvalidArgument("resolve", errors.New("is empty, but a decision needs its fact"))
	case request.SetSource && request.Source == "":
		return newInvalidArgument("source", errors.New("is empty, but set_source needs a name"))
	case len(request.File) > nerovav1.MaxSubmitBytes:
		return newInvalidArgument("file",
			fmt.Errorf("has %d bytes, limit %d", len(request.File), nerovav1.MaxSubmitBytes))
	case max(len(request.FileName), len(request.Batch)) > maxImportNameBytes:
		return newInvalidArgument("file_name or batch", fmt.Errorf("has more than %d bytes", maxImportNameBytes))
	}
	return nil
}

// readImportRows reserves the import's memory, and replaces the file of request with its rows.
func readImportRows(
	ctx context.Context, request *nerovav1.ImportRequest, readSource func(name string) (*importfile.Source, error),
) (*nerovav1.ImportLayout, error) {
	current := getCall(ctx)
	reserveMemory := func(byteCount int) error {
		// The rest of the pool is for records and waiting reports, whose size is not known yet.
		if limitBytes := current.policy.Memory.Imports.GetLimit() * 3 / 4; byteCount > limitBytes {
			return status.Errorf(codes.InvalidArgument, "the import needs about %d MiB of memory, limit %d; "+
				"split the file, or use \"nerova import\", which does so", byteCount>>20, limitBytes>>20)
		}
		return convertError(current.reserveImport(ctx, byteCount, request))
	}
	if request.Waiting || request.SetSource || request.Resolve != "" || len(request.Rows) > 0 {
		byteCount := 2*request.SizeVT() + importer.EstimateSourceMemory(request)
		for _, row := range request.Rows {
			byteCount += importfile.RowMemoryBytes + importfile.CellMemoryBytes*len(row.PrivateCells)
		}
		return nil, reserveMemory(byteCount)
	}
	file, err := parseImportFile(ctx, request, readSource, reserveMemory)
	if err != nil {
		return nil, err
	}
	request.File, request.Rows = nil, file.Rows
	return file.Layout, nil
}

// parseImportFile is importfile.Parse with importParseTimeout, which starts when the memory has been reserved.
func parseImportFile(
	ctx context.Context, request *nerovav1.ImportRequest, readSource func(name string) (*importfile.Source, error),
	reserveMemory func(byteCount int) error,
) (*importfile.File, error) {
	parseContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(math.MaxInt64, func() {
		cancel(status.Errorf(codes.DeadlineExceeded, "nothing is imported, because reading the file took over %s; "+
			"simplify its patterns, or use \"nerova import\", which reads the file itself", importParseTimeout))
	})
	defer timer.Stop()
	file, err := importfile.Parse(parseContext, request, readSource, func(byteCount int) error {
		defer timer.Reset(importParseTimeout)
		return reserveMemory(byteCount)
	})
	if _, isStatus := status.FromError(err); !isStatus {
		err = cmp.Or(context.Cause(ctx), newInvalidArgument("file", err))
	}
	return file, err
}

// reserveImport moves the charge for request to byteCount of the pool of imports. It holds no memory that a private
// write needs while it waits.
func (c *call) reserveImport(ctx context.Context, byteCount int, request *nerovav1.ImportRequest) (err error) {
	c.releaseResponse()
	c.response, err = c.policy.Memory.Imports.TryReserve(byteCount)
	if err == nil {
		c.releaseRequest()
		return nil
	}
	heldBytes := byteCount
	if len(request.File) > 0 {
		heldBytes = 2 * len(request.File) // the file and its decoded text
	}
	if heldBytes > c.policy.Memory.WaitingImports.GetLimit() {
		return err
	}
	waiting, err := c.policy.Memory.WaitingImports.TryReserve(heldBytes)
	if err != nil {
		return err
	}
	defer waiting.Release()
	c.releaseRequest()
	return c.reserveResponse(ctx, c.policy.Memory.Imports, byteCount)
}

// importNode implements importer.Node for one call.
type importNode struct {
	api        *ledgerAPI
	grant      *token.Grant
	decisionID string
	// mayHaveWritten is set once a request has been admitted.
	mayHaveWritten atomic.Bool
	// mutex guards the reservation of call.
	mutex sync.Mutex
	call  *call
}

func (n *importNode) Query(ctx context.Context, read func(*custodyquery.Source) error) error {
	release, err := n.api.processors.Scans.AcquireSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	return n.api.service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		return read(n.api.newCustodySource(query))
	})
}

func (n *importNode) Submit(
	ctx context.Context, requestID string, transactions []*nerovav1.Transaction,
) (response *nerovav1.SubmitResponse, err error) {
	request := &nerovav1.SubmitRequest{RequestId: requestID, TimeoutMs: uint32(importSubmitTimeout.Milliseconds())}
	err = retryWhileOverloaded(ctx, func() time.Duration { return n.api.service.GetExcessDebt() }, func() error {
		attemptContext, cancel := context.WithTimeout(ctx, importSubmitTimeout)
		defer cancel()
		response, err = n.submitOnce(attemptContext, request, transactions)
		return err
	})
	return response, err
}

// retryWhileOverloaded repeats runAttempt for importSubmitTimeout while the node refuses it as overloaded. That time
// starts again whenever the company pays off a debt beyond its quota, which one request of a participant can exceed.
func retryWhileOverloaded(ctx context.Context, getExcessDebt func() time.Duration, runAttempt func() error) error {
	var lastDebt time.Duration
	for deadline := time.Now().Add(importSubmitTimeout); ; {
		err := runAttempt()
		if status.Code(err) != codes.ResourceExhausted {
			return err
		}
		debt := getExcessDebt()
		if lastDebt > 0 && debt < lastDebt {
			deadline = time.Now().Add(importSubmitTimeout)
		}
		if lastDebt = debt; time.Now().After(deadline) || !timing.Sleep(ctx, importRetryInterval) {
			return err
		}
	}
}

// importRecordWrites holds an import's writes of its own records, which authorizeImport has covered. A scoped
// credential cannot send them itself.
type importRecordWrites struct{ decodedTransactions }

func (n *importNode) submitOnce(
	ctx context.Context, request *nerovav1.SubmitRequest, transactions decodedTransactions,
) (*nerovav1.SubmitResponse, error) {
	// A client that has abandoned the call may since have imported a later version of the file through another node.
	if err := ctx.Err(); err != nil {
		return nil, convertError(err)
	}
	done := make(chan *submission, 1)
	var list transactionList = transactions
	if !transactions[0].IsShared() {
		list = importRecordWrites{transactions}
	}
	err := n.api.startSubmission(ctx, request, list, func(finished *submission) { done <- finished })
	if err != nil {
		return nil, convertError(err)
	}
	finished := n.api.waitForSubmission(ctx, done) // An import is not abandonable.
	defer finished.memory.Release()
	if finished.err == nil {
		n.mayHaveWritten.Store(true)
	}
	return n.api.finishSubmission(finished, new(resultStorage))
}

func (n *importNode) AuthorizeWrite(transaction *nerovav1.Transaction) error {
	return authorizeWrite(n.grant, transaction)
}

func (n *importNode) GetAllowedOperations() []string { return n.grant.ListAllowedOperations() }

func (n *importNode) GetDecisionID() string { return n.decisionID }

func (*importNode) EncodeOperation(kind custody.Kind, arguments *nerovav1.CustodyOperation) ([]byte, error) {
	return appendCustody(nil, kind.String(), arguments)
}

func (n *importNode) ReserveMemory(byteCount int) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	reserved := n.call.response
	// resize would grant any size above the limit.
	if limitBytes := reserved.GetPool().GetLimit(); reserved.GetBytes()+byteCount > limitBytes {
		return status.Errorf(codes.InvalidArgument,
			"the import's rows and their records need over %d MiB of memory; split the file", limitBytes>>20)
	}
	return reserved.Resize(reserved.GetBytes() + byteCount)
}
