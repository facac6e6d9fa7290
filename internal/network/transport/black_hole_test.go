package transport

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/test/knownbug"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// A leader hands over only once its links have ended.
func TestLinkEndsSoonIfOnlyItsSmallPacketsArrive(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		network, meter := newMemoryNetwork(1, memoryPath{delay: time.Millisecond}), &delayMeter{}
		carrier, _ := startLinkPair(t, meter.handleMessage, useNetwork(network))
		time.Sleep(time.Second)
		network.setPath(memoryPath{delay: time.Millisecond, maxWriteBytes: 1420})
		require.Empty(t, meter.sendMessages(t, carrier, time.Second, [...]int{0, 2000, 0})[link.Payload])
		time.Sleep(2 * idleTimeout)
		disconnectCount := carrier.disconnectCount.Load()
		knownbug.ExpectFailure(t, func(t require.TestingT) { require.Positive(t, disconnectCount) })
		time.Sleep(maxIdleTimeoutCount * idleTimeout)
		require.Positive(t, carrier.disconnectCount.Load())
	})
}
