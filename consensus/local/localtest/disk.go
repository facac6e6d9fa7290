package localtest

import (
	"slices"

	"github.com/nerova-freight/ledger/consensus/local"
)

// configuration is a membership with its number in the sequence of committed changes.
type configuration struct {
	version uint64
	local.Membership
}

// position identifies a log entry.
type position struct{ term, index uint64 }

func (p position) isBefore(other position) bool {
	return p.term < other.term || p.term == other.term && p.index < other.index
}

// disk is the state that a replica saves. Its slices are never modified, so a copy is a snapshot.
type disk struct {
	hardState     local.HardState
	commitIndex   uint64
	configuration configuration
	trimPoint     position
	entries       []local.Entry
}

func (d *disk) getLastIndex() uint64 { return d.trimPoint.index + uint64(len(d.entries)) }

func (d *disk) getEntry(index uint64) local.Entry { return d.entries[index-d.trimPoint.index-1] }

func (d *disk) getTerm(index uint64) uint64 {
	if index == d.trimPoint.index {
		return d.trimPoint.term
	}
	return d.getEntry(index).Term
}

func (d *disk) hasPosition(expected position) bool {
	return expected.index >= d.trimPoint.index && expected.index <= d.getLastIndex() &&
		d.getTerm(expected.index) == expected.term
}

// hasValue reports whether the log holds the kind and data of expected, or has trimmed its index.
func (d *disk) hasValue(expected local.Entry) bool {
	return expected.Index <= d.trimPoint.index ||
		expected.Index <= d.getLastIndex() && isSameValue(d.getEntry(expected.Index), expected)
}

func (d *disk) getHighestPosition() position {
	highest := d.trimPoint
	for _, entry := range d.entries {
		if entry.Term >= highest.term {
			highest = position{entry.Term, entry.Index}
		}
	}
	return highest
}

// trimTo drops the entries through trimPoint.index, which can exceed the last index.
func (d *disk) trimTo(trimPoint position) {
	d.entries = d.entries[min(trimPoint.index, d.getLastIndex())-d.trimPoint.index:]
	d.trimPoint, d.commitIndex = trimPoint, max(d.commitIndex, trimPoint.index)
}

func isSameValue(a, b local.Entry) bool {
	return a.Kind == b.Kind && slices.Equal(a.Data, b.Data)
}
