package ledger

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
)

// Rewind records that a restore has removed the shared entries that an offline recovery abandoned. The private chain
// keeps all its entries, so earlier ones can have a SharedSize that counts removed entries. See journal/rewinds.md.
type Rewind struct {
	// Start is the private index of the restore's opening entry. Its entries of KindAbandonedState precede End.
	Start, End uint64
	// SharedSize is the number of shared entries that were kept, and BatchNumber the company's last data batch there.
	SharedSize, BatchNumber uint64
}

// Rewinds lists those of one private chain, in order.
type Rewinds []Rewind

// GetKeptSize returns how many of the sharedSize entries that the private entry at index saw are still in the shared
// chain. Unlike Entry.SharedSize, it never decreases along the private chain.
func (r Rewinds) GetKeptSize(index, sharedSize uint64) uint64 {
	for _, rewind := range r {
		if index < rewind.Start {
			sharedSize = min(sharedSize, rewind.SharedSize)
		}
	}
	return sharedSize
}

// FindRewind returns the first rewind that removed one of the sharedSize entries that the private entry at index saw.
func (r Rewinds) FindRewind(index, sharedSize uint64) (rewind Rewind, found bool) {
	for _, rewind := range r {
		if index < rewind.Start && sharedSize > rewind.SharedSize {
			return rewind, true
		}
	}
	return Rewind{}, false
}

// IsBatchRemoved reports whether a rewind has removed the data batch of the anchor entry at index.
func (r Rewinds) IsBatchRemoved(index, batchNumber uint64) bool {
	for _, rewind := range r {
		if index < rewind.Start && batchNumber > rewind.BatchNumber {
			return true
		}
	}
	return false
}

// AppendRewinds appends a list with the fields of each rewind in order.
func AppendRewinds(buffer []byte, rewinds Rewinds) []byte {
	return codec.AppendList(buffer, rewinds, func(buffer []byte, rewind Rewind) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, rewind.Start), rewind.End)
		return codec.AppendUint(codec.AppendUint(buffer, rewind.SharedSize), rewind.BatchNumber)
	})
}

// ReadRewinds reads what AppendRewinds wrote.
func ReadRewinds(reader *codec.Reader) Rewinds {
	return codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) Rewind {
		return Rewind{reader.ReadUint(), reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
	})
}
