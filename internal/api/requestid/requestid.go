// Package requestid creates dated request ids.
package requestid

import (
	"encoding/binary"
	"time"

	"github.com/google/uuid"
)

// New returns a random UUIDv7 (RFC 9562, section 5.7) that is dated idTime. uuid.NewV7 never dates an id
// before an earlier one, so it would not follow a clock that is set back.
func New(idTime time.Time) string {
	id := uuid.New()
	var milliseconds [8]byte
	binary.BigEndian.PutUint64(milliseconds[:], uint64(max(idTime.UnixMilli(), 1)))
	copy(id[:6], milliseconds[2:])
	id[6] = 0x70 | id[6]&0x0f
	return id.String()
}

// IsDated reports whether id is a UUIDv7 in its usual form.
func IsDated(id string) bool {
	parsed, err := uuid.Parse(id)
	return err == nil && len(id) == len(parsed.String()) && parsed.Version() == 7 && parsed.Variant() == uuid.RFC4122
}
