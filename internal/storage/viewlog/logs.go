// Package viewlog keeps the logs of the view members on a node that has the whole shared chain, and builds deliveries
// from them. Package view defines the logs.
//
// A log stores no entry. Its head is a row of the shared state, with the right edge of its tree and the locations of
// its last records. Full pages of locations are an index of the node, which follows from the chain alone.
package viewlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

// rootBatchCount edges stay in the processor's cache while their roots are computed together.
const rootBatchCount = 128

// Options configure a Logs.
type Options struct {
	// ListPublicRanges returns the rows of a public image.
	ListPublicRanges func() []KeyRange
	// WritesPages is unset if nothing is served from the store.
	WritesPages bool
	// Publisher, unless nil, gets the heads after each slot.
	Publisher *Publisher
}

// KeyRange is the store keys from Start up to End.
type KeyRange = struct{ Start, End []byte }

// Logs maintains the logs as the slots of the shared chain are executed. It is not safe for concurrent use.
type Logs struct {
	appender
	options Options
	store   *state.Store
	image   imageRow
	tree    memberTree
	// publicRoot is that of the public log.
	publicRoot view.Hash
	// changed lists the heads that differ from their rows, possibly more than once.
	changed []consortium.MemberID
	key     []byte
}

// New returns the empty logs of store. Load reads those that it has.
func New(store *state.Store, options Options) *Logs { return &Logs{options: options, store: store} }

// Load replaces the logs by those in the store, which is at the end of slot.
func (l *Logs) Load(slot uint64) error {
	*l = *New(l.store, l.options)
	rows := l.store.NewIterator([]byte{stateKeyspace, stateKeyTag}, []byte{stateKeyspace, stateKeyTag + 1})
	var err error
	for err == nil && rows.Next() {
		if key := rows.Key(); len(key) == len(imageKey) {
			l.image, err = decodeImageRow(rows.Value())
		} else {
			id := consortium.MemberID(binary.BigEndian.Uint16(key[len(imageKey):]))
			*l.getHead(id), err = decodeHead(rows.Value())
			l.changed = append(l.changed, id)
		}
	}
	if err := errors.Join(err, rows.Close()); err != nil {
		return fmt.Errorf("load the heads of the view logs: %w", err)
	}
	l.options.Publisher.reset(l.hashChangedHeads(slot))
	return nil
}

// BeginSlot takes the slot header at index, with its batches. table is that of the slot.
func (l *Logs) BeginSlot(index uint64, header *ledger.Entry, table *consortium.Participants) {
	if !table.HasViewRows() {
		return
	}
	l.addBatchRecords(index, header, func(origin string) consortium.MemberID {
		if row := table.Find(origin); row.IsViewMember() {
			return row.ID
		}
		return 0
	})
}

// AddTransaction takes the encoded entry of the slot's next transaction, whose part may be empty.
func (l *Logs) AddTransaction(index uint64, part ledger.ViewPart, entry []byte) {
	if len(part) == 0 {
		return
	}
	if l.addTransaction(index, part, entry); part.IsInLog(ledger.PublicLogID) {
		l.image.laterBytes += uint64(len(entry))
	}
}

// SlotEnd describes a slot after its last transaction.
type SlotEnd struct {
	Slot uint64
	Time int64
	// Size is that of the shared chain so far.
	Size uint64
	// Config is that of the slot, and NextTable the table of the next one.
	Config    *consortium.Config
	NextTable *consortium.Participants
	// NextConfig is set if the slot ends with that configuration.
	NextConfig *consortium.Config
}

// EndSlot stores the logs, and returns the encoded entries that follow the slot's transactions and precede its
// configuration. It returns none unless the next slot has view members.
func (l *Logs) EndSlot(end SlotEnd) (entries [][]byte, err error) {
	table := end.Config.Participants
	if !end.NextTable.HasViewRows() {
		if table.HasViewRows() {
			l.discardPending()
			l.image.laterBytes = l.image.storedLaterBytes
		}
		return nil, nil
	}
	getNextIndex := func() uint64 { return end.Size + uint64(len(entries)) }
	changedRows := end.NextTable.ListChangedRows(table)
	for _, row := range changedRows {
		if row.HasViewScope() && l.getHead(row.ID).name == "" {
			l.heads[row.ID].name, l.changed = row.Name, append(l.changed, row.ID)
		}
	}
	if table.HasViewRows() {
		for rows := range slices.Chunk(changedRows, tablePartRowCount) {
			entry := ledger.AppendEntry(nil,
				&ledger.Entry{Kind: ledger.KindTableChange, Time: end.Time, Config: consortium.EncodeConfigAndRows(nil, rows)})
			l.addLatePublicEntry(getNextIndex(), entry)
			entries = append(entries, entry)
		}
	}
	l.appendPendingRecords()
	if !table.HasViewRows() || l.image.isOutdated() {
		parts, err := l.buildImage(end, getNextIndex())
		if err != nil {
			return nil, err
		}
		entries = append(entries, parts...)
	}
	if end.NextConfig != nil {
		l.addConfiguration(getNextIndex()+1, end.NextConfig)
	}
	l.storeLogs(end.Slot)
	return append(entries, ledger.AppendEntry(nil, &ledger.Entry{
		Kind: ledger.KindTrailer, Time: end.Time, Trailer: &ledger.Trailer{
			PublicSize: l.heads[ledger.PublicLogID].edge.Size, PublicRoot: l.publicRoot, ImageIndex: l.image.index,
			LogCount: l.tree.getLeafCount(), MembersRoot: l.tree.getRoot(),
		},
	})), nil
}

// AddRecovery takes the slot of an offline recovery, whose only entry is at index and holds next. The slot has no
// trailer, so the next one commits to its record.
func (l *Logs) AddRecovery(slot, index uint64, next *consortium.Config) {
	if next.Participants.HasViewRows() {
		l.addConfiguration(index, next)
		l.storeLogs(slot)
	}
}

func (l *Logs) addConfiguration(index uint64, config *consortium.Config) {
	entry := &ledger.Entry{Kind: ledger.KindConfiguration, Config: config.Encode()}
	l.addLatePublicEntry(index, ledger.AppendEntry(nil, entry))
}

// addLatePublicEntry adds an entry that follows the slot's transactions.
func (l *Logs) addLatePublicEntry(index uint64, entry []byte) {
	l.addPublicEntry(index, entry)
	l.image.laterBytes += uint64(len(entry))
}

func (l *Logs) appendPendingRecords() {
	l.changed = l.appendPending(l.changed, func(id consortium.MemberID, number uint64, value []byte) {
		if l.options.WritesPages {
			l.key = appendPageKey(l.key[:0], PageKeyspace, id, number)
			l.store.Put(l.key, value)
		}
	})
}

// storeLogs appends the pending records, and writes and publishes what has changed.
func (l *Logs) storeLogs(slot uint64) {
	l.appendPendingRecords()
	change := l.hashChangedHeads(slot)
	for offset := -state.PrefetchDistance; offset < len(change.heads); offset++ {
		l.key = l.key[:0]
		if ahead := offset + state.PrefetchDistance; ahead < len(change.heads) {
			l.key = appendHeadKey(l.key, change.heads[ahead].id)
		}
		if l.store.Prefetch(l.key); offset >= 0 {
			l.key = appendHeadKey(l.key[:0], change.heads[offset].id)
			l.store.Put(l.key, change.heads[offset].row)
		}
	}
	l.image.store(l.store)
	l.options.Publisher.publish(change)
}

// hashChangedHeads brings publicRoot and tree up to date, and returns the changed heads.
func (l *Logs) hashChangedHeads(slot uint64) slotChange {
	slices.Sort(l.changed)
	ids := slices.Compact(l.changed)
	l.changed = l.changed[:0]
	change := slotChange{slot: slot, heads: make([]publishedHead, 0, len(ids)), byteCount: slotChangeOverheadBytes}
	edges, roots := make([]*view.Edge, 0, rootBatchCount), make([]view.Hash, len(ids))
	leaves := make([]memberLeaf, 0, len(ids))
	for part := range slices.Chunk(ids, rootBatchCount) {
		for _, id := range part {
			changed, root := &l.heads[id], &roots[len(change.heads)]
			l.scratch, edges = appendHead(l.scratch[:0], changed), append(edges, &changed.edge)
			change.heads = append(change.heads, publishedHead{id, changed.edge.Size, changed.batchEnd, bytes.Clone(l.scratch)})
			if change.byteCount += len(l.scratch); id != ledger.PublicLogID {
				leaves = append(leaves, memberLeaf{int(id), changed.name, changed.edge.Size, root})
			}
		}
		l.hasher.computeRoots(roots[len(change.heads)-len(part):], edges)
		edges = edges[:0]
	}
	if len(ids) > 0 && ids[0] == ledger.PublicLogID {
		l.publicRoot = roots[0]
	}
	change.nodes = l.tree.setLeaves(leaves, &l.hasher)
	change.byteCount += elementBytes * (len(change.heads) + cap(change.nodes))
	return change
}
