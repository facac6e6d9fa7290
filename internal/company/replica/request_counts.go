package replica

import (
	"cmp"
	"slices"

	"github.com/nerova-freight/ledger/codec"
)

const (
	// maxDatedCountBuckets is low, because a client's dates can cause an insertion at any index.
	maxDatedCountBuckets = 1 << 12
	// maxUndatedCountBuckets covers 36 hours with an undated id in each second.
	maxUndatedCountBuckets = 1 << 17
)

// requestCounts counts the live request ids that have an outcome, so that a rebuild can prove that it has them all. A
// count may be too high, which only prevents that proof. Nodes start counting at different log indexes, so the counts
// must not influence the state or its digest.
type requestCounts struct {
	dated, undated bucketCounts
	permanentCount uint64
	// The ids that had their outcome at start are not counted. The dated ones are in buckets below uncountedDatedEnd.
	start             ledgerSizes
	uncountedDatedEnd uint64
}

// startRequestCounts starts the counts of a flush that has none. privateSize is the size of its private chain.
func (m *storedMetadata) startRequestCounts(privateSize uint64) {
	if m.hasRequestCounts {
		return
	}
	m.requests.counts = requestCounts{
		start: ledgerSizes{privateSize, m.marked.Checkpoint.Size}, uncountedDatedEnd: m.requests.clock.getDatedEnd(),
	}
}

type bucketCount struct{ bucket, idCount uint64 }

// bucketCounts is in ascending order of buckets.
type bucketCounts []bucketCount

// addID counts an id in bucket, or in a later one if that would exceed maxBucketCount.
func (c *bucketCounts) addID(bucket uint64, maxBucketCount int) {
	counts := *c
	last := len(counts) - 1
	if last >= 0 && counts[last].bucket == bucket {
		counts[last].idCount++
		return
	}
	index, found := slices.BinarySearchFunc(counts, bucket, func(count bucketCount, bucket uint64) int {
		return cmp.Compare(count.bucket, bucket)
	})
	if !found && len(counts) < maxBucketCount {
		*c = slices.Insert(counts, index, bucketCount{bucket, 1})
		return
	}
	count := &counts[min(index, last)]
	count.bucket = max(count.bucket, bucket)
	count.idCount++
}

// removeSharedID reverses the counting of a shared request whose row has the given keyspace and bucket.
func (c *requestCounts) removeSharedID(keyspace byte, bucket uint64) {
	// If addID has merged the bucket into another, that count stays too high.
	index := slices.IndexFunc(c.dated, func(count bucketCount) bool { return count.bucket == bucket && count.idCount > 0 })
	if keyspace == tableDatedRequests && index >= 0 {
		c.dated[index].idCount--
	} else if keyspace == tableUndatedRequests && c.permanentCount > 0 {
		c.permanentCount--
	}
}

func (c *bucketCounts) dropBucketsBefore(firstLiveBucket uint64) {
	for len(*c) > 0 && (*c)[0].bucket < firstLiveBucket {
		*c = (*c)[1:]
	}
}

func (c *bucketCounts) sumCounts() (idCount uint64) {
	for _, count := range *c {
		idCount += count.idCount
	}
	return idCount
}

// appendBucketCounts stores each bucket as its difference from the previous one.
func appendBucketCounts(buffer []byte, counts bucketCounts) []byte {
	var previous uint64
	return codec.AppendList(buffer, counts, func(buffer []byte, count bucketCount) []byte {
		buffer = codec.AppendUint(buffer, count.bucket-previous)
		previous = count.bucket
		return codec.AppendUint(buffer, count.idCount)
	})
}

func readBucketCounts(reader *codec.Reader, maxBucketCount int) bucketCounts {
	var bucket uint64
	return codec.ReadList(reader, maxBucketCount, func(reader *codec.Reader) bucketCount {
		bucket += reader.ReadUint()
		return bucketCount{bucket, reader.ReadUint()}
	})
}

func (c *requestCounts) listNumbers() []*uint64 {
	return []*uint64{&c.permanentCount, &c.start.private, &c.start.shared, &c.uncountedDatedEnd}
}

func appendRequestCounts(buffer []byte, counts *requestCounts) []byte {
	for _, number := range counts.listNumbers() {
		buffer = codec.AppendUint(buffer, *number)
	}
	return appendBucketCounts(appendBucketCounts(buffer, counts.dated), counts.undated)
}

func readRequestCounts(reader *codec.Reader) (counts requestCounts) {
	for _, number := range counts.listNumbers() {
		*number = reader.ReadUint()
	}
	counts.dated = readBucketCounts(reader, maxDatedCountBuckets)
	counts.undated = readBucketCounts(reader, maxUndatedCountBuckets)
	return counts
}
