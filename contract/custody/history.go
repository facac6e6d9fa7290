package custody

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// MaxScannedEntryCount limits the entries that one query of a HistoryReader reads.
const MaxScannedEntryCount = 100_000

// ErrHistoryTooLong means that a query needs more than MaxScannedEntryCount entries or MaxScannedBytes.
var ErrHistoryTooLong = errors.New("the history is too long for this query")

// Access says whether an entry's details could be read. A greater value is less access.
type Access uint8

const (
	// AccessPublic means that the entry has no encrypted details.
	AccessPublic Access = iota
	// AccessDecrypted means that Operation.Event holds the decrypted details.
	AccessDecrypted
	// AccessConfidential means that the details are meant for others.
	AccessConfidential
	// AccessUndecryptable means that a party or a reader cannot open the details.
	AccessUndecryptable
	// AccessUnavailable means that the details' key cannot be read at present, or has not been disclosed yet.
	AccessUnavailable
)

// IsReadable reports whether the details are known.
func (a Access) IsReadable() bool { return a <= AccessDecrypted }

// HistoryEntry is a custody entry, decoded.
type HistoryEntry struct {
	Index uint64
	// Origin sent the operation, and Time is its commit time in Unix milliseconds.
	Origin    string
	Time      int64
	Operation Operation
	// Output is zero if the operation was rejected.
	Output Output
	// Access is AccessConfidential for encrypted details until someone tries to open them.
	Access Access
	// DisclosedBy is the disclosure whose key has opened the details, or 0.
	DisclosedBy uint64
	// IsHolderRemoved marks an annulment that freed the container of a removed company; see SetMembership.
	IsHolderRemoved bool

	// isBeforeVersion3 is false until SetMembership shows that the entry ran under rule version 1 or 2.
	isBeforeVersion3 bool
}

// SetMembership sets IsHolderRemoved, and records the rule version, from the configuration of the entry's epoch.
func (h *HistoryEntry) SetMembership(config *consortium.Config) {
	h.isBeforeVersion3 = !config.HasRuleVersion(consortium.RuleVersion3)
	h.IsHolderRemoved = h.Output.IsHolderRemoved
	if !config.HasRuleVersion(consortium.RuleVersion4) {
		h.IsHolderRemoved = h.Output.Action == ActionAnnulled && !config.IsVoter(h.Output.Counterparty)
	}
}

// GetOtherParty returns the company that the sender dealt with, or "".
func (h *HistoryEntry) GetOtherParty() string {
	return cmp.Or(h.Output.Counterparty, h.Operation.Company)
}

// GetParties returns the giver and the receiver of the transfer, offer or request that the entry concerns. Both are
// empty for other actions.
func (h *HistoryEntry) GetParties() (giver, receiver string) {
	holder, nonHolder := h.Output.Holder, h.Origin
	if h.Origin == holder {
		nonHolder = h.GetOtherParty()
	}
	switch action := h.Output.Action; {
	case action.IsTransfer():
		return nonHolder, holder
	case action == ActionOffered || action == ActionRequested || action == ActionDeclined || action == ActionCancelled:
		return holder, nonHolder
	}
	return "", ""
}

// getOutsideParty returns the outside party of an entry that names one.
func (h *HistoryEntry) getOutsideParty() OutsideParty {
	return OutsideParty{IsPresent: true, Name: h.Operation.Event.OutsideParty, Access: h.Access}
}

// DecodeEntry decodes the custody entry at index of the shared chain, which may be rejected.
func DecodeEntry(index uint64, entry *ledger.Entry) (HistoryEntry, error) {
	if entry.Kind != ledger.KindShared || entry.Transaction.Contract != Name {
		return HistoryEntry{}, fmt.Errorf("shared:%d is not a custody entry", index)
	}
	decoded := HistoryEntry{Index: index, Origin: entry.Origin, Time: entry.Time}
	var err error
	decoded.Operation, err = DecodeOperation(entry.Transaction.Payload)
	if err == nil && entry.Outcome.IsCommitted() {
		decoded.Output, err = DecodeOutput(entry.Outcome.Output)
	}
	if err != nil {
		return HistoryEntry{}, fmt.Errorf("shared:%d: %w", index, err)
	}
	if decoded.Operation.Envelope.IsPresent() {
		decoded.Access = AccessConfidential
	}
	return decoded, nil
}

// DecodeHistoryEntry is DecodeEntry for an entry that must be committed.
func DecodeHistoryEntry(index uint64, entry *ledger.Entry) (HistoryEntry, error) {
	if !entry.Outcome.IsCommitted() {
		return HistoryEntry{}, fmt.Errorf("shared:%d is not a committed custody entry", index)
	}
	return DecodeEntry(index, entry)
}

// HistoryKind selects the entries of a container that a walk follows.
type HistoryKind uint8

const (
	// HistoryAll is every committed entry but the excess remarks.
	HistoryAll HistoryKind = iota
	// HistoryHolderChanges is the registrations, transfers and annulments. Unlike HistoryAll, not even the holder can
	// lengthen it alone.
	HistoryHolderChanges
	// HistoryExcessRemarks is the remarks beyond their senders' RemarkAllowance.
	HistoryExcessRemarks
)

// GetLastIndex returns the newest entry of container in this history.
func (k HistoryKind) GetLastIndex(container *Container) uint64 {
	switch k {
	case HistoryHolderChanges:
		return container.HolderIndex
	case HistoryExcessRemarks:
		return container.ExcessRemarkIndex
	}
	return container.LastIndex
}

// GetPreviousIndex returns the entry before entry in this history, or 0 for its first.
func (k HistoryKind) GetPreviousIndex(entry *HistoryEntry) uint64 {
	if k == HistoryHolderChanges {
		return entry.Output.PreviousHolderIndex
	}
	return entry.Output.PreviousIndex
}

// Walk visits the entries of container number from startIndex backwards, until visit returns false.
func (k HistoryKind) Walk(
	readEntry contract.EntryFunc, number string, startIndex uint64, visit func(HistoryEntry) bool,
) error {
	for index := startIndex; index != 0; {
		decoded, err := readHistoryEntry(readEntry, number, index)
		if err != nil || !visit(decoded) {
			return err
		}
		index = k.GetPreviousIndex(&decoded)
	}
	return nil
}

func readHistoryEntry(readEntry contract.EntryFunc, number string, index uint64) (HistoryEntry, error) {
	entry, err := readEntry(index)
	if err != nil {
		return HistoryEntry{}, err
	}
	decoded, err := DecodeHistoryEntry(index, &entry)
	output := &decoded.Output
	if err == nil &&
		(decoded.Operation.Container != number || max(output.PreviousIndex, output.PreviousHolderIndex) >= index) {
		err = fmt.Errorf("shared:%d is not in the history of %s", index, number)
	}
	return decoded, err
}

// ReadHistory returns up to limit entries of container number, newest first, from startIndex: Container.LastIndex,
// Container.ExcessRemarkIndex, or the nextIndex of the previous page. nextIndex is 0 on the last page.
func ReadHistory(
	readEntry contract.EntryFunc, number string, startIndex uint64, limit int,
) (entries []HistoryEntry, nextIndex uint64, err error) {
	limit = contract.ClampPageSize(limit)
	err = HistoryAll.Walk(readEntry, number, startIndex, func(entry HistoryEntry) bool {
		entries, nextIndex = append(entries, entry), entry.Output.PreviousIndex
		return len(entries) < limit
	})
	return entries, nextIndex, err
}

// HistoryReader answers queries from a Projection of as little of a container's history as they need.
type HistoryReader struct {
	ReadEntry contract.EntryFunc
	// Open, unless nil, tries to decrypt an entry with AccessConfidential, and sets its Access.
	Open func(*HistoryEntry) error
	// GetConfig, unless nil, returns the configuration under which the entry at index ran.
	GetConfig func(index uint64) (*consortium.Config, error)
	// ReserveMemory, unless nil, is called with the size of a long projection as that grows. Its error ends the query.
	ReserveMemory func(byteCount int) error
	Clock         Clock
	// Outline and outlineAccess are set by SetOutline.
	Outline       *Outline
	outlineAccess outlineAccess
	// referenceIndexes is indexed by the container number. It is nil outside a Forecast.
	referenceIndexes map[string]*referenceIndex
}

// getPublicReader returns a copy that decrypts nothing. Each entry can cost an HPKE attempt, if its sender chooses.
func (r *HistoryReader) getPublicReader() *HistoryReader {
	public := *r
	public.Open = nil
	return &public
}

// GetEntry returns the entry at index of container number, decrypted if possible.
func (r *HistoryReader) GetEntry(number string, index uint64) (HistoryEntry, error) {
	entry, err := readHistoryEntry(r.ReadEntry, number, index)
	if err == nil {
		err = r.openEntry(&entry)
	}
	return entry, err
}

// loadMembership calls entry.SetMembership. That can read the archive, so it is done only for entries that need it.
func (r *HistoryReader) loadMembership(entry *HistoryEntry) error {
	if r.GetConfig == nil {
		return nil
	}
	config, err := r.GetConfig(entry.Index)
	if err == nil {
		entry.SetMembership(config)
	}
	return err
}

func (r *HistoryReader) openEntry(entry *HistoryEntry) error {
	if entry.Output.Action == ActionAnnulled {
		if err := r.loadMembership(entry); err != nil {
			return err
		}
	}
	if r.Open == nil || entry.Access != AccessConfidential {
		return nil
	}
	if access, isUnreadable := r.outlineAccess.unreadable[entry.Index]; isUnreadable {
		entry.Access = access
		return nil
	}
	return r.Open(entry)
}

// ReadProjection returns a Projection in which the records of the entries from firstIndex on are final.
func (r *HistoryReader) ReadProjection(container *Container, firstIndex uint64) (*Projection, error) {
	isOldest := func(entry *HistoryEntry) bool { return entry.Output.PreviousIndex < firstIndex }
	projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, isOldest)
	if err != nil {
		return projection, err
	}
	return r.addEarlierWithdrawals(projection, container, firstIndex)
}

// project reads back from lastIndex until isOldest, and adds the older entries that those read depend on. It skips
// the newest entries while their commit time exceeds commitTime.
func (r *HistoryReader) project(
	number string, lastIndex uint64, commitTime int64, isOldest func(*HistoryEntry) bool,
) (*Projection, error) {
	var entries []HistoryEntry
	var meterErr error
	readCount, meter := 0, projectionMeter{reader: r, number: number}
	err := HistoryAll.Walk(meter.readEntry, number, lastIndex, func(entry HistoryEntry) bool {
		readCount++
		if len(entries) > 0 || r.Clock.getCorrectedTime(entry.Index, entry.Time) <= commitTime {
			entries, meterErr = append(entries, entry), meter.keepLastEntry()
		}
		return meterErr == nil && readCount <= MaxScannedEntryCount &&
			(len(entries) == 0 || !isOldest(&entries[len(entries)-1]))
	})
	err = cmp.Or(err, meterErr)
	if readCount > MaxScannedEntryCount {
		err = fmt.Errorf("%w: it needs over %d entries of %s", ErrHistoryTooLong, MaxScannedEntryCount, number)
	}
	if err != nil || len(entries) == 0 {
		return &Projection{}, err
	}
	return r.projectWithReferences(&meter, entries)
}

// ReadSubjectProjection returns a Projection in which the record of the entry at subjectIndex is as it stood at
// lastIndex. It keeps only the entries that concern that one or can withdraw it, so it reads any number of others.
func (r *HistoryReader) ReadSubjectProjection(number string, lastIndex, subjectIndex uint64) (*Projection, error) {
	var entries []HistoryEntry
	var meterErr error
	meter, isReversed := projectionMeter{reader: r, number: number}, map[uint64]bool{}
	err := r.walkSubjectEntries(meter.readEntry, number, lastIndex, subjectIndex, func(entry HistoryEntry) bool {
		action := entry.Output.Action
		if action == ActionReversed {
			isReversed[entry.Output.Reference] = true
		}
		// Project needs the transfer of each reversal to find the custody that it withdraws.
		mayWithdraw := action == ActionReversed || action == ActionAnnulled || isReversed[entry.Index]
		refersToSubject := entry.Output.Reference == subjectIndex && entry.Operation.Kind != KindMovement
		if entry.Index == lastIndex || entry.Index == subjectIndex || refersToSubject || mayWithdraw {
			entries, meterErr = append(entries, entry), meter.keepLastEntry()
		}
		if len(entries) > MaxScannedEntryCount {
			meterErr = fmt.Errorf("%w: over %d entries concern shared:%d", ErrHistoryTooLong, MaxScannedEntryCount, subjectIndex)
		}
		return meterErr == nil && entry.Output.PreviousIndex >= subjectIndex
	})
	if err = cmp.Or(err, meterErr); err != nil {
		return nil, err
	}
	return r.projectWithReferences(&meter, entries)
}

// projectWithReferences projects entries, which are newest first, and the older entries that they depend on.
func (r *HistoryReader) projectWithReferences(meter *projectionMeter, entries []HistoryEntry) (*Projection, error) {
	return r.projectClosure(meter, entries, entries[len(entries)-1].Index, map[uint64]bool{})
}

// projectClosure projects entries, and those before oldestIndex that they depend on and that are not in isAdded.
func (r *HistoryReader) projectClosure(
	meter *projectionMeter, entries []HistoryEntry, oldestIndex uint64, isAdded map[uint64]bool,
) (*Projection, error) {
	number := meter.number
	for position := 0; position < len(entries); position++ {
		if err := r.openEntry(&entries[position]); err != nil {
			return nil, err
		}
		if entries[position].Output.Action == ActionDisclosed {
			continue // It changes no record, and its sender can name any entry.
		}
		for _, index := range []uint64{entries[position].Operation.Reference, entries[position].Output.Reference} {
			if index == 0 || index >= oldestIndex || isAdded[index] {
				continue
			}
			isAdded[index] = true
			stored, err := meter.readEntry(index)
			if err == nil {
				err = meter.keepLastEntry()
			}
			if err != nil {
				return nil, err
			}
			// A correction under rule version 1 can refer to any entry.
			if entry, err := DecodeHistoryEntry(index, &stored); err == nil && entry.Operation.Container == number {
				entries = append(entries, entry)
			}
		}
	}
	slices.SortFunc(entries, func(a, b HistoryEntry) int { return cmp.Compare(a.Index, b.Index) })
	projection := Project(entries, r.Clock)
	if len(projection.needsRuleVersion) > 0 {
		for position := range entries {
			if entry := &entries[position]; projection.needsRuleVersion[entry.Index] {
				if err := r.loadMembership(entry); err != nil {
					return nil, err
				}
			}
		}
		projection = Project(entries, r.Clock)
	}
	projection.ByteCount = meter.byteCount
	return projection, nil
}

// newTenureSearch returns an isOldest function that stops at a holder change which committed by unixMilli, was not
// reversed and has no correction to a later time, after passing skipCount of them. No older entry affects the custody
// from unixMilli on.
func newTenureSearch(unixMilli int64, skipCount int) func(*HistoryEntry) bool {
	isSkipped := map[uint64]bool{}
	return func(entry *HistoryEntry) bool {
		switch action := entry.Output.Action; {
		case action == ActionReversed,
			entry.Operation.Kind == KindCorrect && entry.Operation.Event.Time.UnixMilli > unixMilli:
			isSkipped[entry.Output.Reference] = true
		case action.IsHolderChange() && !isSkipped[entry.Index] && entry.Time <= unixMilli:
			skipCount--
			return skipCount < 0
		}
		return false
	}
}

// FindCustody returns who had the container at the event time unixMilli. found is false if it was registered later.
func (r *HistoryReader) FindCustody(container *Container, unixMilli int64) (custody Custody, found bool, err error) {
	projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, newTenureSearch(unixMilli, 0))
	if err == nil {
		custody, found = projection.FindCustody(unixMilli)
	}
	return custody, found, err
}

// FindRecordedCustody returns who had the container according to the entries that had committed by unixMilli.
func (r *HistoryReader) FindRecordedCustody(container *Container, unixMilli int64) (Custody, bool, error) {
	lastIndex, readCount := container.LastIndex, 0
	skipLaterTenure := func(entry HistoryEntry) bool {
		if entry.Time > unixMilli {
			lastIndex = entry.Output.PreviousIndex
		}
		readCount++
		return entry.Time > unixMilli && readCount < MaxScannedEntryCount
	}
	// Commit times increase along the history unless governance has set the shared time back.
	if len(r.Clock.Config.TimeCorrections) == 0 {
		err := HistoryHolderChanges.Walk(r.ReadEntry, container.Number, container.HolderIndex, skipLaterTenure)
		if err != nil {
			return Custody{}, false, err
		}
	}
	projection, err := r.project(container.Number, lastIndex, unixMilli, newTenureSearch(math.MaxInt64, 0))
	if err != nil {
		return Custody{}, false, err
	}
	custody, found := projection.FindCustody(math.MaxInt64)
	return custody, found, nil
}

// GetOutsideParty returns the outside party that has the container now. It reads at most two entries, unless the
// holder's custody has both an outside party and a correction, or began with an accepted request.
func (r *HistoryReader) GetOutsideParty(container *Container) (OutsideParty, error) {
	needsHistory, isOutside := container.flags.has(flagAmended|flagWasOutside), container.flags.has(flagOutside)
	// The row keeps the false time of a movement that a time correction omits, and can ignore a later movement for it.
	if _, isOmitted := r.Clock.findOmittingCorrection(container.movementIndex); isOmitted {
		needsHistory = true
	}
	// The row takes an acceptance for the latest move, although the request's own event can be later.
	if !needsHistory && container.TransferIndex != 0 && (isOutside || container.movementIndex < container.HolderIndex) {
		transfer, err := readHistoryEntry(r.ReadEntry, container.Number, container.TransferIndex)
		if err != nil {
			return OutsideParty{}, err
		}
		needsHistory = transfer.Output.Action == ActionAccepted && transfer.Origin != container.Holder
	}
	switch {
	case needsHistory:
		custody, _, err := r.FindCustody(container, math.MaxInt64)
		return custody.OutsideParty, err
	case !isOutside:
		return OutsideParty{}, nil
	}
	entry, err := r.GetEntry(container.Number, container.movementIndex)
	return entry.getOutsideParty(), err
}

// FindHolderChange returns the registration or transfer that began the custody in force just before the entry at
// endIndex. It skips reversed transfers.
func (r *HistoryReader) FindHolderChange(container *Container, endIndex uint64) (found HistoryEntry, err error) {
	isReversed, readCount := map[uint64]bool{}, 0
	err = HistoryHolderChanges.Walk(r.ReadEntry, container.Number, container.HolderIndex, func(entry HistoryEntry) bool {
		switch readCount++; {
		case entry.Index >= endIndex || isReversed[entry.Index]:
		case entry.Output.Action == ActionReversed:
			isReversed[entry.Output.Reference] = true
		default:
			found = entry
		}
		return found.Index == 0 && readCount < MaxScannedEntryCount
	})
	return found, err
}

// FindPreviousHolder returns Container.PreviousHolder as it would be without the reversed transfers.
func (r *HistoryReader) FindPreviousHolder(container *Container) (string, error) {
	if !container.IsAfterReversal() {
		return container.PreviousHolder, nil
	}
	holderChange, err := r.FindHolderChange(container, math.MaxUint64)
	giver, _ := holderChange.GetParties()
	return giver, err
}

// FindEarliestTime returns the value for Operation.EarliestTime. isReversal asks for that of the previous holder.
func (r *HistoryReader) FindEarliestTime(container *Container, isReversal bool) (int64, error) {
	skipCount := 0
	if isReversal {
		skipCount = 1
	}
	// An undated transfer takes its bound from the latest dated move before it, at any distance.
	const initialTenureCount, growthFactor = 16, 4
	var earliestTime int64
	r = r.getPublicReader()
	for searchedCount := initialTenureCount; ; searchedCount *= growthFactor {
		// boundaryIndex is the oldest holder change of the search, or 0 if the search has read the whole history.
		var boundaryIndex uint64
		isOldest := newTenureSearch(math.MaxInt64, searchedCount)
		projection, err := r.project(container.Number, container.LastIndex, math.MaxInt64, func(entry *HistoryEntry) bool {
			if isOldest(entry) {
				boundaryIndex = entry.Index
			}
			return boundaryIndex != 0
		})
		if errors.Is(err, ErrHistoryTooLong) && searchedCount > initialTenureCount {
			return earliestTime, nil
		}
		if err != nil {
			return 0, err
		}
		tenureCount := len(projection.tenures) - skipCount
		earliestTime = projection.getEarliestTime(tenureCount, 0)
		if projection.getEarliestTime(tenureCount, boundaryIndex) <= earliestTime {
			return earliestTime, nil
		}
	}
}
