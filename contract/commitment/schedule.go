package commitment

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// The schedule of points. Intervals are measured in Slot.SteadyTime.
const (
	// TableInterval separates the points of KindTable under load.
	TableInterval = 10 * time.Second
	// RequestInterval replaces TableInterval for a slot with an empty batch, by which a company asks for a point.
	RequestInterval = time.Second
	// SnapshotEntryCount separates the points of KindSnapshot.
	SnapshotEntryCount = 1 << 24
	// JoinSnapshotInterval separates them while there is a non-voting member, and those of participants' admissions.
	JoinSnapshotInterval = 10 * time.Minute
	// MaxOpenPointCount is the number of recent points of each Kind that accept claims.
	MaxOpenPointCount = 16
	// Each uncertified point beyond toleratedPointCount doubles the intervals of its Kind, at most maxBackoffExponent
	// times. A faulty proposer can speed up the steady time, and points would then close before their claims arrive.
	toleratedPointCount = 3
	maxBackoffExponent  = 5
)

// Slot describes the end of a slot.
type Slot struct {
	// Size is the size of the shared chain, and Time the shared time.
	Size uint64
	Time int64
	// SteadyTime counts milliseconds like Time, but also advances while that stands still or is corrected.
	SteadyTime int64
	// HasEmptyBatch is set if a batch had no transactions, and HasOtherTransactions if one was of another contract.
	HasEmptyBatch, HasOtherTransactions bool
	// EndsEpoch is set for the last slot of an epoch. HasNonVotingMembers describes the next slot's configuration.
	EndsEpoch, HasNonVotingMembers bool
	// AdmitsParticipant is set if the slot makes a company a participant, and IsFirstAdmission if none was one before.
	// From then on voters keep the last snapshot, so a later participant can start from one that precedes its admission.
	AdmitsParticipant, IsFirstAdmission bool
	// HasParticipantRows is set from the first admission on.
	HasParticipantRows bool
	// RecoveryIndex is that of the last offline recovery from rule version 5 on, or else 0. The voters may have restored
	// backups for it, which hold no snapshot.
	RecoveryIndex uint64
	// DiscardsFutureRows is set from rule version 3 on. It discards a schedule or a certified claim that is later than
	// the slot. Only a custom contract with this Name can have left one, and it would prevent every certification.
	DiscardsFutureRows bool
}

// series is the schedule's state for one Kind.
type series struct {
	// steadyTime is that of the last point, or of the first slot.
	steadyTime int64
	// sizes are those of the recent points, oldest first.
	sizes []uint64
	// backoffExponent is set by computeBackoff, and is not stored.
	backoffExponent int
}

func (s *series) computeBackoff(state contract.Reader, kind Kind) {
	if len(s.sizes) <= toleratedPointCount {
		return
	}
	certified := GetCertified(state, kind)
	firstUncertified, _ := slices.BinarySearch(s.sizes, certified.Size+1)
	s.backoffExponent = min(max(len(s.sizes)-firstUncertified-toleratedPointCount, 0), maxBackoffExponent)
}

// hasElapsed reports whether interval, with the backoff, separates slot from the last point.
func (s *series) hasElapsed(slot *Slot, interval time.Duration) bool {
	return slot.SteadyTime-s.steadyTime >= interval.Milliseconds()<<s.backoffExponent
}

func (s *series) isLaterThan(slot *Slot) bool {
	return s.steadyTime > slot.SteadyTime || s.getLastSize() > slot.Size
}

// deleteFutureClaims deletes each certified claim that a chain of size entries cannot have certified.
func deleteFutureClaims(state contract.State, size uint64) {
	for _, kind := range []Kind{KindTable, KindSnapshot} {
		if GetCertified(state, kind).Size > size {
			state.Delete([]byte{certifiedPrefix, byte(kind)})
		}
	}
}

func (s *series) getLastSize() uint64 {
	if len(s.sizes) == 0 {
		return 0
	}
	return s.sizes[len(s.sizes)-1]
}

// openPoint makes the end of slot a point of kind, and closes the oldest one beyond MaxOpenPointCount.
func (s *series) openPoint(state contract.State, kind Kind, slot *Slot) Point {
	if len(s.sizes) == MaxOpenPointCount {
		state.Delete(encodeTallyKey(kind, s.sizes[0]))
		s.sizes = s.sizes[1:]
	}
	s.steadyTime, s.sizes = slot.SteadyTime, append(s.sizes, slot.Size)
	state.Put(encodeTallyKey(kind, slot.Size), encodeVotes(nil))
	return Point{Kind: kind, Size: slot.Size, Time: slot.Time}
}

// EndSlot opens and returns the points that are due at the end of slot. The host calls it with the contract's state
// after every slot. A slot of claims alone opens none, so an idle chain stays idle.
func EndSlot(state contract.State, slot Slot) []Point {
	if !slot.HasEmptyBatch && !slot.HasOtherTransactions {
		return nil
	}
	tables, snapshots, found := getSchedule(state)
	if slot.DiscardsFutureRows {
		found = found && !tables.isLaterThan(&slot) && !snapshots.isLaterThan(&slot)
		deleteFutureClaims(state, slot.Size)
	}
	if !found {
		tables, snapshots = series{steadyTime: slot.SteadyTime}, series{steadyTime: slot.SteadyTime}
	}
	tables.computeBackoff(state, KindTable)
	snapshots.computeBackoff(state, KindSnapshot)
	var points []Point
	isRequested := slot.HasEmptyBatch && (len(tables.sizes) == 0 || tables.hasElapsed(&slot, RequestInterval))
	if isRequested || tables.hasElapsed(&slot, TableInterval) {
		points = append(points, tables.openPoint(state, KindTable, &slot))
	}
	if isSnapshotDue(state, &snapshots, &slot) {
		points = append(points, snapshots.openPoint(state, KindSnapshot, &slot))
	}
	if len(points) > 0 || !found {
		state.Put([]byte{schedulePrefix}, appendSeries(appendSeries(nil, tables), snapshots))
	}
	return points
}

func isSnapshotDue(state contract.Reader, snapshots *series, slot *Slot) bool {
	// A company that starts to vote has no earlier snapshot to serve.
	if slot.EndsEpoch && (slot.HasNonVotingMembers || slot.HasParticipantRows) ||
		slot.AdmitsParticipant && slot.IsFirstAdmission || slot.Size-snapshots.getLastSize() >= SnapshotEntryCount {
		return true
	}
	if slot.HasParticipantRows && slot.RecoveryIndex > 0 && snapshots.getLastSize() <= slot.RecoveryIndex {
		return true
	}
	return snapshots.hasElapsed(slot, JoinSnapshotInterval) && (slot.HasNonVotingMembers || slot.AdmitsParticipant ||
		slot.HasParticipantRows && GetCertified(state, KindSnapshot).Size < snapshots.getLastSize())
}

func getSchedule(state contract.Reader) (tables, snapshots series, found bool) {
	row, found := state.Get([]byte{schedulePrefix})
	reader := codec.NewReader(row)
	tables, snapshots = readSeries(reader), readSeries(reader)
	return tables, snapshots, found && reader.Finish() == nil
}

func appendSeries(buffer []byte, encoded series) []byte {
	return codec.AppendList(codec.AppendInt(buffer, encoded.steadyTime), encoded.sizes, codec.AppendUint)
}

func readSeries(reader *codec.Reader) series {
	return series{
		steadyTime: reader.ReadInt(),
		sizes:      codec.ReadList(reader, MaxOpenPointCount, (*codec.Reader).ReadUint),
	}
}
