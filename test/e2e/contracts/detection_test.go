package contracts_test

import (
	"bytes"
	"cmp"
	"context"
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var putsPerMillisecond = flag.Int("puts-per-ms", 0, "background load while a difference is being found")

func (c *testCluster) sendBackgroundLoad(sender *client.Client) {
	for count := 0; timing.Sleep(c.ctx, 10*time.Millisecond) && c.t.Context().Err() == nil; {
		for range 10 * *putsPerMillisecond {
			count++
			put := []*nerovav1.Transaction{client.Put(fmt.Sprint("load/", count%10_000), make([]byte, 200))}
			_ = sender.SubmitAsync(client.NewRequestID(), put, func(*nerovav1.SubmitResponse, error) {})
		}
	}
}

// The test logs how long the node gives wrong answers. For a shared contract, it must give none.
func TestUndeclaredDifferenceEndsTheNodesAnswers(t *testing.T) {
	t.Parallel()
	for _, name := range []string{privateContract, sharedContract} {
		for leaderIndex, role := range []string{"leader", "follower"} {
			t.Run(name+" on the "+role, func(t *testing.T) {
				c := startCluster(t, releaseFirst, map[string]int{privateContract: 1, sharedContract: 4}[name], 3)
				nodes := c.Companies[0].Nodes
				c.installRelease(releaseUndeclared, nodes[0])
				clustertest.TransferLeadership(t, c.Cluster, c.Companies[0].ProfileFile, nodes[leaderIndex].Name)
				c.waitForLog(nodes[2], "private contracts are active")
				reader := c.connect(nodes[0])
				go c.sendBackgroundLoad(c.connect(nodes[2]))
				c.requirePrivateWriteCommits(nodes[0])

				c.startCall(c.ListNodes()[len(c.ListNodes())-1], name, "")
				var firstWrongTime, lastWrongTime time.Time
				for isFound := false; !isFound; time.Sleep(time.Millisecond) {
					require.NoError(t, c.ctx.Err())
					ctx, cancel := context.WithTimeout(c.ctx, pollInterval)
					row, _ := reader.GetState(ctx, &nerovav1.GetStateRequest{Contract: name, Key: []byte("total")})
					cancel()
					if string(row.GetValue()) == "200" {
						lastWrongTime = time.Now()
						firstWrongTime = cmp.Or(firstWrongTime, lastWrongTime)
					}
					log, _ := os.ReadFile(nodes[0].LogFile)
					isFound = bytes.Contains(log, []byte("differs"))
				}
				t.Logf("wrong answers for %s", lastWrongTime.Sub(firstWrongTime))
				require.True(t, name == privateContract || lastWrongTime.IsZero())
				total, _ := c.readTotal(nodes[0], name, "", time.Second)
				require.NotEqual(t, "200", total)
			})
		}
	}
}
