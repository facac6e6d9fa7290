package containerindex

import (
	"bytes"

	"github.com/nerova-freight/ledger/contract/custody"
)

// rowKey is a normalised container number in base 37, padded with zeros. Keys have the order of the numbers.
type rowKey [2]uint64

const (
	keyAlphabet   = "\x000123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ"
	keyBase       = uint64(len(keyAlphabet))
	keyWordLength = custody.MaxMarkingLength / len(rowKey{})
)

func encodeKey(number string) (key rowKey) {
	for offset := range custody.MaxMarkingLength {
		var digit byte
		if offset < len(number) {
			if digit = number[offset] - '0' + 1; number[offset] >= 'A' {
				digit = number[offset] - 'A' + 11
			}
		}
		word := &key[offset/keyWordLength]
		*word = *word*keyBase + uint64(digit)
	}
	return key
}

func (k rowKey) decodeNumber() string {
	var number [custody.MaxMarkingLength]byte
	for wordIndex, word := range k {
		for offset := (wordIndex+1)*keyWordLength - 1; word != 0; offset, word = offset-1, word/keyBase {
			number[offset] = keyAlphabet[word%keyBase]
		}
	}
	return string(bytes.TrimRight(number[:], "\x00"))
}

func (k rowKey) isBefore(other rowKey) bool {
	return k[0] < other[0] || (k[0] == other[0] && k[1] < other[1])
}

type rowFlags uint8

const (
	// flagUnresolved means that only the history shows the row's values.
	flagUnresolved rowFlags = 1 << iota
	// flagRetry means that reading the history again can give another result.
	flagRetry
	// flagDated is custody.Summary.IsDated.
	flagDated
	// flagFirstVersion means that the container did not exist before the row's changeIndex.
	flagFirstVersion
)

// rowClass holds the columns with few values, by which a chunk counts its rows.
type rowClass struct {
	holder, owner companyID
	// state is 0 if the history is too long for a summary.
	state  custody.LocationState
	access custody.Access
}

// startTimes holds custody.Summary.HeldSince and InYardSince.
type startTimes struct{ heldSince, inYardSince int64 }

func getStartTimes(summary *custody.Summary) startTimes {
	return startTimes{summary.HeldSince, summary.InYardSince}
}

// packedRow is one version of a container's owner and custody.Summary.
type packedRow struct {
	key rowKey
	// changeIndex is the shared entry from which on this version applies.
	changeIndex, moveIndex uint64
	startTimes
	eventTime            int64
	latestSecond, moveID uint32
	// undoSlot is where table.undoLog has the previous version, unless that has been overwritten.
	undoSlot uint32
	rowClass
	giver         companyID
	offsetMinutes int16
	flags         rowFlags
}

// rowValues is a packedRow without its key and its version. Only flags is set in an unresolved one.
type rowValues struct {
	holder, owner string
	summary       custody.Summary
	flags         rowFlags
}

// newRowValues returns the values to store for a container with holder.
func newRowValues(holder, owner string, summary *custody.Summary) rowValues {
	values := rowValues{holder: holder, owner: owner, summary: *summary}
	switch {
	case summary.DependsOnClock:
		return rowValues{flags: flagUnresolved | flagRetry}
	case summary.Access == custody.AccessUnavailable:
		values.flags = flagRetry
	}
	return values
}

// packRow returns a row that holds a reference to its moveID.
func (d *dictionary) packRow(key rowKey, values *rowValues) packedRow {
	summary := &values.summary
	row := packedRow{
		key: key, moveIndex: summary.MoveIndex, startTimes: getStartTimes(summary), latestSecond: summary.LatestSecond,
		eventTime: summary.EventTime.UnixMilli, offsetMinutes: int16(summary.EventTime.OffsetMinutes),
		moveID: d.retainMove(&summary.MoveDetails), giver: d.internCompany(summary.Giver), flags: values.flags,
		rowClass: rowClass{
			holder: d.internCompany(values.holder), owner: d.internCompany(values.owner),
			state: summary.GetLocationState(), access: summary.Access,
		},
	}
	if summary.IsDated {
		row.flags |= flagDated
	}
	return row
}

func (d *dictionary) unpackRow(row *packedRow) rowValues {
	values := rowValues{
		holder: d.companies[row.holder], owner: d.companies[row.owner], flags: row.flags & (flagUnresolved | flagRetry),
		summary: custody.Summary{
			Giver: d.companies[row.giver], HeldSince: row.heldSince, MoveIndex: row.moveIndex, Access: row.access,
			InYardSince: row.inYardSince,
			EventTime:   custody.EventTime{UnixMilli: row.eventTime, OffsetMinutes: int(row.offsetMinutes)},
			MoveDetails: d.moves[row.moveID].MoveDetails, LatestSecond: row.latestSecond, IsDated: row.flags&flagDated != 0,
		},
	}
	if row.state != 0 {
		values.summary.Holder = values.holder
	}
	return values
}
