package peercall_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/peercall/peercalltest"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

var textService = peercall.Service[string, string]{Name: "text", Timeout: time.Second}

func newEndpoints() (caller, callee peercall.Network) {
	network := new(peercalltest.Network)
	return network.NewEndpoint("node1"), network.NewEndpoint("node2")
}

func TestCallReturnsTheResponseOrTheHandlersError(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		caller, callee := newEndpoints()
		textService.Handle(callee, func(_ context.Context, peer, request string) (string, error) {
			if text, isFailure := strings.CutPrefix(request, "fail:"); isFailure {
				return "ignored", errors.New(strings.Repeat(text, 3))
			}
			return peer + request + request, nil
		})
		response, err := textService.Call(t.Context(), caller, "node2", "\n")
		require.NoError(t, err)
		require.Equal(t, "node1\n\n", response)

		for request, expected := range map[string]string{
			"fail:a": "aaa", "fail:": "", "fail:" + strings.Repeat("<", 1000): strings.Repeat("<", 1000),
			strings.Repeat("a", 5000): "the message has 10016 bytes, expected fewer than 8192",
		} {
			response, err = textService.Call(t.Context(), caller, "node2", request)
			require.ErrorIs(t, err, peercall.RemoteError(expected))
			require.ErrorContains(t, err, "call text at node2")
			require.Empty(t, response)
		}
	})
}

func TestTimeoutAndCancellationEndBothSides(t *testing.T) {
	for callerTimeout, expectedDuration := range map[time.Duration]time.Duration{
		time.Hour: textService.Timeout, time.Millisecond: time.Millisecond,
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			caller, callee := newEndpoints()
			startTime, handlerDurations := time.Now(), make(chan time.Duration, 1)
			textService.Handle(callee, func(ctx context.Context, _, _ string) (string, error) {
				<-ctx.Done()
				handlerDurations <- time.Since(startTime)
				return "incomplete", nil
			})
			ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
			defer cancel()
			_, err := textService.Call(ctx, caller, "node2", "")
			require.Error(t, err)
			require.Equal(t, expectedDuration, time.Since(startTime))
			require.Equal(t, expectedDuration, <-handlerDurations)
		})
	}
}

func TestTimeoutCoversTheDial(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		_, err := textService.Call(t.Context(), peercall.DialFunc(func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}), "node2", "")
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.ErrorContains(t, err, "no reply within 1s")
	})
}

func TestProgressRestartsTheTimeout(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		caller, callee := newEndpoints()
		textService.HandleWithProgress(callee, func(_ context.Context, _, request string, send func(string)) (string, error) {
			for _, step := range request {
				time.Sleep(textService.Timeout * 3 / 4)
				send(string(step))
			}
			return "done", nil
		})
		var steps string
		response, err := textService.CallWithProgress(t.Context(), caller, "node2", "abcd",
			func(step string) { steps += step })
		require.NoError(t, err)
		require.Equal(t, []string{"abcd", "done"}, []string{steps, response})
	})
}

func TestInvalidRequestNeverReachesTheHandler(t *testing.T) {
	for request, expected := range map[string]string{
		`{"body":1}` + "\n": "cannot unmarshal", "\n": "unexpected end", strings.Repeat(" ", 8192): "at most 8192 bytes",
	} {
		virtualtime.RunTest(t, func(t *testing.T) {
			caller, callee := newEndpoints()
			textService.Handle(callee, func(context.Context, string, string) (string, error) { return "handled", nil })
			stream, err := caller.DialStream(t.Context(), "node2", textService.Name)
			require.NoError(t, err)
			_, err = io.WriteString(stream, request)
			require.NoError(t, err)
			reply, err := io.ReadAll(stream)
			require.NoError(t, err)
			require.Contains(t, string(reply), expected)
		})
	}
}

func TestIncompleteReplyIsNoResponse(t *testing.T) {
	for _, reply := range []string{"", `{"body":"a"`, `{"body":"a","progress":true}` + "\n"} {
		virtualtime.RunTest(t, func(t *testing.T) {
			caller, callee := newEndpoints()
			callee.HandleStream(textService.Name, func(_ string, stream net.Conn) {
				bufio.NewScanner(stream).Scan()
				_, _ = io.WriteString(stream, reply)
			})
			response, err := textService.Call(t.Context(), caller, "node2", "")
			require.Error(t, err)
			require.Empty(t, response)
			synctest.Wait()
		})
	}
}
