package readbench

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var (
	containerCount   = flag.Int("containers", 200_000, "register this many containers; 0 uses those of -dir")
	sandboxDirectory = flag.String("dir", "", "use this running sandbox of at least 3 companies, instead of a new one")
)

const voyageSize = 5000

// loadFleet registers the containers with random numbers, half of them for each of two carriers. A fifth of the voyages
// is then discharged at port1, up to 10 days ago.
func loadFleet(b *testing.B, carriers []*client.Client) {
	var requests errgroup.Group
	requests.SetLimit(4)
	for voyage, indexes := range slices.Collect(slices.Chunk(rand.Perm(*containerCount), voyageSize)) {
		requests.Go(func() error {
			var transactions []*nerovav1.Transaction
			formatTime := func(hours int) string {
				return time.Now().Add(-time.Duration(hours) * time.Hour).Format(time.RFC3339)
			}
			for _, index := range indexes {
				number := fmt.Sprintf("Q%c%cU%06d", 'A'+index%26, 'A'+index/26%26, index/26/26)
				number += string(custody.ComputeCheckDigit(number))
				transactions = append(transactions, client.Register(&client.Custody{
					Container: number, EventType: "LOAD", EventTime: formatTime(500), Location: "SGSIN",
					Vessel: fmt.Sprint(9811000 + voyage%100), Voyage: fmt.Sprintf("%03dW", voyage),
				}))
				if voyage%5 == 0 {
					transactions = append(transactions, client.Handoff(&client.Custody{
						Container: number, To: "port1", EventType: "DISC", EventTime: formatTime(rand.IntN(240)),
						Location: "NLRTM", Facility: fmt.Sprint("T", voyage%7),
					}))
				}
			}
			response, err := carriers[voyage%2].Submit(b.Context(), transactions...)
			if err == nil && response.Status != nerovav1.Status_COMMITTED {
				return fmt.Errorf("voyage %d is %s: %s", voyage, response.Status, response.Reason)
			}
			return err
		})
	}
	require.NoError(b, requests.Wait())
}

func BenchmarkContainerList(b *testing.B) {
	var sandbox *cluster.Cluster
	if *sandboxDirectory == "" {
		sandbox = clustertest.Start(b, cluster.Spec{CompanyCount: 4, NodeCount: 1, Limits: clustertest.RaisedLimits})
	} else {
		var err error
		sandbox, err = cluster.Open(*sandboxDirectory)
		require.NoError(b, err)
	}
	reader := clustertest.NewClient(b, sandbox.Companies[0])
	loadFleet(b, []*client.Client{reader, clustertest.NewClient(b, sandbox.Companies[1])})
	for start, isIndexed := time.Now(), false; !isIndexed; time.Sleep(100 * time.Millisecond) {
		page, err := reader.ListContainers(b.Context(), &nerovav1.ListContainersRequest{PageSize: 1})
		require.NoError(b, err)
		if isIndexed = page.IndexPosition == page.Position; isIndexed {
			b.Logf("the index reached %s after %s", page.Position, time.Since(start))
		}
	}
	for name, filter := range map[string]*nerovav1.ListContainersRequest{
		"holder":    {Holder: "port1"},
		"yard":      {State: "in-yard", Location: "NLRTM", Facility: "T3"},
		"voyage":    {Vessel: "9811002", Voyage: "002W"},
		"no_match":  {Voyage: "none"},
		"days_held": {Owner: "carrier1", State: "in-yard", HeldLongerThan: "5d"},
	} {
		b.Run(name+"/first_page", func(b *testing.B) { measureList(b, reader, filter, 100) })
		b.Run(name+"/100000_rows", func(b *testing.B) { measureList(b, reader, filter, 100_000) })
	}
}

// measureList reads the first maxRowCount rows of a list in each iteration.
func measureList(b *testing.B, reader *client.Client, filter *nerovav1.ListContainersRequest, maxRowCount int) {
	rowCount, request := 0, proto.CloneOf(filter)
	request.PageSize = uint32(min(maxRowCount, nerovav1.MaxPageSize))
	for b.Loop() {
		for rowCount, request.PageToken = 0, ""; rowCount < maxRowCount; {
			page, err := reader.ListContainers(b.Context(), request)
			require.NoError(b, err)
			if rowCount, request.PageToken = rowCount+len(page.Containers), page.NextPageToken; request.PageToken == "" {
				break
			}
		}
	}
	b.ReportMetric(float64(rowCount), "rows")
}
