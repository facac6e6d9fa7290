package server

import (
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// describer converts entries to their API form, with the details that it can decrypt.
type describer struct {
	progress replica.Progress
	// open is custody.HistoryReader.Open.
	open func(*custody.HistoryEntry) error
	// source is nil unless a disclosure is described with the entries that it has made readable.
	source *custodyquery.Source
}

func (a *ledgerAPI) newDescriber(query *replica.Query) *describer {
	source := a.newCustodySource(query)
	return &describer{progress: query.GetProgress(), open: source.Open, source: source}
}

// describeEntry converts the entry at index of the chain of scope.
func (d *describer) describeEntry(
	scope contract.Scope, index uint64, entry *ledger.Entry, includeRaw bool,
) (*nerovav1.Entry, error) {
	described := describeStoredEntry(&d.progress, scope, index, entry, includeRaw)
	if scope == contract.Shared && entry.Transaction.Contract == evidence.Name && entry.Outcome.IsCommitted() {
		proof, err := consortium.DecodeEvidence(entry.Transaction.Payload)
		described.EquivocatingCompany = proof.Company
		return described, err
	}
	if entry.Transaction.Contract != custody.Name {
		return described, nil
	}
	// A malformed payload, and an operation that the API does not offer, stay a ContractCall.
	decoded, err := custody.DecodeEntry(index, entry)
	if err != nil || decoded.Operation.Kind.IsInternal() || decoded.Operation.GetName() == "" {
		return described, nil
	}
	if decoded.Access == custody.AccessConfidential {
		if err := d.open(&decoded); err != nil {
			return nil, err
		}
	}
	config := d.progress.Keyring.Config
	described.Transaction = describeCustodyOperation(config, &decoded.Operation)
	described.DetailsAccess = nerovav1.DetailsAccess(decoded.Access)
	described.WithOutsideParty = decoded.Operation.HasOutsideParty()
	described.Giver, described.Receiver = decoded.GetParties()
	if position := decoded.Operation.Atomic; position.IsValid() {
		described.Atomic = &nerovav1.AtomicPosition{Index: uint32(position.Index), Count: uint32(position.Count)}
	}
	if previous := decoded.Output.PreviousIndex; previous != 0 {
		addLink(described, nerovav1.RelationContainer, formatSharedPosition(config, previous))
	}
	if reference := decoded.Output.Reference; reference != 0 {
		addLink(described, nerovav1.RelationReference, formatSharedPosition(config, reference))
	}
	if decoded.DisclosedBy != 0 {
		described.DisclosedBy = new(formatSharedPosition(config, decoded.DisclosedBy))
	}
	if d.source != nil && decoded.Output.Action == custody.ActionDisclosed {
		described.Disclosed, err = d.describeDisclosedEntries(&decoded)
	}
	return described, err
}

// describeDisclosedEntries returns nil if disclosure has made no entry readable for the company.
func (d *describer) describeDisclosedEntries(disclosure *custody.HistoryEntry) (*nerovav1.DisclosedEntries, error) {
	var entries []*nerovav1.Entry
	err := d.source.VisitDisclosedEntries(disclosure, func(index uint64, stored *ledger.Entry) (err error) {
		described := &nerovav1.Entry{
			Position: formatSharedPosition(d.progress.Keyring.Config, index), Kind: nerovav1.EntryKind_TRANSACTION,
			DetailsAccess: nerovav1.DetailsAccess_UNAVAILABLE,
		}
		if stored != nil {
			described, err = d.describeEntry(contract.Shared, index, stored, false)
		}
		entries = append(entries, described)
		return err
	})
	if len(entries) == 0 {
		return nil, err
	}
	return &nerovav1.DisclosedEntries{Entries: entries}, err
}

func describeEvent(event *custody.Event) *nerovav1.CustodyOperation {
	return &nerovav1.CustodyOperation{
		EventType: event.Type, Location: event.Location, Load: loadNames[event.Load], Seals: event.Seals,
		Remark: event.Remark, OutsideParty: event.OutsideParty,
		Vessel: event.Vessel, Voyage: event.Voyage, Facility: event.Facility, EventTime: formatEventTime(event.Time),
	}
}

func formatEventTime(eventTime custody.EventTime) string {
	if eventTime.IsZero() {
		return ""
	}
	return eventTime.ToTime().Format(time.RFC3339Nano)
}

func describeCustodyOperation(config *consortium.Config, operation *custody.Operation) *nerovav1.Transaction {
	arguments := describeEvent(&operation.Event)
	arguments.Container, arguments.Company = operation.Container, operation.Company
	arguments.Deadline, arguments.OfferExpiry = newTimestamp(operation.Deadline), newTimestamp(operation.OfferExpiry)
	arguments.AsMarked, arguments.Reverse, arguments.HoldSite = operation.AsMarked, operation.Reverse, operation.HoldSite
	arguments.Immediate, arguments.ReceiverReports = operation.IsImmediate, operation.ReceiverReports
	arguments.ClearFields, arguments.Readers = operation.ClearedFields.ListNames(), operation.Readers
	if takesFieldTo(operation) {
		arguments.To, arguments.Company = operation.Company, ""
	}
	if operation.ExpectedVersion != 0 {
		arguments.ExpectedVersion = new(operation.ExpectedVersion)
	}
	if operation.Reference != 0 {
		arguments.Reference = operation.GetReferencePosition(config).String()
	}
	if operation.HoldScope != custody.HoldDeparture {
		arguments.HoldScope = holdScopeNames[operation.HoldScope]
	}
	if operation.Visibility != custody.VisibilityInvolved {
		arguments.Visibility = visibilityNames[operation.Visibility]
	}
	return nerovav1.NewCustodyTransaction(operation.GetName(), arguments)
}

// describeCustodyStatus returns nil if record is nil.
func describeCustodyStatus(config *consortium.Config, record *custody.Record) *nerovav1.CustodyStatus {
	if record == nil {
		return nil
	}
	described := &nerovav1.CustodyStatus{
		State: string(record.State), Event: describeEvent(&record.Event), Effective: record.IsEffective,
		DetailsAccess: nerovav1.DetailsAccess(record.EventAccess), WithOutsideParty: record.OutsideParty.IsPresent,
	}
	if record.ChangedBy != 0 {
		described.ChangedBy = formatSharedPosition(config, record.ChangedBy)
	}
	for _, index := range record.CorrectedBy {
		described.CorrectedBy = append(described.CorrectedBy, formatSharedPosition(config, index))
	}
	return described
}
