package replica

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// ErrViewExpired is returned by a query of a View whose replica has been reloaded.
var ErrViewExpired = errors.New("the view of the ledger has expired")

var errScopeNotInView = errors.New("the view does not hold the state of that scope")

// View is the state of a replica at one progress. It pins memory and files until Close.
type View struct {
	storage   *storage.Storage
	published *publication
	// lanes holds the state of each scope, or nil.
	lanes [contract.Shared + 1]*state.View
}

// OpenView returns a View of the private state and, with includesShared, of the shared state too. Only the
// latter waits for the shared lane. The view outlives the query, whose progress then covers it.
func (q *Query) OpenView(includesShared bool) (*View, error) {
	view := q.captureView(includesShared)
	if includesShared {
		q.waitForMarker(view.published.Applied.Slot)
	}
	return q.returnView(view)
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
	if includesShared {
		// The private state may refer to any marked entry, so the shared state must not be older.
		q.hasWaited = false
		shared := q.addLaneToView(view, contract.Shared)
		view.published.Applied, view.published.Executed = shared.Executed, shared.Executed
		view.published.SharedTime = shared.executedTime
	}
	return view
}

// addLaneToView captures the state of scope, unless the query fails, and returns the progress that describes it.
func (q *Query) addLaneToView(view *View, scope contract.Scope) *publication {
	defer q.finishRead()
	if q.lockLane(scope) {
		view.lanes[scope] = q.replica.getLaneState(scope).NewView()
	}
	return q.getPublication()
}

// ReadView calls read with a query of view, as Replica.Query does. Its progress is the view's. Any number of
// queries may read one view at once.
func (q *Query) ReadView(view *View, read func(*Query) error) error {
	if view.storage != q.replica.storage {
		return ErrViewExpired
	}
	q.unlockLane()
	return (&Query{replica: q.replica, ctx: q.ctx, view: view}).run(read)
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
