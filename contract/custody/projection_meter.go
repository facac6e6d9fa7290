package custody

import (
	"fmt"

	"github.com/nerova-freight/ledger/ledger"
)

const (
	// MaxScannedBytes limits the payloads of the entries that one query of a HistoryReader keeps.
	MaxScannedBytes = 64 << 20
	// projectedEntryBytes is the size of a HistoryEntry and its Record.
	projectedEntryBytes = 1400
	// reservationBytes is the step in which a projection reserves memory. A smaller one reserves none.
	reservationBytes = 256 << 10
)

// projectionMeter counts the memory of one projection. Its holder decides the length of a container's history and the
// size of its entries, and may be another company.
type projectionMeter struct {
	reader *HistoryReader
	number string
	// lastBytes is the size of the payload that readEntry returned last.
	lastBytes, payloadBytes int
	// byteCount is the size of the projection, and reservedBytes its size at the last reservation.
	byteCount, reservedBytes int
}

func (m *projectionMeter) readEntry(index uint64) (ledger.Entry, error) {
	entry, err := m.reader.ReadEntry(index)
	m.lastBytes = len(entry.Transaction.Payload)
	return entry, err
}

// keepLastEntry counts the entry that readEntry returned last.
func (m *projectionMeter) keepLastEntry() error {
	if m.payloadBytes += m.lastBytes; m.payloadBytes > MaxScannedBytes {
		return fmt.Errorf("%w: it needs over %d bytes of entries of %s", ErrHistoryTooLong, MaxScannedBytes, m.number)
	}
	m.byteCount += projectedEntryBytes + m.lastBytes
	if m.byteCount-m.reservedBytes < reservationBytes || m.reader.ReserveMemory == nil {
		return nil
	}
	m.reservedBytes = m.byteCount
	return m.reader.ReserveMemory(m.byteCount)
}
