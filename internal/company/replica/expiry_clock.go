package replica

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
)

const (
	// bucketMilliseconds is the unit of bucket numbers.
	bucketMilliseconds = 1000
	// datedBucketsPerWindow bounds the length of expiryClock.datedBuckets.
	datedBucketsPerWindow = 64
	// The trusted time gains at most one part in catchUpDivisor on the monotonic clock.
	catchUpDivisor = 16
)

// expiryClock decides when request ids are forgotten. Times are in milliseconds.
//
// An undated id is in the bucket of the age at its outcome. A UUIDv7 id is in the bucket of its date, or of
// the trusted time at its outcome if that is later. A bucket is dropped a window after its end, so an id is
// kept for at least a window of monotonic time, whatever any wall clock shows. An id that is dated far ahead
// is merely kept for longer.
type expiryClock struct {
	// age is the sum of every Stamp.Elapsed.
	age int64
	// trustedTime follows the leaders' wall clocks, but never goes back or runs much faster than age.
	trustedTime int64

	firstUndatedBucket uint64
	// No undated id was stored in undatedEnd or a later bucket, and none of those from forgottenUndatedEnd on
	// is forgotten.
	undatedEnd, forgottenUndatedEnd uint64

	firstDatedBucket uint64
	// datedBuckets lists the buckets that the trusted time has selected, in ascending order.
	datedBuckets []datedBucket
	// The ids whose own date selected their bucket are dated from firstEarlyTime to lastEarlyTime. Both are
	// 0 while none is remembered.
	firstEarlyTime, lastEarlyTime int64
	// forgottenTime is at least the date of every forgotten id.
	forgottenTime int64
}

type datedBucket struct {
	number uint64
	// lastTime is the newest date in the bucket.
	lastTime int64
}

func getBucket(time int64) uint64 { return uint64(max(0, time) / bucketMilliseconds) }

func (c *expiryClock) advance(stamp stampMilliseconds) {
	// After a long idle time, one entry must not forget the bucket that its own requests were sent in.
	previousAge := c.age
	c.age += min(max(0, stamp.elapsed), stamp.window/2)
	gain := c.age - previousAge + c.age/catchUpDivisor - previousAge/catchUpDivisor
	if c.trustedTime == 0 {
		c.trustedTime = stamp.time
	}
	c.trustedTime = max(c.trustedTime, min(stamp.time, c.trustedTime+gain))

	if first := getBucket(c.age - stamp.window); first > c.firstUndatedBucket {
		c.firstUndatedBucket = first
		c.forgottenUndatedEnd = min(first, c.undatedEnd)
	}
	if c.age >= stamp.window {
		c.dropDatedBuckets(getBucket(c.trustedTime - stamp.window))
	}
}

func (c *expiryClock) dropDatedBuckets(end uint64) {
	if end <= c.firstDatedBucket {
		return
	}
	c.firstDatedBucket = end
	for ; len(c.datedBuckets) > 0 && c.datedBuckets[0].number < end; c.datedBuckets = c.datedBuckets[1:] {
		c.forgottenTime = max(c.forgottenTime, c.datedBuckets[0].lastTime)
	}
	if endTime := int64(end) * bucketMilliseconds; c.lastEarlyTime != 0 && c.firstEarlyTime < endTime {
		c.forgottenTime = max(c.forgottenTime, min(c.lastEarlyTime, endTime-1))
		if c.lastEarlyTime < endTime {
			c.firstEarlyTime, c.lastEarlyTime = 0, 0
		}
	}
}

func (c *expiryClock) getOpenUndatedBucket() uint64 { return getBucket(c.age) }

func (c *expiryClock) assignUndatedBucket() uint64 {
	c.undatedEnd = c.getOpenUndatedBucket() + 1
	return c.getOpenUndatedBucket()
}

// assignDatedBucket returns the bucket of an id dated idTime whose request has its outcome now.
func (c *expiryClock) assignDatedBucket(idTime, window int64) uint64 {
	width := max(1, getBucket(window/datedBucketsPerWindow))
	// The margin covers what the trusted time can gain in one window.
	number := getBucket(c.trustedTime+window/catchUpDivisor+1)/width*width + width - 1
	if getBucket(idTime) > number {
		if c.lastEarlyTime == 0 {
			c.firstEarlyTime = idTime
		}
		c.firstEarlyTime, c.lastEarlyTime = min(c.firstEarlyTime, idTime), max(c.lastEarlyTime, idTime)
		return getBucket(idTime)
	}
	if count := len(c.datedBuckets); count == 0 || c.datedBuckets[count-1].number < number {
		c.datedBuckets = append(c.datedBuckets, datedBucket{number: number})
	}
	last := &c.datedBuckets[len(c.datedBuckets)-1]
	last.lastTime = max(last.lastTime, idTime)
	return last.number
}

// getDatedEnd returns a bucket after that of every live dated id.
func (c *expiryClock) getDatedEnd() (end uint64) {
	if c.lastEarlyTime != 0 {
		end = getBucket(c.lastEarlyTime) + 1
	}
	if count := len(c.datedBuckets); count > 0 {
		end = max(end, c.datedBuckets[count-1].number+1)
	}
	return end
}

func (c *expiryClock) listFields() (times []*int64, buckets []*uint64) {
	return []*int64{&c.age, &c.trustedTime, &c.firstEarlyTime, &c.lastEarlyTime, &c.forgottenTime},
		[]*uint64{&c.firstUndatedBucket, &c.undatedEnd, &c.forgottenUndatedEnd, &c.firstDatedBucket}
}

// appendExpiryClock appends the results of listFields, and the list of dated buckets.
func appendExpiryClock(buffer []byte, clock *expiryClock) []byte {
	times, buckets := clock.listFields()
	for _, time := range times {
		buffer = codec.AppendInt(buffer, *time)
	}
	for _, bucket := range buckets {
		buffer = codec.AppendUint(buffer, *bucket)
	}
	return codec.AppendList(buffer, clock.datedBuckets, func(buffer []byte, bucket datedBucket) []byte {
		return codec.AppendInt(codec.AppendUint(buffer, bucket.number), bucket.lastTime)
	})
}

func readExpiryClock(reader *codec.Reader) (clock expiryClock) {
	times, buckets := clock.listFields()
	for _, time := range times {
		*time = reader.ReadInt()
	}
	for _, bucket := range buckets {
		*bucket = reader.ReadUint()
	}
	clock.datedBuckets = codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) datedBucket {
		return datedBucket{number: reader.ReadUint(), lastTime: reader.ReadInt()}
	})
	return clock
}
