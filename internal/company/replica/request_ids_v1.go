package replica

import (
	"encoding/binary"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// An expiry bucket closes at this size or age, whichever comes first.
	expiryBucketBytes        = 8 << 10
	expiryBucketMilliseconds = 1000
	// minimumSweepBytes is the size of the keys that any log entry may expire,
	// beyond twice the size of those that it adds.
	minimumSweepBytes = 2 * expiryBucketBytes
)

// expiryQueue orders the request ids of rule version 1 by the time of their outcome. The row of such an id is
// its RequestState under its RequestKey. A closed bucket is a row under its number: its age, then its keys.
type expiryQueue struct {
	// age is the sum of every Stamp.Elapsed, in milliseconds.
	age int64
	// The closed buckets are those from head up to tail.
	head, tail uint64
	openKeys   []byte
	openAge    int64
	// forgottenTime is the newest time in any forgotten UUIDv7 id.
	forgottenTime int64
	// sweepCredit paces expiry, in bytes of keys.
	sweepCredit int64
}

func (q *expiryQueue) isEmpty() bool { return q.head == q.tail && len(q.openKeys) == 0 }

// addKey starts the window of key.
func (q *expiryQueue) addKey(rows contract.State, key RequestKey) {
	if len(q.openKeys) == 0 {
		q.openAge = q.age
	}
	q.openKeys = codec.AppendString(q.openKeys, string(key))
	q.sweepCredit += 2 * int64(len(key)+1)
	if len(q.openKeys) >= expiryBucketBytes {
		q.closeBucket(rows)
	}
}

func makeExpiryKey(bucket uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{tableExpiry}, bucket)
}

func (q *expiryQueue) closeBucket(rows contract.State) {
	rows.Put(makeExpiryKey(q.tail), append(codec.AppendInt(nil, q.age), q.openKeys...))
	q.tail++
	q.openKeys = q.openKeys[:0]
}

// expireRequests advances the age, and forgets a bounded number of ids whose
// window has passed. It first calls onExpiry with each.
func (q *expiryQueue) expireRequests(rows contract.State, stamp stampMilliseconds, onExpiry func(RequestKey)) {
	q.age += stamp.elapsed
	if len(q.openKeys) > 0 && q.age-q.openAge >= expiryBucketMilliseconds {
		q.closeBucket(rows)
	}
	credit := q.sweepCredit + minimumSweepBytes
	for q.sweepCredit = 0; credit > 0 && q.head < q.tail; q.head++ {
		bucketKey := makeExpiryKey(q.head)
		row, _ := rows.Get(bucketKey)
		reader := codec.NewReader(row)
		if reader.ReadInt()+stamp.window > q.age {
			return
		}
		credit -= int64(len(row))
		var keys []RequestKey // Deleting invalidates row.
		for reader.Len() > 0 {
			keys = append(keys, RequestKey(reader.ReadString()))
		}
		for _, key := range keys {
			q.forgottenTime = max(q.forgottenTime, key.GetTime())
			onExpiry(key)
			rows.Delete([]byte(key))
		}
		rows.Delete(bucketKey)
	}
}

func appendExpiryQueue(buffer []byte, queue *expiryQueue) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, queue.head), queue.tail), queue.openKeys)
	for _, number := range []int64{queue.age, queue.openAge, queue.forgottenTime, queue.sweepCredit} {
		buffer = codec.AppendInt(buffer, number)
	}
	return buffer
}

func readExpiryQueue(reader *codec.Reader) expiryQueue {
	return expiryQueue{
		head: reader.ReadUint(), tail: reader.ReadUint(), openKeys: slices.Clone(reader.ReadBytes()),
		age: reader.ReadInt(), openAge: reader.ReadInt(),
		forgottenTime: reader.ReadInt(), sweepCredit: reader.ReadInt(),
	}
}

// HasVersion1Digest reports whether release 0.1.0 gave digest to the private request in record. That release did not
// store the encoding of a put's value.
func HasVersion1Digest(record []byte, digest RequestDigest) bool {
	if len(record) == 0 || IsSharedRecord(record) {
		return false
	}
	reader := codec.NewReader(record[1:])
	request := readRequest(reader, reader, contract.Private)
	bodies, transactions := codec.NewReader(request.Body), make([]ledger.Transaction, request.Count)
	for index := range transactions {
		name, payload := ledger.ReadTransaction(bodies)
		if string(name) == records.Name {
			payload = removeValueEncodings(payload)
		}
		transactions[index] = ledger.Transaction{Contract: string(name), Payload: payload}
	}
	_, version1Digest := request.Encode(transactions)
	return version1Digest == digest
}

// removeValueEncodings returns payload itself if it is no valid operation.
func removeValueEncodings(payload []byte) []byte {
	operation, decodeErr := records.DecodeOperation(payload)
	for index := range operation.Writes {
		operation.Writes[index].Encoding = records.EncodingAutomatic
	}
	encoded, err := operation.Encode()
	if decodeErr != nil || err != nil {
		return payload
	}
	return encoded
}
