package e2e_test

import (
	"crypto/tls"
	"encoding/pem"
	"net"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// lossyProxy forwards Multiplex to a node, and ends the stream in place of the first reply.
type lossyProxy struct {
	nerovav1.UnimplementedLedgerServer
	node nerovav1.LedgerClient

	mutex        sync.Mutex
	attempts     []*nerovav1.SubmitRequest
	hasLostReply bool
}

func (p *lossyProxy) Multiplex(stream nerovav1.Ledger_MultiplexServer) error {
	upstream, err := p.node.Multiplex(stream.Context())
	if err != nil {
		return err
	}
	go func() {
		for frame, err := stream.Recv(); err == nil; frame, err = stream.Recv() {
			p.mutex.Lock()
			for _, call := range frame.Calls {
				p.attempts = append(p.attempts, call.GetSubmit())
			}
			p.mutex.Unlock()
			_ = upstream.Send(frame) // Recv reports a failure.
		}
	}()
	for {
		frame, err := upstream.Recv()
		if err != nil {
			return err
		}
		p.mutex.Lock()
		isLost := len(frame.Replies) > 0 && !p.hasLostReply
		p.hasLostReply = p.hasLostReply || isLost
		p.mutex.Unlock()
		if isLost {
			return status.Error(codes.Unavailable, "the proxy has dropped the response")
		}
		if err := stream.Send(frame); err != nil {
			return err
		}
	}
}

// startLossyProxy returns a proxy of the company's first node, and the file of a profile that names only the proxy.
func startLossyProxy(t *testing.T, company *cluster.Company) (proxy *lossyProxy, profileFile string) {
	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	proxy = &lossyProxy{node: nerovav1.NewLedgerClient(connection)}
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	server := grpc.NewServer(grpc.Creds(credentials.NewTLS(&tls.Config{Certificates: certificateSource.TLS.Certificates})))
	nerovav1.RegisterLedgerServer(server, proxy)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)

	directory := t.TempDir()
	profile := client.Profile{
		CAFile: filepath.Join(directory, "ca.pem"), Token: "unused",
		Nodes: []client.Node{{Name: "proxy", GRPCAddress: listener.Addr().String()}},
	}
	require.NoError(t, os.WriteFile(profile.CAFile,
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw}), 0o600))
	profileFile = filepath.Join(directory, "profile.toml")
	require.NoError(t, profile.Save(profileFile))
	return proxy, profileFile
}

func TestRetryAfterALostResponseHasEveryFieldOfItsRequest(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}, useDefaultConfig)
	company := c.Companies[0]
	senders := []func(profileFile string, request *nerovav1.SubmitRequest){
		func(profileFile string, request *nerovav1.SubmitRequest) {
			profile, err := client.LoadProfile(profileFile)
			require.NoError(t, err)
			response, err := c.connect(profile).SubmitRequest(c.newContext(), request)
			require.NoError(t, err)
			require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
		},
		func(profileFile string, request *nerovav1.SubmitRequest) {
			requestFile := filepath.Join(t.TempDir(), "request.json")
			require.NoError(t, os.WriteFile(requestFile, apijson.Marshal(request), 0o600))
			clustertest.RunCommand(t, c.Cluster, "request", "submit", requestFile, "--profile", profileFile)
		},
	}
	for index, send := range senders {
		// A second run of the registration would be rejected.
		registration := client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(index)})
		request := &nerovav1.SubmitRequest{
			RequestId: client.NewRequestID(), Transactions: []*nerovav1.Transaction{registration},
			TimeoutMs: 20_000, FinalRefusal: true, Atomic: true,
		}
		fields := request.ProtoReflect().Descriptor().Fields()
		for position := range fields.Len() {
			require.True(t, request.ProtoReflect().Has(fields.Get(position)), "set %s", fields.Get(position).Name())
		}
		proxy, profileFile := startLossyProxy(t, company)
		send(profileFile, request)
		proxy.mutex.Lock()
		require.GreaterOrEqual(t, len(proxy.attempts), 2)
		for _, attempt := range proxy.attempts {
			require.True(t, proto.Equal(request, attempt), "sent %v, expected %v", attempt, request)
		}
		proxy.mutex.Unlock()
	}
}
