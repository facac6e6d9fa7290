package server

import (
	"encoding/hex"
	"encoding/json"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

// newTimestamp converts Unix milliseconds, where 0 means no time.
func newTimestamp(unixMilli int64) *timestamppb.Timestamp {
	if unixMilli == 0 {
		return nil
	}
	return timestamppb.New(time.UnixMilli(unixMilli))
}

func formatSharedPosition(config *consortium.Config, index uint64) string {
	return ledger.GetSharedPosition(config, index).String()
}

// sanitizeText replaces invalid UTF-8, with which another company could make a whole response
// undecodable for a standard Protobuf client.
func sanitizeText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// fillResult sets all of result but its position, from the outcome of the entry at index.
func fillResult(
	result *nerovav1.Result, contractName string, lineages ledger.Lineages, index uint64, outcome ledger.Outcome,
) {
	if !outcome.IsCommitted() {
		result.Status, result.Code, result.Reason = nerovav1.Status_REJECTED, outcome.Code, sanitizeText(outcome.Reason)
		return
	}
	result.Status = nerovav1.Status_COMMITTED
	switch contractName {
	case records.Name:
		result.Version = records.GetWrittenVersion(lineages, index, outcome.Output)
		result.Numbers = records.ListNumbers(outcome.Output)
		return
	case custody.Name:
		if output, err := custody.DecodeOutput(outcome.Output); err == nil {
			result.Version, result.Holder, result.Action = output.Version, output.Holder, output.GetActionName()
			return
		}
	case governance.Name:
		if output, err := governance.DecodeOutput(outcome.Output); err == nil {
			result.Approvals = &nerovav1.Approvals{
				ProposalId:    output.ID.String(),
				Count:         output.ApprovalCount,
				RequiredCount: output.RequiredCount,
			}
			if output.IsEnacted() {
				result.Action = nerovav1.ActionEnacted
			} else if output.IsAwaitingReadiness {
				result.Action = nerovav1.ActionApproved
			}
			return
		}
	}
	result.Output = outcome.Output
}

// entryParts allocates an entry together with the messages that most entries have.
type entryParts struct {
	entry        nerovav1.Entry
	result       nerovav1.Result
	chainLinks   [2]nerovav1.Link
	linkPointers [2]*nerovav1.Link
}

// addChainLink must precede addLink, and adds at most the previous and the shared link.
func (p *entryParts) addChainLink(relation string, position ledger.Position) {
	index := len(p.entry.Links)
	link := &p.chainLinks[index]
	link.Relation, link.Position, p.linkPointers[index] = relation, position.String(), link
	p.entry.Links = p.linkPointers[:index+1]
}

// describeStoredEntry converts the entry at index of the chain of scope, but for a custody operation.
func describeStoredEntry(
	progress *replica.Progress, scope contract.Scope, index uint64, entry *ledger.Entry, includeRaw bool,
) *nerovav1.Entry {
	parts := &entryParts{}
	described := &parts.entry
	described.Position, described.Origin = progress.GetPosition(scope, index).String(), entry.Origin
	if described.Time = newTimestamp(entry.Time); index > 0 {
		parts.addChainLink(nerovav1.RelationPrevious, progress.GetPosition(scope, index-1))
	}
	// The index of an abandoned entry now belongs to another one, so no link names it.
	keptSize := progress.Rewinds.GetKeptSize(index, entry.SharedSize)
	if scope == contract.Private {
		if described.Origin = progress.Company; keptSize > 0 {
			parts.addChainLink(nerovav1.RelationShared, progress.GetPosition(contract.Shared, keptSize-1))
		}
	}
	if includeRaw {
		described.Raw = ledger.AppendEntry(nil, entry)
	}
	switch entry.Kind {
	case ledger.KindShared, ledger.KindPrivate:
		described.Kind, described.Credential = nerovav1.EntryKind_TRANSACTION, entry.Credential
		described.Transaction = describeTransaction(entry.Transaction, scope)
		described.Result, parts.result.Position = &parts.result, described.Position
		fillResult(described.Result, entry.Transaction.Contract, progress.Lineages, index, entry.Outcome)
		if entry.LinkedIndex != 0 && entry.LinkedIndex < keptSize {
			addLink(
				described,
				nerovav1.RelationTransfer,
				formatSharedPosition(progress.Keyring.Config, entry.LinkedIndex),
			)
		}
	case ledger.KindConfiguration:
		described.Kind, described.Config = nerovav1.EntryKind_CONFIGURATION, entry.Config
	case ledger.KindSlotHeader:
		described.Kind, described.Slot = nerovav1.EntryKind_SLOT_HEADER, describeSlot(entry)
	case ledger.KindTableChange, ledger.KindPublicImage, ledger.KindTrailer:
		described.Kind = nerovav1.EntryKind_VIEW_LOGS
	case ledger.KindOpening, ledger.KindLineage:
		described.Kind = nerovav1.EntryKind_OPENING
	case ledger.KindWeave:
		described.Kind = nerovav1.EntryKind_WEAVE
		described.Weave = &nerovav1.Weave{
			SharedStart: entry.SharedStart,
			SharedSize:  entry.SharedSize,
			SharedRoot:  hex.EncodeToString(entry.SharedRoot[:]),
		}
	case ledger.KindAnchor:
		described.Kind, described.AnchorBatchNumber = nerovav1.EntryKind_ANCHOR, new(entry.BatchNumber)
		described.AnchorSenders = describeSenders(entry.Senders)
	case ledger.KindAbandonedState:
		described.Kind = nerovav1.EntryKind_ABANDONED_STATE
	case ledger.KindRequestRows:
		described.Kind = nerovav1.EntryKind_REQUEST_IDS
	case ledger.KindActivation:
		described.Kind = nerovav1.EntryKind_ACTIVATION
		described.Activation = &nerovav1.Activation{
			Contract: entry.Transaction.Contract, Version: uint32(entry.ContractVersion),
		}
	}
	return described
}

func describeSenders(senders []ledger.Sender) *nerovav1.Senders {
	described := &nerovav1.Senders{}
	for _, sender := range senders {
		described.Senders = append(described.Senders,
			&nerovav1.Sender{Credential: sender.Credential, TransactionCount: uint32(sender.TransactionCount)})
	}
	return described
}

func addLink(entry *nerovav1.Entry, relation, position string) {
	entry.Links = append(entry.Links, &nerovav1.Link{Relation: relation, Position: position})
}

func describeSlot(entry *ledger.Entry) *nerovav1.Slot {
	slot := &nerovav1.Slot{Epoch: entry.Epoch, Number: entry.Slot}
	for _, batch := range entry.Batches {
		slot.Batches = append(slot.Batches, &nerovav1.Batch{
			Origin:           batch.Origin,
			Number:           batch.Number,
			TransactionCount: uint32(batch.TransactionCount),
			Anchor:           hex.EncodeToString(batch.Anchor[:]),
		})
	}
	return slot
}

// describeTransaction returns the typed form of a payload, or a ContractCall if it has none. A
// malformed payload from another company thus stays readable.
func describeTransaction(transaction ledger.Transaction, scope contract.Scope) *nerovav1.Transaction {
	switch transaction.Contract {
	case records.Name:
		if operation, err := records.DecodeOperation(transaction.Payload); err == nil && scope == contract.Private {
			return describeRecordsOperation(operation)
		}
	case governance.Name:
		operation, err := governance.DecodeOperation(transaction.Payload)
		if err == nil && operation.Kind != governance.KindReady {
			return describeGovernanceOperation(&operation)
		}
	}
	call := &nerovav1.ContractCall{
		Contract: sanitizeText(transaction.Contract),
		Payload:  transaction.Payload,
		Shared:   scope == contract.Shared,
	}
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}}
}

func describeRecordsOperation(operation records.Operation) *nerovav1.Transaction {
	// A key's last write is the one that takes effect.
	lastWrites := make(map[string]int, len(operation.Writes))
	for index, write := range operation.Writes {
		lastWrites[write.Key] = index
	}
	update := &nerovav1.Update{}
	for index, write := range operation.Writes {
		switch {
		case lastWrites[write.Key] != index:
		case write.Delete:
			update.Deletes = append(update.Deletes, &nerovav1.Delete{Key: write.Key})
		default:
			update.Puts = append(update.Puts, &nerovav1.Put{
				Key: write.Key, Value: write.Value, ValueEncoding: encodingNames[write.Encoding],
			})
		}
	}
	conditions := operation.VersionConditions
	for _, increment := range operation.Increments {
		update.Increments = append(update.Increments, describeIncrement(increment))
	}
	if len(update.Increments) == 1 && len(operation.Writes)+len(conditions)+len(operation.HolderConditions) == 0 {
		return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Increment{Increment: update.Increments[0]}}
	}
	if len(operation.Writes) == 1 && len(operation.HolderConditions)+len(update.Increments) == 0 &&
		(len(conditions) == 0 || len(conditions) == 1 && conditions[0].Key == operation.Writes[0].Key) {
		var expectedVersion *uint64
		if len(conditions) == 1 {
			expectedVersion = &conditions[0].Version
		}
		if len(update.Puts) == 1 {
			update.Puts[0].ExpectedVersion = expectedVersion
			return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Put{Put: update.Puts[0]}}
		}
		update.Deletes[0].ExpectedVersion = expectedVersion
		return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Delete{Delete: update.Deletes[0]}}
	}
	for _, condition := range conditions {
		update.VersionConditions = append(
			update.VersionConditions,
			&nerovav1.VersionCondition{Key: condition.Key, Version: condition.Version},
		)
	}
	for _, condition := range operation.HolderConditions {
		update.HolderConditions = append(
			update.HolderConditions,
			&nerovav1.HolderCondition{Container: condition.Container, Holder: condition.Holder},
		)
	}
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{Update: update}}
}

func describeGovernanceOperation(operation *governance.Operation) *nerovav1.Transaction {
	arguments := &nerovav1.GovernanceOperation{Epoch: operation.Epoch, ProposalId: operation.ID.String()}
	switch operation.Kind {
	case governance.KindPropose:
		arguments.Change = describeChange(&operation.Change)
		return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Propose{Propose: arguments}}
	case governance.KindApprove:
		return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Approve{Approve: arguments}}
	default:
		return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Withdraw{Withdraw: arguments}}
	}
}

func describeChange(change *governance.Change) []byte {
	document, _ := json.Marshal(change) // A Change holds only strings, numbers and lists.
	return document
}
