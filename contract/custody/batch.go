package custody

import (
	"strings"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// maxBatchLength decoded operations and their rows fit into the processor's second-level cache.
	maxBatchLength = 128
	// maxPrefixLength is the length of the longest reserved prefix.
	maxPrefixLength = 4
	// maxCachedPrefixCount limits BatchContract.prefixOwners. Past it, the cache is cleared.
	maxCachedPrefixCount = 8192
	// maxCachedAgreementCount limits the pairs in BatchContract.agreedReceivers in the same way, to about 20 MiB.
	maxCachedAgreementCount = 1 << 18

	// SparsePrefix starts keys that each transfer reads, and that are nearly always absent.
	SparsePrefix = allowancePrefix
)

// BatchContract is Contract for a host that knows the next payloads. It decodes each once, ahead of its execution, so
// that the host can load the rows of many at once. The rules are those of Contract.Apply. It is not safe for concurrent
// use. See journal/batch-execution.md.
type BatchContract struct {
	Contract
	config *consortium.Config
	// decoded holds the payloads since StartBatch. nextIndex is the first that Apply has not consumed.
	decoded   []decodedPayload
	nextIndex int
	key       []byte
	// prefixOwners caches the results of FindPrefixOwner under config.
	prefixOwners map[[maxPrefixLength]byte]string
	// agreedReceivers caches execution.agreedReceiverID by sender and receiver. senderReceivers is the element of sender.
	agreedReceivers map[string]map[string]consortium.MemberID
	senderReceivers map[string]consortium.MemberID
	sender          string
	// agreementCount is the number of pairs in agreedReceivers.
	agreementCount int
	reportFilters  reportFilters
	// checkedHolders, unless nil, caches the result of loadCheckedHolders.
	checkedHolders []byte
}

type decodedPayload struct {
	// payload is nil if it is malformed.
	payload   []byte
	operation Operation
	// packedNumber is the result of packNumber for operation.Container.
	packedNumber uint64
	isStandard   bool
	// number is the memory of operation.Container.
	number [NumberLength]byte
}

// StartBatch discards the decoded payloads. The next ones will be executed under config.
func (b *BatchContract) StartBatch(config *consortium.Config) {
	if b.config != config {
		b.config, b.prefixOwners = config, map[[maxPrefixLength]byte]string{}
		b.InvalidateCachedRows()
	}
	if b.decoded == nil {
		b.decoded = make([]decodedPayload, 0, maxBatchLength)
	}
	clear(b.decoded)
	b.decoded, b.nextIndex = b.decoded[:0], 0
}

// IsFull reports whether AddPayload needs a call of StartBatch first.
func (b *BatchContract) IsFull() bool { return len(b.decoded) == cap(b.decoded) }

// IsConsumed reports whether Apply has been called for each added payload.
func (b *BatchContract) IsConsumed() bool { return b.nextIndex == len(b.decoded) }

// AddPayload decodes the next payload, which origin has sent, and retains it. It calls declare with each key that Apply
// is likely to read, except those that many operations share.
func (b *BatchContract) AddPayload(origin string, payload []byte, declare func(key []byte)) {
	b.decoded = b.decoded[:len(b.decoded)+1]
	next := &b.decoded[len(b.decoded)-1]
	if next.operation.decodeUnderConfig(payload, next.number[:0], b.config) != nil {
		return
	}
	if next.payload = payload; next.operation.Container != "" {
		next.packedNumber, next.isStandard = packNumber(next.operation.Container)
		b.declareKeys(next, origin, declare)
	}
}

func (b *BatchContract) declareKeys(next *decodedPayload, origin string, declare func(key []byte)) {
	operation, number := &next.operation, next.operation.Container
	declareKey := func(key []byte) {
		b.key = key[:0]
		declare(key)
	}
	if next.isStandard {
		declareKey(appendTableKey(b.key, next.packedNumber))
	}
	if !next.isStandard || operation.Kind == KindRegister || operation.Kind == KindCarryOver {
		declareKey(appendKey(b.key, containerPrefix, number))
	}
	giver := operation.Company
	switch operation.Kind {
	case KindHandoff:
		giver = origin
	case KindAccept, KindDecline, KindCancel:
		declareKey(appendKey(b.key, offerPrefix, number))
	case KindHold, KindRelease:
		declareKey(appendKey(b.key, holdsPrefix, number))
	default:
	}
	mayTransfer := operation.Kind == KindHandoff || operation.Kind == KindAccept || operation.Kind == KindReceive
	if !mayTransfer || !b.config.HasRuleVersion(consortium.RuleVersion3) {
		return
	}
	declareKey(appendPairKey(b.key, allowancePrefix, giver, number))
	readsLiveReports := operation.Kind == KindAccept // Most other transfers use the report log.
	if !b.config.HasRuleVersion(consortium.RuleVersion4) {
		readsLiveReports = operation.hasComparableReport(false)
	}
	if readsLiveReports {
		declareKey(appendKey(b.key, liveReportsPrefix, number))
	}
}

// Apply is Contract.Apply. It does not decode payload again if that is the same slice as the next added one.
func (b *BatchContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	next := b.takeDecoded(ctx.Config, payload)
	if next == nil || (next.operation.Container == "" && next.operation.Kind != KindPrune) { // It may change a cached row.
		b.InvalidateCachedRows()
		return b.Contract.Apply(ctx, payload)
	}
	var e execution
	e.setContext(ctx)
	e.batch, e.operation = b, next.operation
	if e.operation.Kind == KindHandoff {
		e.agreedReceiverID = b.selectSender(ctx.Origin)[e.operation.Company]
	}
	outcome := e.executeOperation(next.packedNumber, next.isStandard)
	// A rejection discards the rows that loadAgreement has written, and the next handoff must write them again.
	if e.isReceiverNameStored && e.agreedReceiverID == 0 && outcome.IsCommitted() {
		b.cacheAgreement(e.operation.Company)
	}
	return outcome
}

// takeDecoded consumes the next added payload, and returns it if it is payload and is valid under config.
func (b *BatchContract) takeDecoded(config *consortium.Config, payload []byte) *decodedPayload {
	if b.IsConsumed() {
		return nil
	}
	next := &b.decoded[b.nextIndex]
	b.nextIndex++
	if config != b.config || len(payload) == 0 || len(payload) != len(next.payload) || &payload[0] != &next.payload[0] {
		return nil
	}
	return next
}

// InvalidateCachedRows must be called when the host discards the writes of a transaction that Apply has committed.
func (b *BatchContract) InvalidateCachedRows() {
	b.agreedReceivers, b.senderReceivers, b.reportFilters.firstIndex, b.checkedHolders = nil, nil, 0, nil
}

// selectSender returns the element of agreedReceivers for sender, which may be nil.
func (b *BatchContract) selectSender(sender string) map[string]consortium.MemberID {
	if b.sender != sender {
		b.sender, b.senderReceivers = sender, b.agreedReceivers[sender]
	}
	return b.senderReceivers
}

// loadCachedAgreement is loadAgreement with the cache of e.batch.
func (e *execution) loadCachedAgreement(receiver string) bool {
	e.isReceiverNameStored = e.agreedReceiverID != 0
	return e.isReceiverNameStored || e.loadAgreement(receiver)
}

// cacheAgreement sets execution.agreedReceiverID for the later handoffs of the selected sender to receiver.
func (b *BatchContract) cacheAgreement(receiver string) {
	if b.agreedReceivers == nil || b.agreementCount == maxCachedAgreementCount {
		b.agreedReceivers, b.senderReceivers, b.agreementCount = map[string]map[string]consortium.MemberID{}, nil, 0
	}
	b.agreementCount++
	if b.senderReceivers == nil {
		b.senderReceivers = map[string]consortium.MemberID{}
		b.agreedReceivers[strings.Clone(b.sender)] = b.senderReceivers
	}
	b.senderReceivers[strings.Clone(receiver)] = b.config.GetMemberID(receiver)
}

// findPrefixOwner is FindPrefixOwner for the operation's container.
func (e *execution) findPrefixOwner() string {
	number := e.operation.Container
	if e.batch == nil || len(number) < maxPrefixLength {
		return FindPrefixOwner(e.Config, number)
	}
	owners, prefix := e.batch.prefixOwners, [maxPrefixLength]byte([]byte(number[:maxPrefixLength]))
	owner, isCached := owners[prefix]
	if !isCached {
		if len(owners) == maxCachedPrefixCount {
			clear(owners)
		}
		owner = FindPrefixOwner(e.Config, number)
		owners[prefix] = owner
	}
	return owner
}
