package replica

import (
	"crypto/sha256"
	"time"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

// A record is a kind byte and:
//
//	recordPrivate, recordShared: key, digest, expiry bucket, transaction count, credential, ColdRows,
//	                             transaction list
//	recordAgent:                 the length and the encoding of an agentlog.Record
//	recordMarker:                the length and the encoding of a list of sharedlane.Summary
//	recordResolved:              a slot, the execution.SharedReads at its end, and the fields of a recordPrivate
//	recordActivation:            the length and the encoding of Rules
//	recordUnresolved:            the fields of a recordPrivate; it goes to the leader, but never into the log
//	recordLinked:                the fields of a recordShared, and linkedWrites
//	recordDeferred:              the length and the encoding of the fields of a recordShared, and of HasLinkedWrites
//	recordDiscard:               the length and the encoding of the key and the digest of a DeferredRequest
//	recordApproval:              the length and the encoding of Restore.ApprovalEpoch
//	recordRefusal:               the length and the encoding of a Refusal, and of any ColdRows
//	recordSkip:                  the length and the encoding of a Skip and of a list of epoch certificates
//	recordSeal:                  the length and the encoding of the number of a private segment; from ruleVersion6 on
//	recordColdHead:              the length and the encoding of a cold.Head; from ruleVersion7 on
//	recordRevision:              the length and the encoding of a chain.RevisionPlan; from ruleVersion7 on
//
// The shared requests of one log entry form one batch, or several if they
// exceed the batch limits. One with no transactions still causes a batch.
const (
	recordPrivate byte = iota + 1
	recordShared
	recordAgent
	recordMarker
	recordResolved
	recordActivation
	recordUnresolved
	recordLinked
	recordDeferred
	recordDiscard
	recordApproval
	recordRefusal
	recordSkip
	recordSeal
	recordColdHead
	recordRevision
)

// These are added to the transaction count of a request that has a credential, or ColdRows.
const (
	credentialFlag = 2 * ledger.MaxBatchTransactionCount
	coldRowsFlag   = 2 * credentialFlag
)

// noSharedReads is never modified.
var noSharedReads = execution.SharedReads{}

// record is a parsed record. It aliases the log entry.
type record struct {
	kind byte
	// data is the contents of a record that is not a request.
	data    []byte
	request Request
	linked  linkedWrites
	// sharedReads are the shared rows of a private request, at the end of readSlot.
	sharedReads execution.SharedReads
	readSlot    uint64
}

// readRecord reads a record of the log. It reads a private transaction list from privateBodies, which may be reader.
func readRecord(reader, privateBodies *codec.Reader) record {
	parsed := record{kind: reader.ReadUint8(), sharedReads: noSharedReads}
	switch parsed.kind {
	case recordResolved:
		parsed.readSlot, parsed.sharedReads = reader.ReadUint(), execution.ReadSharedReads(reader)
		parsed.request = readRequest(reader, privateBodies, contract.Private)
	case recordPrivate:
		parsed.request = readRequest(reader, privateBodies, contract.Private)
	case recordShared:
		parsed.request = readRequest(reader, reader, contract.Shared)
	case recordLinked:
		parsed.request, parsed.linked = readRequest(reader, reader, contract.Shared), readLinkedWrites(reader)
	case recordAgent, recordMarker, recordActivation, recordDeferred, recordDiscard, recordApproval, recordRefusal,
		recordSkip, recordSeal, recordColdHead, recordRevision:
		parsed.data = reader.ReadBytes()
	default:
		reader.Fail("record has unknown kind %d", parsed.kind)
	}
	return parsed
}

// AppendAgentRecord appends a record that holds an encoded agentlog.Record.
func AppendAgentRecord(buffer, record []byte) []byte {
	return codec.AppendBytes(append(buffer, recordAgent), record)
}

// RequestKey is the stored form of a request id.
type RequestKey string

// NewRequestKey returns the key of id. A UUID takes 16 bytes, whatever its case.
func NewRequestKey(id string) RequestKey {
	if len(id) == len("00000000-0000-0000-0000-000000000000") {
		if parsed, err := uuid.Parse(id); err == nil {
			return RequestKey(append([]byte{tableUUIDRequests}, parsed[:]...))
		}
	}
	return RequestKey(append([]byte{tableNamedRequests}, id...))
}

// GetID returns an id whose key is k.
func (k RequestKey) GetID() string {
	if k[0] == tableUUIDRequests {
		return uuid.UUID([]byte(k[1:])).String()
	}
	return string(k[1:])
}

// GetTime returns the Unix milliseconds in a UUIDv7 id, and 0 for other ids.
func (k RequestKey) GetTime() int64 {
	if k[0] != tableUUIDRequests {
		return 0
	}
	id := uuid.UUID([]byte(k[1:]))
	if id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		return 0
	}
	return time.Unix(id.Time().UnixTime()).UnixMilli()
}

// RequestDigest identifies a request's contents.
type RequestDigest [16]byte

// Request is a client's request as the log holds it.
type Request struct {
	Scope  contract.Scope
	Key    RequestKey
	Digest RequestDigest
	// ExpiryBucket is Progress.OpenExpiryBucket of the node that the client called.
	ExpiryBucket uint64
	Count        int
	// Credential is the name of the client's credential, or empty.
	Credential string
	// ColdRows may be nil.
	ColdRows *ColdRows
	// Body is a transaction list.
	Body []byte
}

// EncodeRequest is Request.Encode for a request without a credential.
func EncodeRequest(
	scope contract.Scope, key RequestKey, expiryBucket uint64, transactions []ledger.Transaction,
) ([]byte, RequestDigest) {
	return Request{Scope: scope, Key: key, ExpiryBucket: expiryBucket}.Encode(transactions)
}

// Encode returns the record of the request, and its digest. transactions determine Digest, Count and Body.
func (r Request) Encode(transactions []ledger.Transaction) ([]byte, RequestDigest) {
	const maxLengthBytes, maxHeaderBytes = 5, 40
	capacity := maxHeaderBytes + len(r.Key) + len(r.Credential)
	for _, transaction := range transactions {
		capacity += len(transaction.Contract) + len(transaction.Payload) + maxLengthBytes
	}
	kind := recordPrivate
	if r.Scope == contract.Shared {
		kind = recordShared
	}
	record := codec.AppendString(append(make([]byte, 0, capacity), kind), string(r.Key))
	digestStart := len(record)
	record = codec.AppendUint(append(record, make([]byte, len(RequestDigest{}))...), r.ExpiryBucket)
	flaggedCount := len(transactions)
	if r.ColdRows != nil {
		flaggedCount += coldRowsFlag
	}
	if r.Credential == "" {
		record = codec.AppendCount(record, flaggedCount)
	} else {
		record = codec.AppendString(codec.AppendCount(record, credentialFlag+flaggedCount), r.Credential)
	}
	if r.ColdRows != nil {
		record = appendColdRows(record, r.ColdRows)
	}
	bodyStart := len(record)
	for _, transaction := range transactions {
		record = ledger.AppendTransaction(record, transaction)
	}
	hash := sha256.Sum256(record[bodyStart:])
	digest := RequestDigest(hash[:])
	copy(record[digestStart:], digest[:])
	return record, digest
}

// SetRequestDigest replaces the digest in record, from EncodeRequest.
func SetRequestDigest(record []byte, digest RequestDigest) {
	reader := codec.NewReader(record[1:])
	reader.ReadBytes()
	copy(reader.GetUnread(), digest[:])
}

// IsSharedRecord reports whether record, from EncodeRequest, is a shared request.
func IsSharedRecord(record []byte) bool {
	return len(record) > 0 && (record[0] == recordShared || record[0] == recordLinked)
}

// readRequest reads what follows the kind byte of a request record. It reads
// the transaction list from bodies, which may be reader.
func readRequest(reader, bodies *codec.Reader, scope contract.Scope) Request {
	request := Request{Scope: scope, Key: RequestKey(reader.ReadString())}
	reader.ReadInto(request.Digest[:])
	request.ExpiryBucket, request.Count = reader.ReadUint(), reader.ReadSize(2*coldRowsFlag-1)
	hasColdRows := request.Count >= coldRowsFlag
	if request.Count %= coldRowsFlag; request.Count >= credentialFlag {
		request.Count -= credentialFlag
		request.Credential = reader.ReadString()
	}
	if hasColdRows {
		request.ColdRows = readColdRows(reader)
	}
	if request.Count > ledger.MaxBatchTransactionCount {
		reader.Fail("request has %d transactions, limit %d", request.Count, ledger.MaxBatchTransactionCount)
	}
	body := bodies.GetUnread()
	for count := request.Count; count > 0 && bodies.Err() == nil; count-- {
		ledger.ReadTransaction(bodies)
	}
	if request.Body = body[:len(body)-bodies.Len()]; bodies.Err() != nil {
		reader.Fail("request has a malformed transaction list: %v", bodies.Err())
	}
	if request.Key == "" || (request.Key[0] == tableUUIDRequests && len(request.Key) != 1+len(uuid.Nil)) {
		reader.Fail("request has an invalid key of %d bytes", len(request.Key))
	}
	return request
}
