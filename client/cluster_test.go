package client_test

import (
	"context"
	"fmt"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// incrementCounter writes 1, 2, 3... to key, each on the condition of the previous version, until stop is
// set. A write that ran twice, or a read that went back, is an error.
func incrementCounter(
	ctx context.Context,
	ledgerClient *client.Client,
	key string,
	writeCount *atomic.Int64,
	stop *atomic.Bool,
) error {
	for value, version := 1, uint64(0); !stop.Load(); value++ {
		result, err := ledgerClient.Start(ctx, client.PutIfVersion(key, []byte(strconv.Itoa(value)), version)).Wait()
		if err != nil {
			return err
		}
		record, err := ledgerClient.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: key})
		if version = result.Version; err != nil || result.Status != nerovav1.Status_COMMITTED ||
			record.Version != version {
			return fmt.Errorf("write %d of %s gave %v, and the read %v, %w", value, key, result, record, err)
		}
		writeCount.Add(1)
	}
	return nil
}

func TestWritesReadsAndWatchSurviveLeaderFailures(t *testing.T) {
	t.Run("on a follower", func(t *testing.T) { runLeaderFailures(t, false) })
	t.Run("on the leader", func(t *testing.T) { runLeaderFailures(t, true) })
}

func runLeaderFailures(t *testing.T, prefersLeader bool) {
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 3})
	company := testCluster.Companies[0]
	options := client.Options{RequestTimeout: clustertest.Timeout, PreferLeader: prefersLeader}
	ledgerClient, err := client.New(company.Profile, options)
	require.NoError(t, err)
	defer ledgerClient.Close()
	ctx, cancel := context.WithTimeout(t.Context(), clustertest.Timeout)
	defer cancel()

	var writeCount atomic.Int64
	var stop atomic.Bool
	var writers, watcher errgroup.Group
	for index := range 20 {
		writers.Go(func() error {
			return incrementCounter(ctx, ledgerClient, fmt.Sprint("counter/", index), &writeCount, &stop)
		})
	}
	var watchedCount int64
	watcher.Go(func() error {
		values := map[string]int{}
		for entry, err := range ledgerClient.Watch(ctx, &nerovav1.WatchRequest{TransactionsOnly: true}) {
			put := entry.GetTransaction().GetPut()
			if err != nil || put.Key == "end" {
				return err
			}
			if values[put.Key]++; string(put.Value) != strconv.Itoa(values[put.Key]) {
				return fmt.Errorf("watch gave %v, expected value %d", entry, values[put.Key])
			}
			watchedCount++
		}
		return nil
	})
	waitForWrites := func() {
		target := writeCount.Load() + 200
		require.Eventually(t, func() bool { return writeCount.Load() >= target }, testTimeout, 5*time.Millisecond)
	}
	waitForWrites()
	leader, err := company.WaitForRole(ctx, "leader")
	require.NoError(t, err)
	require.NoError(t, testCluster.Kill(ctx, leader))
	waitForWrites()
	require.NoError(t, testCluster.StartAndWait(ctx, leader))
	leader, err = company.WaitForRole(ctx, "leader")
	require.NoError(t, err)
	require.NoError(t, testCluster.Pause(leader))
	waitForWrites()
	require.NoError(t, testCluster.Resume(leader))

	stop.Store(true)
	require.NoError(t, writers.Wait())
	clustertest.Commit(t, ledgerClient, client.Put("end", nil))
	require.NoError(t, watcher.Wait())
	require.Equal(t, writeCount.Load(), watchedCount)
}

func TestWrongProfileFailsWithoutRetrying(t *testing.T) {
	profile := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0].Profile
	wrongToken, wrongName := *profile, *profile
	wrongToken.Token, wrongName.ServerName = "nrv_WRONG", "wrong.invalid"
	options := client.Options{RequestTimeout: time.Hour}

	_, err := newClient(t, &wrongToken, options).Submit(t.Context(), client.Put("a", nil))
	require.Equal(t, codes.Unauthenticated, status.Code(err))
	require.NotErrorIs(t, err, client.ErrPending)
	_, err = newClient(t, &wrongName, options).GetStatus(t.Context())
	require.ErrorContains(t, err, "failed to verify certificate")

	wrongCompany := *profile
	wrongCompany.Company = "häfen1"
	_, err = newClient(t, &wrongCompany, options).Submit(t.Context(), client.Put("a", nil))
	require.ErrorContains(t, err, `company = "häfen1", but node carrier1-node1 belongs to carrier1`)
	require.NotErrorIs(t, err, client.ErrPending)
	_, err = newClient(
		t,
		profile,
		options,
	).GetRecord(t.Context(), &nerovav1.GetRecordRequest{Key: "a", Linearizable: true})
	require.ErrorIs(t, err, client.ErrNotFound)
}

func TestNilArgumentsAreRefusedAndKeepTheStreamUsable(t *testing.T) {
	ledgerClient := clustertest.NewClient(
		t,
		clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0],
	)
	invalid, valid := ledgerClient.Start(
		t.Context(),
		client.Handoff(nil),
	), ledgerClient.Start(
		t.Context(),
		client.Put("a", nil),
	)
	_, err := invalid.Wait()
	require.Equal(t, codes.InvalidArgument, status.Code(err))
	_, err = valid.Wait()
	require.NoError(t, err)
	_, err = ledgerClient.GetContainer(t.Context(), nil)
	require.Equal(t, codes.InvalidArgument, status.Code(err))
}
