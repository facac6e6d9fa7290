package reconciler

import (
	"cmp"
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// Release 0.4.0 has grouped and ordered some facts differently. The upgrade alone must send nothing for that.

// isFromEarlierRelease reports whether no request has had one of the move's facts since the upgrade.
func (t *task) isFromEarlierRelease() bool {
	return !t.isRequested && !slices.ContainsFunc(t.entries, func(entry *Entry) bool { return entry.IsRestated })
}

// mayBeChangedByRequest reports whether the request sets a source, or decides on a fact with the move's event type.
func (t *task) mayBeChangedByRequest() bool {
	return t.IsSourceChange || (!t.IsFile && slices.ContainsFunc(t.Entries, func(entry *Entry) bool {
		eventType := entry.Fact.Values.EventType
		return slices.Contains(t.Requested, entry.Fact.ID) && (eventType == t.event.Type || t.event.Type == "")
	}))
}

// hasNewParty reports whether a load has got another member for its operator's code since it was reconciled. The
// upgrade alone changes no operator of a move that only messages state.
func (t *task) hasNewParty() bool {
	return t.Operator != "" && t.anchor.isBound() && t.anchor.Binding.Receiver != t.findReceiver() &&
		!slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool { return !fact.IsMessage() })
}

// checkLoadJoinedByUpgrade holds the amendment of a load whose handoff row and message were two moves in release 0.4.0.
func (t *task) checkLoadJoinedByUpgrade() {
	if t.isFromEarlierRelease() && t.Creator.Mode == importfile.ModeHandoff &&
		slices.ContainsFunc(t.Facts, (*resolver.Fact).IsMessage) {
		t.holdUntilApplied(CodeDiffers, "an earlier release has imported a handoff row and a message about this load "+
			"as two moves, and the ledger differs from their sum")
	}
}

// checkAuthenticity holds a move with a fact that a credential can have put in the index before release 0.4.0.
func (t *task) checkAuthenticity() {
	for _, fact := range t.Facts {
		if fact.Legacy == "" && !t.IsAuthentic(fact) {
			t.result = NewResult(StatusWaiting, custody.CodeNotAuthorized, "no record shows that an import has stored %s, "+
				"so it may be forged; run %s, or use --apply if that row is yours", fact.ID,
				resolver.FormatCommand(fact, "--discard"))
			return
		}
	}
}

// isOnlyInLegacyRecord reports whether a record of format 1 or 2, and no file or decision since, calls for an operation
// with arguments. Up to release 0.4.0, a credential without that operation could write such a record.
func (t *task) isOnlyInLegacyRecord(purpose string, kind custody.Kind, arguments *nerovav1.CustodyOperation) bool {
	if t.Latest.Legacy == "" || slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
		return fact.Decision.Sequence != 0 && t.IsAuthentic(fact)
	}) {
		return false
	}
	isUnstated := func(isMatch func(*resolver.Fact) bool) bool {
		return !slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
			return fact.Legacy == "" && fact.AllowsOperation(kind) && fact.IsCancellation() == t.IsCancelled && isMatch(fact)
		})
	}
	if purpose != purposeCorrect {
		return isUnstated(func(fact *resolver.Fact) bool {
			return t.IsCancelled || (fact.Receiver == t.Latest.Receiver && strings.EqualFold(fact.OperatorCode, t.OperatorCode))
		})
	}
	values := convertArguments(arguments)
	for field := range resolver.FieldCount {
		isCleared := slices.Contains(arguments.ClearFields, field.String())
		if (values.GetField(field) != "" || isCleared) && isUnstated(func(fact *resolver.Fact) bool {
			return statesValue(fact, &values, field) && (!isCleared || fact.IsAmendment())
		}) {
			return true
		}
	}
	return false
}

// isBoundOnlyByLegacyRecord reports whether entry is converted from a record of format 1 or 2, and neither a decision
// nor a fact since shows that its position is the move's. A credential can have put any position in such a record.
func (t *task) isBoundOnlyByLegacyRecord(entry *Entry) bool {
	record := t.FindMove(entry.Binding.Position)
	if entry.Fact.Legacy == "" || record == nil {
		return false
	}
	versions := t.ListVersions(record)
	// An amendment or a row with a key can have a new time. An alias that is no message has the entry's own values.
	hasConvertedTime := slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
		return fact.Legacy != "" && (fact.Legacy != resolver.LegacyAlias || fact.IsMessage()) && statesTimeOf(fact, versions)
	})
	return !slices.ContainsFunc(t.Facts, func(fact *resolver.Fact) bool {
		decision := &fact.Decision
		if fact.Legacy != "" {
			return decision.Sequence != 0 && t.IsAuthentic(fact)
		}
		// A row can have got its event type or its time from a column that was mapped later.
		hasType := slices.ContainsFunc(versions, func(version resolver.Values) bool {
			return version.EventType == "" || cmp.Or(fact.Values.EventType, version.EventType) == version.EventType
		})
		hasTime := versions[0].EventTime == "" || resolver.IsDateOf(versions[0].EventTime, fact.Values.EventTime) ||
			statesTimeOf(fact, versions) || (hasConvertedTime && (fact.IsAmendment() || fact.Labels.Key != ""))
		return (hasType && hasTime) || decision.ApplySequence != 0 || decision.SameAs != ""
	})
}
