package service

import (
	"cmp"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/platform/stage"
	"github.com/nerova-freight/ledger/ledger"
)

// Limits of requests.
const (
	MaxRequestIDBytes      = 128
	MaxTransactionCount    = ledger.MaxBatchTransactionCount
	MaxPrivateRequestBytes = 16 << 20
	MaxSharedRequestBytes  = ledger.MaxBatchBytes
	// maxExpandedRequestBytes limits the payloads of a private request whose SentBytes are within its limit. With the
	// bases of its increments, it still fits in a record of the company log.
	maxExpandedRequestBytes = 48 << 20
)

// Request is a list of transactions, all private or all shared, under one id.
type Request struct {
	ID           string
	Transactions []ledger.Transaction
	// Prepared, unless nil, is logged in place of Transactions, which still identify the request's contents. It has as
	// many elements, and can differ between attempts, for example by its encryption.
	Prepared []ledger.Transaction
	// SentBytes, unless 0, is the size of the transactions in the client's encoding. Their payloads can be larger, since
	// they have the bounds of each increment, and repeat the key of a conditional write.
	SentBytes int
	// ReceiveTime is when a client's request reached the node. It is zero for a request of the node itself.
	ReceiveTime time.Time
	// HasBases means that Prepared is a result of records.AttachBases.
	HasBases bool
	// Credential names the sender in the company's ledger. It is empty for a request of the node itself.
	Credential string
	// HasLinkedWrites means that only the first transaction is shared. The others are private, and run exactly if it
	// commits.
	HasLinkedWrites bool
	// IsAnchorOnly publishes an anchor in a batch; Transactions must be empty.
	IsAnchorOnly bool
	// IsStateClaim means that the node itself calls the built-in commitment contract, whose name a custom one can have.
	IsStateClaim bool
	// SurvivesRecovery keeps the request while the node recovers, unless it is logged. Others are answered as pending.
	SurvivesRecovery bool
	// IsDeferred means that the request has been accepted as a replica.DeferredRequest, perhaps before a demotion.
	IsDeferred bool
	// NeedsFinalRefusal makes AnswerRefused report ErrInvalid only once no earlier attempt can take effect.
	NeedsFinalRefusal bool
	// Group may be nil.
	Group *RequestGroup

	// coldRows may be nil.
	coldRows *replica.ColdRows
}

// Response is the state of a request.
type Response struct {
	// IsPending means that the outcome is not known yet. The request may still
	// take effect, and the other fields are unset, except for an optional PendingReason.
	IsPending     bool
	PendingReason string
	// First is the position of the first transaction; the others follow it.
	First ledger.Position
	// Outcomes has one element for each transaction. It must not be modified.
	Outcomes []ledger.Outcome
	// The last LinkedCount outcomes are those of linked writes. FirstLinked is the position of the first, if they ran.
	LinkedCount int
	FirstLinked ledger.Position
	// Lineages covers the request's private entries.
	Lineages ledger.Lineages
}

// Call is one submission of a request to one node. Several calls can have the same request id.
type Call struct {
	// Done is for the driver of the Core, which never calls it.
	Done func(Response, error)

	sentRequest
	key                                     replica.RequestKey
	scope                                   contract.Scope
	record                                  []byte
	isUrgent, isAnchorOnly, needsSharedRows bool
	survivesRecovery                        bool
	startTime, deadline                     time.Time
	// trace is nil unless the stages of the call are measured.
	trace *stage.Call
	group *RequestGroup
	// dropCount is the number of its copies that the leader has dropped.
	dropCount int
	// remainingTime is the time from event to deadline.
	remainingTime time.Duration
	// event is the latest state that the log reported; its Phase is 0 before.
	event replica.RequestEvent
	// isQueued reports that the call waits for the next Dispatch.
	isQueued bool
	// needsOffer makes an offer precede the record. isOffered holds while the call waits for the response.
	needsOffer, isOffered bool
	// isRepeated reports that the node awaited the request id when the call was submitted.
	isRepeated bool
	// mayHaveRun reports that the node has skipped log entries, which can hold one of its copies.
	mayHaveRun bool
	isAnswered bool
}

// NewCall validates and encodes request for a node at progress. It copies what it keeps.
func NewCall(contracts execution.Registry, progress *replica.Progress, request Request) (*Call, error) {
	scope, err := validateRequest(contracts, progress, request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	call := &Call{key: replica.NewRequestKey(request.ID), scope: scope}
	call.isAnchorOnly = request.IsAnchorOnly
	call.isUrgent = scope == contract.Shared && isUrgent(request.Transactions)
	call.survivesRecovery, call.group = request.SurvivesRecovery, request.Group
	header := replica.Request{
		Scope: scope, Key: call.key, ExpiryBucket: progress.OpenExpiryBucket, Credential: request.Credential,
		ColdRows: request.coldRows,
	}
	encode := header.Encode
	if request.HasLinkedWrites {
		encode = header.EncodeLinked
	}
	call.record, call.digest = encode(request.Transactions)
	if request.Prepared != nil {
		call.record, _ = encode(request.Prepared)
		replica.SetRequestDigest(call.record, call.digest)
	}
	call.needsSharedRows = scope == contract.Private && contracts.NeedsSharedReads(request.Transactions)
	if call.needsSharedRows {
		replica.MarkUnresolved(call.record)
	}
	if progress.SharedPause != nil && (call.needsSharedRows || scope == contract.Shared) {
		err := fmt.Errorf("%w: %w", ErrUnavailable, progress.SharedPause)
		if call.needsSharedRows {
			err = listSharedReaders(contracts, request.Transactions, err)
		}
		return nil, err
	}
	if scope == contract.Private {
		return call, checkActivation(contracts, progress, request.Transactions)
	}
	return call, nil
}

// checkActivation refuses a private transaction whose contract some node of the company may lack.
func checkActivation(
	contracts execution.Registry, progress *replica.Progress, transactions []ledger.Transaction,
) error {
	for _, transaction := range transactions {
		if name := transaction.Contract; !contracts.IsBuiltIn(name) && progress.Rules.Contracts[name] == 0 {
			return fmt.Errorf(
				"%w: the contract %s becomes active once every node of the company is connected and has it",
				ErrUnavailable,
				name,
			)
		}
	}
	return nil
}

func (c *Call) isLogged() bool { return c.event.Phase != 0 }

// getAwaitedScope returns the lane that the call waits for. A refusal is sent as private, but the log can answer it
// with a shared request.
func (c *Call) getAwaitedScope() contract.Scope { return cmp.Or(c.event.Scope, c.scope) }

func validateRequestID(id string) error {
	if id == "" || len(id) > MaxRequestIDBytes {
		return fmt.Errorf("request id has %d bytes, expected 1 to %d", len(id), MaxRequestIDBytes)
	}
	return nil
}

func validateRequest(
	contracts execution.Registry, progress *replica.Progress, request Request,
) (contract.Scope, error) {
	if err := validateRequestID(request.ID); err != nil {
		return 0, err
	}
	sent := request.Transactions
	// The limits of a private request apply to what the client has sent.
	if request.Prepared != nil && !request.HasBases {
		request.Transactions = request.Prepared
	}
	if request.HasLinkedWrites {
		return validateLinkedRequest(contracts, progress, request)
	}
	count := len(request.Transactions)
	if request.IsAnchorOnly && count == 0 || request.IsStateClaim {
		return contract.Shared, nil
	}
	if count == 0 || count > MaxTransactionCount {
		return 0, fmt.Errorf("request has %d transactions, expected 1 to %d", count, MaxTransactionCount)
	}
	var scope contract.Scope
	payloadLimit, requestLimit, byteCount := ledger.MaxPrivatePayloadBytes, MaxPrivateRequestBytes, 0
	for index, transaction := range request.Transactions {
		if index == 0 || transaction.Contract != request.Transactions[index-1].Contract {
			implementation := contracts[transaction.Contract]
			if implementation == nil {
				return 0, fmt.Errorf("transaction %d calls the unknown contract %.40q", index, transaction.Contract)
			}
			if index > 0 && implementation.Scope() != scope {
				return 0, fmt.Errorf("transaction %d mixes private and shared transactions in one request", index)
			}
			if scope = implementation.Scope(); scope == contract.Shared {
				payloadLimit, requestLimit = ledger.MaxSharedPayloadBytes, MaxSharedRequestBytes
			}
		}
		if len(transaction.Payload) > payloadLimit {
			return 0, fmt.Errorf("transaction %d has %d bytes, limit %d", index, len(transaction.Payload), payloadLimit)
		}
		const maxLengthBytes = 5
		byteCount += len(transaction.Contract) + len(transaction.Payload) + maxLengthBytes
	}
	if scope == contract.Private && request.SentBytes > 0 && request.SentBytes <= requestLimit {
		requestLimit = maxExpandedRequestBytes
	}
	if config := progress.Keyring.Config; scope == contract.Shared && replica.NeedsRelay(config, progress.Company) &&
		(!request.IsDeferred || !config.HasFormerMember(progress.Company)) {
		cost := contracts.NewCostModel().ComputeTransactionCost(request.Transactions)
		if err := checkRelayLimits(config, byteCount, cost); err != nil {
			return 0, err
		}
	}
	if scope == contract.Shared && byteCount > requestLimit && ledger.CountPayloadBytes(sent) <= requestLimit {
		requestLimit += ledger.GetEncryptionAllowance(progress.Keyring.Config)
	}
	if byteCount > requestLimit {
		return 0, fmt.Errorf("request has %d bytes, limit %d", byteCount, requestLimit)
	}
	return scope, nil
}

// checkRelayLimits refuses a participant's shared request that the relays would not attach.
func checkRelayLimits(config *consortium.Config, byteCount int, cost contract.Cost) error {
	if limit := replica.MaxParticipantRequestBytes; byteCount > limit {
		return fmt.Errorf("request has %d bytes, limit %d for a shared request of a participant", byteCount, limit)
	}
	if total, limit := cost.Ordinary+cost.Control, config.GetParticipantCostLimit(); total > limit {
		return fmt.Errorf("request costs as much as %d handoffs, limit %d for a shared request of a participant; split it",
			(total-1)/consortium.StandardCost+1, limit/consortium.StandardCost)
	}
	return nil
}
