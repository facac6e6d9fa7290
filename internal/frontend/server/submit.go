package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	defaultSubmitTimeout = 10 * time.Second
	maxSubmitTimeout     = nerovav1.MaxTimeoutMs * time.Millisecond
	// replyMargin is kept from a gRPC deadline, so that the client gets PENDING rather than a timeout.
	replyMargin = 100 * time.Millisecond
	// maxPooledBufferBytes keeps an unusually large request from pinning its buffer.
	maxPooledBufferBytes = 2 << 20
	// submissionOverheadBytes is charged for a request besides its transactions.
	submissionOverheadBytes = 1 << 10

	pendingPrivateReason = "the company's nodes have not committed the request yet"
	pendingSharedReason  = "the consortium has not certified the request yet"
)

// scratchBuffers holds *[]byte, for frames and payloads. The service copies the payloads before Submit returns.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// takeBuffer returns an empty buffer for returnBuffer.
func takeBuffer() *[]byte {
	buffer, _ := scratchBuffers.Get().(*[]byte)
	*buffer = (*buffer)[:0]
	return buffer
}

func returnBuffer(buffer *[]byte) {
	if cap(*buffer) <= maxPooledBufferBytes {
		scratchBuffers.Put(buffer)
	}
}

// submission is a write request between its admission and its answer. It keeps no payload.
type submission struct {
	requestID     string
	scope         contract.Scope
	contractNames []string
	startTime     time.Time
	response      service.Response
	err           error
	// memory covers the request, and later its response. The receiver of the submission releases it.
	memory *admission.Reservation
}

// startSubmission returns a refusal, or calls done exactly once, possibly on the apply goroutine. It
// takes the transactions from list instead of request.
//
// Under final_refusal, INVALID_ARGUMENT must hold for every attempt. It is therefore returned only for a fault of the
// id or the transactions themselves. Any other cause passes through AnswerRefused, which lets the log order it.
func (a *ledgerAPI) startSubmission(
	ctx context.Context, request *nerovav1.SubmitRequest, list transactionList, done func(*submission),
) (refusal error) {
	current := getCall(ctx)
	defer func() {
		a.observeRefusal(refusal)
		if refusal != nil && (current.access.log.HasFile() || isRefusal(getErrorCode(refusal))) {
			current.access.describeWrite(request.RequestId, list).logOutcomes(service.Response{}, refusal)
		}
	}()
	grant, err := current.credential.getGrant(token.LevelWrite)
	if err != nil {
		return err
	}
	if count := list.getCount(); count < 1 || count > nerovav1.MaxTransactionCount {
		return status.Errorf(codes.InvalidArgument, "request has %d transactions, expected 1 to %d", count,
			nerovav1.MaxTransactionCount)
	}
	timeout, err := getSubmitTimeout(ctx, request)
	if err != nil {
		return err
	}
	slotRefusal := current.checkSubmissionSlot(list)
	if slotRefusal != nil && !a.service.HasOutcome(request.RequestId) {
		return slotRefusal
	}
	buffer := takeBuffer()
	defer returnBuffer(buffer)
	admitted := &admittedTransactions{transactionList: list, grant: grant, contracts: a.service.GetContracts()}
	admitted.hasLinkedWrites, admitted.progress = hasLinkedWrites(list), a.service.GetProgress()
	if admitted.isAtomic = request.Atomic; !admitted.isAtomic && admitted.hasLinkedWrites {
		admitted.deferredRefusal = a.checkLostRequestsKnown()
	}
	transactions, payloads, err := admitted.encodeAll(*buffer)
	var denial error
	// Only a UUIDv7 is refused for good, so that a credential cannot guess the id of another one's pending request.
	if status.Code(err) == codes.PermissionDenied && request.FinalRefusal {
		denial = err
		if replica.NewRequestKey(request.RequestId).GetTime() == 0 {
			return omitInvalidTransactions(denial)
		}
		admitted.skipsAuthorization = true // The refusal needs the digest of all transactions.
		transactions, payloads, err = admitted.encodeAll(*buffer)
	}
	*buffer = payloads
	if err == nil && admitted.isAtomic {
		err = setAtomicPositions(transactions)
	}
	if err != nil {
		return cmp.Or(denial, err)
	}
	started := &submission{
		requestID: strings.Clone(request.RequestId), scope: contract.Private,
		contractNames: make([]string, len(transactions)), startTime: time.Now(),
	}
	if started.requestID == "" {
		started.requestID = a.service.NewRequestID()
	}
	if first, _ := list.getTransaction(0); first.IsShared() { // It has been decoded before.
		started.scope = contract.Shared
	}
	for index := range transactions {
		started.contractNames[index] = transactions[index].Contract
	}
	var access *writeAccess
	if current.access.log.HasFile() || admitted.hasControlTransaction || denial != nil {
		access = current.access.describeWrite(started.requestID, list)
	}
	byteCount := submissionOverheadBytes + len(payloads) + len(transactions)*estimatedResultBytes + access.countBytes()
	started.memory, err = current.policy.Memory.Writes[started.scope].TryReserve(byteCount)
	if err != nil {
		return err
	}
	submitted := service.Request{ID: started.requestID, Credential: grant.Name, Transactions: transactions}
	submitted.HasLinkedWrites, submitted.NeedsFinalRefusal = admitted.hasLinkedWrites, request.FinalRefusal
	submitted.ReceiveTime = started.startTime
	if len(payloads) > service.MaxPrivateRequestBytes/2 { // A smaller request is within the limit by either measure.
		submitted.SentBytes = list.countEncodedBytes()
	}
	finish := func(response service.Response, err error) {
		a.observeRefusal(err)
		err = listUnavailableTransactions(err)
		access.logOutcomes(response, err)
		started.response, started.err = response, err
		done(started)
	}
	if denial != nil {
		a.finalizeDenial(submitted, denial, timeout, finish)
		return nil
	}
	if slotRefusal != nil { // The retry of a final request waits for no other company.
		a.service.AnswerRefused(submitted, slotRefusal, timeout, finish)
		return nil
	}
	err = cmp.Or(admitted.deferredRefusal, a.checkMissingReference(admitted))
	if err == nil && admitted.hasControlTransaction {
		err = a.checkApprovals(ctx, started.requestID, list, transactions)
	}
	if err == nil {
		err = a.submitWithBases(ctx, submitted, timeout, started.memory, finish)
	}
	// A lookup of the id would add to an overload, after which the client repeats the request anyway.
	if errors.Is(err, service.ErrOverloaded) {
		started.memory.Release()
		return err
	}
	if err != nil {
		a.service.AnswerRefused(submitted, err, timeout, finish)
	}
	return nil
}

func (a *ledgerAPI) observeRefusal(err error) {
	if err != nil && a.options.ObserveRefusal != nil {
		a.options.ObserveRefusal(err)
	}
}

// finalizeDenial logs the refusal of request, which a node with another tokens file may have admitted. done gets no
// outcome, and denial with its invalid transactions only if no attempt can run.
func (a *ledgerAPI) finalizeDenial(
	request service.Request, denial error, timeout time.Duration, done func(service.Response, error),
) {
	refusal := fmt.Errorf("%w: its credential does not allow one of its transactions", service.ErrInvalid)
	a.service.AnswerRefused(request, refusal, timeout, func(response service.Response, err error) {
		switch {
		case errors.Is(err, service.ErrInvalid):
			err = recodedError{fmt.Errorf("%w; %s", denial, service.FinalRefusalAdvice), codes.PermissionDenied}
		case err != nil:
		case response.IsPending:
			err = fmt.Errorf("%w: the refusal of the request is not final yet", service.ErrUnavailable)
		default:
			err = omitInvalidTransactions(denial)
		}
		done(service.Response{}, err)
	})
}

func omitInvalidTransactions(denial error) error {
	return status.Error(codes.PermissionDenied, denial.Error())
}

// admittedTransactions refuses each transaction that grant does not allow, or whose contract the node lacks.
type admittedTransactions struct {
	transactionList
	grant                 *token.Grant
	contracts             execution.Registry
	hasLinkedWrites       bool
	isAtomic              bool
	progress              *replica.Progress
	hasControlTransaction bool
	// skipsAuthorization is set only for a request that will be refused.
	skipsAuthorization bool
	// refusedIndexes holds, by code, the refused transactions that another node or credential might admit.
	refusedIndexes map[codes.Code]map[uint32]bool
	// deferredRefusal is the first failure of a check that an earlier attempt may have passed. It applies only to an
	// unknown id, and has no invalid_transactions, from which clients conclude that no attempt was admitted.
	deferredRefusal error
	// missingReference is the first reference to an entry that progress lacks.
	missingReference string
}

// encodeAll is encodeTransactions. Its error has one code, and lists only the transactions to which that applies.
func (l *admittedTransactions) encodeAll(buffer []byte) ([]ledger.Transaction, []byte, error) {
	l.refusedIndexes = nil
	transactions, payloads, err := encodeTransactions(l.contracts, buffer, l)
	invalid, _ := errors.AsType[invalidTransactionsError](err)
	for _, code := range []codes.Code{codes.Unimplemented, codes.PermissionDenied} {
		if isRefused := l.refusedIndexes[code]; isRefused != nil {
			hasOtherCode := func(listed *nerovav1.InvalidTransaction) bool { return !isRefused[listed.Index] }
			return nil, payloads, recodedError{slices.DeleteFunc(invalid, hasOtherCode), code}
		}
	}
	return transactions, payloads, err
}

func (l *admittedTransactions) recordRefusal(index int, code codes.Code) {
	if l.refusedIndexes == nil {
		l.refusedIndexes = map[codes.Code]map[uint32]bool{}
	}
	if l.refusedIndexes[code] == nil {
		l.refusedIndexes[code] = map[uint32]bool{}
	}
	l.refusedIndexes[code][uint32(index)] = true
}

func (l *admittedTransactions) getTransaction(index int) (*nerovav1.Transaction, error) {
	transaction, err := l.transactionList.getTransaction(index)
	if call := transaction.GetCall(); err == nil && call != nil && l.contracts[call.Contract] == nil {
		l.recordRefusal(index, codes.Unimplemented)
		return nil, fmt.Errorf("no contract is named %.40q", call.Contract)
	}
	if _, isAuthorized := l.transactionList.(importRecordWrites); err == nil && !isAuthorized && !l.skipsAuthorization {
		err = authorizeWrite(l.grant, transaction)
		l.hasControlTransaction = l.hasControlTransaction || contract.IsControlContract(getContractName(transaction))
	}
	if err == nil && l.deferredRefusal == nil {
		l.missingReference = cmp.Or(l.missingReference, findMissingReference(l.progress, transaction))
		if cause := cmp.Or(checkReference(l.progress, transaction), checkValueDepths(transaction),
			checkKeyEndorsements(l.progress, transaction)); cause != nil {
			l.deferredRefusal = fmt.Errorf("%w: transactions[%d]: %w", service.ErrInvalid, index, cause)
		}
	}
	if err == nil && l.isAtomic {
		err = admitAtomicTransaction(transaction)
	}
	if err == nil && l.hasLinkedWrites {
		err = admitLinkedTransaction(index, transaction)
	}
	switch {
	case err == nil:
	case errors.Is(err, apiwire.ErrUnknownField):
		l.recordRefusal(index, codes.Unimplemented)
	case errors.Is(err, token.ErrDenied):
		l.recordRefusal(index, codes.PermissionDenied)
	}
	return transaction, err
}

// checkReference refuses the position of an entry that an offline recovery lost, since a payload holds only its index.
func checkReference(progress *replica.Progress, transaction *nerovav1.Transaction) error {
	if len(progress.Keyring.Config.Recoveries) == 0 {
		return nil
	}
	_, arguments := transaction.GetCustody()
	position, _ := ledger.ParsePosition(arguments.GetReference()) // Encoding reports a malformed one.
	_, err := progress.ResolvePosition(position)
	return err
}

// findMissingReference returns the reference of transaction if progress lacks that entry, and "" otherwise.
func findMissingReference(progress *replica.Progress, transaction *nerovav1.Transaction) string {
	if _, arguments := transaction.GetCustody(); arguments.GetReference() != "" {
		if position, err := ledger.ParsePosition(arguments.Reference); err == nil && !progress.HasPosition(position) {
			return arguments.Reference
		}
	}
	return ""
}

// checkMissingReference refuses a reference to a missing entry while the node cannot sign, as before an offline
// recovery. That recovery could give the entry's index to another one while the request is pending.
func (a *ledgerAPI) checkMissingReference(admitted *admittedTransactions) error {
	if admitted.missingReference == "" || a.options.ListSigningKeys == nil {
		return nil
	}
	member := admitted.progress.Keyring.Config.GetActiveMember(a.options.Company)
	isApproved := func(key ed25519.PublicKey) bool { return key.Equal(member.SigningKey) }
	if member == nil || slices.ContainsFunc(a.options.ListSigningKeys(), isApproved) {
		return nil
	}
	return fmt.Errorf("%w: it has neither the entry of reference %s nor an approved signing key", service.ErrUnavailable,
		admitted.missingReference)
}

// checkValueDepths refuses a JSON value that could not be returned as JSON.
func checkValueDepths(transaction *nerovav1.Transaction) error {
	for _, puts := range [][]*nerovav1.Put{{transaction.GetPut()}, transaction.GetUpdate().GetPuts()} {
		for _, put := range puts {
			if put.GetValueEncoding() == "" && apijson.IsNestedTooDeeply(put.GetValue()) {
				return fmt.Errorf("the value of %.80q is JSON with over %d levels of nesting", put.Key,
					apijson.MaxDocumentDepth)
			}
		}
	}
	return nil
}

func getSubmitTimeout(ctx context.Context, request *nerovav1.SubmitRequest) (time.Duration, error) {
	timeout := cmp.Or(time.Duration(request.TimeoutMs)*time.Millisecond, defaultSubmitTimeout)
	// An earlier attempt may have had a valid timeout_ms, so its refusal would not be final.
	if timeout > maxSubmitTimeout && !request.FinalRefusal {
		return 0, newInvalidArgument("timeout_ms",
			fmt.Errorf("%d exceeds the limit %d", request.TimeoutMs, maxSubmitTimeout.Milliseconds()))
	}
	timeout = min(timeout, maxSubmitTimeout)
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		remaining := time.Until(deadline)
		timeout = min(timeout, max(remaining-replyMargin, remaining/2))
	}
	return timeout, nil
}

// finishSubmission converts a finished submission to its answer.
func (a *ledgerAPI) finishSubmission(finished *submission, storage *resultStorage) (*nerovav1.SubmitResponse, error) {
	if finished.err != nil {
		return nil, convertError(finished.err)
	}
	response := describeResponse(finished.requestID, finished.response, finished.contractNames, storage)
	if response.Status == nerovav1.Status_PENDING {
		response.Reason = cmp.Or(finished.response.PendingReason, getPendingReason(finished.scope))
	}
	now := time.Now()
	a.latencies[finished.scope].record(now, now.Sub(finished.startTime))
	if observe := a.options.ObserveRequest; observe != nil {
		observe(finished.scope, response, now.Sub(finished.startTime))
	}
	return response, nil
}

func getPendingReason(scope contract.Scope) string {
	if scope == contract.Shared {
		return pendingSharedReason
	}
	return pendingPrivateReason
}

// resultStorage holds the results of the responses in one message.
type resultStorage struct{ results []nerovav1.Result }

// resultStorages holds empty *resultStorage.
var resultStorages = sync.Pool{New: func() any { return new(resultStorage) }}

// allocateResults returns count zero results, which are valid until reset is called.
func (s *resultStorage) allocateResults(count int) []nerovav1.Result {
	if len(s.results)+count > cap(s.results) {
		s.results = make([]nerovav1.Result, 0, max(count, 2*len(s.results)))
	}
	s.results = s.results[:len(s.results)+count]
	return s.results[len(s.results)-count:]
}

func (s *resultStorage) reset() {
	clear(s.results)
	s.results = s.results[:0]
}

// describeResponse converts a response, given the contract of each of its transactions.
func describeResponse(
	requestID string,
	response service.Response,
	contractNames []string,
	storage *resultStorage,
) *nerovav1.SubmitResponse {
	described := &nerovav1.SubmitResponse{RequestId: requestID, Status: nerovav1.Status_PENDING}
	if response.IsPending {
		return described
	}
	// The results share one array, and their positions one string.
	results := storage.allocateResults(len(response.Outcomes))
	described.Results = make([]*nerovav1.Result, len(results))
	firstPosition := response.First.String()
	prefix := firstPosition[:strings.IndexByte(firstPosition, ':')+1]
	var positions strings.Builder
	positions.Grow((len(firstPosition) + 1) * len(results))
	var digits [20]byte
	for offset := range results {
		result, index, start := &results[offset], response.First.Index+uint64(offset), positions.Len()
		positions.WriteString(prefix)
		positions.Write(strconv.AppendUint(digits[:0], index, 10))
		result.Position = positions.String()[start:]
		if linkedOffset := offset - (len(results) - response.LinkedCount); linkedOffset >= 0 {
			result.Position, index = locateLinkedWrite(response.FirstLinked, linkedOffset)
		}
		fillResult(result, contractNames[offset], response.Lineages, index, response.Outcomes[offset])
		if described.Results[offset] = result; result.Status == nerovav1.Status_COMMITTED {
			described.CommittedCount++
		} else {
			described.RejectedCount++
		}
	}
	if response.IsTransferLost() {
		results[0].Position = ""
	}
	if described.Status = nerovav1.Status_COMMITTED; described.RejectedCount > 0 {
		described.Status = nerovav1.Status_REJECTED
		if len(results) > 1 {
			described.Reason = described.FormatCounts()
		}
	}
	if countOutcomeBytes(response.Outcomes) > targetReplyFrameBytes {
		omitExcessOutputs(described)
	}
	return described
}

func countOutcomeBytes(outcomes []ledger.Outcome) (byteCount int) {
	for _, outcome := range outcomes {
		byteCount += len(outcome.Output) + len(outcome.Reason)
	}
	return byteCount
}

// omitExcessOutputs removes outputs from the end of response until it fits in a message, after a frame's other replies.
func omitExcessOutputs(response *nerovav1.SubmitResponse) {
	excessBytes := response.SizeVT() + 2*targetReplyFrameBytes - nerovav1.MaxResponseBytes
	for _, result := range slices.Backward(response.Results) {
		if savedBytes := len(result.Output) - len(nerovav1.ActionOutputOmitted); excessBytes > 0 && savedBytes > 0 {
			result.Output, result.Action = nil, nerovav1.ActionOutputOmitted
			excessBytes -= savedBytes
		}
	}
}

// Submit implements nerovav1.LedgerServer.
func (a *ledgerAPI) Submit(ctx context.Context, request *nerovav1.SubmitRequest) (*nerovav1.SubmitResponse, error) {
	done := make(chan *submission, 1)
	current := getCall(ctx)
	current.access.isLogged = true
	err := a.startSubmission(ctx, request, decodedTransactions(request.Transactions), func(finished *submission) {
		done <- finished
	})
	request.Reset() // The caller keeps it during the wait.
	current.releaseRequest()
	if err != nil {
		return nil, convertError(err)
	}
	// The service answers by the timeout. An error instead would claim that nothing was written.
	finished := a.waitForSubmission(ctx, done)
	if finished == nil {
		current.isWritten = true
		return &nerovav1.SubmitResponse{Status: nerovav1.Status_PENDING}, nil
	}
	current.response, current.isWritten = finished.memory, true
	// A node that is not serving can have an old or wrong ledger, and its refusal shows nothing of that.
	if !errors.Is(finished.err, service.ErrUnavailable) {
		setPositionHeader(ctx, a.service.GetReadProgress())
	}
	return a.finishSubmission(finished, new(resultStorage))
}

// waitForSubmission returns nil if the client cancels an abandonable call first. gRPC and HTTP/2 count a handler
// against the limit of its connection until it returns, so those of cancelled calls would block or close it.
func (a *ledgerAPI) waitForSubmission(ctx context.Context, done <-chan *submission) *submission {
	select {
	case finished := <-done:
		return finished
	case <-ctx.Done():
	}
	policy := getCall(ctx).policy
	if !getCall(ctx).isAbandonable || !errors.Is(context.Cause(ctx), context.Canceled) {
		return waitForCancelledWrite(policy, done)
	}
	go func() {
		finished := waitForCancelledWrite(policy, done)
		defer finished.memory.Release()
		_, _ = a.finishSubmission(finished, new(resultStorage)) // It records the metrics.
	}()
	return nil
}

// GetRequest implements nerovav1.LedgerServer.
func (a *ledgerAPI) GetRequest(
	ctx context.Context,
	request *nerovav1.GetRequestRequest,
) (*nerovav1.SubmitResponse, error) {
	ctx, setHeader := deferPositionHeader(ctx)
	defer setHeader()
	// The first query applies the limits and waits for the consistency.
	if _, err := runQuery(ctx, a, request, func(*replica.Query) (bool, error) { return true, nil }); err != nil {
		return nil, weakenLookupError(err)
	}
	lookupContext, cancel := context.WithTimeout(ctx, consistencyTimeout+2*service.CertificateTimeout)
	defer cancel()
	isPreparing := a.preparer.IsPreparing(request.RequestId)
	response, err := a.findResponse(lookupContext, request)
	if isPreparing && errors.Is(err, service.ErrRequestNotFound) {
		response, err = service.Response{IsPending: true}, nil
	}
	if err != nil {
		return nil, convertError(err)
	}
	return runScan(
		ctx,
		a,
		(*nerovav1.GetRequestRequest)(nil),
		func(query *replica.Query) (*nerovav1.SubmitResponse, error) {
			grant, err := getCredential(ctx).getGrant(token.LevelRead)
			if err != nil {
				return nil, err
			}
			contractNames := []string{custody.Name}
			if !response.IsTransferLost() {
				contractNames, err = readContractNames(query, grant, response.First,
					len(response.Outcomes)-response.LinkedCount)
			}
			if err == nil && response.FirstLinked.Index > 0 {
				_, err = readContractNames(query, grant, response.FirstLinked, response.LinkedCount)
			}
			if err != nil {
				return nil, err
			}
			contractNames = append(contractNames, slices.Repeat([]string{records.Name}, response.LinkedCount)...)
			described := describeResponse(request.RequestId, response, contractNames, new(resultStorage))
			if len(contractNames) > 0 && contractNames[0] == custody.Name && !response.IsTransferLost() {
				err = addCustodyTimes(query, response.First.Index, described)
			}
			return described, err
		},
	)
}

// addCustodyTimes copies the deadline and the offer expiry of the custody operation at index to response.
func addCustodyTimes(query *replica.Query, index uint64, response *nerovav1.SubmitResponse) error {
	entry, err := query.GetEntry(contract.Shared, index)
	if operation, decodeErr := custody.DecodeOperation(entry.Transaction.Payload); decodeErr == nil {
		response.Deadline, response.OfferExpiry = newTimestamp(operation.Deadline), newTimestamp(operation.OfferExpiry)
	}
	return err
}

// readContractNames fails unless grant may see the outcomes of the count entries from first.
func readContractNames(query *replica.Query, grant *token.Grant, first ledger.Position, count int) ([]string, error) {
	reader := chainReader{
		query: query, scope: getScope(first), nextIndex: first.Index, endIndex: first.Index + uint64(count), chunkSize: count,
	}
	names := make([]string, count)
	for offset := range names {
		entry, err := reader.peekExisting()
		if err != nil {
			return nil, err
		}
		if err := authorizeOutcome(grant, reader.scope, entry.Transaction); err != nil {
			return nil, err
		}
		names[offset] = entry.Transaction.Contract
		reader.advance()
	}
	return names, nil
}
