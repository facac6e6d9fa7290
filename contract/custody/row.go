package custody

import (
	"crypto/sha256"
	"encoding/binary"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
)

// The layout of a row of the container table. Numbers are big-endian.
const (
	// TableKeyBytes is the length of a row's first column: a packed number, or markedKeyTag plus the row's index.
	TableKeyBytes = packedNumberBytes

	flagsOffset          = TableKeyBytes
	holderOffset         = flagsOffset + 1
	previousHolderOffset = holderOffset + 2
	versionOffset        = previousHolderOffset + 2
	earliestOffset       = versionOffset + indexBytes
	latestOffset         = earliestOffset + 4
	// movementOffset starts the three extensionFlags, and then the result of packMovementIndex.
	movementOffset = latestOffset + 4
	// skipOffset starts SkipIndex plus any loggedReportTag.
	skipOffset = movementOffset + indexBytes
	// headsOffset starts LastIndex, and HolderIndex plus any excessRemarksTag.
	headsOffset = skipOffset + indexBytes

	// TableRowBytes is the length of a row.
	TableRowBytes = headsOffset + headsBytes

	indexBytes       = 6
	headsBytes       = 2 * indexBytes
	excessRemarksTag = 1 << (8*indexBytes - 1)
	loggedReportTag  = 1 << (8*indexBytes - 1)
	markedKeyTag     = 1 << (8*TableKeyBytes - 1)

	movementIndexBits = 8*indexBytes - 3
	// firstPackedForecastIndex stands for firstForecastIndex in the movement column, which has too few bits for that.
	firstPackedForecastIndex = 1<<movementIndexBits - 1<<24
)

// rowFlags is the flags column. Three flags announce values outside the table, so that most operations read none.
type rowFlags uint16

const (
	flagAsMarked rowFlags = 1 << iota
	// flagTransfer means that TransferIndex is HolderIndex; otherwise it is 0.
	flagTransfer
	flagOffer
	flagRequests
	flagHolds
	// flagOutside means that the entry at movementIndex names an outside party.
	flagOutside
	// flagWasOutside means that some entry of the holder's custody may name an outside party or, from rule version 3
	// on, may be any departure.
	flagWasOutside
	// flagAmended means that only the history shows which of them counts, for example after a correction.
	flagAmended
	// flagLoggedReport means that the report log has a record for HolderIndex, and that no liveReport is after
	// latestSecond. The row stores it as loggedReportTag.
	flagLoggedReport
	// flagOperatorIsHolder and flagOperatorIsPrevious name the assigned operator. Neither means that there is none, and
	// both that only extension.Rules.GetOperator names it.
	flagOperatorIsHolder
	flagOperatorIsPrevious
	// flagExtensionRow is extension.Context.HasRow.
	flagExtensionRow

	operatorFlags = flagOperatorIsHolder | flagOperatorIsPrevious
	// extensionFlags need rule version 6.
	extensionFlags = operatorFlags | flagExtensionRow
)

func (f *rowFlags) set(flags rowFlags, isSet bool) {
	if isSet {
		*f |= flags
	} else {
		*f &^= flags
	}
}

func (f rowFlags) has(flags rowFlags) bool { return f&flags == flags }

// holderIDs holds the IDs of a container's Holder and PreviousHolder.
type holderIDs struct{ holder, previous consortium.MemberID }

func appendRow(buffer []byte, container *Container, ids holderIDs) []byte {
	flags := container.flags
	flags.set(flagAsMarked, container.AsMarked)
	flags.set(flagTransfer, container.TransferIndex != 0)
	buffer = append(appendBigEndian(buffer, container.tableKey, TableKeyBytes), byte(flags))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(ids.holder))
	buffer = binary.BigEndian.AppendUint16(buffer, uint16(ids.previous))
	buffer = appendBigEndian(buffer, container.Version, indexBytes)
	buffer = binary.BigEndian.AppendUint32(buffer, container.earliestSecond)
	buffer = binary.BigEndian.AppendUint32(buffer, container.latestSecond)
	movementColumn := uint64(flags&extensionFlags/flagOperatorIsHolder)<<movementIndexBits |
		packMovementIndex(container.movementIndex)
	buffer = appendBigEndian(buffer, movementColumn, indexBytes)
	skipColumn := container.SkipIndex
	if flags.has(flagLoggedReport) {
		skipColumn |= loggedReportTag
	}
	buffer = appendBigEndian(buffer, skipColumn, indexBytes)
	buffer = appendBigEndian(buffer, container.LastIndex, indexBytes)
	holderColumn := container.HolderIndex
	if container.HasExcessRemarks {
		holderColumn |= excessRemarksTag
	}
	return appendBigEndian(buffer, holderColumn, indexBytes)
}

// decodeRow sets the fields of container that row holds, but for the names of its holders.
func decodeRow(row *[TableRowBytes]byte, container *Container) holderIDs {
	container.isInTable = true
	container.flags = rowFlags(row[flagsOffset])
	container.AsMarked = container.flags.has(flagAsMarked)
	container.Version = decodeIndex(row[versionOffset:])
	container.earliestSecond = binary.BigEndian.Uint32(row[earliestOffset:])
	container.latestSecond = binary.BigEndian.Uint32(row[latestOffset:])
	movementColumn := decodeIndex(row[movementOffset:])
	container.movementIndex = unpackMovementIndex(movementColumn & (1<<movementIndexBits - 1))
	container.flags |= rowFlags(movementColumn>>movementIndexBits) * flagOperatorIsHolder
	skipColumn := decodeIndex(row[skipOffset:])
	container.SkipIndex = skipColumn &^ loggedReportTag
	container.flags.set(flagLoggedReport, skipColumn >= loggedReportTag)
	decodeHeads(row[headsOffset:], container)
	if container.flags.has(flagTransfer) {
		container.TransferIndex = container.HolderIndex
	}
	return holderIDs{
		holder:   consortium.MemberID(binary.BigEndian.Uint16(row[holderOffset:])),
		previous: consortium.MemberID(binary.BigEndian.Uint16(row[previousHolderOffset:])),
	}
}

func packMovementIndex(index uint64) uint64 {
	if IsForecastIndex(index) {
		return index - firstForecastIndex + firstPackedForecastIndex
	}
	return index
}

func unpackMovementIndex(packed uint64) uint64 {
	if packed >= firstPackedForecastIndex {
		return packed - firstPackedForecastIndex + firstForecastIndex
	}
	return packed
}

func decodeHeads(heads []byte, container *Container) {
	container.LastIndex = decodeIndex(heads)
	holderColumn := decodeIndex(heads[indexBytes:])
	container.HolderIndex, container.HasExcessRemarks = holderColumn&^excessRemarksTag, holderColumn >= excessRemarksTag
}

func decodeIndex(data []byte) uint64 {
	return uint64(binary.BigEndian.Uint16(data))<<32 | uint64(binary.BigEndian.Uint32(data[2:]))
}

// GetTableKey returns the key of the container's row in the container table, or nil if it was last changed under rule
// version 1.
func (c *Container) GetTableKey() []byte {
	if !c.isInTable {
		return nil
	}
	return appendBigEndian(nil, c.tableKey, TableKeyBytes)
}

// AppendPageLeaf appends the leaf of a page of rows in the table's Merkle tree: the SHA-256 of the rows without their
// two list heads, then each row's list heads. A leaf thus shows only entry indexes of the page's other containers.
func AppendPageLeaf(buffer, rows []byte) []byte {
	start := len(buffer)
	for offset := 0; offset < len(rows); offset += TableRowBytes {
		buffer = append(buffer, rows[offset:offset+headsOffset]...)
	}
	digest := sha256.Sum256(buffer[start:])
	buffer = append(buffer[:start], digest[:]...)
	for offset := 0; offset < len(rows); offset += TableRowBytes {
		buffer = append(buffer, rows[offset+headsOffset:offset+TableRowBytes]...)
	}
	return buffer
}

// HashPage returns the RFC 6962 hash of the leaf that AppendPageLeaf gives for rows.
func HashPage(rows []byte) tlog.Hash {
	// The first byte is the leaf prefix 0. Unlike tlog.RecordHash, this keeps a page of 64 rows on the stack.
	var buffer [64 * TableRowBytes]byte
	return sha256.Sum256(AppendPageLeaf(buffer[:1], rows))
}

// DecodePageLeaf returns, for each row of a leaf, a Container with only LastIndex, HolderIndex and HasExcessRemarks.
func DecodePageLeaf(leaf []byte) []Container {
	containers := make([]Container, max(0, len(leaf)-sha256.Size)/headsBytes)
	for index := range containers {
		decodeHeads(leaf[sha256.Size+index*headsBytes:], &containers[index])
	}
	return containers
}
