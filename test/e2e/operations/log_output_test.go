package operations

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestNodeServesAndStopsWhileItsLogPipeIsClosedOrFull(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company, node := testCluster.Companies[0], testCluster.Companies[0].Nodes[0]
	require.NoError(t, testCluster.Stop(t.Context(), node))
	for _, isClosed := range []bool{true, false} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.NoError(t, writer.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		_, err = writer.Write(make([]byte, 4<<20))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		defer reader.Close()
		droppedCountPattern := "0"
		if isClosed {
			droppedCountPattern = "[1-9]"
			require.NoError(t, reader.Close())
		}
		command := exec.CommandContext(t.Context(), testCluster.Executable,
			"node", "run", "--config", node.ConfigFile, "--exit-on-stdin-close")
		command.Stderr, command.Env = writer, append(os.Environ(), testCluster.Environment...)
		input, err := command.StdinPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		require.NoError(t, writer.Close())

		clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("booking", []byte("1")))
		metrics := clustertest.RequestHTTP(t, node, company.Profile.Token, "/metrics", "").Body
		require.Regexp(t, `\nnerova_dropped_log_lines\S* `+droppedCountPattern, metrics)
		require.NoError(t, input.Close())
		require.NoError(t, command.Wait())
	}
}
