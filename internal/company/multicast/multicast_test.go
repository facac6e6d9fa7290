package multicast

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const testMarker = "MARK"

type testLink struct{ from, to string }

// testCompany connects a leader, the follower "origin" and the follower "other" by queues.
type testCompany struct {
	random    *rand.ChaCha8
	endpoints map[string]*Endpoint
	queues    map[testLink][]func()
	sentBytes map[testLink]int
	packets   map[string][][]byte
	requests  [][]byte
}

func newTestCompany(seed byte) *testCompany {
	c := &testCompany{
		random: rand.NewChaCha8([32]byte{seed}), endpoints: map[string]*Endpoint{}, queues: map[testLink][]func(){},
		sentBytes: map[testLink]int{}, packets: map[string][][]byte{},
	}
	for _, name := range []string{"leader", "origin", "other"} {
		c.endpoints[name] = New(Options{
			Marker: []byte(testMarker),
			Send: func(node string, message []byte) {
				c.enqueue(testLink{name, node}, message, c.endpoints[node].HandleMessage)
			},
			HandleRequests: func(_ string, payload []byte) { c.requests = append(c.requests, payload) },
			HandlePacket:   func(_ string, packet []byte) { c.packets[name] = append(c.packets[name], packet) },
		})
	}
	return c
}

func (c *testCompany) enqueue(link testLink, message []byte, handle func(string, []byte)) {
	c.sentBytes[link] += len(message)
	c.queues[link] = append(c.queues[link], func() { handle(link.from, message) })
}

func (c *testCompany) deliverAll(from, to string) {
	queued := c.queues[testLink{from, to}]
	delete(c.queues, testLink{from, to})
	for _, deliver := range queued {
		deliver()
	}
}

// multicastPayload returns the repeated part of a new payload, which has reached only the leader.
func (c *testCompany) multicastPayload(byteCount int) []byte {
	repeated := make([]byte, byteCount)
	_, _ = c.random.Read(repeated)
	copy(repeated, testMarker)
	c.endpoints["origin"].SendRequests("leader", []string{"other"}, slices.Concat([]byte("header"), repeated))
	c.deliverAll("origin", "leader")
	return repeated
}

func (c *testCompany) sendPacket(node string, parts ...[]byte) []byte {
	packet := slices.Concat(parts...)
	if buffer := bytes.Clone(packet); c.endpoints["leader"].SendPacket(node, buffer) {
		clear(buffer)
	} else {
		c.enqueue(testLink{"leader", node}, packet, c.endpoints[node].HandlePlainPacket)
	}
	return packet
}

func runTest(t *testing.T, test func(*testing.T, *testCompany)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) { test(t, newTestCompany(0)) })
}

func TestLeaderSendsReferencesInsteadOfPayloads(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCompany) {
		first, second := c.multicastPayload(9000), c.multicastPayload(20_000)
		c.deliverAll("origin", "other")
		require.Len(t, c.requests, 2)
		for _, node := range []string{"origin", "other"} {
			packet := c.sendPacket(node, []byte("append"), first, []byte(testMarker), second[:15_001], []byte("end"))
			c.deliverAll("leader", node)
			require.Equal(t, [][]byte{packet}, c.packets[node])
			require.Less(t, c.sentBytes[testLink{"leader", node}], 100)
			require.Empty(t, c.queues[testLink{node, "leader"}])
		}
	})
}

func TestMissingPayloadIsFetchedAndLaterPacketsWait(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCompany) {
		expected := [][]byte{c.sendPacket("other", c.multicastPayload(9000)), c.sendPacket("other", []byte("plain"))}
		c.deliverAll("leader", "other")
		require.Empty(t, c.packets["other"])
		c.deliverAll("other", "leader")
		expected = append(expected, c.sendPacket("other", c.multicastPayload(9000)))
		c.deliverAll("leader", "other")
		require.Equal(t, expected, c.packets["other"], "the packet after a fetch needs no second one")

		time.Sleep(2 * suspensionTime)
		require.True(t, c.endpoints["leader"].SendPacket("other", c.multicastPayload(9000)))
	})
}

func TestLostFetchLosesOnlyItsPacket(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCompany) {
		c.sendPacket("other", c.multicastPayload(9000))
		c.deliverAll("leader", "other")
		time.Sleep(fetchTimeout)
		heartbeat := c.sendPacket("other", []byte("heartbeat"))
		c.deliverAll("leader", "other")
		require.Equal(t, [][]byte{heartbeat}, c.packets["other"])

		c.sendPacket("other", c.multicastPayload(9000))
		c.sendPacket("other", make([]byte, maxQueuedBytes))
		c.deliverAll("leader", "other")
		require.Len(t, c.packets["other"], 2)
		require.Empty(t, c.endpoints["other"].queues)
	})
}

func TestOldAndEvictedPayloadsAreNotReferenced(t *testing.T) {
	runTest(t, func(t *testing.T, c *testCompany) {
		evicted := c.multicastPayload(maxCachedBytes / 2)
		cached := c.multicastPayload(maxCachedBytes / 2)
		require.False(t, c.endpoints["leader"].SendPacket("other", evicted))
		require.True(t, c.endpoints["leader"].SendPacket("other", cached))
		time.Sleep(maxReferenceAge)
		require.False(t, c.endpoints["leader"].SendPacket("other", cached))
	})
}

func TestPacketsArriveUnchangedAndInOrderUnderRandomSchedules(t *testing.T) {
	links := []testLink{{"origin", "other"}, {"leader", "other"}, {"other", "leader"}}
	for seed := range byte(50) {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCompany(seed)
			random := rand.New(c.random)
			var sent [][]byte
			for number := range byte(200) {
				repeated := c.multicastPayload(1 + random.IntN(4*minReferenceBytes))
				repeated[random.IntN(len(repeated))]++
				sent = append(sent, c.sendPacket("other", []byte{number}, repeated, repeated))
				if link := links[random.IntN(len(links))]; random.IntN(4) == 0 {
					delete(c.queues, link)
				} else {
					c.deliverAll(link.from, link.to)
				}
				time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
			}
			require.Greater(t, len(c.packets["other"]), len(sent)/4, "seed %d", seed)
			previousNumber := -1
			for _, packet := range c.packets["other"] {
				require.Equal(t, sent[packet[0]], packet, "seed %d", seed)
				require.Greater(t, int(packet[0]), previousNumber, "seed %d", seed)
				previousNumber = int(packet[0])
			}
		})
	}
}

func TestTruncatedMessageDeliversNoPartOfAPacket(t *testing.T) {
	c := newTestCompany(0)
	var message []byte
	repeated := c.multicastPayload(9000)
	c.endpoints["leader"].options.Send = func(_ string, sent []byte) { message = sent }
	c.sendPacket("origin", []byte("append"), repeated, []byte("end"))
	for length := range message {
		c.endpoints["origin"].HandleMessage("leader", message[:length])
	}
	require.Empty(t, c.packets["origin"])
}
