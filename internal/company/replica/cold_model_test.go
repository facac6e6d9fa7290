package replica_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/cold/coldtest"
	"github.com/nerova-freight/ledger/ledger"
)

const coldKeyCount = 600

// localState is what a company without a cold tier would know.
type localState struct {
	records   map[string]localRecord
	histories map[string][]uint64
	// usedIDs has each shared id that has entered a batch, and refusedContents each id and digest of a final refusal.
	usedIDs         map[replica.RequestKey]bool
	refusedContents map[string]bool
	refusedIDs      map[replica.RequestKey]bool
	// size is the number of private entries that the records reflect.
	size uint64
}

type localRecord struct {
	value   int
	version uint64
}

func (s localState) clone() localState {
	return localState{
		maps.Clone(s.records), maps.Clone(s.histories), maps.Clone(s.usedIDs), maps.Clone(s.refusedContents),
		maps.Clone(s.refusedIDs), s.size,
	}
}

// followEntry checks the outcome of the next private entry.
func (s *localState) followEntry(t *testing.T, lineages ledger.Lineages, entry *ledger.Entry) {
	index := s.size
	if s.size++; entry.Kind != ledger.KindPrivate || entry.Transaction.Contract != records.Name {
		return
	}
	operation, err := records.DecodeOperation(entry.Transaction.Payload)
	require.NoError(t, err)
	isFalse := func(condition records.VersionCondition) bool {
		return s.records[condition.Key].version != condition.Version
	}
	isCommitted := !slices.ContainsFunc(operation.VersionConditions, isFalse)
	require.Equal(t, isCommitted, entry.Outcome.IsCommitted(), "entry %d: %s", index, entry.Outcome.Reason)
	if !isCommitted {
		return
	}
	version := records.GetWrittenVersion(lineages, index, entry.Outcome.Output)
	writeRecord := func(key string, value int) {
		s.records[key], s.histories[key] = localRecord{value, version}, append(slices.Clip(s.histories[key]), index)
	}
	for _, increment := range operation.Increments {
		writeRecord(increment.Key, s.records[increment.Key].value+1)
	}
	for _, write := range operation.Writes {
		value, _ := strconv.Atoi(string(write.Value))
		if writeRecord(write.Key, value); write.Delete {
			delete(s.records, write.Key)
		}
	}
}

// sentRecord is on its way to the log.
type sentRecord struct {
	data []byte
	// key is empty unless the record is a shared request or a refusal.
	key               replica.RequestKey
	digest            replica.RequestDigest
	isRefusal, isHead bool
}

// coldNode is a replica that exports and purges rows.
type coldNode struct {
	*harness
	maintainer *cold.Maintainer
	// damagedNames is its queue of repairs.
	damagedNames chan string
}

// coldModel compares nodes that export and purge rows with a localState.
type coldModel struct {
	// harness plays the agent, and purges nothing.
	*harness
	random   *rand.Rand
	expected localState
	objects  coldtest.ObjectStore
	nodes    []*coldNode
	// digests holds the harness's state digest after each of its calls of apply, by log index.
	digests map[uint64]uint64
	sent    []sentRecord
	// batches wait for the consortium.
	batches        []ledger.Batch
	sharedIDs      []string
	slot           uint64
	containerCount int
	// hasDamagedObjects excuses failed reads until repairObjects.
	hasDamagedObjects             bool
	overtakenCount, revisionCount int
}

func newColdModel(t *testing.T, seed uint64, activated map[string]int) *coldModel {
	m := &coldModel{random: rand.New(rand.NewPCG(seed, 0)), digests: map[uint64]uint64{}}
	m.expected = localState{
		map[string]localRecord{}, map[string][]uint64{}, map[replica.RequestKey]bool{}, map[string]bool{},
		map[replica.RequestKey]bool{}, 0,
	}
	newNode := func() *harness {
		created := newHarnessWithVersion(t, consortium.RuleVersion5)
		created.customContracts, created.coldOptions.Objects = []contract.Contract{epochContract{}}, &m.objects
		require.NoError(t, created.crash())
		return created
	}
	m.harness = newNode()
	m.applyBarrier()
	m.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion, Contracts: activated}))
	for range 3 {
		node := &coldNode{harness: newNode(), damagedNames: make(chan string, 64)}
		m.nodes = append(m.nodes, node)
		m.restartNode(node, node.fs)
	}
	for range 300 { // These rows precede the cold tier, as those of an earlier release do.
		m.sendRequest(m.nodes[0])
		m.commitRecord()
	}
	return m
}

// restartNode starts node on what a power loss leaves of disk, and at random without its cache.
func (m *coldModel) restartNode(node *coldNode, disk *vfs.MemFS) {
	options := &node.coldOptions
	if options.FS == nil || m.drawChance(30) {
		options.FS, options.Directory, options.CacheBytes = vfs.NewMem(), "cache", m.random.Int64N(200<<10)
	}
	options.OnDamage = func(name string, _ error) {
		select {
		case node.damagedNames <- name:
		default:
		}
	}
	node.fs, node.cacheBytes = disk, 8<<10
	node.survival = vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.random}
	require.NoError(m, node.crash())
	m.attachMaintainer(node)
}

func (m *coldModel) attachMaintainer(node *coldNode) {
	require.NoError(m, node.replica.UseStorage(func(opened *storage.Storage) error {
		opened.RecordIndex.BatchSize = 1 + m.random.IntN(30)
		node.maintainer = node.replica.NewColdMaintainer(opened)
		node.maintainer.TableBytes = 200
		return nil
	}))
}

func (m *coldModel) drawChance(percent int) bool { return m.random.IntN(100) < percent }

func (m *coldModel) drawNode() *coldNode { return m.nodes[m.random.IntN(len(m.nodes))] }

func (m *coldModel) drawKey() string {
	return fmt.Sprintf("key%d", m.random.IntN(1+m.random.IntN(coldKeyCount)))
}

// isExcused reports whether err is that of an outage or of a damaged object, and fails the test for any other error.
func (m *coldModel) isExcused(err error) bool {
	if err != nil && (m.objects.IsDown.Load() || m.hasDamagedObjects && errors.Is(err, cold.ErrUnavailable)) {
		return true
	}
	require.NoError(m, err)
	return false
}

// advanceNode applies the log up to endIndex, and checks that this needs no archive and gives the harness's state.
func (m *coldModel) advanceNode(node *coldNode, endIndex int) {
	requestCount := m.objects.RequestCount.Load()
	for index := node.getProgress().AppliedIndex + 1; int(index) <= endIndex; index++ {
		_, err := node.replica.Apply(index, m.log[index-1])
		require.NoError(m, err)
		if expected, isKnown := m.digests[index]; isKnown {
			require.Equal(m, expected, node.replica.GetStateDigest(), "digest after log entry %d", index)
		}
	}
	require.NoError(m, node.replica.DrainSharedLane())
	require.Equal(m, requestCount, m.objects.RequestCount.Load(), "apply has used the archive")
}

func (m *coldModel) drawTransaction() ledger.Transaction {
	var operation records.Operation
	if conditionKey := m.drawKey(); m.drawChance(50) {
		condition := records.VersionCondition{Key: conditionKey, Version: m.expected.records[conditionKey].version}
		if m.drawChance(20) {
			condition.Version = 0
		}
		operation.VersionConditions = []records.VersionCondition{condition}
	}
	switch key := m.drawKey(); {
	case m.drawChance(20):
		operation.Increments = []records.Increment{{Key: key, By: 1, Max: 1 << 40}}
	case m.drawChance(25):
		operation.Writes = []records.Write{{Key: key, Delete: true}}
	default:
		operation.Writes = []records.Write{{Key: key, Value: fmt.Append(nil, m.random.IntN(100))}}
	}
	return m.makeTransaction(records.Name, operation)
}

// drawSharedID returns a new or an earlier id, which may be dated.
func (m *coldModel) drawSharedID() string {
	if id := fmt.Sprint("shared", len(m.sharedIDs)); len(m.sharedIDs) == 0 || m.drawChance(50) {
		if m.drawChance(20) {
			id = (&model{harness: m.harness, random: m.random}).drawDatedID()
		}
		m.sharedIDs = append(m.sharedIDs, id)
		return id
	}
	return m.sharedIDs[m.random.IntN(len(m.sharedIDs))]
}

// sendRequest resolves a private request, or a shared one, or its refusal, on node.
func (m *coldModel) sendRequest(node *coldNode) {
	header := replica.Request{Scope: contract.Private, Key: replica.NewRequestKey(fmt.Sprint("p", m.random.Uint64()))}
	transactions := []ledger.Transaction{m.drawTransaction(), m.drawTransaction(), m.drawTransaction()}
	var sent sentRecord
	if m.drawChance(35) {
		header.Scope, header.Key = contract.Shared, replica.NewRequestKey(m.drawSharedID())
		sent.key, sent.isRefusal = header.Key, m.drawChance(30)
		if transactions[0] = m.makeCommittingSharedTransaction(); sent.isRefusal || m.drawChance(50) {
			transactions = slices.Repeat([]ledger.Transaction{m.makeRegistration()}, 1+m.random.IntN(2))
		}
	}
	_, sent.digest = header.Encode(transactions)
	if node.replica.NeedsColdRows(header.Key, transactions) {
		err := node.replica.Query(m.Context(), func(query *replica.Query) (err error) {
			header.ColdRows, err = query.ReadColdRows(header.Key,
				func() replica.RequestDigest { return sent.digest }, transactions, 1<<20)
			return err
		})
		if m.isExcused(err) {
			return
		}
	}
	switch {
	case sent.isRefusal:
		refusal := replica.Refusal{Key: sent.key, Digest: sent.digest, Reason: "invalid", IsFinal: true}
		sent.data = refusal.EncodeRecordWith(header.ColdRows)
	case header.Scope == contract.Shared && len(transactions) == 3:
		sent.data, _ = header.EncodeLinked(transactions)
	default:
		sent.data, _ = header.Encode(transactions)
	}
	m.sent = append(m.sent, sent)
}

// makeCommittingSharedTransaction returns the registration of a new container, so that its linked writes run.
func (m *coldModel) makeCommittingSharedTransaction() ledger.Transaction {
	m.containerCount++
	prefix := fmt.Sprintf("TSTU%06d", m.containerCount)
	number := prefix + string(custody.ComputeCheckDigit(prefix))
	return m.makeTransaction(custody.Name, custody.Operation{Kind: custody.KindRegister, Container: number})
}

// commitRecord usually commits the newest record, so that a few wait for many exports. So do the batches.
func (m *coldModel) commitRecord() {
	if len(m.sent) < 5 {
		return
	}
	index := len(m.sent) - 1
	if m.drawChance(3) {
		index = m.random.IntN(len(m.sent))
	}
	sent := m.sent[index]
	m.sent = slices.Delete(m.sent, index, index+1)
	m.checkOutput(sent, m.applyAndFollow(sent.data))
	if m.drawChance(2) {
		m.weaveBatches()
	}
}

func (m *coldModel) weaveBatches() {
	if len(m.batches) > 0 {
		m.slot++
		m.applyAndFollow(m.makeWeave(m.slot, m.batches...))
		m.batches = nil
	}
}

func (m *coldModel) applyAndFollow(record []byte) replica.Output {
	output := m.apply(record)
	m.digests[uint64(len(m.log))] = m.replica.GetStateDigest()
	require.NoError(m, m.replica.Query(m.Context(), func(query *replica.Query) error {
		for m.expected.size < output.Progress.PrivateSize {
			entry, err := query.GetEntry(contract.Private, m.expected.size)
			require.NoError(m, err)
			m.expected.followEntry(m.T, output.Progress.Lineages, &entry)
		}
		return nil
	}))
	return output
}

// checkOutput checks that a shared request runs exactly if its id is unused and its contents are not refused.
func (m *coldModel) checkOutput(sent sentRecord, output replica.Output) {
	isOvertaken := len(output.Requests) > 0 && output.Requests[0].Phase == replica.PhaseOvertaken
	if isOvertaken {
		m.overtakenCount++
	}
	contents := string(sent.key) + string(sent.digest[:])
	isAdmitted := sent.key != "" && !isOvertaken && !m.expected.usedIDs[sent.key] && !m.expected.refusedContents[contents]
	batchCount := len(m.batches)
	for _, event := range output.Agent {
		if created, isBatch := event.(agentlog.BatchCreated); isBatch {
			created.Batch.Signature = m.consortium.Signers[0].Sign(created.Batch.ComputeStatement(m.consortium.Config))
			m.batches = append(m.batches, created.Batch)
		}
	}
	require.Equal(m, isAdmitted && !sent.isRefusal, len(m.batches) > batchCount, "request %q", sent.key)
	if isAdmitted && sent.isRefusal {
		m.expected.refusedContents[contents], m.expected.refusedIDs[sent.key] = true, true
	} else if isAdmitted {
		m.expected.usedIDs[sent.key] = true
	}
}

// runMaintenance lets any node act as a leader, whose head can arrive late.
func (m *coldModel) runMaintenance(node *coldNode) {
	if m.isExcused(node.maintainer.UpdateDisk(m.Context())) {
		return
	}
	head, err := node.maintainer.MergeRuns(m.Context())
	if m.drawChance(12) {
		node.flush()
		head, err = node.maintainer.ExportRows(m.Context(), m.stamp.Time)
	}
	if !m.isExcused(err) && head != nil {
		m.sent = append(m.sent, sentRecord{data: replica.EncodeColdHeadRecord(head), isHead: true})
	}
}

// collectGarbage keeps what the heads of the last retainedSeconds need.
func (m *coldModel) collectGarbage(node *coldNode, retainedSeconds int64) {
	_, err := node.maintainer.CollectGarbage(m.Context(),
		func(lastUploadTime time.Time) time.Time { return time.Unix(lastUploadTime.Unix()-retainedSeconds, 0) })
	m.isExcused(err)
}

// damageObject deletes or corrupts one of the newer objects.
func (m *coldModel) damageObject() {
	objects, _ := m.objects.ListObjects(m.Context())
	if len(objects) == 0 {
		return
	}
	m.hasDamagedObjects = true
	name := objects[len(objects)-1-m.random.IntN(min(len(objects), 30))].Name
	if content := m.objects.GetContent(name); m.drawChance(50) {
		content[m.random.IntN(len(content))] ^= 1
	} else {
		require.NoError(m, m.objects.DeleteObject(m.Context(), name))
	}
}

// repairObjects has a node without caches check and repair every object.
func (m *coldModel) repairObjects(node *coldNode, lostNames ...string) {
	m.objects.IsDown.Store(false)
	node.coldOptions.FS = nil
	m.restartNode(node, node.fs)
	m.advanceNode(node, len(m.log))
	node.flush()
	m.collectGarbage(node, 1<<30)
	objects, err := m.objects.ListObjects(m.Context())
	require.NoError(m, err)
	for len(node.damagedNames) > 0 {
		lostNames = append(lostNames, <-node.damagedNames)
	}
	for _, object := range objects {
		lostNames = append(lostNames, object.Name)
	}
	for _, name := range lostNames {
		revision, err := node.maintainer.ReviseObject(m.Context(), name)
		for !m.isExcused(err) && revision != nil {
			var head *cold.Head
			if head, err = revision.BuildHead(m.Context(), node.maintainer.Store.GetHead()); head == nil {
				break
			}
			m.revisionCount++
			m.applyAndFollow(replica.EncodeColdHeadRecord(head))
			m.advanceNode(node, len(m.log))
		}
	}
	// The objects of a head that is on its way can be damaged too.
	m.sent = slices.DeleteFunc(m.sent, func(sent sentRecord) bool { return sent.isHead })
	m.hasDamagedObjects = false
	for _, other := range m.nodes {
		m.advanceNode(other, len(m.log))
		other.flush() // A restart must not return to a head from before the revisions.
		require.NoError(m, other.maintainer.UpdateDisk(m.Context()))
	}
}

// startComparison returns a function that compares node's answers with the present state, from view unless it is nil.
func (m *coldModel) startComparison(node *coldNode, view *replica.View) (compare func()) {
	key, startKey, id := m.drawKey(), m.drawKey(), replica.NewRequestKey(m.drawSharedID())
	historyEnd, historyCount := 1+m.random.Uint64N(m.expected.size), 1+m.random.IntN(20)
	history := slices.DeleteFunc(slices.Clone(m.expected.histories[key]),
		func(index uint64) bool { return index >= historyEnd })
	slices.Reverse(history)
	expected := []any{
		m.expected.records[key], m.expected.usedIDs[id], m.expected.refusedIDs[id],
		fmt.Sprint(history[:min(len(history), historyCount)]),
	}
	for _, listed := range slices.Sorted(maps.Keys(m.expected.records)) {
		if listed >= startKey && listed < "key7" && len(expected) < 40 {
			expected = append(expected, listed)
		}
	}
	var actual []any
	read := func(query *replica.Query) error {
		record, recordErr := query.GetRecord(key)
		value, _ := strconv.Atoi(string(record.Value))
		_, isUsed := query.FindRequestOrDeferral(id)
		indexes, historyErr := query.ListRecordIndexes(key, historyEnd, historyCount)
		actual = []any{localRecord{value, record.Version}, isUsed, query.FindRefusal(id) != nil, fmt.Sprint(indexes)}
		scan := query.GetScan(records.Name)
		if len(key)%2 == 0 {
			scan = query.ScanRecordsInSteps
		}
		scanErr := scan([]byte(startKey), []byte("key7"), func(key, _ []byte) bool {
			actual = append(actual, string(key))
			return len(actual) < 40
		})
		return errors.Join(recordErr, historyErr, scanErr)
	}
	hadDamagedObjects, revisionCount := m.hasDamagedObjects, m.revisionCount
	return func() {
		err := node.replica.Query(m.Context(), func(query *replica.Query) error {
			if view == nil {
				return read(query)
			}
			defer view.Close()
			return query.ReadView(view, read)
		})
		// The catalog of an old view does not have the later revisions.
		mayLackObject := view != nil && (hadDamagedObjects || m.revisionCount > revisionCount)
		if errors.Is(err, replica.ErrViewExpired) || mayLackObject && errors.Is(err, cold.ErrUnavailable) {
			return
		}
		if !m.isExcused(err) {
			require.Equal(m, expected, actual, "key %s, id %q", key, id)
		}
	}
}

// compareReads returns a comparison of a view, which stays open until then.
func (m *coldModel) compareReads(node *coldNode) (compareView func()) {
	m.advanceNode(node, len(m.log))
	m.startComparison(node, nil)()
	var view *replica.View
	require.NoError(m, node.replica.Query(m.Context(), func(query *replica.Query) (err error) {
		view, err = query.OpenView(false)
		return err
	}))
	return m.startComparison(node, view)
}

func (m *coldModel) runStep() {
	node := m.drawNode()
	if m.objects.Seconds.Add(1); m.drawChance(80) {
		m.advanceNode(node, len(m.log)-m.random.IntN(2))
	}
	switch choice := m.random.IntN(1000); {
	case choice < 500:
		m.sendRequest(node)
	case choice < 850:
		m.runMaintenance(node)
	case choice < 900:
		node.flush()
	case choice < 950:
		require.NoError(m, node.replica.UseStorage(func(opened *storage.Storage) error {
			return opened.RecordIndex.ExtendBy(m.Context(), m.random.Uint64N(150))
		}))
	case choice < 960:
		m.collectGarbage(node, 600)
	case choice < 970: // Another node's disk stands for a wipe and a copy.
		m.restartNode(node, []*coldNode{node, m.drawNode()}[m.random.IntN(2)].fs)
	default:
		m.objects.IsDown.Store(m.drawChance(10))
	}
	m.commitRecord()
}

// runRounds compares some reads after each of roundCount rounds, and others a few rounds later.
func (m *coldModel) runRounds(roundCount int) {
	comparisons := make([]func(), 8)
	for round := range roundCount {
		for range 16 {
			m.runStep()
		}
		if compare := comparisons[round%len(comparisons)]; compare != nil {
			compare()
		}
		comparisons[round%len(comparisons)] = m.compareReads(m.drawNode())
	}
	for _, compare := range comparisons {
		if compare != nil {
			compare()
		}
	}
	m.objects.IsDown.Store(false)
}

// purgeRows lets node finish its work.
func (m *coldModel) purgeRows(node *coldNode) {
	m.advanceNode(node, len(m.log))
	node.flush()
	require.NoError(m, node.maintainer.UpdateDisk(m.Context()))
}

// purgeAllRows commits three exports of node. The position of the last id is the size of the private chain, so it is
// exported only after the first export has appended the pending rows of the journal.
func (m *coldModel) purgeAllRows(node *coldNode) {
	m.weaveBatches()
	for range 3 {
		m.purgeRows(node)
		require.NoError(m, node.replica.UseStorage(func(opened *storage.Storage) error {
			return errors.Join(opened.RecordIndex.ExtendBy(m.Context(), m.expected.size),
				opened.RecordIndex.StoreFlushedWrites(m.Context()))
		}))
		head, err := node.maintainer.ExportRows(m.Context(), m.stamp.Time)
		if require.NoError(m, err); head != nil {
			m.applyAndFollow(replica.EncodeColdHeadRecord(head))
		}
	}
	m.purgeRows(node)
}

// readLocalRows returns the node's rows in keyspaces, except the private ids, which expire instead of being exported.
func (n *coldNode) readLocalRows(keyspaces string) map[string]string {
	values := map[string]string{}
	require.NoError(n, n.replica.UseStorage(func(opened *storage.Storage) error {
		version := opened.State.GetTree().AcquireVersion()
		defer version.Release()
		rows := version.NewIterator(nil, nil)
		for rows.Next() {
			row := rows.GetRow()
			isPrivateID := row.Key[0] == 'n' && row.Key[2] == 'p'
			if strings.Contains(keyspaces, string(row.Key[:1])) && !isPrivateID && !row.IsDeleted {
				values[string(row.Key)] = string(row.Value)
			}
		}
		return rows.Close()
	}))
	return values
}

func TestColdTierAnswersAsALocalStateDoes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			m := newColdModel(t, seed, nil)
			for phase := range 5 {
				m.runRounds(50)
				m.advanceNode(m.nodes[0], len(m.log))
				require.Equal(t, phase > 0, m.nodes[0].requireAuditPasses().PrivateStart > 0)
				m.damageObject()
				m.damageObject()
				m.runRounds(3)
				m.repairObjects(m.drawNode())
			}
			m.runRounds(20)
			m.purgeAllRows(m.drawNode())
			for _, node := range m.nodes {
				m.purgeRows(node)
				require.Empty(t, node.readLocalRows("pnf"))
				require.Len(t, node.readLocalRows("h"), 1, "only the size of the history index remains")
			}
			m.nodes[0].requireAuditPasses()
			require.Positive(t, m.overtakenCount)
		})
	}
}

func TestLostStateIsRebuiltFromACheckpoint(t *testing.T) {
	// With a custom private contract, its transactions are executed again.
	for _, contracts := range []map[string]int{nil, {"epoch": 1}} {
		m := newColdModel(t, 9, contracts)
		m.runRounds(60)
		rebuilt := m.nodes[0]
		m.purgeAllRows(rebuilt)
		for range 100 {
			m.sendRequest(rebuilt)
			m.commitRecord()
		}
		m.purgeRows(rebuilt)
		expectedRows := rebuilt.readLocalRows("pnf")
		company := &damagedCompany{model: &model{harness: m.harness}, nodes: []*harness{rebuilt.harness}}
		m.nodes = m.nodes[1:2] // This source purges rows that the first node must have.
		m.runRounds(20)
		m.purgeAllRows(m.nodes[0])
		company.nodes = append(company.nodes, m.nodes[0].harness)
		rebuilt.removeStateFiles(rebuilt.listStateFiles("phnf")...)
		company.discardLedgers()
		require.NoError(t, company.fetchState(0, "1"))
		require.NoError(t, rebuilt.replica.Reload(func() error { return storage.Install(rebuilt.fs, "ledger") }))
		m.nodes = []*coldNode{rebuilt}
		m.attachMaintainer(rebuilt)
		require.NoError(t, rebuilt.maintainer.UpdateDisk(t.Context()))
		require.Equal(t, expectedRows, rebuilt.readLocalRows("pnf"))
		m.runRounds(30)
		rebuilt.requireAuditPasses()
	}
}

// coldBackup is a copy of a node, with what the company knew then.
type coldBackup struct {
	disk     *vfs.MemFS
	expected localState
	logSize  int
	slot     uint64
	sequence uint64
}

func (m *coldModel) createBackup() coldBackup {
	m.weaveBatches()
	node := m.nodes[0]
	m.advanceNode(node, len(m.log))
	node.flush()
	return coldBackup{node.fs.CrashClone(vfs.CrashCloneCfg{}), m.expected.clone(), len(m.log), m.slot, m.sequence}
}

// restoreBackup continues from backup with the same archive.
func (m *coldModel) restoreBackup(backup coldBackup) {
	m.expected, m.log, m.slot, m.sequence = backup.expected.clone(), m.log[:backup.logSize], backup.slot, backup.sequence
	m.sent, m.batches, m.digests, m.fs = nil, nil, map[uint64]uint64{}, backup.disk
	require.NoError(m, m.crash())
	for _, node := range m.nodes {
		node.coldOptions.FS = nil
		m.restartNode(node, backup.disk)
	}
}

func TestBackupOutlivesTheTablesThatItNames(t *testing.T) {
	m := newColdModel(t, 11, nil)
	m.runRounds(60)
	old := m.createBackup()
	m.runRounds(90)
	recent := m.createBackup()
	m.runRounds(20)
	m.advanceNode(m.nodes[0], len(m.log))
	m.collectGarbage(m.nodes[0], 600)

	m.restoreBackup(recent)
	m.runRounds(20)
	require.Zero(t, m.revisionCount)

	m.restoreBackup(old)
	require.ErrorIs(t, m.nodes[0].maintainer.UpdateDisk(t.Context()), cold.ErrUnavailable)
	m.hasDamagedObjects = true
	m.repairObjects(m.nodes[0])
	require.Equal(t, 1, m.revisionCount)
	m.runRounds(40)
	m.nodes[0].requireAuditPasses()
}

func TestRewindForgetsTheColdIDsOfAbandonedEntries(t *testing.T) {
	m := newColdModel(t, 12, nil)
	m.runRounds(30)
	kept, keptSize := m.createBackup(), m.getProgress().Applied.Size
	m.runRounds(60)
	m.weaveBatches()
	m.fs, m.sent = m.createBackup().disk, nil
	require.NoError(t, m.crash())
	require.NoError(t, m.replica.Query(t.Context(), func(query *replica.Query) error {
		for key := range m.expected.usedIDs { // The id of a request stays if its linked writes have run.
			state, _ := query.FindRequestOrDeferral(key)
			m.expected.usedIDs[key] = kept.expected.usedIDs[key] || state.FirstLinkedIndex != 0
		}
		return nil
	}))
	m.objects.IsDown.Store(true)
	m.restoreRewound(keptSize)
	m.objects.IsDown.Store(false)
	m.applyBarrier()
	m.slot = kept.slot
	m.applyAndFollow(nil)
	m.flush()
	for _, node := range m.nodes {
		m.restartNode(node, m.fs)
	}
	m.runRounds(40)
	objects, err := m.objects.ListObjects(t.Context())
	require.NoError(t, err)
	for _, object := range objects { // The chain must not bring them back either.
		require.NoError(t, m.objects.DeleteObject(t.Context(), object.Name))
	}
	m.hasDamagedObjects = true
	m.repairObjects(m.nodes[0])
	m.runRounds(20)
}
