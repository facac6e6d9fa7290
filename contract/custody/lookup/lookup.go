// Package lookup counts the containers outside its view that a view member looks up, so that it cannot list a fleet. A
// container counts once a day, and not at all if it then comes into the member's custody. See
// journal/custody-audience.md.
package lookup

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

const (
	// Prefix and a member's ID in 2 big-endian bytes are the key of rowFormat, a day, and the member's count of that day.
	// With one more byte, the key is that of a bucket: rowFormat, a day, and those of that day's numbers whose checksum
	// ends with that byte. A member thus has at most 257 rows.
	Prefix    = "L"
	rowFormat = 2

	dayMilliseconds = int64(24 * time.Hour / time.Millisecond)
)

// Counter holds the lookups of one member on the day of a transaction, in UTC.
type Counter struct {
	ctx      *contract.Context
	countKey []byte
}

// NewCounter returns the Counter of the member with id. ctx must have an Audience.
func NewCounter(ctx *contract.Context, id consortium.MemberID) Counter {
	return Counter{ctx, binary.BigEndian.AppendUint16([]byte(Prefix), uint16(id))}
}

// IsAllowed reports whether number counts already, or fewer than quota containers do.
func (c Counter) IsAllowed(number string, quota int) bool {
	return c.loadCount() < uint64(quota) || slices.Contains(c.loadBucket(number), number)
}

// Add counts number, even if the transaction is rejected.
func (c Counter) Add(number string) {
	if bucket := c.loadBucket(number); !slices.Contains(bucket, number) {
		c.storeRows(c.loadCount()+1, number, append(bucket, number))
	}
}

// Remove undoes Add.
func (c Counter) Remove(number string) {
	count := c.loadCount()
	if count == 0 {
		return
	}
	bucket := c.loadBucket(number)
	if position := slices.Index(bucket, number); position >= 0 {
		c.storeRows(count-1, number, slices.Delete(bucket, position, position+1))
	}
}

func (c Counter) encodeBucketKey(number string) []byte {
	return append(slices.Clip(c.countKey), byte(crc32.ChecksumIEEE([]byte(number))))
}

// openRow returns a reader after the row's day, or nil unless that is the present one.
func (c Counter) openRow(key []byte) *codec.Reader {
	value, found := c.ctx.State.Get(key)
	if !found {
		return nil
	}
	reader := codec.NewReader(value)
	reader.ReadVersion("lookup row", rowFormat)
	if reader.ReadInt() != c.ctx.Time/dayMilliseconds {
		contract.FailOnCorruptState(reader.Err())
		return nil
	}
	return reader
}

func (c Counter) loadCount() (count uint64) {
	if reader := c.openRow(c.countKey); reader != nil {
		count = reader.ReadUint()
		contract.FailOnCorruptState(reader.Finish())
	}
	return count
}

func (c Counter) loadBucket(number string) (numbers []string) {
	if reader := c.openRow(c.encodeBucketKey(number)); reader != nil {
		numbers = codec.ReadList(reader, reader.Len(), (*codec.Reader).ReadString)
		contract.FailOnCorruptState(reader.Finish())
	}
	return numbers
}

func (c Counter) storeRows(count uint64, number string, bucket []string) {
	header := slices.Clip(codec.AppendInt([]byte{rowFormat}, c.ctx.Time/dayMilliseconds))
	c.ctx.Audience.PutUnconditionally(c.countKey, codec.AppendUint(header, count))
	c.ctx.Audience.PutUnconditionally(c.encodeBucketKey(number), codec.AppendList(header, bucket, codec.AppendString))
}
