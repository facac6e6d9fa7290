package replica_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/cold/coldtest"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	coldExportBytes = 256
	coldKeyCount    = 400
)

// coldModel compares nodes that export and purge rows with a reference that applies the same log and purges nothing.
type coldModel struct {
	// harness is the reference.
	*harness
	random  *rand.Rand
	objects coldtest.ObjectStore
	nodes   []*harness
	// digests holds the reference's state digest after each of its calls of apply, by log index.
	digests map[uint64]uint64
	// delayed holds the records that are on their way to the log.
	delayed   [][]byte
	sharedIDs []string
	slot      uint64
}

func newColdModel(t *testing.T, seed uint64) *coldModel {
	m := &coldModel{
		harness: newHarness(t, epochContract{}), random: rand.New(rand.NewPCG(seed, 0)), digests: map[uint64]uint64{},
	}
	m.applyBarrier()
	for range 3 {
		node := newHarness(t, epochContract{})
		m.nodes = append(m.nodes, node)
		m.restartNode(node, node.fs)
	}
	return m
}

// restartNode starts node on what a power loss leaves of disk, and at random without its summaries.
func (m *coldModel) restartNode(node *harness, disk *vfs.MemFS) {
	var summaries vfs.FS = vfs.NewMem()
	if node.coldStore != nil && m.drawChance(70) {
		summaries = node.coldStore.FS
	}
	node.coldStore = &cold.Store{Objects: &m.objects, FS: summaries, Directory: "summaries"}
	node.fs, node.cacheBytes = disk, 8<<10
	node.survival = vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.random}
	require.NoError(m, node.crash())
	m.useStorage(node, func(opened *storage.Storage) error {
		opened.RecordIndex.BatchSize = 1 + m.random.IntN(30)
		return nil
	})
}

func (m *coldModel) drawChance(percent int) bool { return m.random.IntN(100) < percent }

func (m *coldModel) drawNode() *harness { return m.nodes[m.random.IntN(len(m.nodes))] }

func (m *coldModel) drawKey() string {
	return fmt.Sprintf("key%d", m.random.IntN(1+m.random.IntN(coldKeyCount)))
}

// useStorage accepts an error only during an outage.
func (m *coldModel) useStorage(node *harness, use func(*storage.Storage) error) {
	if err := node.replica.UseStorage(use); !m.objects.IsDown.Load() {
		require.NoError(m, err)
	}
}

// advanceNode applies the log up to endIndex, and checks that this needs no archive and gives the reference's state.
func (m *coldModel) advanceNode(node *harness, endIndex int) {
	readCount := m.objects.ReadCount.Load()
	for index := node.getProgress().AppliedIndex + 1; int(index) <= endIndex; index++ {
		_, err := node.replica.Apply(index, m.log[index-1])
		require.NoError(m, err)
		if expected, isKnown := m.digests[index]; isKnown {
			require.Equal(m, expected, node.replica.GetStateDigest(), "digest after log entry %d", index)
		}
	}
	require.NoError(m, node.replica.DrainSharedLane())
	require.Equal(m, readCount, m.objects.ReadCount.Load(), "apply has read the archive")
}

func (m *coldModel) drawTransaction() ledger.Transaction {
	var operation records.Operation
	key := m.drawKey()
	if m.drawChance(50) {
		condition := records.VersionCondition{Key: m.drawKey()}
		require.NoError(m, m.replica.Query(m.Context(), func(query *replica.Query) (err error) {
			condition.Version, err = records.GetVersion(query.GetState(records.Name), condition.Key)
			return err
		}))
		operation.VersionConditions = []records.VersionCondition{condition}
	}
	switch {
	case m.drawChance(20):
		operation.Increments = []records.Increment{{Key: key, By: 1, Max: 1000}}
	case m.drawChance(25):
		operation.Writes = []records.Write{{Key: key, Delete: true}}
	default:
		operation.Writes = []records.Write{{Key: key, Value: fmt.Append(nil, m.random.IntN(100))}}
	}
	return m.makeTransaction(records.Name, operation)
}

// sendRequest resolves a private request, or a new or repeated shared one, on node.
func (m *coldModel) sendRequest(node *harness) {
	scope, id := contract.Private, fmt.Sprint("request", m.random.Uint64())
	transactions := []ledger.Transaction{m.drawTransaction(), m.drawTransaction(), m.drawTransaction()}
	if m.drawChance(25) {
		m.sharedIDs = append(m.sharedIDs, id)
		scope, transactions = contract.Shared, []ledger.Transaction{m.makeRegistration()}
		id = m.sharedIDs[m.random.IntN(len(m.sharedIDs))]
	}
	record := encodeRequest(scope, id, transactions...)
	if keys := node.replica.ListColdKeys(replica.NewRequestKey(id), transactions); !keys.IsEmpty() {
		err := node.replica.Query(m.Context(), func(query *replica.Query) error {
			rows, _, err := query.ReadColdRows(keys)
			if err == nil {
				record = replica.AttachColdRows(record, rows)
			}
			return err
		})
		if m.isOutageError(err) {
			return
		}
	}
	m.delayed = append(m.delayed, record)
}

// isOutageError fails the test for any other error.
func (m *coldModel) isOutageError(err error) bool {
	if m.objects.IsDown.Load() && errors.Is(err, cold.ErrUnavailable) {
		return true
	}
	require.NoError(m, err)
	return false
}

// commitRecord usually commits the newest record, so that a few wait for many exports.
func (m *coldModel) commitRecord() {
	if len(m.delayed) < 10 {
		return
	}
	index := len(m.delayed) - 1
	if m.drawChance(5) {
		index = m.random.IntN(len(m.delayed))
	}
	output := m.apply(m.delayed[index])
	m.delayed = append(m.delayed[:index], m.delayed[index+1:]...)
	for _, event := range output.Agent {
		if created, isBatch := event.(agentlog.BatchCreated); isBatch {
			m.slot++
			m.weave(m.slot, created.Batch)
		}
	}
	m.digests[uint64(len(m.log))] = m.replica.GetStateDigest()
}

func (m *coldModel) runMaintenance(node *harness) {
	m.useStorage(node, func(opened *storage.Storage) error {
		maintainer := node.replica.NewColdMaintainer(opened, coldExportBytes)
		if err := maintainer.UpdateDisk(m.Context()); err != nil {
			return err
		}
		edit, err := maintainer.BuildEdit(m.Context())
		if edit != nil {
			m.delayed = append(m.delayed, replica.EncodeColdEditRecord(edit))
		}
		return err
	})
}

// drawRead returns a function that describes some records, a scan and a request id.
func (m *coldModel) drawRead() func(*replica.Query) ([]string, error) {
	key := m.drawKey()
	start := m.drawKey()
	id := "unknown"
	if len(m.sharedIDs) > 0 {
		id = m.sharedIDs[m.random.IntN(len(m.sharedIDs))]
	}
	historyEnd, historyCount := 1+m.random.Uint64N(m.getProgress().PrivateSize), 1+m.random.IntN(40)
	return func(query *replica.Query) ([]string, error) {
		results := []string{
			fmt.Sprint(query.GetState(records.Name).Get([]byte(key))),
			fmt.Sprint(query.FindRequest(replica.NewRequestKey(id))),
		}
		scanErr := query.GetScan(records.Name)([]byte(start), []byte("key7"), func(key, value []byte) bool {
			results = append(results, fmt.Sprintf("%s %x", key, value))
			return len(results) < 60
		})
		indexes, err := query.ListRecordIndexes(key, historyEnd, historyCount)
		return append(results, fmt.Sprint(indexes)), errors.Join(scanErr, err)
	}
}

// startComparison reads the reference. The returned function compares what node answers, from view unless it is nil.
func (m *coldModel) startComparison(node *harness, view *replica.View) (compare func()) {
	read := m.drawRead()
	var expected, actual []string
	require.NoError(m, m.replica.Query(m.Context(), func(query *replica.Query) (err error) {
		expected, err = read(query)
		return err
	}))
	readActual := func(query *replica.Query) (err error) {
		actual, err = read(query)
		return err
	}
	return func() {
		err := node.replica.Query(m.Context(), func(query *replica.Query) error {
			if view == nil {
				return readActual(query)
			}
			defer view.Close()
			return query.ReadView(view, readActual)
		})
		if !errors.Is(err, replica.ErrViewExpired) && !m.isOutageError(err) {
			require.Equal(m, expected, actual)
		}
	}
}

// compareReads returns a comparison of a view, which stays open until then.
func (m *coldModel) compareReads(node *harness) (compareView func()) {
	m.advanceNode(node, len(m.log))
	m.startComparison(node, nil)()
	var view *replica.View
	require.NoError(m, node.replica.Query(m.Context(), func(query *replica.Query) (err error) {
		view, err = query.OpenView(false)
		return err
	}))
	return m.startComparison(node, view)
}

func (m *coldModel) runStep(ctx context.Context) {
	node := m.drawNode()
	if m.drawChance(80) {
		m.advanceNode(node, len(m.log)-m.random.IntN(2))
	}
	switch choice := m.random.IntN(100); {
	case choice < 35:
		m.sendRequest(node)
	case choice < 86:
		m.runMaintenance(node)
	case choice < 92:
		node.flush()
	case choice < 96:
		m.useStorage(node, func(opened *storage.Storage) error {
			return opened.RecordIndex.ExtendBy(ctx, m.random.Uint64N(150))
		})
	case choice < 97:
		m.restartNode(node, []*harness{node, m.drawNode()}[m.random.IntN(2)].fs)
	default:
		m.objects.IsDown.Store(m.drawChance(10))
	}
	m.commitRecord()
}

func TestColdTierAnswersAsALocalStateDoes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := newColdModel(t, seed)
			comparisons := make([]func(), 20)
			for range 500 {
				for range 16 {
					m.runStep(t.Context())
				}
				index := m.random.IntN(len(comparisons))
				if comparisons[index] != nil {
					comparisons[index]()
				}
				comparisons[index] = m.compareReads(m.drawNode())
			}
			m.objects.IsDown.Store(false)
			for _, node := range m.nodes {
				m.compareReads(node)()
				m.requireMostRowsPurged(node)
			}
		})
	}
}

func (m *coldModel) requireMostRowsPurged(node *harness) {
	m.useStorage(node, func(opened *storage.Storage) error {
		for _, keyspace := range []byte("phn") {
			purgedEnd := opened.State.GetTree().GetManifest().GetPurgeMark(keyspace).End
			require.Greater(m, purgedEnd, opened.Private.GetSize()/2, "keyspace %c", keyspace)
		}
		return nil
	})
}

func TestLostStateIsRebuiltOnTopOfTheColdTier(t *testing.T) {
	// With a custom private contract, the whole chain is executed again.
	for _, contracts := range []map[string]int{nil, {"epoch": 1}} {
		m := newColdModel(t, 9)
		m.apply(replica.EncodeActivationRecord(replica.Rules{Contracts: contracts}))
		for range 3000 {
			m.runStep(t.Context())
		}
		m.objects.IsDown.Store(false)
		for _, node := range m.nodes {
			m.advanceNode(node, len(m.log))
			node.flush()
		}
		m.requireMostRowsPurged(m.nodes[1])
		rebuilt, company := m.nodes[0], &damagedCompany{model: &model{harness: m.harness}, nodes: m.nodes}
		for _, node := range m.nodes {
			node.removeStateFiles(node.listStateFiles("ph")...)
		}
		rebuilt.removeStateFiles(rebuilt.listStateFiles("n")...)
		company.discardLedgers()
		require.NoError(t, company.fetchState(0, "1", "2"))
		require.NoError(t, rebuilt.replica.Reload(func() error { return storage.Install(rebuilt.fs, "ledger") }))
		for range 200 {
			m.compareReads(rebuilt)()
			m.sendRequest(rebuilt)
			m.commitRecord()
		}
	}
}
