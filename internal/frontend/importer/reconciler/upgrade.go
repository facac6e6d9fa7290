package reconciler

import (
	"slices"

	"github.com/nerova-freight/ledger/internal/frontend/importer/resolver"
	"github.com/nerova-freight/ledger/internal/frontend/importfile"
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

// checkLoadJoinedByUpgrade holds the amendment of a load whose handoff row and message were two moves in release 0.4.0.
func (t *task) checkLoadJoinedByUpgrade() {
	if t.isFromEarlierRelease() && t.Creator.Mode == importfile.ModeHandoff &&
		slices.ContainsFunc(t.Facts, (*resolver.Fact).IsMessage) {
		t.holdUntilApplied(CodeDiffers, "an earlier release has imported a handoff row and a message about this load "+
			"as two moves, and the ledger differs from their sum")
	}
}
