package replica

import (
	"bytes"
	"cmp"
	"errors"
	"sort"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// ErrViewExpired is returned by a query of a View whose replica has been reloaded.
var ErrViewExpired = errors.New("the view of the ledger has expired")

// ErrNoViewPosition is returned if none of the captured states had a position in the company ledger.
var ErrNoViewPosition = errors.New("the shared state changes too fast to be read at one position")

// maxCaptureCount bounds the attempts of OpenView.
const maxCaptureCount = 16

var errScopeNotInView = errors.New("the view does not hold the state of that scope")

// View is the state of a replica at one progress. It pins memory and files until Close.
type View struct {
	storage   *storage.Storage
	published *publication
	// endIndex is the private index of position.
	endIndex uint64
	position ledger.Position
	// markedSize is the size of the marked shared chain when the private state was captured.
	markedSize uint64
	// lanes holds the state of each scope, or nil.
	lanes [contract.Shared + 1]*state.View
	// coldHeads has the head under which each of those was captured.
	coldHeads [contract.Shared + 1]*cold.Head
}

// OpenView returns a View of the private state and, with includesShared, of the shared state too. Only the
// latter waits for the shared lane. The view outlives the query, whose progress then covers it.
func (q *Query) OpenView(includesShared bool) (*View, error) {
	for range maxCaptureCount {
		view := q.captureView(includesShared)
		view.endIndex = view.published.PrivateSize - 1
		if !includesShared || q.findViewEnd(view) || q.err != nil {
			// A lineage can have started between the capture and its marker.
			view.position = q.getPublication().GetPosition(contract.Private, view.endIndex)
			return q.returnView(view)
		}
		view.Close()
	}
	return nil, ErrNoViewPosition
}

// findViewEnd waits for the marker of the shared state in view, and advances endIndex to it. It returns false if
// that marker covers later slots too, so that no private entry follows exactly this state.
func (q *Query) findViewEnd(view *View) (isFound bool) {
	sharedSize := view.published.Applied.Size
	q.waitForMarker(view.published.Applied.Slot)
	if q.err != nil || sharedSize == view.markedSize {
		return q.err == nil
	}
	getSharedSize := func(offset int) uint64 {
		entry, err := q.GetEntry(contract.Private, view.endIndex+uint64(offset))
		q.err = cmp.Or(q.err, err)
		return entry.SharedSize
	}
	count := int(q.getPublication().PrivateSize - view.endIndex)
	offset := sort.Search(count, func(offset int) bool { return getSharedSize(offset) >= sharedSize })
	isFound = offset < count && getSharedSize(offset) == sharedSize
	view.endIndex += uint64(offset)
	return isFound
}

// GetPosition returns the position in the company ledger at which a view from OpenView shows the state of its
// scope, which is the shared one if it includes that.
func (v *View) GetPosition() ledger.Position { return v.position }

// IncludesShared reports whether the view holds the shared state.
func (v *View) IncludesShared() bool { return v.lanes[contract.Shared] != nil }

// GetPinnedBytes returns the size of the unflushed rows that the view keeps in memory.
func (v *View) GetPinnedBytes() (byteCount int) {
	for _, lane := range v.lanes {
		if lane != nil {
			byteCount += lane.GetUnflushedBytes()
		}
	}
	return byteCount
}

// OpenAuditView is OpenView for both scopes, but its last shared entries may have no marker yet.
func (q *Query) OpenAuditView() (*View, error) { return q.returnView(q.captureView(true)) }

func (q *Query) returnView(view *View) (*View, error) {
	if q.err != nil {
		view.Close()
		return nil, q.err
	}
	return view, nil
}

func (q *Query) captureView(includesShared bool) *View {
	view := &View{storage: q.replica.storage}
	view.published = new(*q.addLaneToView(view, contract.Private))
	view.markedSize = view.published.Applied.Size
	if includesShared {
		// The private state may refer to any marked entry, so the shared state must not be older.
		q.hasWaited = false
		shared := q.addLaneToView(view, contract.Shared)
		view.published.Applied, view.published.Executed = shared.Executed, shared.Executed
		view.published.SharedTime, view.published.AppliedConfig = shared.executedTime, shared.executedConfig
	}
	return view
}

// addLaneToView captures the state of scope, unless the query fails, and returns the progress that describes it.
func (q *Query) addLaneToView(view *View, scope contract.Scope) *publication {
	defer q.finishRead()
	if q.lockLane(scope) {
		view.lanes[scope] = q.replica.getLaneState(scope).NewView()
	}
	published := q.getPublication()
	view.coldHeads[scope] = published.coldHead
	return published
}

// ReadView calls read with a query of view, as Replica.Query does. Its progress is the view's. Any number of
// queries may read one view at once.
func (q *Query) ReadView(view *View, read func(*Query) error) error {
	if view.storage != q.replica.storage {
		return ErrViewExpired
	}
	q.unlockLane()
	// A read that is repeated on a view must not compete with its first attempt.
	viewQuery := &Query{replica: q.replica, ctx: q.ctx, view: view, reserved: q.reserved}
	q.reserved = queryReservation{}
	return viewQuery.run(read)
}

// Close releases the view. No query may be reading it.
func (v *View) Close() {
	for _, lane := range v.lanes {
		if lane != nil {
			lane.Close()
		}
	}
}

// getLaneView returns nil, and fails query, if the view lacks scope.
func (v *View) getLaneView(query *Query, scope contract.Scope) *state.View {
	if v.lanes[scope] == nil {
		query.err = cmp.Or(query.err, errScopeNotInView)
	}
	return v.lanes[scope]
}

func (v *View) getRow(query *Query, scope contract.Scope, key []byte) ([]byte, bool) {
	rows := v.getLaneView(query, scope)
	if rows == nil {
		return nil, false
	}
	value, found, err := rows.Get(key)
	query.recordFailure(err)
	return bytes.Clone(value), found
}
