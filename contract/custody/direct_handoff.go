package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// AgreementPrefix starts the keys whose values a DirectExecutor caches.
const AgreementPrefix = agreementPrefix

// DirectHandoff is a decoded handoff of a standard container number, whose details are encrypted under an earlier
// grant. Nearly all shared transactions have this form, and most of them change only one row of the container table.
type DirectHandoff struct {
	// TableKey is the key of the container's row.
	TableKey        [TableKeyBytes]byte
	hasOutsideParty bool
	receiver        string
	expectedVersion uint64
	historyCheck    HistoryCheck
	// These are in Unix milliseconds, or 0.
	deadline, eventTime int64
}

// Decode sets h from payload, which h then aliases. It reports whether payload is a valid operation of this form.
func (h *DirectHandoff) Decode(payload []byte) bool {
	const requiredBits = hasContainer | hasCompany | hasEvent
	const optionalBits = hasExpectedVersion | hasDeadline | hasHistoryCheck
	const headerBytes = 2
	if len(payload) < headerBytes || payload[0] != payloadFormat2 || Kind(payload[1]) != KindHandoff {
		return false
	}
	reader := codec.NewReader(payload[headerBytes:])
	bits, eventBits := reader.ReadUint(), reader.ReadUint8()
	keyBits := eventBits &^ (hasType | hasTime | namesOutsideParty)
	if bits&^optionalBits != requiredBits || keyBits != hasKeyIndex && keyBits != hasKeyDistance {
		return false
	}
	*h = DirectHandoff{hasOutsideParty: eventBits&namesOutsideParty != 0}
	if !h.readLeadingFields(reader, eventBits) || !h.readArguments(reader, bits) {
		return false
	}
	readSealedDetails(reader)
	return reader.Err() == nil
}

func (h *DirectHandoff) readLeadingFields(reader *codec.Reader, eventBits byte) (isValid bool) {
	if eventBits&hasTime != 0 {
		eventTime := readEventTime(reader)
		h.eventTime = eventTime.UnixMilli
		if !isValidTime(h.eventTime) || max(eventTime.OffsetMinutes, -eventTime.OffsetMinutes) > maxOffsetMinutes {
			return false
		}
	}
	h.receiver = readText(reader)
	hasKeyReference := reader.ReadUint() != 0
	return hasKeyReference && (eventBits&hasType == 0 || int(reader.ReadUint8()) < len(eventTypes))
}

func (h *DirectHandoff) readArguments(reader *codec.Reader, bits uint64) (isValid bool) {
	key := reader.ReadFixed(TableKeyBytes)
	if len(key) != TableKeyBytes || decodeBigEndian(key) >= packedNumberCount {
		return false
	}
	h.TableKey = [TableKeyBytes]byte(key)
	if bits&hasExpectedVersion != 0 {
		h.expectedVersion = reader.ReadUint()
	}
	if bits&hasDeadline != 0 {
		h.deadline = reader.ReadInt()
	}
	if bits&hasHistoryCheck != 0 {
		h.historyCheck = decodeHistoryCheck(reader.ReadUint())
		if h.historyCheck.Version == 0 || h.eventTime == 0 {
			return false
		}
	}
	return (bits&hasExpectedVersion == 0 || h.expectedVersion != 0) && (bits&hasDeadline == 0 || isValidTime(h.deadline))
}

func isValidTime(unixMilli int64) bool { return unixMilli > 0 && unixMilli <= maxTime }

// DirectExecutor runs the rules of Contract.Apply on a row that its caller has found, for a DirectHandoff that commits
// under a standing agreement. It takes a fraction of the time of Apply; see journal/direct-handoffs.md.
type DirectExecutor struct {
	execution execution
	context   contract.Context
	// isAgreed has an element for each sender and receiver, by member index. False stands for unknown.
	isAgreed    []bool
	senderIndex int
}

// NewDirectExecutor returns the DirectExecutor of one epoch. state is the contract's.
func NewDirectExecutor(config *consortium.Config, state contract.Reader) *DirectExecutor {
	memberCount := len(config.Members)
	d := &DirectExecutor{context: contract.Context{Config: config}, isAgreed: make([]bool, memberCount*memberCount)}
	d.execution = execution{
		Context: &d.context, loader: loader{state: state, scratch: make([]byte, 0, 4*maxCompanyBytes)},
		operation: Operation{Kind: KindHandoff}, isVersion2: true, isReceiverNameStored: true,
	}
	return d
}

// InvalidateAgreements must be called after a write of a key with AgreementPrefix.
func (d *DirectExecutor) InvalidateAgreements() { clear(d.isAgreed) }

// StartBatch sets the sender, which must be a member, and the commit time of the next handoffs.
func (d *DirectExecutor) StartBatch(origin string, commitTime int64) {
	d.context.Origin, d.context.Time = origin, commitTime
	d.senderIndex = d.context.Config.FindMember(origin)
}

// ExecuteHandoff executes handoff as the shared entry at index. It updates row, and appends the Outcome.Output to
// buffer. If the handoff needs anything else, or is rejected, it changes nothing and returns nil; the caller must then
// use Contract.Apply.
func (d *DirectExecutor) ExecuteHandoff(buffer []byte, handoff *DirectHandoff, index uint64, row []byte) []byte {
	e, config := &d.execution, d.context.Config
	if rowFlags(row[flagsOffset])&(flagOffer|flagRequests|flagHolds|flagAmended) != 0 ||
		(handoff.historyCheck.Version != 0 && !e.hasVersion3()) || !d.hasStoredAgreement(handoff.receiver) {
		return nil
	}
	e.Index = index
	e.operation.ExpectedVersion, e.operation.Deadline = handoff.expectedVersion, handoff.deadline
	e.operation.Event.Time.UnixMilli, e.operation.HistoryCheck = handoff.eventTime, handoff.historyCheck
	container := &e.container
	container.tableKey, container.TransferIndex = decodeBigEndian(row[:TableKeyBytes]), 0
	e.ids = decodeRow((*[TableRowBytes]byte)(row), container)
	container.Holder = config.GetMemberName(e.ids.holder)
	container.PreviousHolder = config.GetMemberName(e.ids.previous)
	e.forgetFutureTimes()
	if e.hasUnseenChanges() || !e.checkConditions().IsCommitted() ||
		!e.checkNotStale(handoff.eventTime).IsCommitted() {
		return nil
	}
	previousVersion, maxClaimedSecond := container.Version, container.getMaxClaimedSecond()
	e.output = Output{Action: ActionTransferred}
	e.changeHolder(handoff.receiver, publicEvent{time: handoff.eventTime, hasOutsideParty: handoff.hasOutsideParty})
	e.updateClaimedTimes(maxClaimedSecond)
	e.linkEntry(previousVersion)
	copy(row, appendRow(e.scratch, container, e.ids))
	e.output.Version, e.output.Holder = container.Version, container.Holder
	return appendOutput(buffer, &e.output)
}

// hasStoredAgreement reports whether receiver is another member, and execution.loadAgreement would return true for it
// without a write.
func (d *DirectExecutor) hasStoredAgreement(receiver string) bool {
	e, members := &d.execution, d.context.Config.Members
	receiverIndex := d.context.Config.FindMember(receiver)
	if receiverIndex < 0 || receiverIndex == d.senderIndex {
		return false
	}
	isAgreed := &d.isAgreed[d.senderIndex*len(members)+receiverIndex]
	if !*isAgreed {
		row, found := e.state.Get(appendPairKey(e.scratch, agreementPrefix, receiver, e.Origin))
		*isAgreed = found && row[0] == rowFormat2 && resolveAgreement(row, &members[receiverIndex], e.Origin)
	}
	return *isAgreed
}
