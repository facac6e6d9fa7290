package operations

import (
	"crypto/tls"
	"crypto/x509"
	"io"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// runWithoutPrivileges is RunCommand for a process that obeys file modes, even if the test runs as root.
func runWithoutPrivileges(t *testing.T, testCluster *cluster.Cluster, arguments ...string) (string, error) {
	// Only /proc/self/exe reaches the executable through the private directory that go test builds it in.
	command := exec.CommandContext(newTestContext(t), "/proc/self/exe", arguments...)
	command.Env, command.Dir = append(os.Environ(), testCluster.Environment...), "/"
	if os.Getuid() == 0 {
		const nobodyID = 65534
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobodyID, Gid: nobodyID}}
		changeOwner := func(path string, _ fs.DirEntry, _ error) error { return os.Chown(path, nobodyID, nobodyID) }
		require.NoError(t, filepath.WalkDir(filepath.Dir(testCluster.Directory), changeOwner))
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

func TestBootstrapWorksWithAReadOnlyConfigurationDirectory(t *testing.T) {
	t.Parallel()
	testCluster, ctx := clustertest.New(t), newTestContext(t)
	require.NoError(t, testCluster.Create(ctx, cluster.Spec{CompanyCount: 1, NodeCount: 2}))
	node := testCluster.ListNodes()[0]
	require.NoError(t, testCluster.CutPower(ctx, node))
	resetNode(t, node)
	require.NoError(t, os.Mkdir(node.DataDirectory, 0o700))
	require.NoError(t, os.Chmod(filepath.Dir(node.ConfigFile), 0o500))
	t.Cleanup(func() { require.NoError(t, os.Chmod(filepath.Dir(node.ConfigFile), 0o700)) })

	output, err := runWithoutPrivileges(t, testCluster, "node", "bootstrap", "--config", node.ConfigFile, "--assume-new")
	require.NoError(t, err, output)
	require.NoFileExists(t, filepath.Join(filepath.Dir(node.ConfigFile), "node.bootstrapped"))

	// Without the marker, the log alone must keep the node from telling its peers that it is new.
	output, err = runWithoutPrivileges(t, testCluster, "node", "bootstrap", "--config", node.ConfigFile)
	require.Error(t, err)
	require.Contains(t, output, "already has a company log")
}

func TestNodeKeepsServingAfterSIGHUP(t *testing.T) {
	t.Parallel()
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	processID := company.Nodes[0].GetPID()
	require.NotZero(t, processID)
	require.NoError(t, syscall.Kill(processID, syscall.SIGHUP))
	clustertest.Commit(t, clustertest.NewClient(t, company), client.Put("a", nil))
	require.Equal(t, processID, company.Nodes[0].GetPID())
}

// startProxy forwards TCP connections from host to target, and returns its address.
func startProxy(t *testing.T, host, target string) string {
	listener, err := net.Listen("tcp", host+":0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		_ = destination.Close()
	}
	go func() {
		for front, err := listener.Accept(); err == nil; front, err = listener.Accept() {
			if back, err := net.Dial("tcp", target); err == nil {
				go forward(front, back)
				go forward(back, front)
			}
		}
	}()
	return listener.Addr().String()
}

func TestClientsReachANodeUnderALoadBalancersName(t *testing.T) {
	t.Parallel()
	const balancerHost = "127.0.0.3"
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	address := startProxy(t, balancerHost, company.Profile.Nodes[0].GRPCAddress)
	bundle, err := os.ReadFile(company.Profile.CAFile)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(bundle)
	isVerified := func() bool {
		connection, err := tls.Dial("tcp", address, &tls.Config{RootCAs: roots})
		if err == nil {
			_ = connection.Close()
		}
		return err == nil
	}
	require.False(t, isVerified())

	renew := []string{"company", "renew", "--dir", company.Files.Directory}
	clustertest.RunCommand(t, testCluster, append(renew, "--certificate-host", balancerHost)...)
	clustertest.RunCommand(t, testCluster, renew...) // A later renewal keeps the name.
	waitForCertificates(t, company)
	require.True(t, isVerified())
	profile := *company.Profile
	profile.Nodes = []client.Node{{Name: "balancer", GRPCAddress: address, HTTPURL: company.Nodes[0].HTTPURL}}
	profileFile := filepath.Join(t.TempDir(), "profile.toml")
	require.NoError(t, profile.Save(profileFile))
	clustertest.RunCommand(t, testCluster, "record", "put", "key", "value", "--profile", profileFile)

	_, err = testCluster.RunCommand(newTestContext(t), append(renew, "--certificate-host", "ledger.example:443")...)
	require.ErrorContains(t, err, "expected a DNS name or IP address")
}
