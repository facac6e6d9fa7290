package dcsa

import "github.com/nerova-freight/ledger/contract/custody"

// retractWithdrawnMoves retracts every version of the moves that the reversal or annulment withdraws, newest first. It
// keeps no entry, so it also names versions that were replaced or never listed. The cursor's changeCount is then the
// distance back to the next entry to examine.
func (s *scan) retractWithdrawnMoves(withdrawal *custody.HistoryEntry) error {
	startIndex := withdrawal.Output.PreviousIndex
	if withdrawal.Index == s.last.Index+1 && s.changeCount > 0 {
		startIndex = withdrawal.Index - min(uint64(s.changeCount), withdrawal.Index)
	}
	retract := func(version, move *custody.HistoryEntry) (continues bool, err error) {
		action := version.Output.Action
		if version.Operation.Event.Type == "" && action != custody.ActionAccepted && action != custody.ActionCorrected {
			return true, nil
		}
		if move.Access == custody.AccessConfidential {
			if err := s.source.Open(move); err != nil || move.Access == custody.AccessConfidential {
				return true, err
			}
		}
		if s.hasMore = len(s.retractedIDs) == maxRetractedCount; s.hasMore {
			s.moveCursor(withdrawal.Index-1, int(withdrawal.Index-version.Index))
		} else {
			s.retractVersion(version.Index)
		}
		return !s.hasMore, nil
	}
	return s.source.VisitWithdrawnVersions(withdrawal, startIndex, retract)
}
