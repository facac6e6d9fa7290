package custody

import (
	"bytes"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// maxRecentMovementCount is how many of a container's latest movements the state keeps.
const maxRecentMovementCount = 8

// recentMovement is an element of the list under recentMovementsPrefix. It is stored as its fields in order.
type recentMovement struct {
	// version is the container's after the movement.
	version uint64
	sender  consortium.MemberID
	event   publicEvent
}

func (e *execution) loadRecentMovements() []recentMovement {
	value, found := e.State.Get(appendKey(e.scratch, recentMovementsPrefix, e.container.Number))
	if !found {
		return nil
	}
	reader := codec.NewReader(bytes.Clone(value))
	reader.ReadVersion("recent movements row", rowFormat2)
	movements := codec.ReadList(reader, maxRecentMovementCount, func(reader *codec.Reader) recentMovement {
		return recentMovement{reader.ReadUint(), consortium.MemberID(reader.ReadUint()), readPublicEvent(reader)}
	})
	contract.FailOnCorruptState(reader.Finish())
	return movements
}

func (e *execution) storeRecentMovement(event publicEvent) {
	added := recentMovement{e.container.Version, e.Config.GetMemberID(e.Origin), event}
	movements := append(e.loadRecentMovements(), added)
	key := appendKey(e.scratch, recentMovementsPrefix, e.container.Number)
	storeList(e, key, movements[max(0, len(movements)-maxRecentMovementCount):],
		func(buffer []byte, movement recentMovement) []byte {
			buffer = codec.AppendUint(codec.AppendUint(buffer, movement.version), uint64(movement.sender))
			return appendPublicEvent(buffer, movement.event)
		})
}

// checkReport applies Operation.HistoryCheck, and extends it to the changes that the sender's node had not seen.
func (e *execution) checkReport() contract.Outcome {
	check, event := e.operation.HistoryCheck, e.operation.getPublicEvent()
	switch {
	case check.Finding == FindingRepeated:
		return rejectRepeatedReport(event.time)
	case check.Finding == FindingBeforeArrival:
		return e.rejectTransferBeforeArrival()
	case !e.hasUnseenChanges():
		return contract.Outcome{}
	}
	// unknownCount counts the unseen changes that are not known to be movements.
	unknownCount, recentMovements := e.container.Version-check.Version, e.loadRecentMovements()
	var holderMovements []publicEvent
	for _, movement := range recentMovements {
		if movement.version <= check.Version {
			continue
		}
		unknownCount--
		if movement.sender == e.ids.holder {
			holderMovements = append(holderMovements, movement.event)
		}
	}
	if e.operation.Kind != KindMovement {
		return e.checkConcurrentTransfer(event, holderMovements, unknownCount)
	}
	lacksMovements := len(recentMovements) == maxRecentMovementCount && recentMovements[0].version > check.Version+1
	container, second := &e.container, convertToSecond(event.time)
	mayRepeatTransfer := unknownCount > 0 && event.isArrival() && container.movementIndex == container.TransferIndex &&
		(second == container.latestSecond || second == container.getMaxClaimedSecond())
	if slices.Contains(holderMovements, event) || mayRepeatTransfer ||
		(lacksMovements && second < container.getMaxClaimedSecond()) {
		return e.rejectConcurrentReport()
	}
	return contract.Outcome{}
}

func (e *execution) hasUnseenChanges() bool {
	checkedVersion := e.operation.HistoryCheck.Version
	return checkedVersion != 0 && checkedVersion < e.container.Version
}

func (e *execution) checkConcurrentTransfer(
	event publicEvent, holderMovements []publicEvent, unknownCount uint64,
) contract.Outcome {
	second, maxSecond := convertToSecond(event.time), e.container.getMaxClaimedSecond()
	// A repeat needs the original transfer, and one that brings the container back.
	mayBeRepeated := unknownCount >= 2 && second <= maxSecond
	if e.operation.HistoryCheck.Finding == FindingOtherHolder {
		// A company that is behind may pass a container on in the second in which it received it.
		mayBeRepeated = unknownCount >= 3 && second < maxSecond
	}
	switch {
	case mayBeRepeated:
		return e.rejectConcurrentReport()
	case event.isFollowedByArrival(holderMovements):
		return e.rejectTransferBeforeArrival()
	}
	return contract.Outcome{}
}

func rejectRepeatedReport(eventTime int64) contract.Outcome {
	return contract.Reject(CodeStaleEvent, "the move at %s is in the history already", formatTime(eventTime))
}

func (e *execution) rejectConcurrentReport() contract.Outcome {
	return contract.Reject(CodeStaleEvent,
		"the report may repeat a move of %s that committed while it was being sent; if it is another move, send it again",
		e.container.Number)
}

func (e *execution) rejectTransferBeforeArrival() contract.Outcome {
	return contract.Reject(CodeStaleEvent, "%s has reported an arrival of %s after the event time, so it still has "+
		"the container; it must retract that movement before this transfer, and then report the arrival with receive",
		e.container.Holder, e.container.Number)
}
