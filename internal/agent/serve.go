package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxReadsPerPeer limits one company's reads that are not yet completed.
	maxReadsPerPeer = 4
	// servedEntryCost limits what one company is served to 200,000 entries a
	// second. A request counts as at least minServedEntryCount, for its proof.
	servedEntryCost     = 5 * time.Microsecond
	minServedEntryCount = 256
	servingBurst        = 500 * time.Millisecond
	// maxServedBytesPerSecond applies where the links allow more.
	maxServedBytesPerSecond = 50_000_000
	// maxQueuedResponseBytes is the backlog of a link from which requests are refused.
	maxQueuedResponseBytes = wire.FullFetchBytes
)

// servingState limits what one company can read.
type servingState struct {
	readCount int
	// budget is charged for both entries and bytes.
	budget         rateBudget
	bytesPerSecond int64
	// answered holds the last requests whose responses may still be on their way.
	answered []wire.FetchRequest
}

// takeBudget reports whether an answer of entryCount entries, or of equal cost, may be sent now.
func (s *servingState) takeBudget(now time.Duration, entryCount int) bool {
	return s.budget.take(now, time.Duration(1+entryCount)*servedEntryCost, servingBurst)
}

func (s *servingState) chargeBytes(now time.Duration, byteCount int) {
	s.budget.charge(now, getAccrualTime(int64(byteCount), s.bytesPerSecond))
}

// getServedByteRate returns a rate at which f members cannot fill a link that they share with honest ones.
func getServedByteRate(config *consortium.Config) int64 {
	if !config.HasRuleVersion(consortium.RuleVersion2) {
		return maxServedBytesPerSecond
	}
	return min(config.GetLinkBytesPerSecond()/int64(config.FaultCount+1), maxServedBytesPerSecond)
}

// Read is a job that reads the shared chain for another company. It may block
// on a disk or an archive, so it runs outside the Core.
type Read struct {
	to string
	// epoch is the requester's. With no request, the job reads its last certificate.
	epoch   uint64
	request *wire.FetchRequest
	// response is the body of the answer, or nil for none.
	response []byte
}

func (c *Core) receiveFetchRequest(sender *peer, message wire.Message, appliedSize uint64) error {
	request, err := wire.DecodeFetchRequest(message.Body)
	if err != nil {
		return err
	}
	serving := &sender.serving
	if serving.readCount == 0 && c.isBulkClassIdle(sender) {
		serving.answered = nil
	}
	if slices.Contains(serving.answered, request) {
		return nil
	}
	if request.TreeSize > appliedSize || sender.serving.readCount == maxReadsPerPeer ||
		c.options.GetLinkStatus(sender.name).Classes[link.Bulk].QueuedBytes > maxQueuedResponseBytes ||
		!sender.serving.takeBudget(c.now, int(max(request.End-request.Start, minServedEntryCount))) {
		refusal := wire.FetchResponse{Start: request.Start, TreeSize: request.TreeSize}
		message.Kind, message.Body = wire.KindFetchResponse, refusal.Encode()
		sender.enqueue(link.Control, message)
		return nil
	}
	serving.answered = append(serving.answered[max(0, len(serving.answered)+1-maxChunkCount):], request)
	c.requestRead(sender, Read{epoch: message.Epoch, request: &request})
	return nil
}

func (c *Core) isBulkClassIdle(other *peer) bool {
	return c.options.GetLinkStatus(other.name).Classes[link.Bulk].GetUnacknowledgedBytes() == 0
}

func (c *Core) requestRead(requester *peer, read Read) {
	if requester.serving.readCount < maxReadsPerPeer {
		requester.serving.readCount++
		read.to = requester.name
		c.output.Reads = append(c.output.Reads, read)
	}
}

var errResponseFull = errors.New("fetch response is full")

// ServeRead performs read on shared. Its result goes to Core.CompleteRead, also
// with an error, which is only for the log.
func ServeRead(ctx context.Context, shared Chain, read Read) (Read, error) {
	if read.request == nil {
		if certificate, found := shared.GetEpochCertificate(read.epoch); found {
			read.response = ledger.AppendCertificate(nil, certificate)
		}
		return read, nil
	}
	request := *read.request
	response, err := ReadFetchResponse(ctx, shared, request, wire.FullFetchBytes)
	if read.response = response.Encode(); err != nil {
		return read, fmt.Errorf("read shared entries %d to %d for %s: %w", request.Start, request.End, read.to, err)
	}
	return read, nil
}

// ReadFetchResponse reads the entries of request until they have fullBytes. With an error, it returns a refusal.
func ReadFetchResponse(
	ctx context.Context, shared Chain, request wire.FetchRequest, fullBytes int,
) (wire.FetchResponse, error) {
	response := wire.FetchResponse{Start: request.Start, TreeSize: request.TreeSize}
	buffer := make([]byte, 0, min(128*int(request.End-request.Start), fullBytes))
	entries := make([][]byte, 0, request.End-request.Start)
	err := shared.Read(ctx, request.Start, request.End, func(_ uint64, entry []byte) error {
		buffer = append(buffer, entry...)
		entries = append(entries, buffer[len(buffer)-len(entry):])
		if len(buffer) >= fullBytes {
			return errResponseFull
		}
		return nil
	})
	if err == nil || errors.Is(err, errResponseFull) {
		response.Proof, err = shared.ProveRange(ctx, request.Start, request.Start+uint64(len(entries)), request.TreeSize)
	}
	if err == nil {
		response.Entries = entries
	}
	return response, err
}

// CompleteRead takes the result of ServeRead.
func (c *Core) CompleteRead(now time.Duration, read Read) {
	c.now = now
	requester := c.getPeer(read.to)
	requester.serving.readCount--
	requester.serving.chargeBytes(now, len(read.response))
	message := wire.Message{Kind: wire.KindFetchResponse, Epoch: read.epoch, Body: read.response}
	class := link.Bulk
	if read.request == nil {
		message.Kind, class = wire.KindCertificate, link.Control
	}
	if read.response != nil {
		requester.enqueue(class, message)
	}
	if !requester.isMember() {
		c.flushFormerMember(requester)
	}
}
