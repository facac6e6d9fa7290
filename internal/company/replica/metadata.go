package replica

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// metadataVersion also covers the layout of the replica's state rows.
const metadataVersion = 1

// metadata is the replicated state that is small or short-lived. It lives in
// memory, and is stored whole with each flush.
type metadata struct {
	appliedIndex uint64
	// generationStarts holds the private index of each generation's opening entry.
	generationStarts []uint64
	// wovenSize is the shared size in the last weave marker.
	wovenSize uint64
	expiry    expiryQueue

	keyring           *consortium.Keyring
	nextConfig        *consortium.Config
	sharedTime        int64
	applied           ledger.Checkpoint
	uncertified       []ledger.Checkpoint
	certificate       ledger.Certificate
	epochCertificates []ledger.Certificate
	lastBatchNumbers  map[string]uint64

	lastOwnBatchNumber uint64
	outbox             []outboxBatch
	outboxBytes        int
	agent              *agentlog.State
}

// encodeMetadata returns the version byte, the consortium ID, the company and
// the fields of metadata in order.
func (r *Replica) encodeMetadata() []byte {
	buffer := codec.AppendString(append([]byte{metadataVersion}, r.id[:]...), r.options.Company)
	buffer = codec.AppendList(codec.AppendUint(buffer, r.appliedIndex), r.generationStarts, codec.AppendUint)
	buffer = appendExpiryQueue(codec.AppendUint(buffer, r.wovenSize), r.expiry)

	buffer = appendConfig(appendConfig(buffer, r.keyring.Config), r.nextConfig)
	buffer = ledger.AppendCheckpoint(codec.AppendInt(buffer, r.sharedTime), r.applied)
	buffer = codec.AppendList(buffer, r.uncertified, ledger.AppendCheckpoint)
	buffer = codec.AppendList(ledger.AppendCertificate(buffer, r.certificate), r.epochCertificates, ledger.AppendCertificate)
	buffer = codec.AppendList(buffer, slices.Sorted(maps.Keys(r.lastBatchNumbers)), func(buffer []byte, origin string) []byte {
		return codec.AppendUint(codec.AppendString(buffer, origin), r.lastBatchNumbers[origin])
	})

	buffer = codec.AppendList(codec.AppendUint(buffer, r.lastOwnBatchNumber), r.outbox, appendOutboxBatch)
	return agentlog.AppendState(buffer, r.agent)
}

func (r *Replica) decodeMetadata(data []byte) error {
	reader := codec.NewReader(data)
	reader.ReadVersion("replica metadata", metadataVersion)
	var id consortium.ID
	reader.ReadInto(id[:])
	if company := reader.ReadString(); reader.Err() == nil && (id != r.id || company != r.options.Company) {
		return fmt.Errorf("stored data belongs to company %s of consortium %s, but the node is configured for company %s of consortium %s",
			company, id, r.options.Company, r.id)
	}
	r.appliedIndex, r.generationStarts = reader.ReadUint(), codec.ReadList(reader, math.MaxInt, (*codec.Reader).ReadUint)
	r.wovenSize, r.expiry = reader.ReadUint(), readExpiryQueue(reader)

	config := readConfig(reader)
	r.nextConfig, r.sharedTime, r.applied = readConfig(reader), reader.ReadInt(), ledger.ReadCheckpoint(reader)
	r.uncertified = codec.ReadList(reader, agentlog.MaxUncertifiedCount, ledger.ReadCheckpoint)
	r.certificate, r.epochCertificates = ledger.ReadCertificate(reader), codec.ReadList(reader, math.MaxInt, ledger.ReadCertificate)
	for range reader.ReadCount(math.MaxInt) {
		origin := reader.ReadString()
		r.lastBatchNumbers[origin] = reader.ReadUint()
	}

	r.lastOwnBatchNumber, r.outbox = reader.ReadUint(), codec.ReadList(reader, math.MaxInt, readOutboxBatch)
	for _, batch := range r.outbox {
		r.outboxBytes += len(batch.Body)
	}
	r.agent = agentlog.ReadState(reader)
	if config == nil {
		reader.Fail("configuration is missing")
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("replica metadata: %w", err)
	}
	if err := r.startEpoch(config); err != nil {
		return err
	}
	return r.passNextConfigToExecutor()
}

func appendConfig(buffer []byte, config *consortium.Config) []byte {
	if config == nil {
		return codec.AppendBytes(buffer, nil)
	}
	return codec.AppendBytes(buffer, config.Encode())
}

func readConfig(reader *codec.Reader) *consortium.Config {
	data := reader.ReadBytes()
	if len(data) == 0 {
		return nil
	}
	config, err := consortium.ParseConfig(data)
	if err != nil {
		reader.Fail("%v", err)
	}
	return config
}

func appendExpiryQueue(buffer []byte, queue expiryQueue) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(codec.AppendUint(buffer, queue.head), queue.tail), queue.openKeys)
	for _, number := range []int64{queue.age, queue.openAge, queue.forgottenTime, queue.sweepCredit} {
		buffer = codec.AppendInt(buffer, number)
	}
	return buffer
}

func readExpiryQueue(reader *codec.Reader) expiryQueue {
	return expiryQueue{
		head: reader.ReadUint(), tail: reader.ReadUint(), openKeys: slices.Clone(reader.ReadBytes()),
		age: reader.ReadInt(), openAge: reader.ReadInt(), forgottenTime: reader.ReadInt(), sweepCredit: reader.ReadInt(),
	}
}

func appendOutboxBatch(buffer []byte, batch outboxBatch) []byte {
	return codec.AppendList(ledger.AppendBatch(buffer, batch.Batch), batch.requests, func(buffer []byte, request queuedRequest) []byte {
		return codec.AppendCount(append(codec.AppendString(buffer, string(request.key)), request.digest[:]...), request.count)
	})
}

func readOutboxBatch(reader *codec.Reader) outboxBatch {
	return outboxBatch{
		Batch: ledger.ReadBatch(reader),
		requests: codec.ReadList(reader, math.MaxInt, func(reader *codec.Reader) queuedRequest {
			request := queuedRequest{key: RequestKey(reader.ReadString())}
			reader.ReadInto(request.digest[:])
			request.count = int(reader.ReadUint())
			return request
		}),
	}
}
