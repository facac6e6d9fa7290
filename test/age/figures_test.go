package age

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/backup"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/frontend/monitor"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/snapshot/snapshottest"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/growth"
)

// serialPattern matches the numbers and hashes in a path. The files whose paths differ only in those form a set.
var serialPattern = regexp.MustCompile(`\b[0-9a-f]*[0-9][0-9a-f]*\b`)

func getFileSet(root, path string) string {
	return serialPattern.ReplaceAllString(strings.TrimPrefix(strings.TrimPrefix(path, root), "/"), "N")
}

// measureFiles counts the files and bytes of each file set in the data directory.
func measureFiles(t testing.TB, node *cluster.Node) growth.Sample {
	sample := growth.Sample{}
	require.NoError(t, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = entry.Info()
		}
		if errors.Is(err, fs.ErrNotExist) { // A running node has deleted it.
			return nil
		}
		// An unfinished file is measured under its final name, or in a later sample.
		if err == nil && !info.IsDir() && !strings.Contains(path, durable.TemporarySuffix) {
			fileSet := getFileSet(node.DataDirectory, path)
			sample["file count "+fileSet]++
			sample["file bytes "+fileSet] += info.Size()
		}
		return err
	}))
	return sample
}

func getSnapshotDirectory(node *cluster.Node) string {
	return filepath.Join(node.DataDirectory, "join-snapshots")
}

// measureSnapshots returns the length of the snapshots that the node serves.
func measureSnapshots(t testing.TB, node *cluster.Node) (byteCount int64) {
	directory := getSnapshotDirectory(node)
	for _, size := range snapshottest.ListSizes(t, directory) {
		byteCount += int64(len(snapshottest.ReadSnapshot(t, vfs.Default, directory, size)))
	}
	return byteCount
}

// getRowSet names the rows that share a keyspace and, in the state of a shared contract, its name and the first byte
// of its own key. The keys of private contracts come from users.
func getRowSet(key []byte) string {
	contract, ownKey, _ := bytes.Cut(key[1:], []byte{0})
	switch key[0] {
	case execution.SharedKeyPrefix:
		return fmt.Sprintf("%c %s %s", key[0], contract, ownKey[:min(1, len(ownKey))])
	case execution.PrivateKeyPrefix:
		return fmt.Sprintf("%c %s", key[0], contract)
	}
	return string(key[:1])
}

// measureLedger copies the ledger of a running node as a new node does. It then opens that copy as a start does, and
// counts the operations on each file set, those of the archive included, and the live bytes of each row set.
func measureLedger(t testing.TB, node *cluster.Node) growth.Sample {
	directory := t.TempDir()
	defer os.RemoveAll(directory)
	_, err := backup.Create(t.Context(), node.ConfigFile, assembly.Extensions{}, directory)
	require.NoError(t, err)
	settings, err := assembly.LoadSettings(node.ConfigFile, assembly.Extensions{})
	require.NoError(t, err)

	var mutex sync.Mutex
	operationCounts := growth.Sample{}
	countOperations := func(fileSystem vfs.FS, root string) vfs.FS {
		return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			operationCounts["start operations "+getFileSet(root, operation.Path)]++
			return nil
		}))
	}
	settings.FS = countOperations(vfs.Default, directory)
	archiveRoot := settings.Config.Archive.URL
	store := archive.DirectoryStore{FS: countOperations(vfs.Default, archiveRoot), Root: archiveRoot}
	for _, id := range storage.ChainIDs {
		settings.Archives[id] = archive.New(store, settings.Genesis.ComputeID(), node.Company.Name, id, settings.Secret)
	}
	options := settings.GetStorageOptions()
	options.State.DisableBackgroundWork = true
	opened, err := settings.OpenReplicaIn(directory, options, nil)
	require.NoError(t, err)
	mutex.Lock()
	sample := maps.Clone(operationCounts)
	mutex.Unlock()
	require.NoError(t, opened.Close())

	tables := filepath.Join(directory, "current", "tables")
	tree, err := lsm.Open(vfs.Default, tables, lsm.Options{DisableBackgroundWork: true})
	require.NoError(t, err)
	defer tree.Close()
	version := tree.AcquireVersion()
	defer version.Release()
	rows := version.NewIterator(nil, nil)
	for rows.Next() {
		if row := rows.GetRow(); !row.IsDeleted && !version.GetExpiry(lsm.GetKeyspace(row.Key)).CoversValue(row.Value) {
			sample["row bytes "+getRowSet(row.Key)] += int64(len(row.Key) + len(row.Value))
		}
	}
	require.NoError(t, rows.Close())
	return sample
}

// heapSampleBytes is the mean distance between the allocations that a node's heap profile records.
const heapSampleBytes = 16 << 10

var (
	// heapRecordPattern matches the start of a record in a heap profile, with its live objects and bytes.
	heapRecordPattern = regexp.MustCompile(`(?m)^(\d+): (\d+) \[.*\n((?:#\t.*\n)*)`)
	ownPackagePattern = regexp.MustCompile(`\tgithub\.com/nerova-freight/ledger/([\w/]+)\.`)
)

func readProfile(t testing.TB, node *cluster.Node, name string) string {
	response := clustertest.RequestHTTP(t, node, node.Company.Profile.Token, monitor.ProfilePath+name, "")
	require.Equal(t, http.StatusOK, response.StatusCode, response.Body)
	return response.Body
}

// measureMemory counts the goroutines of a running node, and its live heap by the innermost of the project's packages
// that has allocated it.
func measureMemory(t testing.TB, node *cluster.Node) growth.Sample {
	var goroutineCount int64
	_, err := fmt.Sscanf(readProfile(t, node, "goroutine?debug=1"), "goroutine profile: total %d", &goroutineCount)
	require.NoError(t, err)
	sample := growth.Sample{"goroutine count": goroutineCount}
	readProfile(t, node, "heap?gc=1") // Only a second collection empties the pools.
	records := heapRecordPattern.FindAllStringSubmatch(readProfile(t, node, "heap?gc=1&debug=1"), -1)
	require.NotEmpty(t, records)
	for _, record := range records {
		objectCount, _ := strconv.ParseFloat(record[1], 64) // The pattern admits only digits.
		byteCount, _ := strconv.ParseFloat(record[2], 64)
		owner := "of libraries"
		if match := ownPackagePattern.FindStringSubmatch(record[3]); match != nil {
			owner = match[1]
		}
		if objectCount > 0 { // The divisor is the probability that an object of this size is recorded.
			sample["heap bytes "+owner] += int64(byteCount / (1 - math.Exp(-byteCount/objectCount/heapSampleBytes)))
		}
	}
	return sample
}
