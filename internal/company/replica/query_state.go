package replica

import (
	"bytes"
	"cmp"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// laneState is the part of a lane that a query reads.
type laneState interface {
	GetCached(key []byte) (value []byte, found, isKnown bool)
	ReadStored(key []byte) (value []byte, found bool, err error)
	NewView() *state.View
}

func (r *Replica) getLaneState(scope contract.Scope) laneState {
	if scope == contract.Private {
		return r.writer.State
	}
	return r.shared.lane
}

// getKeyScope returns the lane that holds a store key of package execution.
func getKeyScope(key []byte) contract.Scope {
	if key[0] == execution.PrivateKeyPrefix {
		return contract.Private
	}
	return contract.Shared
}

// getLocalRow reads the disk without a lock, so a lane never waits for it.
func (q *Query) getLocalRow(scope contract.Scope, key []byte) (value []byte, found bool) {
	if q.view != nil {
		return q.view.getRow(q, scope, key)
	}
	defer q.finishRead()
	if !q.lockLane(scope) {
		return nil, false
	}
	rows := q.replica.getLaneState(scope)
	value, found, isKnown := rows.GetCached(key)
	value = bytes.Clone(value)
	if !isKnown {
		q.unlockLane()
		var err error
		value, found, err = rows.ReadStored(key)
		q.recordFailure(err)
	}
	if scope == contract.Shared && q.lockLane(scope) {
		q.waitForMarker(q.replica.shared.lane.GetLastWriteSlot(key))
	}
	return value, found
}

// rowReader reads the store keys of one lane.
type rowReader struct {
	query *Query
	scope contract.Scope
}

func (r rowReader) Get(key []byte) ([]byte, bool) { return r.query.getRow(r.scope, key) }

// FindRequest returns what the replica remembers of a request id. It never waits for the archive, and so may
// miss an id in the cold tier.
func (q *Query) FindRequest(key RequestKey) (request RequestState, found bool) {
	return findRequest(localRowReader{q}, key, nil, q.getPublication().hasVersion1Requests)
}

// GetState returns the state of the contract called name.
func (q *Query) GetState(name string) contract.Reader {
	contracts, scope := q.replica.options.Contracts, contract.Shared
	if implementation := contracts[name]; implementation != nil {
		scope = implementation.Scope()
	}
	return contracts.NewReader(rowReader{q, scope}, name)
}

// GetCommitmentState returns the state of the built-in commitment contract, even if a private one has its name.
func (q *Query) GetCommitmentState() contract.Reader {
	return execution.Registry(nil).NewReader(rowReader{q, contract.Shared}, commitment.Name)
}

// GetDisclosureIndex returns the rows of package disclosureindex.
func (q *Query) GetDisclosureIndex() contract.Reader { return rowReader{q, contract.Shared} }

// GetScan returns the scanner of the state of the contract called name. Its
// keys and values are valid only during a visit.
func (q *Query) GetScan(name string) contract.ScanFunc { return q.getLimitedScan(name, math.MaxInt) }

// getLimitedScan is GetScan, but a scan ends with a records.ScanLimitError after maxSkippedCount deleted rows.
func (q *Query) getLimitedScan(name string, maxSkippedCount int) contract.ScanFunc {
	prefix := q.replica.options.Contracts.GetKeyPrefix(name)
	return func(start, end []byte, visit func(key, value []byte) bool) error {
		upperBound := slices.Concat(prefix, end)
		if end == nil {
			upperBound[len(prefix)-1]++
		}
		var limitErr error
		skippedCount := 0
		err := q.scanRows(slices.Concat(prefix, start), upperBound, 0, rowVisitor{
			visit: func(key, value []byte) bool { return visit(key[len(prefix):], value) },
			skip: func(key []byte) bool {
				if skippedCount++; skippedCount == maxSkippedCount {
					limitErr = records.ScanLimitError{LastKey: string(key[len(prefix):])}
				}
				return limitErr == nil
			},
		})
		return cmp.Or(err, limitErr)
	}
}

// ScanContractState visits every row that executing the chains writes, the contracts' and their rate limits',
// in key order, and then the container table. It omits the records that were last written before the private index
// firstRecordIndex. The query must read a View of both scopes. Keys and values are valid only during a visit.
func (q *Query) ScanContractState(firstRecordIndex uint64, visit func(key, value []byte)) error {
	for _, prefix := range []byte{execution.RateLimitKeyPrefix, execution.PrivateKeyPrefix, execution.SharedKeyPrefix} {
		err := q.scanRows([]byte{prefix}, []byte{prefix + 1}, firstRecordIndex, rowVisitor{
			visit: func(key, value []byte) bool {
				visit(key, value)
				return true
			},
		})
		if err != nil {
			return err
		}
	}
	if q.view == nil || q.view.lanes[contract.Shared] == nil {
		return errScopeNotInView
	}
	return q.view.lanes[contract.Shared].VisitResidentRows(visit)
}

func (q *Query) scanRows(start, end []byte, firstRecordIndex uint64, visitor rowVisitor) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	view, scope := q.view, getKeyScope(start)
	if view == nil {
		view = &View{}
		defer view.Close()
		if published := q.addLaneToView(view, scope); scope == contract.Shared {
			q.waitForMarker(published.Executed.Slot)
		}
	}
	rows := view.getLaneView(q, scope)
	if q.err != nil {
		return q.err
	}
	q.unlockLane()
	local, head := rows.NewIterator(start, end), view.coldHeads[scope]
	return visitTieredRows(q.ctx, q.replica.storage.Cold, head, local, start, end, firstRecordIndex, visitor)
}

// RecaptureTable calls sharedlane.Lane.RecaptureTable.
func (q *Query) RecaptureTable(expected commitment.Claim) {
	defer q.finishRead()
	if q.lockLane(contract.Shared) {
		q.replica.shared.lane.RecaptureTable(expected)
	}
}
