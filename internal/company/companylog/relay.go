package companylog

import (
	"math"
	"os"
)

// isRelayEnabled makes the eager followers pass the entries on to the others. It exists for the comparison in
// journal/relaying.md.
var isRelayEnabled = os.Getenv("NEROVA_RELAY") != ""

// relayRequest asks a follower to complete a bundle, whose entries have no data, and to pass it to target.
type relayRequest struct {
	target string
	bundle []byte
}

// relayedBundle is a bundle of the leader origin.
type relayedBundle struct {
	origin string
	bundle []byte
}

func (*relayRequest) getType() messageType  { return typeRelayRequest }
func (*relayedBundle) getType() messageType { return typeRelayedBundle }

func (m *relayRequest) visitFields(c *fieldCoder) {
	c.visitStrings(&m.target)
	c.visitBytes(&m.bundle)
}

func (m *relayedBundle) visitFields(c *fieldCoder) {
	c.visitStrings(&m.origin)
	c.visitBytes(&m.bundle)
}

// findRelay pairs the followers that are not eager with the eager ones. It returns nil to send directly.
func (c *Core) findRelay(target *peer, appends []*engineMessage) *peer {
	if !isRelayEnabled || target.queue.isEager || len(appends) == 0 || c.leadership.scheduler.selectionIndex != 0 {
		return nil
	}
	var eager []*peer
	rank := 0
	for _, follower := range c.leadership.peers {
		if follower.queue.isEager {
			eager = append(eager, follower)
		} else if follower.name < target.name {
			rank++
		}
	}
	if len(eager) == 0 {
		return nil
	}
	return eager[rank%len(eager)]
}

func (c *Core) sendThroughRelay(relay, target *peer, appends []*engineMessage) {
	for _, m := range relay.queue.takeAppends(nil, maxIndex) {
		c.addDigests(m)
		c.sendMessage(relay.name, m)
	}
	var bundle []message
	for _, m := range appends {
		c.addDigests(m)
		stripped := *m
		stripped.Entries = nil
		for _, entry := range m.Entries {
			entry.Data = nil
			stripped.Entries = append(stripped.Entries, entry)
		}
		bundle = append(bundle, &stripped)
	}
	bundle = append(bundle, c.buildHeartbeat(target, 0))
	c.sendMessage(relay.name, &relayRequest{target.name, encodeBundle(c.getBundleHeader(), bundle)})
}

func (c *Core) handleRelayRequest(from string, request *relayRequest) {
	bundle, err := decodeBundle(c.getBundleHeader(), request.bundle)
	if err != nil {
		return
	}
	for _, m := range bundle {
		if wrapped, isEngine := m.(*engineMessage); isEngine && len(wrapped.Entries) > 0 {
			first, last := wrapped.Entries[0].Index, wrapped.points[1]
			if first < c.log.GetFirstIndex() || !c.coversIndex(last.index) || c.getLogPoint(last.index) != last {
				return
			}
			stored, _ := engineHost{c}.ReadEntries(first, last.index+1, math.MaxInt) // an error sets c.err
			for i := range stored {
				wrapped.Entries[i].Data = stored[i].Data
			}
		}
	}
	c.sendMessage(request.target, &relayedBundle{from, encodeBundle(c.getBundleHeader(), bundle)})
}
