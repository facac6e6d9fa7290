package byzantine

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// participantFloodInterval gives each voter's node more than the 60 units a second that it reads from one company.
	participantFloodInterval = 200 * time.Millisecond
	floodBatchCount          = 4
	floodPayloadBytes        = 8 << 10
)

// CensorFrame returns what the node of a voter with behavior handles in place of a frame of participant. A censor still
// answers heartbeats, so that it seems healthy.
func CensorFrame(behavior fault.Byzantine, participant string, frame []byte) []byte {
	s := scope{Byzantine: behavior}
	if !s.hasMode("silent") && !s.hasMode("censor-relay") && !s.hasMode("censor") ||
		len(s.Victims) > 0 && !slices.Contains(s.Victims, participant) {
		return frame
	}
	messages, _ := wire.DecodeFrame(frame)
	return wire.EncodeFrame(slices.DeleteFunc(messages, func(message wire.Message) bool {
		return message.Kind != wire.KindHeartbeat || s.hasMode("silent")
	}))
}

// participantFlood is the traffic of the flood mode in a participant.
type participantFlood struct {
	// ownBatches holds the last batches of the correct agent, and futureBatches signed ones that no relay can attach.
	ownBatches, futureBatches []wire.Message
	// nextAt holds the time of the next burst, by member index.
	nextAt map[int]time.Duration
	serial uint64
}

func (i *Interceptor) rewriteAsParticipant(s *scope, to int, messages []wire.Message) ([]wire.Message, time.Duration) {
	if !s.hasMode("flood") {
		return messages, 0
	}
	f := &i.participantFlood
	for _, message := range messages {
		if message.Kind == wire.KindBatch {
			f.ownBatches = append(f.ownBatches[max(0, len(f.ownBatches)+1-floodBatchCount):], message)
		}
	}
	if f.nextAt == nil {
		f.nextAt = map[int]time.Duration{}
		for number := range uint64(floodBatchCount) {
			batch := ledger.Batch{
				BatchHeader: ledger.BatchHeader{Origin: s.Company, Number: futureOffset + number, TransactionCount: 1},
				Body:        ledger.AppendTransaction(nil, ledger.Transaction{Payload: make([]byte, floodPayloadBytes)}),
			}
			batch.Signature = s.Signer.Sign(batch.ComputeStatement(s.Keyring.Config))
			f.futureBatches = append(f.futureBatches, s.newMessage(wire.KindBatch, ledger.AppendBatch(nil, batch)))
		}
	}
	if s.Now >= f.nextAt[to] {
		f.nextAt[to] = s.Now + participantFloodInterval
		messages = slices.Concat(messages, f.ownBatches, f.futureBatches, f.forgeReads(s))
	}
	return messages, f.nextAt[to]
}

// forgeReads asks for a certificate, and for old entries that no cache holds.
func (f *participantFlood) forgeReads(s *scope) []wire.Message {
	messages := []wire.Message{s.newMessage(wire.KindHeartbeat, wire.Heartbeat{}.Encode())}
	for range floodBatchCount {
		f.serial++
		start := f.serial * wire.MaxFetchEntryCount % s.AppliedSize
		request := wire.FetchRequest{
			Start: start, End: min(start+wire.MaxFetchEntryCount, s.AppliedSize), TreeSize: s.AppliedSize,
		}
		messages = append(messages, s.newMessage(wire.KindFetchRequest, request.Encode()))
	}
	return messages
}
