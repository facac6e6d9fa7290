package operations

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/history"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestClientsFollowARotatedAuthorityAndTheReplacementOfEveryNode(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}), newTestContext(t)
	rotated, replaced := testCluster.Companies[0], testCluster.Companies[1]
	writer := startLoad(t, replaced.ProfileFile, rotated.Name)

	historyFile := filepath.Join(t.TempDir(), "run.jsonl")
	recorder := exec.CommandContext(ctx, testCluster.Executable, "history", "record", historyFile, "--duration", "1h",
		"--rate", "200", "--containers", "2000", "--profiles", rotated.ProfileFile+","+replaced.ProfileFile)
	var report bytes.Buffer
	recorder.Env, recorder.Stdout = append(os.Environ(), testCluster.Environment...), &report
	progress, err := recorder.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, recorder.Start())
	for lines := bufio.NewScanner(progress); lines.Text() != "The clients are running."; {
		require.True(t, lines.Scan(), "the recorder exited")
	}

	for _, step := range []string{"prepare", "activate", "retire"} {
		clustertest.RunCommand(t, testCluster, "company", "rotate-ca", step, "--dir", rotated.Files.Directory)
		waitForCertificates(t, rotated)
		if step != "activate" {
			enactChange(t, testCluster, testCluster.Companies, "update-company", rotated.Files.GetPath(founding.MemberFileName))
		}
	}
	require.NoError(t, testCluster.RestartInTurn(ctx, rotated.Nodes...))

	oldNode := replaced.Nodes[0]
	newNode, err := testCluster.CreateNode(replaced.Name)
	require.NoError(t, err)
	require.NoError(t, testCluster.Start(ctx, newNode))
	settings, err := newNode.Company.Files.FindNode(newNode.Name)
	require.NoError(t, err)
	clustertest.RunCommand(t, testCluster, "node", "replace", oldNode.Name, newNode.Name, settings.GetCompanyAddress(),
		"--profile", replaced.ProfileFile)
	require.NoError(t, testCluster.Stop(ctx, oldNode))
	clustertest.RunCommand(t, testCluster, "company", "remove-node", oldNode.Name, "--dir", replaced.Files.Directory)
	writer.verify(newNode, rotated.Nodes[0])

	require.NoError(t, recorder.Process.Signal(os.Interrupt))
	errorOutput, err := io.ReadAll(progress)
	require.NoError(t, err)
	require.NoError(t, recorder.Wait(), "%s%s", &report, errorOutput)
	data, err := os.ReadFile(historyFile)
	require.NoError(t, err)
	recorded, err := history.Read(bytes.NewReader(data))
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(recorded.Operations, func(operation *history.Operation) bool {
		return operation.Node == replaced.Name+"/"+newNode.Name && operation.Status == history.StatusOK
	}))
}
