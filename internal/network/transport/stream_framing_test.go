package transport

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/virtualtime"
)

// idleLimitedConn fails a Read after 20 s of silence, as the idle timeout of a proxy does.
type idleLimitedConn struct{ net.Conn }

func (c idleLimitedConn) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(20*time.Second, func() { _ = c.Close() }).Stop()
	return c.Conn.Read(buffer)
}

func newFramedPair(t *testing.T) (dialer, acceptor *framedConn) {
	dialerSide, acceptorSide := net.Pipe()
	dialer, acceptor = newFramedConn(idleLimitedConn{dialerSide}, true), newFramedConn(acceptorSide, false)
	ctx, cancel := context.WithCancel(t.Context())
	go acceptor.sendKeepalives(ctx, func() bool { return true })
	t.Cleanup(func() {
		cancel()
		assert.NoError(t, acceptor.Close())
	})
	return dialer, acceptor
}

func TestSilentStreamOutlastsTheIdleTimeoutOfAProxy(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		dialer, acceptor := newFramedPair(t)
		expected := make([]byte, 100_000)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		go func() {
			remaining := bytes.NewBuffer(expected)
			for _, size := range []int{1, 0, maxTLSRecordBytes - streamHeaderBytes, maxTLSRecordBytes, len(expected)} {
				time.Sleep(2 * time.Minute) // The deadline of the previous Write passes meanwhile.
				assert.NoError(t, acceptor.SetDeadline(time.Now().Add(time.Second)))
				_, err := acceptor.Write(remaining.Next(size))
				assert.NoError(t, err)
			}
			assert.NoError(t, acceptor.Close())
		}()
		received, err := io.ReadAll(dialer)
		require.NoError(t, err)
		require.Equal(t, expected, received)
	})
}

func TestKeepalivesExtendNoDeadlineOfAStream(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		dialer, acceptor := newFramedPair(t)
		require.NoError(t, dialer.SetDeadline(time.Now().Add(time.Minute+time.Second)))
		_, err := dialer.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)

		require.NoError(t, acceptor.SetDeadline(time.Now().Add(time.Second)))
		_, err = acceptor.Write([]byte{1})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	})
}

func TestWriteBehindABlockedKeepaliveEndsAtItsDeadline(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		_, acceptor := newFramedPair(t)
		time.Sleep(streamKeepaliveInterval + time.Second)
		deadline := time.Now().Add(time.Second)
		require.NoError(t, acceptor.SetDeadline(deadline))
		_, err := acceptor.Write([]byte{1})
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Zero(t, time.Since(deadline))
	})
}

func TestAcceptorRefusesKeepalivesAndNoticesATruncatedFrame(t *testing.T) {
	for data, expected := range map[string]error{
		"\x00\x00\x00\x00": errUnexpectedKeepalive, "\x00\x00": io.ErrUnexpectedEOF, "\x00\x00\x00\x02a": io.ErrUnexpectedEOF,
	} {
		dialerSide, acceptorSide := net.Pipe()
		go func() {
			_, _ = dialerSide.Write([]byte(data))
			_ = dialerSide.Close()
		}()
		_, err := io.ReadAll(newFramedConn(acceptorSide, false))
		require.ErrorIs(t, err, expected)
	}
}
