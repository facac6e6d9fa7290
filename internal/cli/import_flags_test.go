package cli_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/cli"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/node"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestImportOfWaitingRowsReportsTheFlagsOfAFile(t *testing.T) {
	profileFile := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0].ProfileFile
	var errorOutput bytes.Buffer
	root := cli.NewRootCommand(node.Extensions{})
	root.SetOut(io.Discard)
	root.SetErr(&errorOutput)
	root.SetArgs([]string{"import", "--waiting", "--identity", "document", "--timeout", "1m", "--profile", profileFile})
	require.NoError(t, root.ExecuteContext(t.Context()))
	require.Equal(t, "--identity has no effect with --waiting; import the file again with it.\n", errorOutput.String())
}
