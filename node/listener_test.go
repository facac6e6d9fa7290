package node

import (
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/config"
)

func TestListenerWaitsForThePortOfAnExitingProcess(t *testing.T) {
	previous, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s, address := &settings{Settings: &assembly.Settings{Config: new(config.Node)}}, previous.Addr().String()
	_, err = s.openListener(t.Context(), "company", address)
	require.ErrorIs(t, err, syscall.EADDRINUSE)

	time.AfterFunc(5*listenRetryInterval, func() { _ = previous.Close() })
	listener, err := s.openListener(t.Context(), "company", address)
	require.NoError(t, err)
	require.NoError(t, listener.Close())
}
