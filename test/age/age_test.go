package age

import (
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/growth"
	"github.com/nerova-freight/ledger/test/knownbug"
)

const sampleCount = 6

var (
	// A year has 41,000 writes. With the mix's own fraction, too few of them would be handoffs.
	smallScale = scale{factor: 1 << 25, handoffFraction: 0.5, burstWriteCount: 1000}
	// A year has 2.6 million writes.
	largeScale = scale{factor: 1 << 19, handoffFraction: 1.0 / 11, burstWriteCount: 10_000}
)

// growingFigures are the known issues. Remove a figure here when it is fixed. Never add one for new code.
var growingFigures = []string{
	"file bytes ledger/current/private/catalog",
	"file bytes ledger/current/shared/catalog",
}

const (
	// reportLogFigure has a limit that the rules fix, and that neither scale reaches. snapshotFigure omits those rows.
	reportLogFigure = "row bytes s custody P"
	snapshotFigure  = "snapshot bytes"
	// pinFigure omits snapshotFigure.
	pinFigure = "file bytes join-snapshots/N.pin/N-N.blob"
	// tablesFigure omits all live rows, which have their own figures. It shows files that no merge or release removes.
	tablesFigure = "file bytes ledger/current/tables/N-N.blob"
)

// maxColdRunCount bounds the runs of the cold tier, each of which has one table here. The number of exports depends on
// the machine's speed. Up to 4,095 of them leave each index at most 8 runs in each of 4 tiers.
const maxColdRunCount = int64(cold.IndexCount) * 8 * 4

// limits holds the budgets that no setting scales. A new cache belongs here, with the constant that bounds it.
var limits = map[string]int64{
	reportLogFigure:            293 << 20,
	"row bytes s commitment t": 8 << 10, // commitment.MaxOpenPointCount
	// These rows count the epochs, of which each sample ends one.
	"row bytes s governance n": 64 * (sampleCount + 2),
	// These have an element for each chunk of snapshotFigure.
	"file bytes join-snapshots/N.starts":  4 << 10,
	"file bytes join-snapshots/N.digests": 4 << 10,
	// The log between two flushes, what a lagging member needs, and the free segments.
	"file bytes log/current/N.wal":              (192 + 256 + 512) << 20,
	"file count log/current/N.wal":              64,
	"file bytes archive-cache/cold/N-N.catalog": 200 * maxColdRunCount,
	"file count archive-cache/cold/N-N.table":   maxColdRunCount,
	// The first checkpoint is written after ten minutes.
	"file bytes container-index/checkpoint":      200 * fleetSize,
	"heap bytes internal/company/containerindex": 64 << 20, // defaultUndoCapacity
	"heap bytes internal/agent/relay":            16 << 20, // maxTailBytes
	"heap bytes internal/contract/groupkey":      16 << 20, // maxGroupCount
	"heap bytes internal/storage/archive":        48 << 20, // the edges of chain.maxOpenSegments
	"heap bytes internal/storage/chain":          32 << 20, // maxCachedBlockBytes
	"heap bytes internal/storage/cold":           32 << 20, // cachedPageCount and cachedBlockCount
	"heap bytes internal/storage/keyindex":       16 << 20, // defaultBatchSize
	"heap bytes internal/storage/wal":            64 << 20, // Options.CacheBytes
	"heap bytes consensus/local/raft":            64 << 20, // the entries in that cache
}

// getRule returns the limit of a figure, or the noise of its kind.
func (c *agingConsortium) getRule(figure string) growth.Rule {
	switch {
	case limits[figure] != 0:
		return growth.Rule{Limit: limits[figure]}
	case c.scaledLimits[figure] != 0:
		return growth.Rule{Limit: c.scaledLimits[figure]}
	case strings.HasPrefix(figure, "heap bytes"):
		return growth.Rule{Noise: 1 << 20}
	case strings.HasPrefix(path.Base(figure), "manifest"): // Each of its two copies holds the last block of each chain.
		return growth.Rule{Noise: 256 << 10}
	case figure == tablesFigure, figure == pinFigure: // Small runs wait for their merge.
		return growth.Rule{Noise: 1 << 20}
	case figure == snapshotFigure: // It precedes the sample's last entries.
		return growth.Rule{Noise: 64 << 10}
	case figure == "row bytes d": // The ids of the nodes' own recent requests.
		return growth.Rule{Noise: 4 << 10}
	case figure == "row bytes h", figure == "row bytes n": // The writes of keepWriting since the last purge or expiry.
		return growth.Rule{Noise: 1 << 10}
	case figure == "start operations current/tables/N-N.blob": // Purges and merges vary the files, of 4 operations each.
		return growth.Rule{Noise: 16 * 4}
	case strings.HasPrefix(figure, "file bytes"):
		return growth.Rule{Noise: 256}
	case strings.HasPrefix(figure, "row bytes"):
		return growth.Rule{Noise: 64}
	}
	return growth.Rule{Noise: 16} // It counts files, goroutines or operations.
}

// takeSample measures a company of one node.
func (c *agingConsortium) takeSample(company *cluster.Company) (sample growth.Sample) {
	node := company.Nodes[0]
	c.waitUntil(func() string { // The archiver can lag.
		sample = measureFiles(c.t, node)
		for figure, limit := range c.scaledLimits {
			if sample[figure] > limit {
				return fmt.Sprintf("%q of %s is %d, expected at most %d", figure, node.Name, sample[figure], limit)
			}
		}
		return ""
	})
	memory, ledger := measureMemory(c.t, node), measureLedger(c.t, node)
	for figure, value := range measureFiles(c.t, node) { // A running merge has a second copy of its inputs.
		sample[figure] = min(sample[figure], value)
	}
	maps.Copy(sample, memory)
	maps.Copy(sample, ledger)
	for figure, value := range ledger {
		if strings.HasPrefix(figure, "row bytes") {
			sample[tablesFigure] = max(sample[tablesFigure]-value, 0)
		}
	}
	snapshotBytes := measureSnapshots(c.t, node)
	sample[pinFigure] = max(sample[pinFigure]-snapshotBytes, 0)
	sample[snapshotFigure] = max(snapshotBytes-sample[reportLogFigure], 0)
	return sample
}

func TestNodeCostDoesNotGrowInAYear(t *testing.T) {
	selected, growing := smallScale, growingFigures
	if *growth.IsLarge {
		selected = largeScale
	}
	c := startAgingConsortium(t, selected)
	// Each kind of member has a role here. Only the voter sends every kind of write, so only it shows each known issue.
	roles := []struct {
		name    string
		company *cluster.Company
		series  *growth.Series
	}{
		{"voter", c.Companies[0], &growth.Series{SamplesPerYear: sampleCount}},
		{"participant", c.ListParticipants()[0], &growth.Series{SamplesPerYear: sampleCount}},
	}
	var companies []*cluster.Company
	for _, role := range roles {
		companies = append(companies, role.company)
	}
	c.keepWriting(companies)
	for number := 1; number <= sampleCount; number++ {
		c.advanceTo(float64(number) / sampleCount)
		c.settle(companies)
		for _, role := range roles {
			role.series.Samples = append(role.series.Samples, c.takeSample(role.company))
		}
	}
	for index, role := range roles {
		t.Run(role.name, func(t *testing.T) {
			role.series.RunForEachFigure(t, growing, func(t *testing.T, figure string) {
				if isKnown := slices.Contains(growing, figure); index == 0 || !isKnown {
					knownbug.ExpectFailureIf(t, isKnown, func(t require.TestingT) {
						role.series.CheckIsBounded(t, figure, c.getRule(figure))
					})
				}
			})
		})
	}
}
