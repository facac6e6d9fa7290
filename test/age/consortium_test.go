package age

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/snapshot/snapshottest"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/bench/ledgerbench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const yearlyWriteCount = 44_000 * 365 * 24 * 3600

const (
	// fleetSize leaves idle containers for each handoff of a burst.
	fleetSize     = 2000
	burstDuration = 100 * time.Millisecond
	pollInterval  = 200 * time.Millisecond
	// editHorizon is the shortest one. Each call of commitRareWrites expires the rows of the one before.
	editHorizon = time.Second
)

type scale struct {
	// factor divides the year, the budgets and the intervals.
	factor          int64
	handoffFraction float64
	// The mix is offered in bursts, each of which is answered before the next, so a slow machine only takes longer.
	burstWriteCount int64
}

// agingConsortium has four voters and a participant, of one node each.
type agingConsortium struct {
	*cluster.Cluster
	t *testing.T
	scale
	clients map[*cluster.Company]*client.Client
	mix     *ledgerbench.Session
	// writeCount is the age, in committed writes of the mix.
	writeCount, rareRoundCount int64
	// lastRareIndex is the shared index of the last call of commitRareWrites.
	lastRareIndex uint64
	lastRareTime  time.Time
	// scaledLimits holds the figures that a scaled setting bounds.
	scaledLimits   map[string]int64
	undatedIDCount atomic.Int64
}

// divide returns a default that is divided by the factor, or else the least value with which a node works.
func divide[T ~int64](c *agingConsortium, value, minimum T) T { return max(value/T(c.factor), minimum) }

func (c *agingConsortium) scaleConfig(node *config.Node) {
	node.CacheSize = divide[config.ByteSize](c, storage.DefaultCacheBytes, 1<<20)
	node.RequestIDWindow = divide(c, node.RequestIDWindow, config.Duration(2*time.Second))
	node.Storage.SegmentSize = divide[config.ByteSize](c, chain.DefaultSegmentBytes, 64<<10)
	node.Storage.IndexMemory = divide[config.ByteSize](c, lsm.DefaultIndexBytes, 1<<20)
	settings := &node.Archive
	settings.LocalSize = divide(c, settings.GetLocalSize(), 128<<10)
	settings.CacheSize = divide(c, settings.GetCacheSize(), 512<<10)
	settings.FilterCacheSize = divide(c, settings.GetFilterCacheSize(), 32<<10)
	settings.ExportInterval = config.Duration(divide(c, settings.GetExportInterval(), time.Second))
	settings.BaseBackupInterval = config.Duration(divide(c, settings.GetBaseBackupInterval(), 2*time.Second))
	settings.BackupRetention = config.Duration(divide(c, settings.GetBackupRetention(), 4*time.Second))

	c.scaledLimits = map[string]int64{"file bytes archive-cache/cold/N-N.table": 2 * int64(settings.FilterCacheSize)}
	for _, id := range storage.ChainIDs {
		c.scaledLimits[fmt.Sprintf("file bytes ledger/current/%s/N.segment", id)] =
			int64(settings.LocalSize + 2*node.Storage.SegmentSize)
		c.scaledLimits[fmt.Sprintf("file bytes archive-cache/%s/N-N.segment", id)] = int64(settings.CacheSize / 2)
	}
}

func (c *agingConsortium) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), clustertest.Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

func startAgingConsortium(t *testing.T, selected scale) *agingConsortium {
	archiveDirectory := t.TempDir() // It is removed after the nodes have stopped.
	require.NoError(t, os.WriteFile(filepath.Join(archiveDirectory, archive.MarkerFileName), nil, 0o600))
	c := &agingConsortium{Cluster: clustertest.New(t), t: t, scale: selected}
	c.clients = map[*cluster.Company]*client.Client{}
	c.Environment = append(c.Environment, fmt.Sprint("GODEBUG=memprofilerate=", heapSampleBytes))
	require.NoError(t, c.Create(c.newContext(), cluster.Spec{
		CompanyCount: 4, NodeCount: 1, ParticipantCount: 1, RuleVersion: consortium.LatestRuleVersion,
		Limits: clustertest.RaisedLimits, ParticipantQuota: 10_000, EditHorizonSeconds: int(editHorizon.Seconds()),
	}))
	for _, node := range c.ListNodes() {
		settings, err := config.Load(node.ConfigFile)
		require.NoError(t, err)
		settings.Archive.URL, settings.LogLevel = archiveDirectory, slog.LevelWarn
		c.scaleConfig(settings)
		data, err := toml.Marshal(settings)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(node.ConfigFile, data, 0o600))
	}
	require.NoError(t, c.Up(c.newContext()))
	for _, company := range c.Companies {
		c.clients[company] = clustertest.NewClient(t, company)
	}
	c.openMix()
	return c
}

// openMix starts the aged mix.
func (c *agingConsortium) openMix() {
	mix := bench.NewConfig()
	mix.Workload, mix.Seed, mix.Warmup, mix.HandoffFraction = bench.WorkloadAged, 1, 0, c.handoffFraction
	mix.ContainerCount, mix.KeyCount, mix.RecordCount = fleetSize, 100, 2000
	options := ledgerbench.Options{Config: mix, Cluster: c.Cluster}
	options.Client.RequestTimeout = clustertest.Timeout
	var err error
	c.mix, err = ledgerbench.Open(c.newContext(), options)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { require.NoError(c.t, c.mix.Close()) })
}

// advanceTo writes until the ledger has the given age in years.
func (c *agingConsortium) advanceTo(years float64) {
	for float64(c.writeCount) < years*float64(yearlyWriteCount/c.factor) {
		report, err := c.mix.Run(c.newContext(), float64(c.burstWriteCount)/burstDuration.Seconds(), burstDuration, false)
		require.NoError(c.t, err)
		require.Empty(c.t, report.Violations)
		committedCount := report.Private.Count + report.Shared.Count
		require.Positive(c.t, committedCount, report.FirstFailure)
		c.writeCount += committedCount
		for ; c.rareRoundCount < c.writeCount/(2*c.burstWriteCount); c.rareRoundCount++ {
			c.commitRareWrites()
		}
	}
}

// submitUndated uses an id that a slow machine cannot let expire before the request's arrival.
func (c *agingConsortium) submitUndated(
	sender *cluster.Company, request *nerovav1.SubmitRequest,
) (*nerovav1.SubmitResponse, error) {
	request.RequestId = fmt.Sprint("undated-", c.undatedIDCount.Add(1))
	return c.clients[sender].SubmitRequest(c.t.Context(), request)
}

// commitUndated returns the position of transaction.
func (c *agingConsortium) commitUndated(sender *cluster.Company, transaction *nerovav1.Transaction) string {
	response, err := c.submitUndated(sender, &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{transaction}})
	require.NoError(c.t, err)
	require.Equal(c.t, nerovav1.Status_COMMITTED, response.Results[0].Status, response.Results[0].Reason)
	return response.Results[0].Position
}

// commitRareWrites sends, from the first company, one write of each kind that the aged mix lacks.
func (c *agingConsortium) commitRareWrites() {
	timing.Sleep(c.t.Context(), time.Until(c.lastRareTime.Add(editHorizon+pollInterval)))
	sender, partner := c.Companies[0], c.Companies[1]
	container := clustertest.FormatContainerNumber(1)
	describeEvent := func(eventType string, second int64) *client.Custody {
		eventTime := time.Date(2020, 1, 1, 0, 0, int(60*c.rareRoundCount+second), 0, time.UTC)
		return &client.Custody{Container: container, EventType: eventType, EventTime: eventTime.Format(time.RFC3339)}
	}
	if c.rareRoundCount == 0 {
		c.commitUndated(sender, client.Register(describeEvent("GTIN", 0)))
	}
	departure, arrival := describeEvent("GTOT", 20), describeEvent("GTIN", 40)
	departure.To, arrival.To = partner.Name, sender.Name
	c.commitUndated(sender, client.Handoff(departure))
	lateMovement := c.commitUndated(sender, client.Movement(describeEvent("INSP", 10)))
	correction := &client.Custody{Container: container, Reference: lateMovement, Location: "NLRTM"}
	c.commitUndated(sender, client.Correct(correction))
	c.commitUndated(sender, client.Retract(&client.Custody{Container: container, Reference: lateMovement}))
	position, err := ledger.ParsePosition(c.commitUndated(partner, client.Handoff(arrival)))
	require.NoError(c.t, err)
	c.lastRareIndex, c.lastRareTime = position.Index, time.Now()

	unknownReader := client.Remark(&client.Custody{Container: container, Remark: "x", Readers: []string{"unknown"}})
	_, err = c.submitUndated(sender,
		&nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{unknownReader}, FinalRefusal: true})
	require.ErrorContains(c.t, err, service.FinalRefusalAdvice)
}

// waitUntil polls getObstacle until that returns the empty string.
func (c *agingConsortium) waitUntil(getObstacle func() string) {
	ctx := c.newContext()
	for obstacle := getObstacle(); obstacle != ""; obstacle = getObstacle() {
		require.True(c.t, timing.Sleep(ctx, pollInterval), "after %s, %s", clustertest.Timeout, obstacle)
	}
}

// settle gives companies everything that a sample measures, and no more than a real node has at any time.
func (c *agingConsortium) settle(companies []*cluster.Company) {
	c.endEpoch()
	for _, company := range companies { // A list builds the container index. A second page would pin the state.
		_, err := c.clients[company].ListContainers(c.newContext(), &nerovav1.ListContainersRequest{Location: "USHOU"})
		require.NoError(c.t, err)
	}
	c.expireRequestIDs(companies)
	for _, company := range companies { // The number of rows that await an export depends on the machine's speed.
		clustertest.WaitUntilRowsAreCold(c.t, c.clients[company], company.Nodes...)
	}
	c.waitUntil(func() string {
		sizes := snapshottest.ListSizes(c.t, getSnapshotDirectory(c.Companies[0].Nodes[0]))
		if len(sizes) == 0 || slices.Min(sizes) < c.lastRareIndex {
			return fmt.Sprintf("the join snapshots are at %d, expected one after entry %d", sizes, c.lastRareIndex)
		}
		return ""
	})
}

// keepWriting makes each of companies write until the test ends. The clock that expires request ids advances only with
// writes, and makes up for a pause at a sixteenth of the real time.
func (c *agingConsortium) keepWriting(companies []*cluster.Company) {
	var writers sync.WaitGroup
	c.t.Cleanup(writers.Wait)
	for _, company := range companies {
		writers.Go(func() {
			for timing.Sleep(c.t.Context(), pollInterval) {
				tick := &nerovav1.SubmitRequest{Transactions: []*nerovav1.Transaction{client.Put("tick", nil)}}
				_, _ = c.submitUndated(company, tick) // A lasting failure makes expireRequestIDs time out.
			}
		})
	}
}

// expireRequestIDs returns once companies have forgotten all dated ids so far, whose number depends on the machine's
// speed.
func (c *agingConsortium) expireRequestIDs(companies []*cluster.Company) {
	lastIDs := map[*cluster.Company]string{}
	for _, company := range companies {
		response, err := c.clients[company].Submit(c.newContext(), client.Put("tick", nil))
		require.NoError(c.t, err)
		lastIDs[company] = response.RequestId
	}
	c.waitUntil(func() string {
		for company, id := range lastIDs {
			if _, err := c.clients[company].GetRequest(c.t.Context(), &nerovav1.GetRequestRequest{RequestId: id}); err == nil {
				return fmt.Sprintf("%s still remembers request %s", company.Name, id)
			}
		}
		return ""
	})
}

// endEpoch makes the voters write a join snapshot. The other cause of one is a count of entries that the rules fix.
func (c *agingConsortium) endEpoch() {
	var voters []*client.Client
	for _, company := range c.ListFounders() {
		voters = append(voters, c.clients[company])
	}
	current, err := cluster.FetchConfig(c.newContext(), voters[0], true)
	require.NoError(c.t, err)
	member := current.Members[0]
	update := governance.Update{Name: member.Name, Quota: new(cmp.Or(member.Quota, clustertest.RaisedLimits.Quota) + 1)}
	change := &governance.Change{Update: []governance.Update{update}}
	require.NoError(c.t, cluster.ApproveChange(c.newContext(), voters, current.Epoch, change))
}
