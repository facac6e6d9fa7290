package e2e_test

import (
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// startSlowDialProxy returns the address of a TCP proxy that waits for dialDelay before it connects to target.
func startSlowDialProxy(t *testing.T, target string, dialDelay time.Duration) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(accepted net.Conn) {
		defer accepted.Close()
		time.Sleep(dialDelay)
		if dialed, err := net.Dial("tcp", target); err == nil {
			go func() {
				defer dialed.Close()
				_, _ = io.Copy(dialed, accepted)
			}()
			_, _ = io.Copy(accepted, dialed)
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forward(accepted)
		}
	}()
	return listener.Addr().String()
}

func TestFollowerWithSlowDialsThatCommitsWritesReportsNoStall(t *testing.T) {
	t.Parallel()
	peerAddress, proxies := regexp.MustCompile(`(?m)^\s*address = ['"](.*)['"]`), map[string]string{}
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, func(_ *cluster.Node, text string) string {
		return peerAddress.ReplaceAllStringFunc(text, func(line string) string {
			address := peerAddress.FindStringSubmatch(line)[1]
			if proxies[address] == "" {
				proxies[address] = startSlowDialProxy(t, address, 1100*time.Millisecond)
			}
			return strings.Replace(line, address, proxies[address], 1)
		})
	})
	require.Len(t, proxies, 3)
	var readers []*client.Client
	for _, member := range c.ListNodes() {
		settings, err := member.Company.Files.FindNode(member.Name)
		require.NoError(t, err)
		c.runAs(member.Company, "node", "add", member.Name, proxies[settings.GetCompanyAddress()], "--wait")
		readers = append(readers, c.connectToNode(member))
		c.commit(readers[len(readers)-1], client.Put("key", nil))
	}
	warnsOfFailedQuery := func(reader *client.Client) bool {
		status, _ := reader.GetStatus(t.Context())
		assert.NotContains(t, status.GetStallReason(), "does not answer")
		return strings.Contains(strings.Join(status.GetWarnings(), "\n"), "does not answer the query for its status")
	}
	require.Eventually(t, func() bool { return slices.ContainsFunc(readers, warnsOfFailedQuery) },
		recoveryTimeout, pollInterval)
}
