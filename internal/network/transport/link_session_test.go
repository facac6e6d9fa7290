package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

const (
	oneWayDelay  = 80 * time.Millisecond
	sendInterval = 25 * time.Millisecond
)

// delayMeter sends messages that carry their send time, and records how long they took.
type delayMeter struct {
	mutex  sync.Mutex
	delays [link.ClassCount][]time.Duration
}

func (m *delayMeter) handleMessage(class link.Class, message []byte) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.delays[class] = append(m.delays[class], time.Since(time.Unix(0, int64(binary.BigEndian.Uint64(message)))))
}

// sendMessages sends one message of each non-zero size every sendInterval, and returns the sorted delays of those that
// arrived during that time.
func (m *delayMeter) sendMessages(
	t *testing.T, sender *testNode, duration time.Duration, sizes [link.ClassCount]int,
) (delays [link.ClassCount][]time.Duration) {
	for range duration / sendInterval {
		for class, size := range sizes {
			if size > 0 {
				message := make([]byte, size)
				binary.BigEndian.PutUint64(message, uint64(time.Now().UnixNano()))
				require.True(t, sender.link.Send("port1", link.Class(class), message))
			}
		}
		time.Sleep(sendInterval)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delays, m.delays = m.delays, delays
	for class := range delays {
		slices.Sort(delays[class])
	}
	return delays
}

func getPercentile(delays []time.Duration, percent int) time.Duration {
	return delays[(len(delays)-1)*percent/100]
}

func requireOrderedDelivery(t *testing.T, changes ...func(*Options)) {
	data := make([]byte, 10<<20)
	_, _ = rand.Read(data)
	var messages [][]byte
	for index, length := range slices.Repeat([]int{0, 1, 5600, 5601, 7, link.MaxPacketBytes, 300}, 10) {
		messages = append(messages, data[index:index+length])
	}
	messages = append(messages, data, nil)
	var received [link.ClassCount]chan []byte
	for class := range received {
		received[class] = make(chan []byte, 2*len(messages))
	}
	carrier, _ := startLinkPair(t, func(class link.Class, message []byte) { received[class] <- message }, changes...)
	if len(changes) > 0 {
		waitUntil(t, func() bool { return carrier.link.GetStatus("port1").ConnectionCount > 2*link.ClassCount })
	}
	for _, message := range messages {
		for class := range link.Class(link.ClassCount) {
			require.True(t, carrier.link.Send("port1", class, message))
		}
	}
	for class := range received {
		for index, expected := range messages {
			require.True(t, bytes.Equal(expected, receiveValue(t, received[class])), "class %d, message %d", class, index)
		}
		waitUntil(t, func() bool { return carrier.link.GetStatus("port1").Classes[class].GetUnacknowledgedBytes() == 0 })
		require.Empty(t, received[class])
	}
}

func TestLinkDeliversEachClassOnceAndInOrder(t *testing.T) {
	requireOrderedDelivery(t)
	virtualtime.RunTest(t, func(t *testing.T) {
		path := memoryPath{delay: 20 * time.Millisecond, jitter: 10 * time.Millisecond, lossRate: 0.01}
		requireOrderedDelivery(t, useNetwork(newMemoryNetwork(1, path)))
	})
}

// runOnPath runs test on a virtual clock, with a link that has measured the round trip of path.
func runOnPath(t *testing.T, path memoryPath, test func(*testing.T, *memoryNetwork, *testNode, *delayMeter)) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network, meter := newMemoryNetwork(1, path), &delayMeter{}
		carrier, _ := startLinkPair(t, meter.handleMessage, useNetwork(network))
		time.Sleep(15 * time.Second)
		disconnectCount := carrier.disconnectCount.Load()
		test(t, network, carrier, meter)
		require.Equal(t, disconnectCount, carrier.disconnectCount.Load())
	})
}

func TestShortLinkSendsEachMessageInOneWrite(t *testing.T) {
	path := memoryPath{delay: 100 * time.Microsecond}
	runOnPath(t, path, func(t *testing.T, _ *memoryNetwork, carrier *testNode, meter *delayMeter) {
		_, firstWriteCount := carrier.getCounts()
		delays := meter.sendMessages(t, carrier, 10*time.Second, [...]int{400, 20_000, 0})
		_, writeCount := carrier.getCounts()
		const idleWriteCount = 10 * 10 // probes, their echoes and keepalives
		require.Less(t, writeCount-firstWriteCount, len(delays[link.Control])+len(delays[link.Payload])+idleWriteCount)
		require.Equal(t, path.delay, getPercentile(delays[link.Payload], 99))
		status := carrier.link.GetStatus("port1")
		require.Equal(t, link.ClassCount, status.ConnectionCount)
		require.Zero(t, status.Classes[link.Control].CopiedBytes+status.Classes[link.Payload].CopiedBytes)
	})
}

func TestCopiesHideLossOnALongLink(t *testing.T) {
	path := memoryPath{delay: oneWayDelay, lossRate: 0.005}
	runOnPath(t, path, func(t *testing.T, _ *memoryNetwork, carrier *testNode, meter *delayMeter) {
		delays := meter.sendMessages(t, carrier, 2*time.Minute, [...]int{400, 2500, 2500})
		require.Equal(t, oneWayDelay, getPercentile(delays[link.Control], 99))
		require.Equal(t, oneWayDelay, getPercentile(delays[link.Payload], 99))
		require.Greater(t, getPercentile(delays[link.Bulk], 99), oneWayDelay, "Bulk is not copied")
		status := carrier.link.GetStatus("port1")
		require.Equal(t, 2*oneWayDelay, status.MinRoundTrip)
		require.False(t, status.IsSaturated)
	})
}

func TestControlDoesNotWaitBehindPayloadOnAThinLink(t *testing.T) {
	for _, path := range []memoryPath{
		{delay: oneWayDelay, bytesPerSecond: 300e3},
		{delay: oneWayDelay, bytesPerSecond: 1500e3},
		{delay: time.Millisecond, bytesPerSecond: 300e3},
	} {
		runOnPath(t, path, func(t *testing.T, _ *memoryNetwork, carrier *testNode, meter *delayMeter) {
			size := int(path.bytesPerSecond * sendInterval.Seconds())
			sizes := [...]int{100, size, size}
			meter.sendMessages(t, carrier, 5*time.Second, sizes)
			copiedBytes := carrier.link.GetStatus("port1").Classes[link.Payload].CopiedBytes
			const duration = 40 * time.Second
			delays := meter.sendMessages(t, carrier, duration, sizes)
			getShare := func(class link.Class) float64 { return float64(len(delays[class])) / float64(duration/sendInterval) }
			require.Less(t, getPercentile(delays[link.Control], 99), path.delay+200*time.Millisecond)
			require.Greater(t, getShare(link.Payload), 0.6)
			require.Greater(t, getShare(link.Bulk), 0.08)
			require.Greater(t, getShare(link.Payload)+getShare(link.Bulk), 0.8)
			status := carrier.link.GetStatus("port1")
			require.True(t, status.IsSaturated)
			require.InEpsilon(t, path.bytesPerSecond, status.DeliveryRate, 0.35)
			require.Less(t, status.Classes[link.Payload].CopiedBytes-copiedBytes, status.Classes[link.Payload].SentBytes/50)
		})
	}
}

func TestPayloadIsNotCopiedWhenOnlyOneCopyFits(t *testing.T) {
	path := memoryPath{delay: oneWayDelay, bytesPerSecond: 300e3}
	runOnPath(t, path, func(t *testing.T, _ *memoryNetwork, carrier *testNode, meter *delayMeter) {
		delays := meter.sendMessages(t, carrier, time.Minute, [...]int{100, 5000, 0})
		status := carrier.link.GetStatus("port1").Classes[link.Payload]
		require.Less(t, getPercentile(delays[link.Payload], 75), oneWayDelay+25*time.Millisecond)
		require.Less(t, getPercentile(delays[link.Payload], 100), oneWayDelay+400*time.Millisecond)
		require.Less(t, status.CopiedBytes, status.SentBytes/10)
	})
}

func TestLinkRecoversItsRateAfterThePathChanges(t *testing.T) {
	path := memoryPath{delay: oneWayDelay, bytesPerSecond: 100e3}
	runOnPath(t, path, func(t *testing.T, network *memoryNetwork, carrier *testNode, meter *delayMeter) {
		sizes := [...]int{100, 25_000, 0}
		meter.sendMessages(t, carrier, 5*time.Second, sizes)
		for _, delay := range []time.Duration{oneWayDelay, 2 * oneWayDelay} {
			network.setPath(memoryPath{delay: delay})
			meter.sendMessages(t, carrier, 7*time.Second, sizes)
			require.Equal(t, delay, getPercentile(meter.sendMessages(t, carrier, time.Second, sizes)[link.Payload], 100))
		}
	})
}

func TestDelayOfABusyMachineIsNotTakenForCongestion(t *testing.T) {
	const maxExtraDelay = 100 * time.Millisecond
	path := memoryPath{delay: oneWayDelay}
	runOnPath(t, path, func(t *testing.T, network *memoryNetwork, carrier *testNode, meter *delayMeter) {
		for step := range time.Duration(100) {
			network.setPath(memoryPath{delay: oneWayDelay + step*step%11*maxExtraDelay/10})
			delays := meter.sendMessages(t, carrier, 300*time.Millisecond, [...]int{400, 3000, 0})[link.Payload]
			require.Less(t, slices.Max(append(delays, 0)), time.Second)
		}
	})
}

func TestLoadedShortLinkRecoversAfterItsRouteBecomesLong(t *testing.T) {
	path := memoryPath{delay: 100 * time.Microsecond}
	runOnPath(t, path, func(t *testing.T, network *memoryNetwork, carrier *testNode, meter *delayMeter) {
		sizes := [...]int{1000, 6000, 0}
		meter.sendMessages(t, carrier, 5*time.Second, sizes)
		network.setPath(memoryPath{delay: oneWayDelay})
		meter.sendMessages(t, carrier, 7*time.Second, sizes)
		require.Equal(t, oneWayDelay, getPercentile(meter.sendMessages(t, carrier, time.Second, sizes)[link.Payload], 50))
	})
}

func TestBlockedClassDelaysNoOther(t *testing.T) {
	for _, blockedClass := range []link.Class{link.Payload, link.Bulk} {
		received := make(chan link.Class, link.ClassCount)
		carrier, _ := startLinkPair(t, func(class link.Class, _ []byte) {
			received <- class
			if class == blockedClass {
				<-t.Context().Done()
			}
		})
		message := make([]byte, 4<<20)
		for range 8 {
			require.True(t, carrier.link.Send("port1", blockedClass, message))
		}
		require.Equal(t, blockedClass, receiveValue(t, received))
		for class := range link.Class(link.ClassCount) {
			if class != blockedClass {
				require.True(t, carrier.link.Send("port1", class, message))
				require.Equal(t, class, receiveValue(t, received))
			}
		}
		status := carrier.link.GetStatus("port1").Classes[blockedClass]
		require.GreaterOrEqual(t, status.GetUnacknowledgedBytes(), 7*len(message))

		// A full queue ends the session, so that no session has a gap.
		session := carrier.link.pool.Load().getConnection("port1")
		for sentBytes := 0; carrier.link.Send("port1", blockedClass, message); sentBytes += len(message) {
			require.Less(t, sentBytes, blockedClass.GetMaxBacklogBytes())
		}
		require.Error(t, session.ctx.Err())
	}
}

func TestBandwidthFaultLimitsAllConnectionsTogetherAndEndsAtOnce(t *testing.T) {
	path := memoryPath{delay: time.Millisecond}
	runOnPath(t, path, func(t *testing.T, _ *memoryNetwork, carrier *testNode, meter *delayMeter) {
		carrier.condition.Store(&Condition{BytesPerSecond: 100_000})
		sizes := [...]int{0, 10_000, 10_000}
		delays := meter.sendMessages(t, carrier, 10*time.Second, sizes)
		require.InDelta(t, 95, len(delays[link.Payload])+len(delays[link.Bulk]), 5)
		carrier.condition.Store(&Condition{})
		meter.sendMessages(t, carrier, time.Second, sizes)
		require.Equal(t, path.delay, getPercentile(meter.sendMessages(t, carrier, time.Second, sizes)[link.Bulk], 100))
	})
}

func TestOpeningConnectionsOnAVeryThinLinkEndsNoSession(t *testing.T) {
	for _, bytesPerSecond := range []float64{5e3, 10e3, 20e3, 30e3} {
		path := memoryPath{delay: oneWayDelay, bytesPerSecond: bytesPerSecond}
		runOnPath(t, path, func(t *testing.T, _ *memoryNetwork, carrier *testNode, meter *delayMeter) {
			time.Sleep(time.Minute)
			require.Zero(t, carrier.disconnectCount.Load())
			require.Greater(t, carrier.link.GetStatus("port1").ConnectionCount, longConnectionCounts[link.Payload])
			require.NotEmpty(t, meter.sendMessages(t, carrier, 5*time.Second, [...]int{0, 100, 0})[link.Payload])
		})
	}
}
