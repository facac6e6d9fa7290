package client_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

const testTimeout = 30 * time.Second

// fakeNode answers pings and hands every other frame to the test, which decides the replies.
type fakeNode struct {
	nerovav1.UnimplementedLedgerServer
	name, leader string
	server       *grpc.Server
	certificates []tls.Certificate
	frames       chan *receivedFrame

	connectionCount, pingCount atomic.Int32
	isSilent                   atomic.Bool
	// report, if set, replaces the reply to a ping.
	report atomic.Pointer[nerovav1.MultiplexResponse]
	// revokedToken, if set, is refused by GetStatus.
	revokedToken atomic.Pointer[string]
	importErrors chan error
	importCount  atomic.Int32
	// decisionIDs has those of the calls of Import, which must not overlap.
	decisionIDs atomic.Pointer[[]string]
	// watchStatus, if set, is the error of Watch.
	watchStatus atomic.Pointer[status.Status]
	watchCount  atomic.Int32
}

type receivedFrame struct {
	*nerovav1.MultiplexRequest
	node      *fakeNode
	responses chan<- *nerovav1.MultiplexResponse
	// token is that of the frame's stream.
	token string
}

func (n *fakeNode) Multiplex(stream nerovav1.Ledger_MultiplexServer) error {
	responses := make(chan *nerovav1.MultiplexResponse, 100)
	go func() {
		for request, err := stream.Recv(); err == nil; request, err = stream.Recv() {
			if n.isSilent.Load() {
				continue
			}
			if len(request.Calls) == 0 {
				n.pingCount.Add(1)
				responses <- cmp.Or(n.report.Load(), &nerovav1.MultiplexResponse{Node: n.name, Leader: n.leader})
			} else {
				n.frames <- &receivedFrame{request, n, responses, getToken(stream.Context())}
			}
		}
	}()
	for {
		select {
		case response := <-responses:
			if err := stream.Send(response); err != nil {
				return err
			}
		case <-stream.Context().Done():
			return nil
		}
	}
}

func getToken(ctx context.Context) string {
	return strings.TrimPrefix(strings.Join(metadata.ValueFromIncomingContext(ctx, "authorization"), ""), "Bearer ")
}

// Import returns the next of importErrors. For nil, it reports that the node became unavailable after it had written.
func (n *fakeNode) Import(ctx context.Context, _ *nerovav1.ImportRequest) (*nerovav1.ImportResponse, error) {
	n.importCount.Add(1)
	n.decisionIDs.Store(new(slices.Concat(*cmp.Or(n.decisionIDs.Load(), new([]string)),
		metadata.ValueFromIncomingContext(ctx, nerovav1.DecisionIDHeader))))
	if err := <-n.importErrors; err != nil {
		return nil, err
	}
	return &nerovav1.ImportResponse{StopReason: "stopping"}, grpc.SetHeader(ctx, metadata.Pairs(nerovav1.RetryHeader, "1"))
}

// Watch sends one entry with the node's name and request.After.
func (n *fakeNode) Watch(request *nerovav1.WatchRequest, stream nerovav1.Ledger_WatchServer) error {
	n.watchCount.Add(1)
	if err := n.watchStatus.Load().Err(); err != nil {
		return err
	}
	return stream.Send(&nerovav1.EntryPage{Entries: []*nerovav1.Entry{{Origin: n.name, Cursor: &request.After}}})
}

// ListRecords returns a record with the node's name.
func (n *fakeNode) ListRecords(
	ctx context.Context, _ *nerovav1.ListRecordsRequest,
) (*nerovav1.ListRecordsResponse, error) {
	page := &nerovav1.ListRecordsResponse{Records: []*nerovav1.Record{{Key: n.name}}}
	return page, grpc.SetHeader(ctx, metadata.Pairs(nerovav1.PositionHeader, "carrier1:1"))
}

// GetStatus returns the call's authorization header in the response's header.
func (n *fakeNode) GetStatus(ctx context.Context, _ *nerovav1.GetStatusRequest) (*nerovav1.NodeStatus, error) {
	if revoked := n.revokedToken.Load(); revoked != nil && *revoked == getToken(ctx) {
		return nil, status.Error(codes.Unauthenticated, "revoked")
	}
	return &nerovav1.NodeStatus{}, grpc.SetHeader(
		ctx,
		metadata.MD{"authorization": metadata.ValueFromIncomingContext(ctx, "authorization")},
	)
}

type countingListener struct {
	net.Listener
	acceptedCount *atomic.Int32
}

func (l countingListener) Accept() (net.Conn, error) {
	defer l.acceptedCount.Add(1)
	return l.Listener.Accept()
}

// startFakeNodes starts node0, node1, ..., each of which names the given leader.
func startFakeNodes(t *testing.T, leaders ...string) ([]*fakeNode, *client.Profile) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	profile := &client.Profile{CAFile: filepath.Join(t.TempDir(), "ca.pem"), Token: "test"}
	require.NoError(
		t,
		os.WriteFile(
			profile.CAFile,
			pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}),
			0o600,
		),
	)
	var nodes []*fakeNode
	for index, leader := range leaders {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		node := &fakeNode{name: fmt.Sprint("node", index), leader: leader, frames: make(chan *receivedFrame, 100)}
		node.importErrors = make(chan error, 100)
		node.certificates = certificateSource.TLS.Certificates
		node.startServer(t, listener)
		nodes, profile.Nodes = append(
			nodes,
			node,
		), append(
			profile.Nodes,
			client.Node{Name: node.name, GRPCAddress: listener.Addr().String()},
		)
	}
	return nodes, profile
}

func (n *fakeNode) startServer(t *testing.T, listener net.Listener) {
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: n.certificates})))
	nerovav1.RegisterLedgerServer(server, n)
	n.server = server
	t.Cleanup(server.Stop)
	go func() { _ = server.Serve(countingListener{listener, &n.connectionCount}) }()
}

// newClient returns a client that never takes a slow test machine for a silent node.
func newClient(t *testing.T, profile *client.Profile, options client.Options) *client.Client {
	options.SilenceTimeout = testTimeout
	ledgerClient, err := client.New(profile, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, ledgerClient.Close()) })
	return ledgerClient
}

func receive[Value any](t *testing.T, channel <-chan Value) Value {
	t.Helper()
	select {
	case value := <-channel:
		return value
	case <-time.After(testTimeout):
		require.FailNow(t, "timed out")
		panic("unreachable")
	}
}

func (f *receivedFrame) getSubmit() *nerovav1.SubmitRequest { return f.Calls[0].GetSubmit() }

// reply answers the frame's first call.
func (f *receivedFrame) reply(position string, reply *nerovav1.Reply) {
	reply.Id = f.Calls[0].Id
	f.responses <- &nerovav1.MultiplexResponse{
		Node: f.node.name, Leader: f.node.leader, Position: position, Replies: []*nerovav1.Reply{reply},
		LeaderHasCapacity: f.node.report.Load().GetLeaderHasCapacity(),
	}
}

// commit answers the first call, a submit, with each put's key as its result's reason.
func (f *receivedFrame) commit(position string) {
	response := &nerovav1.SubmitResponse{RequestId: f.getSubmit().RequestId, Status: nerovav1.Status_COMMITTED}
	for _, transaction := range f.getSubmit().Transactions {
		response.Results = append(
			response.Results,
			&nerovav1.Result{Status: nerovav1.Status_COMMITTED, Reason: transaction.GetPut().GetKey()},
		)
	}
	f.reply(position, &nerovav1.Reply{Response: &nerovav1.Reply_Submit{Submit: response}})
}

func (f *receivedFrame) reportPending() {
	f.reply(
		"",
		&nerovav1.Reply{
			Response: &nerovav1.Reply_Submit{Submit: &nerovav1.SubmitResponse{Status: nerovav1.Status_PENDING}},
		},
	)
}

func (f *receivedFrame) refuse(code codes.Code, invalid ...*nerovav1.InvalidTransaction) {
	f.reply(
		"",
		&nerovav1.Reply{
			Response: &nerovav1.Reply_Error{
				Error: &nerovav1.Error{Code: uint32(code), Message: "refused", InvalidTransactions: invalid},
			},
		},
	)
}
