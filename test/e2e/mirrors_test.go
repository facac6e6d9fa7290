package e2e_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

func TestManyMirrorsEachGetTheirChangesInOrderAcrossALeaderChange(t *testing.T) {
	const mirrorCount, roundCount, lastValue = 40, 60, "last"
	c := startTestCluster(t, cluster.Spec{CompanyCount: 1, NodeCount: 3}, useDefaultConfig)
	sender, random := c.clients[c.Companies[0]], rand.New(rand.NewPCG(1, 2))
	start := c.commit(sender, client.Put("start", []byte("0")))[0].Position
	var expected, received [mirrorCount][]string
	var mirrors sync.WaitGroup
	for number := range mirrorCount {
		mirrors.Go(func() {
			for page, err := range sender.WatchRecords(c.newContext(), fmt.Sprintf("yard/%d/", number), start) {
				assert.NoError(t, err)
				for _, change := range page.GetChanges() {
					if string(change.Value) == lastValue {
						return
					}
					received[number] = append(received[number], string(change.Value))
				}
			}
		})
	}
	for round := range roundCount {
		if round == roundCount/2 {
			leader, err := c.Companies[0].WaitForRole(c.newContext(), "leader")
			require.NoError(t, err)
			require.NoError(t, c.Kill(c.newContext(), leader))
		}
		var transactions []*nerovav1.Transaction
		for index := range 1 + random.IntN(300) {
			number, value := random.IntN(2*mirrorCount), fmt.Sprint(round, "-", index)
			transactions = append(transactions, client.Put(fmt.Sprintf("yard/%d/slot", number), []byte(value)))
			if number < mirrorCount {
				expected[number] = append(expected[number], value)
			}
		}
		c.commit(sender, transactions...)
	}
	for number := range mirrorCount {
		c.commit(sender, client.Put(fmt.Sprintf("yard/%d/slot", number), []byte(lastValue)))
	}
	mirrors.Wait()
	require.Equal(t, expected, received)
}
