package execution_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// leftoverChain runs rule version 2 on the rows that a custom contract called commitment wrote under rule version 1.
type leftoverChain struct {
	t        *testing.T
	executor *execution.Executor
	state    contract.Reader
	size     uint64
}

func newLeftoverChain(t *testing.T, leftovers map[string]string) *leftoverChain {
	registry, err := execution.NewRegistry(commitment.Contract{})
	require.NoError(t, err)
	rows := rowMap{}
	for key, value := range leftovers {
		rows[string(registry.GetKeyPrefix(commitment.Name))+key] = []byte(value)
	}
	executor := execution.NewExecutor(registry, rows, nil)
	executor.StartEpoch(consortiumtest.NewWithVersion(consortium.RuleVersion2, "test", 4, 1).Keyring)
	return &leftoverChain{t: t, executor: executor, state: registry.NewReader(rows, commitment.Name), size: 10}
}

// openPoint executes a slot with an empty batch, an hour after the last one, and returns a claim for its point.
func (c *leftoverChain) openPoint() commitment.Claim {
	c.size += 10
	c.executor.BeginSlot(&ledger.Entry{Time: int64(c.size) * 360_000, Batches: make([]ledger.BatchHeader, 1)})
	points, err := c.executor.EndSlot(c.size)
	require.NoError(c.t, err)
	require.Len(c.t, points, 1)
	return commitment.Claim{Point: points[0]}
}

func (c *leftoverChain) submitClaim(origin string, claim commitment.Claim) (code string) {
	entry := ledger.Entry{Kind: ledger.KindShared, Origin: origin}
	c.executor.Execute(contract.Shared, c.size, []byte(commitment.Name), claim.Encode(), &entry)
	require.NoError(c.t, c.executor.Err())
	return entry.Outcome.Code
}

func (c *leftoverChain) submitQuorum(claim commitment.Claim) {
	for _, origin := range []string{"company0", "company1", "company2"} {
		require.Empty(c.t, c.submitClaim(origin, claim))
	}
}

// Release 0.2.0 keeps these rows, so a deletion would change the snapshots of rule version 2.
func TestMalformedCertifiedRowsAreKeptAndIgnored(t *testing.T) {
	leftovers := map[string]string{"c\x01": "leftover", "c\x02": "leftover"}
	chain := newLeftoverChain(t, leftovers)
	for range commitment.MaxOpenPointCount {
		chain.openPoint()
	}
	for key, expected := range leftovers {
		row, _ := chain.state.Get([]byte(key))
		require.Equal(t, expected, string(row))
		require.Zero(t, commitment.GetCertified(chain.state, commitment.Kind(key[1])))
	}
	claim := chain.openPoint()
	chain.submitQuorum(claim)
	require.Equal(t, claim, commitment.GetCertified(chain.state, commitment.KindTable).Claim)
}

func TestMalformedTallyOfAScheduledPointIsClosed(t *testing.T) {
	chain := newLeftoverChain(t, map[string]string{
		"s": "\x00\x01\x07\x00\x00", "t\x01\x00\x00\x00\x00\x00\x00\x00\x07": "leftover",
	})
	chain.openPoint()
	claim := commitment.Claim{Point: commitment.Point{Kind: commitment.KindTable, Size: 7}}
	require.Equal(t, commitment.CodeUnknownPoint, chain.submitClaim("company0", claim))
	require.Equal(t, commitment.StandingClosed, commitment.GetStanding(chain.state, claim, 1))
}

func TestWellFormedLeftoverClaimDoesNotPreventCertification(t *testing.T) {
	futureSeries := string(codec.AppendInt(nil, 1<<60)) + "\x00"
	for _, leftovers := range []map[string]string{makeFutureClaimRows(), {"s": futureSeries + "\x00\x00"}} {
		chain := newLeftoverChain(t, leftovers)
		chain.executor.StartEpoch(consortiumtest.NewWithVersion(consortium.RuleVersion3, "test", 4, 1).Keyring)
		for range 2 {
			claim := chain.openPoint()
			chain.submitQuorum(claim)
			chain.openPoint()
			require.Equal(t, claim, commitment.GetCertified(chain.state, commitment.KindTable).Claim)
		}
	}
}

func makeFutureClaimRows() map[string]string {
	leftover := commitment.Claim{Point: commitment.Point{Kind: commitment.KindTable, Size: 1 << 60}}
	return map[string]string{"c\x01": "\x00" + string(leftover.Encode())}
}

func TestWellFormedLeftoverClaimIsIgnoredUnderRuleVersion2(t *testing.T) {
	chain := newLeftoverChain(t, makeFutureClaimRows())
	claim := chain.openPoint()
	chain.submitQuorum(claim)
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		require.Equal(t, claim, commitment.GetCertified(chain.state, commitment.KindTable).Claim)
	})
}
