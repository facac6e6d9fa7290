package server

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestSimultaneousHandshakesTakeTurnsAndSilentConnectionsTakeNone(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const clientCount = 200
		budget := background.NewBudget(4)
		budget.RecordCommit(time.Millisecond)
		// Without a certificate, each handshake fails after its turn.
		config := &tls.Config{GetConfigForClient: newHandshakeQueue(budget).waitForTurn, MinVersion: tls.VersionTLS13}
		ctx, cancel := context.WithCancel(t.Context())
		var servers, clients sync.WaitGroup
		defer servers.Wait()
		defer cancel()
		connect := func() net.Conn {
			clientSide, serverSide := net.Pipe()
			servers.Go(func() { _ = tls.Server(serverSide, config).HandshakeContext(ctx) })
			return clientSide
		}
		startTime := time.Now()
		for range clientCount {
			connect()
			client := tls.Client(connect(), &tls.Config{ServerName: "node", MinVersion: tls.VersionTLS13})
			clients.Go(func() { _ = client.HandshakeContext(ctx) })
		}
		clients.Wait()
		require.Equal(t, clientCount*handshakeWork, budget.GetStatistics().WorkTime)
		require.InEpsilon(t, 2*clientCount*handshakeWork, time.Since(startTime), 0.05)
	})
}
