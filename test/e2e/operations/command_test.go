package operations

import (
	"fmt"
	"testing"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// runAs runs the command line with company's profile, requires it to succeed and returns its output.
func runAs(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company, arguments ...string) string {
	t.Helper()
	return clustertest.RunCommand(t, testCluster, append(arguments, "--profile", company.ProfileFile)...)
}

// tryAs is runAs for a command that may fail. It returns the output followed by the error.
func tryAs(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company, arguments ...string) string {
	output, err := testCluster.RunCommand(t.Context(), append(arguments, "--profile", company.ProfileFile)...)
	return fmt.Sprint(string(output), err)
}
