package agent_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The code that talks to other companies must not be able to name private
// records, or the stores that hold them.
func TestAgentDependsOnNoPrivateData(t *testing.T) {
	const module = "github.com/nerova-freight/ledger/"
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps",
		module+"internal/agent", module+"consensus/global/pbft", module+"consensus/global/fastbft").Output()
	require.NoError(t, err)
	dependencies := strings.Fields(string(output))
	require.Contains(t, dependencies, module+"ledger")
	for _, private := range []string{
		"contract/records", "internal/company/replica", "internal/company/service", "internal/storage/state",
		"internal/storage", "internal/storage/wal", "internal/company/companylog",
	} {
		require.NotContains(t, dependencies, module+private)
	}
}
