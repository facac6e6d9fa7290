package server

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/config/token"
)

func TestGRPCSocketHasAUserTimeout(t *testing.T) {
	sockets := make(chan net.Conn, 1)
	reportSocket := func(_ any, stream grpc.ServerStream) error {
		sockets <- getCall(stream.Context()).connection.Conn
		return stream.SendMsg(&nerovav1.SubmitResponse{})
	}
	server := startTestServer(t, func(server *Server) {
		streams := []grpc.StreamDesc{{StreamName: "Report", Handler: reportSocket}}
		server.RegisterService(&grpc.ServiceDesc{ServiceName: "socket", Streams: streams}, nil, token.LevelRead)
	})
	connection := server.openConnection(t).ClientConn
	err := connection.Invoke(server.ctx, "/socket/Report", &nerovav1.SubmitRequest{}, &nerovav1.SubmitResponse{})
	require.NoError(t, err)
	raw, err := (<-sockets).(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		require.NoError(t, err)
		require.Equal(t, 20_000, milliseconds)
	}))
}
