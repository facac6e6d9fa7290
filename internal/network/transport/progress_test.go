package transport

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressIsReportedOnlyWhileBytesOfASlowFrameArrive(t *testing.T) {
	const chunkCount = 10
	for chunkDelay, expectedCount := range map[time.Duration]int{
		0: 0, progressInterval / 2: chunkCount / 2, time.Minute: chunkCount,
	} {
		synctest.Test(t, func(t *testing.T) {
			source, sink := io.Pipe()
			go func() {
				_, _ = sink.Write(appendFrameHeader(nil, 1, chunkCount*tlsRecordBytes))
				for range chunkCount {
					time.Sleep(chunkDelay)
					_, _ = sink.Write(make([]byte, tlsRecordBytes))
				}
			}()
			reportCount := 0
			reader := &frameReader{source: source, maxBytes: MaxMessageBytes, handleProgress: func() { reportCount++ }}
			_, payload, err := reader.readFrame()
			require.NoError(t, err)
			require.Len(t, payload, chunkCount*tlsRecordBytes)
			require.Equal(t, expectedCount, reportCount, "chunk delay %s", chunkDelay)
		})
	}
}
