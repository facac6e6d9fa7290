package byzantine

import (
	"bytes"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// costlyInterval is just long enough for the recipient not to suspend the sender for its new incarnations.
	costlyInterval = 25 * time.Millisecond
	// acknowledgedBatchCount is the number of each origin's batches for which a recipient keeps acknowledgements.
	acknowledgedBatchCount = 2048
	repeatedBatchCount     = 8
)

// costlyTraffic repeats the messages of ListCostlyMessages as fast as each link takes them.
type costlyTraffic struct {
	burst   []wire.Message
	renewAt time.Duration
	// nextAt and heartbeats hold, by member index, the time of its next burst and the last heartbeat for it.
	nextAt     map[int]time.Duration
	heartbeats map[int]wire.Heartbeat
}

func (c *costlyTraffic) takeBurst(s *scope, to int, sent []wire.Message) []wire.Message {
	if c.nextAt == nil {
		c.nextAt, c.heartbeats = map[int]time.Duration{}, map[int]wire.Heartbeat{}
	}
	for _, message := range sent {
		if message.Kind == wire.KindHeartbeat {
			c.heartbeats[to], _ = wire.DecodeHeartbeat(message.Body) // The agent's own heartbeat is valid.
		}
	}
	if s.Now < c.nextAt[to] {
		return nil
	}
	c.nextAt[to] = s.Now + costlyInterval
	if s.GetLinkStatus(to).Classes[link.Control].QueuedBytes > 0 {
		return nil
	}
	if s.Now >= c.renewAt {
		getHeldNumber := func(origin int) uint64 { return c.heartbeats[origin].HeldBatchNumbers[ledger.DataSequence] }
		c.renewAt, c.burst = s.Now+floodRenewalInterval, ListCostlyMessages(s.Keyring.Config, s.Self, getHeldNumber)
	}
	// A new incarnation makes the recipient delete the acknowledgements, and send everything again.
	heartbeat := c.heartbeats[to]
	heartbeat.Incarnation += uint64(s.Now)
	return append([]wire.Message{s.newMessage(wire.KindHeartbeat, heartbeat.Encode())}, c.burst...)
}

// ListCostlyMessages returns, of each kind, the message of the member at index sender that costs its recipient the
// most for its size and is no violation. getHeldNumber returns the number of an origin's last batch.
func ListCostlyMessages(config *consortium.Config, sender int, getHeldNumber func(origin int) uint64) []wire.Message {
	var messages []wire.Message
	addMessage := func(kind wire.Kind, body []byte) {
		messages = append(messages, wire.Message{Kind: kind, Epoch: config.Epoch, Body: body})
	}
	var references []wire.BatchReference
	for origin := range config.Members {
		references = references[:0]
		for offset := range uint64(acknowledgedBatchCount) {
			references = append(
				references,
				wire.BatchReference{Origin: origin, Number: getHeldNumber(origin) + 1 + offset},
			)
		}
		addMessage(wire.KindAcknowledgement, wire.EncodeReferences(config, references))
	}
	addMessage(wire.KindBatchRequest, wire.EncodeReferences(config, references))
	outline := wire.Outline{Block: global.BlockID{Slot: futureOffset}, Batches: references}
	addMessage(wire.KindOutline, outline.Encode(config))

	batch := ledger.Batch{
		BatchHeader: ledger.BatchHeader{
			Origin:           config.Members[sender].Name,
			Number:           futureOffset,
			TransactionCount: ledger.MaxBatchTransactionCount,
		},
		Body: bytes.Repeat(ledger.AppendTransaction(nil, ledger.Transaction{}), ledger.MaxBatchTransactionCount),
	}
	for range repeatedBatchCount {
		addMessage(wire.KindBatch, ledger.AppendBatch(nil, batch))
	}
	addMessage(wire.KindEngine, bft.NewView{
		View:        uint64(futureOffset*len(config.Members) + sender),
		ClaimProofs: slices.Repeat([][]byte{make([]byte, len(consortium.Signature{}))}, global.MaxWindow),
	}.Encode())
	return messages
}
