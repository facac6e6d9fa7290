package console_test

import (
	"context"
	"os"
	"os/exec"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func findBrowser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	require.NotEqual(t, "true", os.Getenv("CI"), "CI must install chromium")
	t.Skip("the console's test needs chromium on PATH")
	return ""
}

// startBrowser starts a headless browser that resolves no host name.
func startBrowser(t *testing.T, path string) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.IgnoreCertErrors, chromedp.DisableGPU,
		chromedp.Flag("disable-component-update", true), chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
		chromedp.WSURLReadTimeout(clustertest.Timeout))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox)
	}
	ctx, cancelTimeout := context.WithTimeout(context.Background(), clustertest.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, cancelAllocator := chromedp.NewExecAllocator(ctx, options...)
	t.Cleanup(cancelAllocator)
	ctx, cancelBrowser := chromedp.NewContext(ctx)
	t.Cleanup(cancelBrowser)
	return ctx
}

// waitForText waits until the element at selector is displayed and contains text.
func waitForText(ctx context.Context, t *testing.T, selector, text string) {
	t.Helper()
	_, err := chromedp.Run(ctx, chromedp.PollFunction[bool](
		`(selector, text) => [...document.querySelectorAll(selector)].some((element) => element.checkVisibility() && element.textContent.includes(text))`,
		chromedp.WithPollingArgs(selector, text), chromedp.WithPollingTimeout(clustertest.Timeout/2)))
	require.NoError(t, err, "%s does not show %q", selector, text)
}

// signConflictingStatements returns evidence against company, made with its own key.
func signConflictingStatements(t *testing.T, testCluster *cluster.Cluster, company *cluster.Company) []byte {
	data, err := os.ReadFile(testCluster.GetGenesisFile())
	require.NoError(t, err)
	genesis, err := consortium.ParseConfig(data)
	require.NoError(t, err)
	nodeConfig, err := config.Load(company.Nodes[0].ConfigFile)
	require.NoError(t, err)
	keys, err := nodeConfig.LoadSigningKeys()
	require.NoError(t, err)
	signer := consortium.NewSigner(genesis.ComputeID(), keys[0])
	statement := consortium.Statement{Kind: consortium.KindBatch, Slot: 1000}
	other := statement
	other.Digest[0] = 1
	return consortium.Evidence{
		Company: company.Name, Statement: statement, Signature: signer.Sign(statement), OtherDigest: other.Digest, OtherSignature: signer.Sign(other),
	}.Encode()
}

func TestConsoleInABrowser(t *testing.T) {
	browserPath := findBrowser(t)
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	company := testCluster.Companies[0]
	carrier := clustertest.NewClient(t, company)
	const markup = `<img src=x id=injected>`
	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: "CSQU3054383"}))
	clustertest.Commit(t, carrier, client.Put("booking/1", []byte(`12345678901234567890.10`)))
	clustertest.Commit(t, carrier, client.Handoff(&client.Custody{Container: "CSQU3054383", To: "port1", Remark: markup}))

	ctx := startBrowser(t, browserPath)
	require.NoError(t, chromedp.Do(ctx, chromedp.Navigate(company.Nodes[0].HTTPURL), chromedp.SendKeys("#token", "nrv_WRONG\r")))
	waitForText(ctx, t, "#problem", "unknown to this company")
	require.NoError(t, chromedp.Do(ctx, chromedp.WaitNotVisible("#dashboard"), chromedp.SendKeys("#token", company.Profile.Token+"\r")))
	waitForText(ctx, t, "#identity", "carrier1-node1 · leader")
	waitForText(ctx, t, "#companies .proposer", "proposer")
	waitForText(ctx, t, "#figures", "/s")
	waitForText(ctx, t, "#figures", "median")
	waitForText(ctx, t, "#evidence", "None is recorded")

	require.NoError(t, chromedp.Do(ctx, chromedp.SendKeys("#container", "csqu 305438/3\r")))
	waitForText(ctx, t, "#custody", "CSQU3054383 is held by port1")
	waitForText(ctx, t, "#timeline li", markup)
	waitForText(ctx, t, "#dag .node.shared", "handoff")
	require.NoError(t, chromedp.Do(ctx, chromedp.WaitNotPresent("#injected"),
		chromedp.WaitReady("#dag path.weave"), chromedp.WaitReady("#dag path.anchor"), chromedp.WaitReady("#dag path.container"),
		chromedp.Click("#dag .node.private.transaction")))
	waitForText(ctx, t, "#entry", "12345678901234567890.10")

	clustertest.Commit(t, carrier, client.Call(evidence.Name, signConflictingStatements(t, testCluster, testCluster.Companies[1]), true))
	waitForText(ctx, t, "#evidence", "carrier2 signed conflicting messages")
	require.NoError(t, testCluster.Kill(ctx, testCluster.Companies[3].Nodes...))
	waitForText(ctx, t, "#companies li", "customs1● unreachable")
	require.NoError(t, testCluster.Kill(ctx, company.Nodes...))
	waitForText(ctx, t, "#problem", "out of date")
}
