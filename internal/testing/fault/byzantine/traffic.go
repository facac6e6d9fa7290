package byzantine

import (
	"bytes"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	historyMessageCount = 1024
	// maxReplayedBytes keeps the largest blocks out of the history.
	maxReplayedBytes = 64 << 10
	// A flood sends each company floodMessageCount messages every floodInterval:
	// 40,000 a second. It signs new ones every floodRenewalInterval.
	floodInterval        = 10 * time.Millisecond
	floodMessageCount    = 400
	floodRenewalInterval = time.Second
	// futureOffset is added to views and slots that must lie in the future.
	futureOffset = 1 << 30
	// trickleDelay is the delay of a late fetch response.
	trickleDelay = 2 * time.Second
)

// history is a ring of old messages.
type history struct {
	messages    []wire.Message
	addedCount  int
	replayCount int
}

func (h *history) add(message wire.Message) {
	if len(message.Body) > maxReplayedBytes {
		return
	}
	if len(h.messages) < historyMessageCount {
		h.messages = append(h.messages, message)
	} else {
		h.messages[h.addedCount%historyMessageCount] = message
	}
	h.addedCount++
}

// replay remembers the signed messages that are broadcast among sent, and
// returns one old message for each of sent.
func (h *history) replay(sent []wire.Message) []wire.Message {
	var replayed []wire.Message
	for _, message := range sent {
		switch decodeEngineMessage(message).(type) {
		case bft.Proposal, bft.Vote, bft.NewView:
			h.add(message)
		default:
			if message.Kind == wire.KindBatch || message.Kind == wire.KindShare {
				h.add(message)
			}
		}
		if len(h.messages) > 0 {
			h.replayCount++
			replayed = append(replayed, h.messages[h.replayCount*389%len(h.messages)]) // A prime stride mixes ages.
		}
	}
	return replayed
}

type flood struct {
	burst   []wire.Message
	renewAt time.Duration
	// nextAt holds, by member index, the time of its next burst.
	nextAt map[int]time.Duration
	serial uint64
}

func (f *flood) takeBurst(s *scope, to int) []wire.Message {
	if f.nextAt == nil {
		f.nextAt = map[int]time.Duration{}
	}
	if s.Now < f.nextAt[to] {
		return nil
	}
	f.nextAt[to] = s.Now + floodInterval
	if s.Now >= f.renewAt {
		f.renewAt, f.burst = s.Now+floodRenewalInterval, nil
		for len(f.burst) < floodMessageCount {
			f.serial++
			f.burst = append(f.burst, forgeFutureMessages(s, f.serial)...)
		}
		if size := min(s.AppliedSize, wire.MaxFetchEntryCount); size > 0 {
			f.burst = append(
				f.burst,
				s.newMessage(wire.KindFetchRequest, wire.FetchRequest{End: size, TreeSize: size}.Encode()),
			)
		}
	}
	return f.burst
}

// forgeFutureMessages returns validly signed messages that no receiver can use yet.
func forgeFutureMessages(s *scope, serial uint64) []wire.Message {
	epoch, future := s.Keyring.Config.Epoch, futureOffset+serial
	messages := []wire.Message{s.newMessage(wire.KindEngine, bft.Complaint{NextView: future}.Encode())}
	for _, vote := range []bft.Vote{
		{Kind: bft.KindCommit, View: future, Slot: s.View.CertifiedSlot + 1 + serial%agent.Window},
		{Kind: bft.KindCommit, View: s.View.View, Slot: future},
	} {
		vote.Signature = s.Signer.Sign(vote.GetStatement(epoch))
		messages = append(messages, s.newMessage(wire.KindEngine, vote.Encode()))
	}
	batch := ledger.Batch{
		BatchHeader: ledger.BatchHeader{Origin: s.Keyring.Config.Members[s.Self].Name, Number: future},
	}
	batch.Signature = s.Signer.Sign(batch.ComputeStatement(s.Keyring.Config))
	return append(messages, s.newMessage(wire.KindBatch, ledger.AppendBatch(nil, batch)), forgeFutureShare(s, future))
}

func forgeFutureShare(s *scope, slot uint64) wire.Message {
	checkpoint := ledger.Checkpoint{Epoch: s.Keyring.Config.Epoch, Slot: slot, Size: 2 * slot}
	return s.newMessage(
		wire.KindShare,
		wire.Share{Checkpoint: checkpoint, Signature: s.Signer.SignText(checkpoint.FormatText(s.Keyring.ID))}.Encode(),
	)
}

// falsifyHistory rewrites one of the agent's own heartbeats or fetch responses.
func (i *Interceptor) falsifyHistory(s *scope, to int, message wire.Message) []wire.Message {
	if message.Kind == wire.KindHeartbeat {
		heartbeat, _ := wire.DecodeHeartbeat(message.Body)
		heartbeat.AppliedSlot, heartbeat.CertifiedSlot = futureOffset, futureOffset
		message.Body = heartbeat.Encode()
		return []wire.Message{message, forgeFutureShare(s, futureOffset)}
	}
	response, _ := wire.DecodeFetchResponse(message.Body)
	if len(response.Entries) == 0 {
		return []wire.Message{message}
	}
	i.responseCount++
	switch last := len(response.Entries) - 1; (i.responseCount + s.Self) % 3 {
	case 0:
		response.Entries[last] = bytes.Clone(response.Entries[last])
		response.Entries[last][len(response.Entries[last])-1] ^= 1
	case 1:
		response.Entries = response.Entries[:(last+1)/2]
	default:
		i.delayMessage(to, message, s.Now+trickleDelay)
		return nil
	}
	message.Body = response.Encode()
	return []wire.Message{message}
}
