package reviser_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/archive"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

var (
	nodeNames     = []string{"node1", "node2", "node3"}
	markerPattern = regexp.MustCompile(`<marker [0-9]+>`)
)

// redactionModel predicts which entries of a company are redacted.
type redactionModel struct {
	*testCompany
	random *rand.Rand
	// reference applies no revision, and has every entry locally.
	reference *testNode
	putCount  int
	// proposals are on their way to the log, possibly from a former leader.
	proposals []*chain.RevisionPlan
	revisions map[uint64]chain.Revision
	// commitIndexes has the log index that has first redacted an entry, and copies its last copy.
	commitIndexes map[uint64]uint64
	copies        map[uint64]string
}

func newRedactionModel(t *testing.T, seed uint64, hasArchive bool) *redactionModel {
	m := &redactionModel{
		testCompany: newTestCompany(t, hasArchive), random: rand.New(rand.NewPCG(seed, 0)),
		revisions: map[uint64]chain.Revision{}, commitIndexes: map[uint64]uint64{}, copies: map[uint64]string{},
	}
	m.reference = newTestCompany(t, false).addNode("reference")
	m.commitRecord(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}), true)
	for range 20 {
		m.commitPuts()
	}
	for _, name := range nodeNames {
		m.leader = m.addNode(name)
		m.leader.applyLog(len(m.log))
		require.NoError(t, m.leader.flushReplica(t.Context()))
	}
	return m
}

func (m *redactionModel) drawNode() *testNode {
	return m.nodes[nodeNames[m.random.IntN(len(nodeNames))]]
}

func (m *redactionModel) commitRecord(record []byte, isForReference bool) {
	stamp := replica.Stamp{Time: time.UnixMilli(1e12), RequestWindow: time.Hour, Nonce: 1, Sequence: uint64(len(m.log))}
	m.log = append(m.log, replica.EncodeLogEntry(stamp, [][]byte{record}))
	company := m.reference.company
	if company.log = append(company.log, m.log[len(m.log)-1]); !isForReference {
		company.log[len(m.log)-1] = replica.EncodeLogEntry(stamp, nil)
	}
	m.reference.applyLog(len(m.log))
}

// commitPuts commits a request, which is sometimes large enough for precompressed blocks.
func (m *redactionModel) commitPuts() {
	transactions := make([]ledger.Transaction, 1+m.random.IntN(8))
	if m.random.IntN(15) == 0 {
		transactions = make([]ledger.Transaction, 70)
	}
	for index := range transactions {
		m.putCount++
		value := fmt.Appendf(nil, "%s<marker %d>", strings.Repeat("name ", 40), m.putCount)
		payload, err := records.Operation{Writes: []records.Write{{Key: fmt.Sprint(m.putCount), Value: value}}}.Encode()
		require.NoError(m, err)
		transactions[index] = ledger.Transaction{Contract: records.Name, Payload: payload}
	}
	record, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey(fmt.Sprint("request", m.putCount)),
		m.reference.getProgress().OpenExpiryBucket, transactions)
	m.commitRecord(record, true)
}

func (m *redactionModel) getOriginal(index uint64) []byte {
	entry, err := m.reference.getChain().Get(m.Context(), index)
	require.NoError(m, err)
	return entry
}

// isExcused reports whether err is that of an outage, and fails the test for any other error.
func (m *redactionModel) isExcused(err error) bool {
	if !m.isStoreDown.Load() {
		require.NoError(m, err)
	}
	return err != nil
}

func (m *redactionModel) proposeRevision() {
	source := m.leader.getChain()
	segment, err := source.GetSegment(m.random.Uint64N(min(source.GetDurableSegmentCount(), 1+m.random.Uint64N(12))))
	require.NoError(m, err)
	var redactions []chain.Redaction
	for index := segment.Start + m.random.Uint64N(20); index < segment.End; index += 2 + m.random.Uint64N(30) {
		redaction := chain.Redaction{Start: index, End: min(index+1+m.random.Uint64N(2), segment.End)}
		if redaction.End == index+1 {
			redaction.Copy = fmt.Append(nil, "copy ", m.random.IntN(1000))
		}
		redactions = append(redactions, redaction)
	}
	if plan, err := source.PlanRevision(m.Context(), segment.Number, redactions, io.Discard); !m.isExcused(err) {
		m.proposals = append(m.proposals, plan)
	}
}

func (m *redactionModel) commitProposal() {
	if len(m.proposals) == 0 {
		return
	}
	position := m.random.IntN(len(m.proposals))
	plan := m.proposals[position]
	if m.random.IntN(5) > 0 { // Otherwise it is committed twice.
		m.proposals = slices.Delete(m.proposals, position, position+1)
	}
	m.commitRecord(replica.EncodeRevisionRecord(plan), false)
	if plan.Segment.Revision.Number <= m.revisions[plan.Segment.Number].Number {
		return
	}
	m.revisions[plan.Segment.Number] = plan.Segment.Revision
	for _, redaction := range plan.Redactions {
		for index := redaction.Start; index < redaction.End; index++ {
			if m.copies[index] = string(redaction.Copy); m.commitIndexes[index] == 0 {
				m.commitIndexes[index] = uint64(len(m.log))
			}
		}
	}
}

// checkEntries requires that node hides each entry whose revision it has applied, and no entry without one.
func (m *redactionModel) checkEntries(node *testNode, start, end uint64) {
	progress := node.getProgress()
	for index := start; index < min(end, progress.PrivateSize); index++ {
		entry, err := node.getChain().Get(m.Context(), index)
		commitIndex, isRedacted := m.commitIndexes[index]
		if errors.Is(err, chain.ErrRedacted) {
			require.True(m, isRedacted, "%s hides entry %d", node.name, index)
		} else if !m.isExcused(err) {
			require.False(m, isRedacted && commitIndex <= progress.AppliedIndex, "%s shows entry %d", node.name, index)
			require.Equal(m, m.getOriginal(index), entry)
		}
	}
}

// replaceLedger gives node a copy, on an empty disk or beside its discarded ledger.
func (m *redactionModel) replaceLedger(node *testNode, isWiped bool) {
	fs := node.fs
	if isWiped {
		fs = vfs.NewCrashableMem()
	}
	sources := slices.DeleteFunc(slices.Clone(nodeNames), func(name string) bool { return name == node.name })
	m.random.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	node.restartOn(fs, func() {
		require.NoError(m, storage.Discard(fs, storageDirectory))
		if m.isExcused(node.copyLedger(sources)) {
			m.isStoreDown.Store(false)
			require.NoError(m, node.copyLedger(sources))
		}
	})
}

// repairFile deletes a segment of node, and offers the original before the other nodes' files.
func (m *redactionModel) repairFile(node *testNode) {
	m.completeAllRevisions(func(other *testNode) bool { return other != node })
	node.applyLog(len(m.log))
	number := m.random.Uint64N(min(node.getChain().GetDurableSegmentCount(), 8))
	require.NoError(m, node.fs.RemoveAll(fmt.Sprintf("%s/%010d.segment", privateDirectory, number)))
	copies := []chain.OpenCopyFunc{chain.GetLocalCopy(m.reference.fs, privateDirectory, number)}
	copies = append(copies, node.getStorage().ListDiscardedCopies(storage.PrivateChain, number)...)
	for _, name := range nodeNames {
		copies = append(copies, chain.GetLocalCopy(m.nodes[name].fs, privateDirectory, number))
	}
	require.NoError(m, node.getChain().RepairSegment(m.Context(), number, copies...))
	repaired := m.readFiles(node.fs, fmt.Sprintf("%s/%010d.segment", privateDirectory, number))
	m.requireNoErasedMarker(repaired)
}

func (m *redactionModel) runRandomStep() {
	switch node, draw := m.drawNode(), m.random.IntN(100); {
	case draw < 8:
		m.commitPuts()
	case draw < 20:
		m.proposeRevision()
	case draw < 34:
		m.commitProposal()
	case draw < 54:
		node.applyLog(len(m.log) - m.random.IntN(3))
	case draw < 58:
		require.NoError(m, node.flushReplica(m.Context()))
	case draw < 72:
		_, err := node.reviser.CompleteRevisions(m.Context())
		m.isExcused(err)
	case draw < 77 && m.store != nil:
		m.isExcused(node.archiver.MoveSegments(m.Context()))
	case draw < 82:
		m.leader = node
	case draw < 87:
		node.restartOn(node.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: m.random}), func() {})
	case draw < 90:
		m.replaceLedger(node, m.random.IntN(2) == 0)
	case draw < 92:
		m.repairFile(node)
	case draw < 96 && m.store != nil:
		m.isStoreDown.Store(m.random.IntN(3) == 0)
	}
	start := m.random.Uint64N(300)
	m.checkEntries(m.drawNode(), start, start+20)
}

// completeAllRevisions ends any outage, and lets the selected nodes finish. The first of them leads.
func (m *redactionModel) completeAllRevisions(isSelected func(*testNode) bool) {
	m.isStoreDown.Store(false)
	m.leader = nil
	for _, name := range nodeNames {
		if node := m.nodes[name]; isSelected(node) {
			if node.applyLog(len(m.log)); m.leader == nil {
				m.leader = node
			}
			require.NoError(m, node.flushReplica(m.Context()))
			isComplete, err := node.reviser.CompleteRevisions(m.Context())
			require.NoError(m, err)
			require.True(m, isComplete, name)
		}
	}
}

// readFiles returns the contents of each file at or below path whose name is that of a segment, by path.
func (m *redactionModel) readFiles(fs vfs.FS, path string) map[string][]byte {
	files := map[string][]byte{}
	if info, err := fs.Stat(path); err == nil && info.IsDir() {
		names, err := fs.List(path)
		require.NoError(m, err)
		for _, name := range names {
			maps.Copy(files, m.readFiles(fs, fs.PathJoin(path, name)))
		}
	} else if err == nil && strings.Contains(path, ".segment") {
		file, err := fs.Open(path)
		require.NoError(m, err)
		files[path], err = io.ReadAll(file)
		require.NoError(m, errors.Join(err, file.Close()))
	}
	return files
}

// listMarkers searches data and each Zstandard frame in it, without the chain's reader.
func (m *redactionModel) listMarkers(data []byte) []string {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	require.NoError(m, err)
	defer decoder.Close()
	plaintext := bytes.Clone(data)
	for offset := range data {
		if bytes.HasPrefix(data[offset:], []byte{0x28, 0xb5, 0x2f, 0xfd}) {
			plaintext, _ = decoder.DecodeAll(data[offset:], plaintext) // It fails after the frame, and keeps its output.
		}
	}
	return markerPattern.FindAllString(string(plaintext), -1)
}

// requireNoErasedMarker returns the markers that files have.
func (m *redactionModel) requireNoErasedMarker(files map[string][]byte) map[string]bool {
	isErased, isFound := map[string]bool{}, map[string]bool{}
	for index := range m.copies {
		isErased[string(markerPattern.Find(m.getOriginal(index)))] = true
	}
	for name, data := range files {
		for _, marker := range m.listMarkers(data) {
			require.False(m, isErased[marker], "%s has %s", name, marker)
			isFound[marker] = true
		}
	}
	return isFound
}

// readObjects returns the plaintext of each object of the private chain.
func (m *redactionModel) readObjects() map[string][]byte {
	files := map[string][]byte{}
	if private := m.leader.archiver.Archives[storage.PrivateChain]; private != nil {
		objects, err := private.ListObjects(m.Context(), archive.KeyRange{})
		require.NoError(m, err)
		for _, object := range objects {
			files[object.Name], err = private.ReadObject(m.Context(), object.Name)
			require.NoError(m, err)
		}
	}
	return files
}

func (m *redactionModel) checkFinalState(node *testNode, objects map[string][]byte) {
	ctx, source, expected := m.Context(), node.getChain(), m.reference.getChain()
	require.NoError(m, node.getStorage().RemoveDiscarded(ctx))
	files := m.readFiles(node.fs, storageDirectory)
	maps.Copy(files, objects)
	isFound := m.requireNoErasedMarker(files)
	for path := range m.readFiles(node.fs, cacheDirectory) {
		name := strings.TrimSuffix(node.fs.PathBase(path), durable.TemporarySuffix)
		require.True(m, objects[name] != nil || objects["revised/"+name] != nil, "%s caches %s", node.name, name)
	}
	for number, revision := range m.revisions {
		segment, err := source.GetSegment(number)
		require.NoError(m, err)
		require.Equal(m, revision, segment.Revision)
	}
	last, err := source.GetSegment(source.GetDurableSegmentCount() - 1)
	require.NoError(m, err)
	copies := map[uint64]string{}
	require.NoError(m, source.ReadWithRedacted(ctx, 0, source.GetSize(), func(index uint64, entry []byte) error {
		require.Equal(m, m.getOriginal(index), entry)
		if marker := markerPattern.Find(entry); marker != nil && index < last.End {
			require.True(m, isFound[string(marker)], "the search misses %s", marker)
		}
		return nil
	}, func(index uint64, entry *chain.RedactedEntry) error {
		copies[index] = string(entry.Copy)
		return nil
	}))
	require.Equal(m, m.copies, copies)
	indexes := make([]uint64, expected.GetSize())
	for index := range indexes {
		indexes[index] = uint64(index)
	}
	expectedProofs, expectedErr := expected.ProveInclusions(ctx, indexes, expected.GetSize())
	proofs, err := source.ProveInclusions(ctx, indexes, source.GetSize())
	require.NoError(m, errors.Join(expectedErr, err))
	require.Equal(m, expectedProofs, proofs)
}

// runInVirtualTime first empties the pools, whose decompressors have the channels of an earlier bubble.
func runInVirtualTime(t *testing.T, test func(*testing.T)) {
	runtime.GC()
	runtime.GC()
	virtualtime.RunTest(t, test)
}

func TestRevisionsEraseEveryCopyUnderFaults(t *testing.T) {
	for _, seed := range []uint64{0, 1, 2, 3, 4, 5, 6, 7, 33, 42, 59} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runInVirtualTime(t, func(t *testing.T) {
				m := newRedactionModel(t, seed, seed%4 != 0)
				for range 400 {
					m.runRandomStep()
				}
				m.completeAllRevisions(func(*testNode) bool { return true })
				require.Greater(t, len(m.copies), 10)
				for _, name := range nodeNames {
					m.checkFinalState(m.nodes[name], m.readObjects())
				}
			})
		})
	}
}

func TestRunResumesAfterARestartAndAnOutage(t *testing.T) {
	runInVirtualTime(t, func(t *testing.T) {
		m := newRedactionModel(t, 1, true)
		node := m.leader
		require.NoError(t, node.archiver.MoveSegments(t.Context()))
		m.proposeRevision()
		m.commitProposal()
		node.applyLog(len(m.log))
		require.NoError(t, node.flushReplica(t.Context()))
		node.restartOn(node.fs.CrashClone(vfs.CrashCloneCfg{}), func() {})

		m.isStoreDown.Store(true)
		ctx, cancel := context.WithCancel(t.Context())
		defer synctest.Wait()
		defer cancel()
		go node.reviser.Run(ctx)
		synctest.Wait()
		require.ErrorContains(t, node.reviser.Err(), "the store is down")
		m.isStoreDown.Store(false)
		time.Sleep(time.Minute)
		require.NoError(t, node.reviser.Err())
		require.False(t, node.getChain().HasPendingRevisions())

		m.proposals = nil
		m.proposeRevision()
		m.commitProposal()
		node.applyLog(len(m.log))
		synctest.Wait()
		require.False(t, node.getChain().HasPendingRevisions())
		m.checkFinalState(node, m.readObjects())
	})
}
