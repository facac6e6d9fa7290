package receipt

import (
	"errors"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
)

// pageRowCount is the number of rows in a full page of the container table.
const pageRowCount = 64

// Completeness says up to when a receipt holds all of a container's history or holder changes.
type Completeness struct {
	// Size is a size of the shared chain, and Time the shared time at that size, in Unix milliseconds. Time
	// is at most the time that a later correction in the receipt's configuration has set.
	Size uint64
	Time int64
	// HasExcessRemarks reports that there were also remarks beyond their senders' allowances, which are not part of
	// the history.
	HasExcessRemarks bool
}

func (e *Entry) openDetails(id consortium.ID, key []byte) error {
	decoded, err := custody.DecodeEntry(e.Index, &e.Entry)
	sender := custody.Sender{Consortium: id, Company: e.Origin}
	if err != nil || len(key) != len(custody.EntryKey{}) ||
		decoded.Operation.Open(sender, (*custody.EntryKey)(key)) != nil {
		return errors.New("details_key does not open encrypted details of this entry")
	}
	e.Disclosed = &decoded.Operation.Event
	return nil
}

// checkHistory checks that v.Entries is the whole history of kind, and sets v.Completeness from state.
func (v *Verified) checkHistory(kind custody.HistoryKind, container string, state *StateProof) error {
	if err := checkLinks(kind, container, v.Entries); err != nil {
		return err
	}
	switch needsState := v.Config.HasRuleVersion(consortium.RuleVersion2); {
	case needsState && state == nil:
		return errors.New("the history lacks its proof of completeness, the field state")
	case !needsState && state != nil:
		return errors.New("the field state needs rule version 2")
	case !needsState:
		return nil
	}
	claim, err := state.verify(v)
	if err != nil {
		return fmt.Errorf("state: %w", err)
	}
	// An entry belongs to one container, so a row that points to it is that container's.
	lastIndex := v.Entries[len(v.Entries)-1].Index
	for _, row := range custody.DecodePageLeaf(state.Page) {
		if kind.GetLastIndex(&row) == lastIndex {
			v.Completeness = &Completeness{claim.Size, correctClaimTime(v.Config, claim), row.HasExcessRemarks}
			return nil
		}
	}
	return fmt.Errorf("the history is incomplete: shared:%d is not the last entry of %.40q before shared:%d",
		lastIndex, container, claim.Size)
}

// correctClaimTime returns the time of claim, or the earlier time that a later correction has set.
func correctClaimTime(config *consortium.Config, claim commitment.Claim) int64 {
	correctedTime := claim.Time
	for _, correction := range config.TimeCorrections {
		// The slot that enacts a correction still has the time From.
		if claim.Size <= correction.Index || claim.Time == correction.From {
			correctedTime = min(correctedTime, correction.To)
		}
	}
	return correctedTime
}

// verify returns the certified claim whose table holds s.Page.
func (s *StateProof) verify(verified *Verified) (commitment.Claim, error) {
	entry, err := s.Commitment.verify(nil, verified.Checkpoint.Size, verified.Checkpoint.Root)
	if err != nil {
		return commitment.Claim{}, err
	}
	claim, isCertified := commitment.DecodeCertifiedClaim(&entry.Entry)
	if !isCertified || claim.Kind != commitment.KindTable || claim.Count > custody.MaxContainerCount {
		return claim, fmt.Errorf("shared:%d does not certify a root of the container table", entry.Index)
	}
	pageCount := (claim.Count + pageRowCount - 1) / pageRowCount
	if s.PageIndex >= pageCount ||
		tlog.CheckRecord(s.Proof, int64(pageCount), claim.Digest, int64(s.PageIndex), tlog.RecordHash(s.Page)) != nil {
		return claim, errors.New("the page and its proof do not match the certified root")
	}
	return claim, nil
}

// checkLinks follows each entry's link to the previous one of kind, so
// none can be left out, added or reordered.
func checkLinks(kind custody.HistoryKind, container string, entries []Entry) error {
	previousIndex := uint64(0)
	for _, entry := range entries {
		decoded, err := custody.DecodeHistoryEntry(entry.Index, &entry.Entry)
		if err != nil {
			return err
		}
		if decoded.Operation.Container != container {
			return fmt.Errorf("shared:%d is not about container %.40q", entry.Index, container)
		}
		if kind == custody.HistoryHolderChanges && !decoded.Output.Action.IsHolderChange() {
			return fmt.Errorf("shared:%d is no holder change", entry.Index)
		}
		if linkedIndex := kind.GetPreviousIndex(&decoded); linkedIndex != previousIndex {
			return fmt.Errorf("the history is incomplete: shared:%d follows shared:%d", entry.Index, linkedIndex)
		}
		previousIndex = entry.Index
	}
	return nil
}

// ProjectHistory returns the projection of the proved history, or nil unless Container is set.
func (v *Verified) ProjectHistory() *custody.Projection {
	if v.Container == "" {
		return nil
	}
	entries := make([]custody.HistoryEntry, len(v.Entries))
	for index, entry := range v.Entries {
		entries[index], _ = custody.DecodeHistoryEntry(entry.Index, &entry.Entry) // checkLinks has decoded it.
		entry.AddDisclosedDetails(&entries[index])
		entries[index].SetMembership(v.getConfig(entry.Index))
	}
	clock := custody.Clock{Config: v.Config, Time: entries[len(entries)-1].Time}
	if v.Completeness != nil {
		clock.Time = v.Completeness.Time
	}
	for _, epoch := range v.endedEpochs {
		clock.EpochSizes = append(clock.EpochSizes, epoch.lastIndex+1)
	}
	return custody.Project(entries, clock)
}

// AddDisclosedDetails completes decoded, which is the decoded form of e, if the receipt discloses its details.
func (e *Entry) AddDisclosedDetails(decoded *custody.HistoryEntry) {
	if e.Disclosed != nil {
		decoded.Operation.Event, decoded.Access = *e.Disclosed, custody.AccessDecrypted
	}
}
