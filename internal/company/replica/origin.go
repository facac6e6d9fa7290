package replica

import (
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

// GetFlushedLineages returns the lineages of the flush with manifest, or nil if its metadata is invalid.
func GetFlushedLineages(manifest *storage.Manifest) ledger.Lineages {
	data, owner := manifest.Metadata[storage.PrivateChain], &Replica{}
	reader := codec.NewReader(data)
	reader.ReadUint8() // the version
	reader.ReadInto(owner.id[:])
	if owner.options.Company = reader.ReadString(); reader.Err() != nil {
		return nil
	}
	stored, err := owner.decodeMetadata(data)
	if err != nil {
		return nil
	}
	return stored.lineages
}

// GetOpeningTime returns a time just before lineage was opened, or the zero time if it is a numbered one. Under a clock
// that was behind the previous lineage's time, it returns about that time.
func GetOpeningTime(lineage ledger.Lineage) time.Time {
	if lineage.IsNumbered() {
		return time.Time{}
	}
	clockValue := int64(lineage.Generation) - 1<<generationRange.clockBits
	return time.UnixMilli(lineageEpoch + clockValue/generationsPerMillisecond).UTC()
}

// MayHaveInheritedTime reports whether the generation of lineage can stem from that of previous instead of a clock.
func MayHaveInheritedTime(lineage, previous ledger.Lineage) bool {
	return lineage.Generation <= previous.Generation+ledger.MaxNumberedGeneration+1<<generationRange.predecessorBits
}

// IsUndatedLineage reports whether lineage can be the first one after the numbered generation 1, opened without a time.
// LoadJoinSnapshot opens such a lineage, and so does a leader whose clock is before lineageEpoch.
func IsUndatedLineage(lineage ledger.Lineage) bool {
	return !lineage.IsNumbered() && !lineage.IsRestore &&
		lineage.Generation <= ledger.MaxNumberedGeneration+1<<generationRange.predecessorBits
}
