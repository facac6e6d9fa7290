package transport

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestProgressIsReportedOnlyWhileBytesOfASlowFrameArrive(t *testing.T) {
	const chunkCount = 10
	for chunkDelay, expectedCount := range map[time.Duration]int{
		0: 0, progressInterval / 2: chunkCount / 2, idleTimeout / 2: chunkCount,
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			source, sink := net.Pipe()
			go func() {
				_, _ = sink.Write(appendFrameHeader(nil, 1, chunkCount*tlsRecordBytes))
				for range chunkCount {
					time.Sleep(chunkDelay)
					_, _ = sink.Write(make([]byte, tlsRecordBytes))
				}
			}()
			reportCount := 0
			receiver := newSocket(source, new(atomic.Uint64))
			defer receiver.Close()
			receiver.enableBuffering(new(atomic.Uint64))
			receiver.progress.report = func(byteCount int, duration time.Duration) {
				reportCount++
				require.Equal(t, int(duration/chunkDelay)*tlsRecordBytes, byteCount)
			}
			reader := &frameReader{source: receiver, maxBytes: MaxMessageBytes}
			_, payload, err := reader.readFrame()
			require.NoError(t, err)
			require.Len(t, payload, chunkCount*tlsRecordBytes)
			require.Equal(t, expectedCount, reportCount, "chunk delay %s", chunkDelay)
		})
	}
}
