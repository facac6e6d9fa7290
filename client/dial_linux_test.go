package client

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHandshakeProbesASilentNodeEverySecond(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	rawSocket, err := socket.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	source, err := new(Profile).openFixedCredentialSource()
	require.NoError(t, err)
	secure := transportCredentials{source: source, sockets: new(socketState)}
	go func() { _, _, _ = secure.ClientHandshake(ctx, "node", socket) }()
	require.Eventually(t, func() bool {
		var idleSeconds int
		var optionErr error
		err := rawSocket.Control(func(descriptor uintptr) {
			idleSeconds, optionErr = syscall.GetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_KEEPIDLE)
		})
		return errors.Join(err, optionErr) == nil && idleSeconds == 1
	}, 20*time.Second, time.Millisecond)
}
