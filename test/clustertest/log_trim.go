package clustertest

import (
	"context"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/storage/wal"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

const logPollInterval = 100 * time.Millisecond

// TrimLogs returns once the log on the disk of each of nodes, which form one company, starts after all its present
// entries. commitWrite must return only after the given node has applied a new write.
func TrimLogs(t testing.TB, testCluster *cluster.Cluster, nodes []*cluster.Node, commitWrite func(*cluster.Node)) {
	t.Helper()
	var lastIndex uint64
	for _, member := range nodes {
		waitForLogRange(t, member, func(_, last uint64) bool {
			lastIndex = max(lastIndex, last)
			return true
		})
	}
	for _, member := range nodes {
		commitWrite(member)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout*time.Duration(len(nodes)))
	defer cancel()
	require.NoError(t, testCluster.RestartInTurn(ctx, nodes...)) // A node flushes when it stops.
	for _, member := range nodes {
		waitForLogRange(t, member, func(first, _ uint64) bool {
			if first <= lastIndex {
				commitWrite(member) // A node trims after an apply, and stores that with its next sync.
			}
			return first > lastIndex
		})
	}
}

// RunUntilNextTerm starts the stopped nodes, and stops them once each has an entry of a new leader on its disk.
func RunUntilNextTerm(t testing.TB, testCluster *cluster.Cluster, nodes []*cluster.Node) {
	t.Helper()
	var previousTerm uint64
	for _, member := range nodes {
		term, err := readLastTerm(member)
		require.NoError(t, err)
		previousTerm = max(previousTerm, term)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout*time.Duration(len(nodes)))
	defer cancel()
	require.NoError(t, testCluster.Start(ctx, nodes...))
	for _, member := range nodes {
		require.Eventually(t, func() bool {
			term, err := readLastTerm(member)
			return err == nil && term > previousTerm
		}, Timeout, logPollInterval)
	}
	require.NoError(t, testCluster.Stop(ctx, nodes...))
}

// waitForLogRange polls the first and last index of the log of a running node until isDone accepts them.
func waitForLogRange(t testing.TB, member *cluster.Node, isDone func(firstIndex, lastIndex uint64) bool) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(logPollInterval) {
		firstIndex, lastIndex, err := readLogRange(member)
		if err == nil && isDone(firstIndex, lastIndex) {
			return
		}
		require.True(t, time.Now().Before(deadline),
			"the log of %s has the indexes %d to %d; read error: %v", member.Name, firstIndex, lastIndex, err)
	}
}

// openLogCopy opens a copy of the log in memory, which can be inconsistent if the node writes meanwhile.
func openLogCopy(member *cluster.Node) (*wal.Log, error) {
	memory := vfs.NewMem()
	if _, err := vfs.Clone(vfs.Default, memory, filepath.Join(member.DataDirectory, "log", "current"), "log"); err != nil {
		return nil, err
	}
	return wal.Open(memory, "log", wal.Options{})
}

func readLogRange(member *cluster.Node) (firstIndex, lastIndex uint64, err error) {
	log, err := openLogCopy(member)
	if err != nil {
		return 0, 0, err
	}
	return log.GetFirstIndex(), log.GetLastIndex(), log.Close()
}

func readLastTerm(member *cluster.Node) (uint64, error) {
	log, err := openLogCopy(member)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	return log.GetTerm(log.GetLastIndex())
}
