package membership

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/peercall/peercalltest"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// startRemovals returns the Removals of node1 in a company of three, and the kept node of each removal that it commits.
// Each ledger is intact unless useLedger returns an error for its node.
func startRemovals(t *testing.T, useLedger func(ctx context.Context, name string) error) (*Removals, *[]string) {
	names, network, keptNames := []string{"node1", "node2", "node3"}, new(peercalltest.Network), new([]string)
	var log fixedLog
	for _, name := range names {
		log.status.Members = append(log.status.Members, companylog.MemberStatus{Member: companylog.Member{Name: name}})
	}
	var nodes []*Removals
	for _, name := range names {
		opened, err := storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: ledger.NewSecret([32]byte{})})
		require.NoError(t, err)
		t.Cleanup(func() {
			synctest.Wait()
			require.NoError(t, opened.Close())
		})
		nodes = append(nodes, NewRemovals(t.Context(), RemovalOptions{
			NodeName: name, Log: log, Mesh: network.NewEndpoint(name),
			CommitRemoval: func(_ context.Context, _, keptName string) error {
				*keptNames = append(*keptNames, keptName)
				return nil
			},
			UseLedger: func(ctx context.Context, use func(context.Context, catchup.Ledger) error) error {
				if err := useLedger(ctx, name); err != nil {
					return err
				}
				return use(ctx, catchup.Ledger{Storage: opened})
			},
		}))
	}
	return nodes[0], keptNames
}

func TestRemovalNeedsOneRemainingNodeWithAnIntactLedger(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		removals, keptNames := startRemovals(t, func(_ context.Context, name string) error {
			if name != "node3" {
				return errors.New("segment 7 is damaged")
			}
			return nil
		})
		require.ErrorContains(t, removals.RemoveNode(t.Context(), "node3", false),
			"node1: segment 7 is damaged; node2: segment 7 is damaged")
		require.Empty(t, *keptNames)
		require.NoError(t, removals.RemoveNode(t.Context(), "node2", false))
		require.NoError(t, removals.RemoveNode(t.Context(), "node3", true))
		require.Equal(t, []string{"node3", ""}, *keptNames)
	})
}

func TestLongLedgerCheckOutlastsItsCallsAndTheirTimeouts(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		const checkDuration = 10 * checkTimeout
		removals, keptNames := startRemovals(t, func(ctx context.Context, name string) error {
			if name != "node2" || !timing.Sleep(ctx, checkDuration) {
				return errNoCurrentLedger
			}
			return nil
		})
		startTime, err := time.Now(), ErrCheckIsRunning
		for errors.Is(err, ErrCheckIsRunning) {
			err = removals.RemoveNode(t.Context(), "node3", false)
		}
		require.NoError(t, err)
		require.Equal(t, []string{"node2"}, *keptNames)
		require.InDelta(t, checkDuration, time.Since(startTime), float64(progressInterval))
	})
}

func TestAbandonedLedgerCheckEndsOnEveryNode(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		var runningCount atomic.Int32
		removals, _ := startRemovals(t, func(ctx context.Context, name string) error {
			if name != "node3" {
				runningCount.Add(1)
				defer runningCount.Add(-1)
				<-ctx.Done()
			}
			return errNoCurrentLedger
		})
		require.ErrorIs(t, removals.RemoveNode(t.Context(), "node3", false), ErrCheckIsRunning)
		require.EqualValues(t, 2, runningCount.Load())
		time.Sleep(abandonedCheckTimeout)
		require.Zero(t, runningCount.Load())
	})
}

func TestRemovedNodeLeavesTheOutcomeOfItsCallUnknown(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		removals := NewRemovals(t.Context(), RemovalOptions{
			NodeName: "node1", Log: fixedLog{}, Mesh: new(peercalltest.Network).NewEndpoint("node1"),
			CommitRemoval: func(ctx context.Context, _, _ string) error {
				<-ctx.Done()
				return ctx.Err()
			},
		})
		require.ErrorIs(t, removals.RemoveNode(t.Context(), "node2", false), ErrOutcomeUnknown)
	})
}
