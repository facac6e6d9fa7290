package companylog

import "slices"

// Packet is a message for another node of the company. The network can drop it, and must not modify Data.
type Packet struct {
	Node string
	Data []byte
}

// outbox collects the messages for each node, so that those of one step share a Packet.
type outbox struct {
	bundles []outgoingBundle
	packets []Packet
}

type outgoingBundle struct {
	node     string
	messages []message
}

func (o *outbox) addMessage(node string, m message) {
	index := slices.IndexFunc(o.bundles, func(bundle outgoingBundle) bool { return bundle.node == node })
	if index < 0 {
		index = len(o.bundles)
		o.bundles = slices.Grow(o.bundles, 1)[:index+1] // reuses the element's messages slice
		o.bundles[index].node = node
	}
	o.bundles[index].messages = append(o.bundles[index].messages, m)
}

// takePackets encodes and removes the messages. The result is valid until the next call.
func (o *outbox) takePackets(header bundleHeader) []Packet {
	clear(o.packets)
	o.packets = o.packets[:0]
	for i := range o.bundles {
		bundle := &o.bundles[i]
		for remaining := bundle.messages; len(remaining) > 0; {
			count := countFittingMessages(remaining)
			o.packets = append(o.packets, Packet{bundle.node, encodeBundle(header, remaining[:count])})
			remaining = remaining[count:]
		}
		clear(bundle.messages)
		bundle.messages = bundle.messages[:0]
	}
	o.bundles = o.bundles[:0]
	return o.packets
}

// countFittingMessages returns the length of the longest prefix within maxBatchBytes, and at least 1. The first
// heartbeat of a term ends the prefix, so that it arrives before the entries that the leader has recovered.
func countFittingMessages(messages []message) int {
	byteCount := 0
	for i, m := range messages {
		byteCount += estimateMessageBytes(m)
		if byteCount > maxBatchBytes && i > 0 {
			return i
		}
		if sent, isHeartbeat := m.(*heartbeat); isHeartbeat && sent.round == 1 {
			return i + 1
		}
	}
	return len(messages)
}
