package operations

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// runAcrossLeaderChange runs a command that reads the plan. A pipe in place of that file stops the command after it has
// found the leader, until another node leads.
func (o *outage) runAcrossLeaderChange(company *cluster.Company, arguments ...string) string {
	path := o.getPath("plan.json")
	plan, err := os.ReadFile(path)
	require.NoError(o.t, err)
	require.NoError(o.t, os.Rename(path, path+".regular"))
	require.NoError(o.t, syscall.Mkfifo(path, 0o600))
	output := make(chan string, 1)
	go func() { output <- tryAs(o.t, o.Cluster, company, arguments...) }()
	var pipe *os.File
	waitUntil(o.t, "the command reads the plan", func() bool {
		pipe, err = os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0)
		return err == nil
	})
	defer pipe.Close()
	require.NoError(o.t, os.Rename(path+".regular", path))
	target := company.Nodes[0]
	if getStatus(o.t, o.Cluster, company).Leader == target.Name {
		target = company.Nodes[1]
	}
	transferLeadershipTo(o.t, o.Cluster, target)
	_, err = pipe.Write(plan)
	require.NoError(o.t, err)
	require.NoError(o.t, pipe.Close())
	return <-output
}

func TestRecoveryIsSignedAndAppliedAcrossLeaderChanges(t *testing.T) {
	t.Parallel()
	o := &outage{clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}), t, t.TempDir()}
	company := o.Companies[0]
	o.registerContainer(company)
	require.NoError(t, o.Stop(newTestContext(t), company.Nodes...))
	planArguments := o.prepareRecovery(o.Companies)
	require.NoError(t, o.Start(newTestContext(t), company.Nodes...))
	applyArguments := o.planAndSign(o.Companies, planArguments)

	signArguments := append(o.listSignArguments(company), "--trust-author")
	require.Contains(t, o.runAcrossLeaderChange(company, signArguments...), "If you agree")
	require.Contains(t, o.runAcrossLeaderChange(company, applyArguments...), "has started")
}
