package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func newTestSession() *Session { return NewSession(0, time.Second, func() uint64 { return 7 }) }

func encodePacket(class Class, p packet) []byte { return append(p.appendHeader(nil, class), p.data...) }

func TestChunksBehindAGapCannotExceedTheReceiveBuffer(t *testing.T) {
	for _, length := range []int{0, maxChunkBytes} {
		session := newTestSession()
		var err error
		for index := range receiveBufferBytes/(length+itemOverheadBytes) + 1 {
			require.NoError(t, err)
			chunk := packet{flags: flagChunk, sequence: uint64(index + 1), data: make([]byte, length)}
			err = session.Receive(0, Payload, encodePacket(Payload, chunk))
		}
		require.ErrorContains(t, err, "exceed the receive buffer")
	}
}

func TestMessageWithoutAnEndCannotExceedItsLimit(t *testing.T) {
	session := newTestSession()
	var err error
	for index := range Payload.GetMaxMessageBytes()/maxChunkBytes + 1 {
		require.NoError(t, err)
		chunk := packet{flags: flagChunk, sequence: uint64(index), data: make([]byte, maxChunkBytes)}
		require.NoError(t, session.Receive(0, Payload, encodePacket(Payload, chunk)))
		_, _, err = session.TakeMessage(0, Payload)
	}
	require.ErrorContains(t, err, "message exceeds the limit")
}

func TestAcknowledgementOfUnsentDataIsAnError(t *testing.T) {
	for _, counts := range []acknowledgement{{consumedCount: 1}, {arrivedBytes: 1}} {
		report := packet{report: [ClassCount]acknowledgement{Bulk: counts}}
		require.ErrorContains(t, newTestSession().Receive(0, Control, encodePacket(Control, report)), "acknowledged")
	}
}

func TestOnlyTheEchoOfTheNonceMeasuresTheRoundTrip(t *testing.T) {
	session := newTestSession()
	_, isTaken := session.TakePacket(0, Control, 0, MaxPacketBytes)
	require.True(t, isTaken)
	require.NoError(t, session.Receive(time.Millisecond, Control, encodePacket(Control, packet{flags: flagEcho, echo: 6})))
	require.Equal(t, time.Second, session.GetStatus(0).MinRoundTrip)
	require.NoError(t, session.Receive(time.Second/2, Control, encodePacket(Control, packet{flags: flagEcho, echo: 7})))
	require.Equal(t, time.Second/2, session.GetStatus(0).MinRoundTrip)
}

func TestCopyGoesOnAnotherConnectionAndOnlyOnce(t *testing.T) {
	session := newTestSession()
	require.NoError(t, session.Enqueue(0, Payload, []byte("batch")))
	var connections []int
	for _, connection := range []int{0, 0, 1, 2} {
		if _, isTaken := session.TakePacket(0, Payload, connection, MaxPacketBytes); isTaken {
			connections = append(connections, connection)
		}
	}
	require.Equal(t, []int{0, 1}, connections)
	require.False(t, session.HasPacket(time.Hour, Payload))
}

func TestOnlyOverdueChunksAreCopiedWhileThePathLosesNothing(t *testing.T) {
	session := newTestSession()
	sendChunk := func(now time.Duration) (isCopied bool) {
		require.NoError(t, session.Enqueue(now, Payload, []byte("batch")))
		_, isTaken := session.TakePacket(now, Payload, 0, MaxPacketBytes)
		require.True(t, isTaken)
		_, isCopied = session.TakePacket(now, Payload, 1, MaxPacketBytes)
		return isCopied
	}
	session.AddSegments(0, SegmentCounts{SentCount: losslessSegmentCount - 1})
	require.True(t, sendChunk(0))
	session.AddSegments(0, SegmentCounts{SentCount: 1})
	require.False(t, sendChunk(0))
	overdueAt := session.getOverdueDelay() + time.Millisecond
	_, isCopied := session.TakePacket(overdueAt, Payload, 1, MaxPacketBytes)
	require.True(t, isCopied)
	session.AddSegments(overdueAt, SegmentCounts{SentCount: 1, RetransmittedCount: 1})
	require.True(t, sendChunk(overdueAt))
}

func FuzzReceivePackets(f *testing.F) {
	f.Add(byte(Control), encodePacket(Control, packet{flags: 0xff, data: []byte("vote")}), []byte{0})
	f.Add(byte(Bulk), encodePacket(Bulk, packet{flags: flagChunk, sequence: 1}), encodePacket(Bulk, packet{flags: 3}))
	f.Fuzz(func(t *testing.T, class byte, first, second []byte) {
		session := newTestSession()
		require.NoError(t, session.Enqueue(0, Payload, make([]byte, initialWindowBytes)))
		for index, data := range [][]byte{first, second, second} {
			now := time.Duration(index) * time.Second
			for range 4 {
				session.TakePacket(now, Payload, index, MaxPacketBytes)
			}
			if session.Receive(now, Class(class), data) != nil {
				return
			}
			message, _, err := session.TakeMessage(now, Class(class))
			require.NoError(t, err)
			require.Less(t, len(message), len(first)+len(second))
			require.GreaterOrEqual(t, session.getNetworkBytes(), 0)
			require.GreaterOrEqual(t, session.window.limitBytes, minWindowBytes)
			require.LessOrEqual(t, session.window.limitBytes, receiveBufferBytes)
		}
	})
}
