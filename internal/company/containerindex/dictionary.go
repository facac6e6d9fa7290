package containerindex

import (
	"runtime"
	"strings"

	"github.com/nerova-freight/ledger/contract/custody"
)

// companyID indexes dictionary.companies. A ledger has fewer companies than a uint16 has values.
type companyID uint16

// dictionary interns the strings of rows, which therefore have no pointers. ID 0 is the empty value.
type dictionary struct {
	companies  []string
	companyIDs map[string]companyID

	moves   []internedMove
	moveIDs map[custody.MoveDetails]uint32
	// moveHashes is apart from moves, because a scan reads only the hashes.
	moveHashes  []labelHashes
	freeMoveIDs []uint32
	// addedMoveCount numbers the moves, whose IDs are reused.
	addedMoveCount uint64
}

type internedMove struct {
	custody.MoveDetails
	labels         labels
	referenceCount int
	serialNumber   uint64
}

func newDictionary() dictionary {
	created := dictionary{companyIDs: map[string]companyID{}, moveIDs: map[custody.MoveDetails]uint32{}}
	created.internCompany("")
	created.retainMove(&custody.MoveDetails{})
	return created
}

func (d *dictionary) internCompany(name string) companyID {
	id, isKnown := d.companyIDs[name]
	if !isKnown {
		id, name = companyID(len(d.companies)), strings.Clone(name)
		d.companies, d.companyIDs[name] = append(d.companies, name), id
	}
	return id
}

// retainMove returns the ID of move, which is valid until releaseMove.
func (d *dictionary) retainMove(move *custody.MoveDetails) uint32 {
	id, isKnown := d.moveIDs[*move]
	if !isKnown {
		id = d.addMove(move.Clone())
	}
	d.moves[id].referenceCount++
	return id
}

func (d *dictionary) addMove(move custody.MoveDetails) (id uint32) {
	if last := len(d.freeMoveIDs) - 1; last >= 0 {
		id, d.freeMoveIDs = d.freeMoveIDs[last], d.freeMoveIDs[:last]
	} else {
		id = uint32(len(d.moves))
		d.moves, d.moveHashes = append(d.moves, internedMove{}), append(d.moveHashes, labelHashes{})
	}
	d.addedMoveCount++
	d.moves[id] = internedMove{MoveDetails: move, labels: getMoveLabels(&move), serialNumber: d.addedMoveCount}
	d.moveIDs[move] = id
	d.moveHashes[id] = d.moves[id].labels.computeHashes()
	return id
}

// prefetchHashes moves the label hashes of rows into the processor's cache, in a loop whose misses overlap.
func (d *dictionary) prefetchHashes(rows []packedRow) {
	var sum uint32
	for offset := range rows {
		sum += d.moveHashes[rows[offset].moveID][0]
	}
	runtime.KeepAlive(sum)
}

func (d *dictionary) releaseMove(id uint32) {
	if d.moves[id].referenceCount--; d.moves[id].referenceCount == 0 {
		delete(d.moveIDs, d.moves[id].MoveDetails)
		d.moves[id], d.freeMoveIDs = internedMove{}, append(d.freeMoveIDs, id)
	}
}
