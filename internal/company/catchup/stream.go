package catchup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/platform/background"
)

// transferShare of the background budget, about 60 MiB/s, is the least that a catch-up or a repair gets.
const transferShare = 0.125

// transferLimiter holds transfers to a configured rate, and to the background budget.
type transferLimiter struct {
	rate   *rate.Limiter
	budget *background.Budget
}

func newLimiter(bytesPerSecond int64, budget *background.Budget) transferLimiter {
	if bytesPerSecond <= 0 {
		bytesPerSecond = DefaultBytesPerSecond
	}
	return transferLimiter{rate.NewLimiter(rate.Limit(bytesPerSecond), 4*chunkBytes), budget}
}

func (l transferLimiter) waitForBytes(ctx context.Context, byteCount int) error {
	if err := l.rate.WaitN(ctx, byteCount); err != nil {
		return err
	}
	return l.budget.SpendBytes(ctx, byteCount, transferShare)
}

// stream is a connection that is paced, times out when idle and closes with its
// context.
type stream struct {
	ctx         context.Context
	connection  net.Conn
	limiter     transferLimiter
	readTimeout time.Duration
	stopWatch   func() bool
}

func newStream(ctx context.Context, connection net.Conn, limiter transferLimiter) *stream {
	return &stream{
		ctx: ctx, connection: connection, limiter: limiter, readTimeout: idleTimeout,
		stopWatch: context.AfterFunc(ctx, func() { _ = connection.Close() }),
	}
}

func (s *stream) close() {
	s.stopWatch()
	_ = s.connection.Close() // Every transfer has its own length and checks.
}

func (s *stream) Read(buffer []byte) (int, error) {
	if err := s.connection.SetReadDeadline(time.Now().Add(s.readTimeout)); err != nil {
		return 0, err
	}
	return s.connection.Read(buffer)
}

func (s *stream) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		chunk := data[written:min(len(data), written+chunkBytes)]
		if err := s.limiter.waitForBytes(s.ctx, len(chunk)); err != nil {
			return written, err
		}
		count := 0
		if err = s.connection.SetWriteDeadline(time.Now().Add(idleTimeout)); err == nil {
			count, err = s.connection.Write(chunk)
		}
		written += count
	}
	return written, err
}

func (s *stream) writeMessage(body []byte) error {
	if _, err := s.Write(binary.LittleEndian.AppendUint32(nil, uint32(len(body)))); err != nil {
		return err
	}
	_, err := s.Write(body)
	return err
}

// readLength reads the start of a message.
func (s *stream) readLength(timeout time.Duration) (int64, error) {
	defer func(previous time.Duration) { s.readTimeout = previous }(s.readTimeout)
	s.readTimeout = timeout
	var prefix [4]byte
	_, err := io.ReadFull(&bodyReader{stream: s, remaining: int64(len(prefix))}, prefix[:])
	return int64(binary.LittleEndian.Uint32(prefix[:])), err
}

func (s *stream) readMessage(maxBytes int64, timeout time.Duration) ([]byte, error) {
	length, err := s.readLength(timeout)
	if err != nil {
		return nil, err
	}
	if length > maxBytes {
		return nil, fmt.Errorf("message has %d bytes, limit %d", length, maxBytes)
	}
	return io.ReadAll(&bodyReader{stream: s, remaining: length})
}

// errTruncated differs from io.ErrUnexpectedEOF, which a verifier takes for a
// damaged file.
var errTruncated = errors.New("the peer closed the stream during a transfer")

// bodyReader reads exactly remaining bytes of a stream.
type bodyReader struct {
	stream    *stream
	remaining int64
}

func (r *bodyReader) Read(buffer []byte) (int, error) {
	if r.remaining == 0 {
		return 0, io.EOF
	}
	count, err := r.stream.Read(buffer[:min(int64(len(buffer)), r.remaining, chunkBytes)])
	if r.remaining -= int64(count); r.remaining == 0 {
		err = nil
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		err = errTruncated
	}
	return count, err
}

// fileWriter sends each write as a message. The caller ends the file with an empty one.
type fileWriter struct{ stream *stream }

func (w fileWriter) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := w.stream.writeMessage(data); err != nil {
		return 0, errTruncated // The cause could be taken for a failed read.
	}
	return len(data), nil
}

// fileReader reads what a fileWriter sends, at the stream's rate.
type fileReader struct {
	chunk   bodyReader
	onRead  func(byteCount int)
	isAtEnd bool
}

func (r *fileReader) Read(buffer []byte) (count int, err error) {
	source := r.chunk.stream
	if r.chunk.remaining == 0 && !r.isAtEnd {
		length, err := source.readLength(source.readTimeout)
		if err != nil {
			return 0, err
		}
		r.chunk.remaining, r.isAtEnd = length, length == 0
	}
	count, err = r.chunk.Read(buffer)
	if err != nil {
		return count, err
	}
	r.onRead(count)
	return count, source.limiter.waitForBytes(source.ctx, count)
}
