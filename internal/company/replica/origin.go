package replica

import (
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage"
)

// GetOriginTime returns a time just before the flush with manifest opened its first random lineage, or the zero time if
// it has none. Every ledger that is copied or restored from that flush has the same.
func GetOriginTime(manifest *storage.Manifest) time.Time {
	data, owner := manifest.Metadata[storage.PrivateChain], &Replica{}
	reader := codec.NewReader(data)
	reader.ReadUint8() // the version
	reader.ReadInto(owner.id[:])
	if owner.options.Company = reader.ReadString(); reader.Err() != nil {
		return time.Time{}
	}
	stored, err := owner.decodeMetadata(data)
	if err != nil {
		return time.Time{}
	}
	for _, lineage := range stored.lineages {
		if !lineage.IsNumbered() {
			clockValue := int64(lineage.Generation) - 1<<generationRange.clockBits
			return time.UnixMilli(lineageEpoch + clockValue/generationsPerMillisecond).UTC()
		}
	}
	return time.Time{}
}
