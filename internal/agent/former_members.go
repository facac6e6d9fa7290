package agent

import (
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
)

// formerMemberBytesPerSecond limits what a company is served that has not been a member since the Core started.
const formerMemberBytesPerSecond = 1_000_000

// serveFormerMember answers a removed company, so that it learns its removal and the outcomes of its requests. It gets
// the certificates and the entries up to the end of its last epoch. Of later ones it learns only the recoveries.
func (c *Core) serveFormerMember(sender *peer, messages []wire.Message) error {
	last, found := c.options.FindLastCheckpoint(sender.name)
	for _, message := range messages {
		if !found || message.Epoch > last.Epoch {
			continue
		}
		if message.Kind == wire.KindFetchRequest {
			if err := c.receiveFetchRequest(sender, message, last.Size); err != nil {
				return err
			}
		} else if message.Kind == wire.KindHeartbeat && sender.serving.takeBudget(c.now, minServedEntryCount) {
			received, err := wire.DecodeHeartbeat(message.Body)
			if err != nil {
				return err
			}
			answer := wire.Heartbeat{AppliedSlot: last.Slot, CertifiedSlot: last.Slot}
			sender.enqueue(link.Control, wire.Message{Kind: wire.KindHeartbeat, Epoch: last.Epoch + 1, Body: answer.Encode()})
			sender.enqueue(link.Control, wire.Message{Kind: wire.KindEcho, Epoch: last.Epoch + 1, Body: received.Nonce[:]})
			c.epoch.sendRecoveries(sender)
			c.requestRead(sender, Read{epoch: message.Epoch})
		}
	}
	c.flushFormerMember(sender)
	return nil
}

// flushFormerMember outputs the messages of a company that the epoch does not know.
func (c *Core) flushFormerMember(recipient *peer) {
	for class, messages := range recipient.queues {
		if c.options.GetLinkStatus(recipient.name).Classes[link.Control].QueuedBytes < maxQueuedBytes {
			c.output.Frames = appendFrames(c.output.Frames, recipient.name, link.Class(class), messages)
		}
		recipient.queues[class] = nil
	}
}
