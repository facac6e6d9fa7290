package replica

import (
	"time"

	"github.com/nerova-freight/ledger/codec"
)

// GetLogEntryTime returns the Stamp.Time of a log entry, or the zero time if data has no stamp.
func GetLogEntryTime(data []byte) time.Time {
	reader := codec.NewReader(data)
	reader.ReadUint8() // the version
	if milliseconds := reader.ReadInt(); reader.Err() == nil {
		return time.UnixMilli(milliseconds).UTC()
	}
	return time.Time{}
}
