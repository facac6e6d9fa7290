package contracts_test

import (
	"context"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPanicIsARejectionInEitherScope(t *testing.T) {
	c := startCluster(t, releaseFirst, 1, 1)
	target := c.ListNodes()[0]
	for _, name := range []string{sharedContract, privateContract} {
		require.Equal(t, contract.CodePanic, c.submit(target, makeCall(name, "divide")).Code)
	}
	c.waitForLog(target, "chargeContract.Apply")
	c.requireAuditPasses(target)
}

func TestHungSharedContractPausesOnlyTheSharedLane(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 3)
	nodes := c.ListNodes()
	c.startCall(nodes[0], sharedContract, "hang")
	for _, target := range nodes {
		c.waitForStallReason(target, "contract "+sharedContract+" has not returned")
		c.requirePrivateWriteCommits(target)
	}
	require.NoError(t, c.Wipe(c.ctx, nodes[2]))
	require.NoError(t, c.StartAndWait(c.ctx, nodes[2]))
	c.requirePrivateWriteCommits(nodes[2])
	c.installRelease(releaseFirst, nodes...)
	c.requireTotal(nodes[2], sharedContract, c.submit(nodes[0], makeCall(sharedContract, "")).Position, "1400")
	c.requireAuditPasses(nodes[2])
}

func TestStatusNamesAHungPrivateContract(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 1)
	target := c.ListNodes()[0]
	c.startCall(target, privateContract, "hang")
	c.waitForStallReason(target, "contract "+privateContract+" has not returned")
	require.Equal(t, http.StatusServiceUnavailable, clustertest.RequestHTTP(t, target, "", "/readyz", "").StatusCode)
}

func TestNodeRestartsPausedAfterAFatalErrorOfASharedContract(t *testing.T) {
	c := startCluster(t, releaseFaulty, 1, 1)
	target := c.ListNodes()[0]
	c.submit(target, makeCall(sharedContract, ""))
	c.startCall(target, sharedContract, "recurse")
	c.waitForExit(target, "stack overflow")
	require.NoError(t, os.Truncate(target.LogFile, 0)) // The cleanup would report the expected fatal error.
	for range 2 {
		require.NoError(t, c.StartAndWait(c.ctx, target))
		c.waitForStallReason(target, "contract "+sharedContract+" ended the process")
		c.requirePrivateWriteCommits(target)
		require.NoError(t, c.Kill(c.ctx, target))
	}
	require.NoError(t, os.Remove(target.DataDirectory+"/contract-crash.log"))
	c.selectRelease(releaseFirst)
	require.NoError(t, c.StartAndWait(c.ctx, target))
	c.requireTotal(target, sharedContract, c.submit(target, makeCall(sharedContract, "")).Position, "2100")
}

func TestCompanyWithOtherSharedCodeWaitsAndCatchesUp(t *testing.T) {
	t.Parallel()
	for release, expected := range map[string]string{
		releaseStock:       "shared contract " + sharedContract + ", which this executable lacks",
		releasePrivateOnly: "shared contract " + sharedContract + ", which this executable lacks",
		releaseUndeclared:  "contract " + sharedContract + " behaves differently",
	} {
		t.Run(release, func(t *testing.T) {
			c := createCluster(t, releaseFirst, 4, 1)
			sender, late := c.ListNodes()[0], c.ListNodes()[2]
			if release == releaseStock { // It could not start after its company has activated the private contract.
				c.selectRelease(releaseStock)
				require.NoError(t, c.Start(c.ctx, late))
				c.selectRelease(releaseFirst)
			}
			require.NoError(t, c.Up(c.ctx))
			c.installRelease(release, late)
			position := c.submit(sender, makeCall(sharedContract, "")).Position
			c.waitForStallReason(late, expected)
			c.requirePrivateWriteCommits(late)
			_, err := c.readTotal(late, sharedContract, "", time.Second)
			require.Error(t, err)

			c.installRelease(releaseFirst, late)
			c.requireTotal(late, sharedContract, position, "700")
			c.requireTotal(sender, sharedContract, c.submit(late, makeCall(sharedContract, "")).Position, "1400")
			c.requireAuditPasses(late)
		})
	}
}

func TestPrivateContractVersionStartsOnceEveryNodeHasIt(t *testing.T) {
	c := startCluster(t, releaseStock, 1, 3)
	nodes := c.ListNodes()
	c.installRelease(releaseSecond, nodes[:2]...)
	ctx, cancel := context.WithTimeout(c.ctx, time.Second)
	defer cancel()
	_, err := c.connect(nodes[0]).Submit(ctx, makeCall(privateContract, ""))
	require.Error(t, err)
	c.installRelease(releaseFirst, nodes[2])
	c.requireTotal(nodes[2], privateContract, c.submit(nodes[0], makeCall(privateContract, "")).Position, "700")

	c.installRelease(releaseSecond, nodes[2])
	c.waitForLog(nodes[0], `"booking":2`)
	c.requireTotal(nodes[2], privateContract, c.submit(nodes[0], makeCall(privateContract, "")).Position, "900")
	c.requireAuditPasses(nodes[2])

	require.NoError(t, c.Stop(c.ctx, nodes[2]))
	c.selectRelease(releaseFirst)
	require.NoError(t, c.StartAllowingExit(c.ctx, nodes[2]))
	c.waitForExit(nodes[2], "version 2 of the private contract "+privateContract)
}

func TestLeaderWithOtherPrivateCodeIsFoundBeforeItAnchors(t *testing.T) {
	c := startCluster(t, releaseFirst, 1, 3)
	company := c.Companies[0]
	diverging, err := company.WaitForRole(c.ctx, cluster.RoleFollower)
	require.NoError(t, err)
	intact := c.ListOtherNodes([]*cluster.Node{diverging})[0]
	c.installRelease(releaseUndeclared, diverging)
	clustertest.TransferLeadership(t, c.Cluster, company.ProfileFile, diverging.Name)
	sender := c.connect(intact)
	c.waitForLog(intact, "private contracts are active")
	// The two requests usually share a log entry, so the anchor exists before any comparison.
	call := []*nerovav1.Transaction{makeCall(privateContract, "output")}
	require.NoError(t, sender.SubmitAsync(client.NewRequestID(), call, func(*nerovav1.SubmitResponse, error) {}))
	response, err := sender.Submit(c.ctx, client.Register(&client.Custody{Container: "CSQU3054383"}))
	require.NoError(t, err)
	c.waitForLog(diverging, "differs")

	c.selectRelease(releaseFirst)
	c.requireAuditPasses(intact)
	require.NoError(t, c.Kill(c.ctx, diverging))
	require.NoError(t, c.StartAndWait(c.ctx, diverging))
	c.requireTotal(diverging, privateContract, response.Results[0].Position, "700")
}
