package client

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/dialer"
)

// flowControlWindowBytes is static because gRPC's adaptive window sends a ping after most
// messages, which doubles the system calls on a stream of small frames.
const flowControlWindowBytes = 8 << 20

// handshakeKeepalive detects a node that loses power while it starts. Its kernel has acknowledged the client's hello by
// then, so no retransmission would show that the connection is gone.
var handshakeKeepalive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}

// Dial returns an authenticated gRPC connection to one node, without retries or failover. It is for
// calls that address a particular node, such as operator calls. The connection reads the CA file and
// the certificate file for each handshake, and the token file at most once a second. While a file is
// invalid, its last valid contents stay in use.
func Dial(profile *Profile, node Node) (*grpc.ClientConn, error) {
	source, err := profile.openFixedCredentialSource()
	if err != nil {
		return nil, err
	}
	return dialNode(profile.Company, node, source, new(socketState))
}

// socketState is what gRPC does not report about the sockets of a connection.
type socketState struct {
	// handshakeError is that of the last TLS handshake. gRPC has only its text.
	handshakeError atomic.Pointer[error]
	receivedBytes  atomic.Int64
}

// countingSocket adds the bytes that it reads to receivedBytes.
type countingSocket struct {
	net.Conn
	receivedBytes *atomic.Int64
}

func (s countingSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func dialNode(company string, node Node, source *credentialSource, sockets *socketState) (*grpc.ClientConn, error) {
	secured := credentials.NewTLS(source.tlsConfig.Get())
	return grpc.NewClient("passthrough:///"+node.GRPCAddress, getDialerOption(node.GRPCAddress),
		grpc.WithTransportCredentials(transportCredentials{secured, source, sockets}),
		grpc.WithPerRPCCredentials(callCredentials{token: source.token, company: company}),
		grpc.WithReadBufferSize(0), // TLS buffers already.
		grpc.WithStaticStreamWindowSize(flowControlWindowBytes),
		grpc.WithStaticConnWindowSize(2*flowControlWindowBytes),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(nerovav1.Codec{}),
			grpc.MaxCallRecvMsgSize(nerovav1.MaxResponseBytes),
		),
	)
}

// getDialerOption keeps the lookups of host names across connections. gRPC would not use a proxy with another dialer.
func getDialerOption(address string) grpc.DialOption {
	proxy, err := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: "https", Host: address}})
	if proxy != nil || err != nil {
		return grpc.EmptyDialOption{}
	}
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return dialer.DialContext(ctx, "tcp", address)
	})
}

// transportCredentials loads the TLS configuration for each handshake, because a gRPC connection
// reconnects by itself and can outlast a CA.
type transportCredentials struct {
	credentials.TransportCredentials
	source  *credentialSource
	sockets *socketState
}

func (t transportCredentials) ClientHandshake(
	ctx context.Context,
	authority string,
	socket net.Conn,
) (net.Conn, credentials.AuthInfo, error) {
	tlsConfig := t.source.tlsConfig.Refresh()
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		// Without keepalives the handshake merely waits for its timeout, so their errors are ignored.
		_ = tcp.SetKeepAliveConfig(handshakeKeepalive)
		defer func() { _ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true}) }()
	}
	counted := countingSocket{socket, &t.sockets.receivedBytes}
	secured, info, err := credentials.NewTLS(tlsConfig).ClientHandshake(ctx, authority, counted)
	t.sockets.handshakeError.Store(&err)
	return secured, info, err
}

func (t transportCredentials) Clone() credentials.TransportCredentials {
	return transportCredentials{t.TransportCredentials.Clone(), t.source, t.sockets}
}

// callCredentials implements credentials.PerRPCCredentials. An empty token or company is not sent.
type callCredentials struct {
	token   *configfile.Reloader[string]
	company string
}

func (c callCredentials) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	headers := make(map[string]string, 2)
	if token := *c.token.Get(); token != "" {
		headers["authorization"] = "Bearer " + token
	}
	if c.company != "" {
		headers[nerovav1.CompanyHeader] = c.company
	}
	return headers, nil
}

func (callCredentials) RequireTransportSecurity() bool { return true }
