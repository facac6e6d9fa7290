package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"google.golang.org/grpc"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

const handshakeTimeout = 10 * time.Second

// connection is a Multiplex stream to one node, and the gRPC connection that carries it.
type connection struct {
	nodeIndex  int
	address    string
	transport  *grpc.ClientConn
	sockets    socketState
	stream     nerovav1.Ledger_MultiplexClient
	firstReply *nerovav1.MultiplexResponse // The node's reply to the first ping.
	lifetime   context.Context
	cancel     context.CancelFunc
	wakeup     chan struct{} // Wakes the sender goroutine.

	// The Client's mutex guards the remaining fields.
	inFlightCount   int
	lastSendTime    time.Time
	commitLatency   time.Duration // Moving average over private requests.
	hasNewCommit    bool          // A private request has been answered since lastSendTime.
	silentTickCount int           // Monitor ticks since the last received frame, or minProgressBytes of any response.
	countedBytes    int64         // The value of sockets.receivedBytes at that time.
	lastFrameTime   time.Time
	needsPing       bool
	placement       placement
	slowNodes       []string // From the last frame.
	replyCount      int
	repeatedCalls   []*call // Repetitions of late calls that wait for the next frame.
}

// openConnection connects to a node and waits for its reply to a ping. Cancelling ctx aborts only
// the handshake.
func (c *Client) openConnection(ctx context.Context, profile *Profile, nodeIndex int) (*connection, error) {
	node := profile.Nodes[nodeIndex]
	opened := &connection{nodeIndex: nodeIndex, address: node.GRPCAddress, wakeup: make(chan struct{}, 1)}
	c.credentialSource.token.Refresh()
	transport, err := dialNode(profile.Company, node, c.credentialSource, &opened.sockets)
	if err != nil {
		return nil, fmt.Errorf("node %s: %w", node.GRPCAddress, err)
	}
	opened.transport = transport
	opened.lifetime, opened.cancel = context.WithCancel(c.lifetime)

	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	stopAbort := context.AfterFunc(ctx, opened.cancel)
	opened.stream, err = nerovav1.NewLedgerClient(transport).Multiplex(opened.lifetime)
	if err == nil {
		// If Send fails, Recv returns the cause.
		_ = opened.stream.Send(&nerovav1.MultiplexRequest{})
		opened.firstReply, err = opened.stream.Recv()
	}
	if !stopAbort() {
		opened.close()
		return nil, fmt.Errorf("node %s: no response within %s", node.GRPCAddress, handshakeTimeout)
	}
	if err != nil {
		opened.close()
		failure := connectError{StatusError: convertError(err)}
		if cause := opened.sockets.handshakeError.Load(); cause != nil {
			failure.handshakeError = *cause
		}
		return nil, fmt.Errorf("node %s: %w", node.GRPCAddress, failure)
	}
	getTopology(profile.Nodes).leaderName.Store(new(strings.Clone(opened.firstReply.Leader)))
	return opened, nil
}

// connectError is a gRPC error with the error of the TLS handshake, if that caused it.
type connectError struct {
	*StatusError
	handshakeError error
}

func (e connectError) Unwrap() error { return errors.Join(e.StatusError, e.handshakeError) }

// close aborts the connection's calls. It does not block.
func (n *connection) close() {
	n.cancel()
	go func() { _ = n.transport.Close() }()
}

func (n *connection) wakeSender() {
	select {
	case n.wakeup <- struct{}{}:
	default:
	}
}

// runSender sends frames until the connection ends.
func (c *Client) runSender(current *connection) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		frame, delay := c.takeFrame(current)
		if frame != nil {
			if err := current.stream.SendMsg(frame.encode()); err != nil {
				// The receiver gets the cause and replaces the connection.
				return
			}
			continue
		}
		if delay > 0 {
			timer.Reset(delay)
		} else {
			timer.Stop()
		}
		select {
		case <-current.wakeup:
		case <-timer.C:
		case <-current.lifetime.Done():
			return
		}
	}
}

// runReceiver completes calls until the connection ends.
func (c *Client) runReceiver(current *connection) {
	var completions []completion
	for {
		frame, err := current.stream.Recv()
		if err != nil {
			c.handleConnectionError(current, fmt.Errorf("node %s: %w", current.address, convertError(err)))
			return
		}
		completions = c.receiveFrame(current, frame, completions[:0])
		for _, completed := range completions {
			completed.call.complete(completed.reply, completed.err)
		}
		clear(completions)
	}
}
