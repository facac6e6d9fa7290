package replica_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/slowtest"
)

const (
	modelKeyCount       = 2000
	modelContainerCount = 12
	modelStepCount      = 200
)

// model sends a random workload to a leader, and predicts its records.
type model struct {
	*harness
	random       *rand.Rand
	sent         [][]byte
	operations   map[replica.RequestDigest][]records.Operation
	expected     map[string][]byte
	outbox       []ledger.Batch
	batchNumbers [4]uint64
}

func (m *model) drawKey() string     { return fmt.Sprint("key", m.random.IntN(modelKeyCount)) }
func (m *model) drawCompany() string { return fmt.Sprint("company", m.random.IntN(4)) }

func (m *model) drawContainer() string { return formatContainer(m.random.IntN(modelContainerCount)) }

func formatContainer(serial int) string {
	number := fmt.Sprintf("TSTU%06d", serial)
	return number + string(custody.ComputeCheckDigit(number))
}

func (m *model) drawCustodyTransactions(maxCount int) (transactions []ledger.Transaction) {
	for range 1 + m.random.IntN(maxCount) {
		operation := custody.Operation{Kind: custody.KindRegister, Container: m.drawContainer()}
		if m.random.IntN(4) > 0 {
			operation.Kind, operation.Company = custody.KindHandoff, m.drawCompany()
		}
		transactions = append(transactions, m.makeTransaction(custody.Name, operation))
	}
	return transactions
}

func (m *model) drawOperation(maxValueBytes int, hasHolderCondition bool) records.Operation {
	value := bytes.Repeat([]byte{byte(m.random.Uint32())}, m.random.IntN(maxValueBytes))
	operation := records.Operation{Writes: []records.Write{{Key: m.drawKey(), Value: value}}}
	if m.random.IntN(4) == 0 {
		operation.Writes = append(operation.Writes, records.Write{Key: m.drawKey(), Delete: true})
	}
	if hasHolderCondition {
		operation.HolderConditions = []records.HolderCondition{{Container: m.drawContainer(), Holder: m.drawCompany()}}
	} else if m.random.IntN(4) == 0 {
		operation.VersionConditions = []records.VersionCondition{{Key: m.drawKey()}}
	}
	return operation
}

func (m *model) encodeRequest(scope contract.Scope, transactions []ledger.Transaction) ([]byte, replica.RequestDigest) {
	key := replica.NewRequestKey(fmt.Sprint("id", m.random.IntN(900)))
	return replica.EncodeRequest(scope, key, m.getProgress().OpenExpiryBucket, transactions)
}

func (m *model) drawPrivateRequest(hasHolderConditions bool) []byte {
	var operations []records.Operation
	var transactions []ledger.Transaction
	maxValueBytes := []int{1, 30, 300, 3000}[m.random.IntN(4)]
	for range 1 + m.random.IntN([]int{2, 40, 200}[m.random.IntN(3)]) {
		operation := m.drawOperation(maxValueBytes, hasHolderConditions)
		operations = append(operations, operation)
		transactions = append(transactions, m.makeTransaction(records.Name, operation))
	}
	record, digest := m.encodeRequest(contract.Private, transactions)
	m.operations[digest] = operations
	return record
}

func (m *model) drawWeave() []byte {
	batches := m.outbox
	m.outbox = nil
	for origin := 1; origin < len(m.batchNumbers); origin++ {
		m.batchNumbers[origin]++
		transactions := m.drawCustodyTransactions(12)
		batches = append(batches, makeBatch(fmt.Sprint("company", origin), m.batchNumbers[origin], transactions...))
	}
	for index, batch := range batches {
		signer := m.consortium.Signers[m.consortium.Config.FindMember(batch.Origin)]
		batches[index].Signature = signer.Sign(batch.ComputeStatement(m.consortium.Config))
	}
	return m.makeWeave(m.batchNumbers[1], batches...)
}

func (m *model) runStep() {
	var entry [][]byte
	for range m.random.IntN(6) {
		switch kind := m.random.IntN(10); {
		case kind == 0 && len(m.sent) > 0:
			entry = append(entry, m.sent[m.random.IntN(len(m.sent))])
		case kind <= 1:
			record, _ := m.encodeRequest(contract.Shared, m.drawCustodyTransactions(2))
			entry = append(entry, record)
			m.sent = append(m.sent, record)
		case kind <= 3:
			entry = append(entry, m.drawWeave())
		case kind == 4:
			record := m.drawPrivateRequest(true)
			replica.MarkUnresolved(record)
			m.replica.AddUnresolvedRecords(1, record)
		default:
			m.sent = append(m.sent, m.drawPrivateRequest(false))
			entry = append(entry, m.sent[len(m.sent)-1])
		}
	}
	m.stamp.Elapsed = time.Duration(m.random.IntN(150)) * time.Second
	m.stamp.Time = m.stamp.Time.Add(m.stamp.Elapsed)
	m.checkOutput(m.apply(entry...))
}

func (m *model) checkOutput(output replica.Output) {
	for _, event := range output.Agent {
		if created, isCreated := event.(agentlog.BatchCreated); isCreated {
			m.outbox = append(m.outbox, created.Batch)
		}
	}
	for _, event := range output.Requests {
		for index := 0; event.Scope == contract.Private && index < len(event.Outcomes); index++ {
			m.checkOutcome(m.operations[event.Digest][index], event.Outcomes[index].IsCommitted())
		}
	}
}

// checkOutcome leaves holder conditions to the audit.
func (m *model) checkOutcome(operation records.Operation, isCommitted bool) {
	if len(operation.HolderConditions) == 0 {
		exists := false
		for _, condition := range operation.VersionConditions {
			_, exists = m.expected[condition.Key]
		}
		require.Equal(m, !exists, isCommitted)
	}
	for _, write := range operation.Writes {
		if isCommitted && write.Delete {
			delete(m.expected, write.Key)
		} else if isCommitted {
			m.expected[write.Key] = append([]byte{}, write.Value...)
		}
	}
}

// advanceFollower applies the leader's log. The follower's shared lane runs after lanePercent of the entries.
func (m *model) advanceFollower(follower *harness, lanePercent int) {
	// Every other entry is prepared before any is applied, so its rows can be outdated by writes and flushes.
	prepared := map[uint64]*replica.PreparedEntry{}
	for index := follower.getProgress().AppliedIndex; index < uint64(len(m.log)); index += 2 {
		prepared[index] = follower.replica.PrepareEntry(m.log[index])
	}
	for index := follower.getProgress().AppliedIndex; index < uint64(len(m.log)); index++ {
		var err error
		if prepared[index] != nil {
			_, err = follower.replica.ApplyPrepared(index+1, prepared[index])
		} else {
			_, err = follower.replica.Apply(index+1, m.log[index])
		}
		require.NoError(m, err)
		if m.random.IntN(100) < lanePercent {
			require.NoError(m, follower.replica.DrainSharedLane())
		}
		if m.random.IntN(12) == 0 {
			follower.flush()
		}
	}
}

func readAllRecords(query *replica.Query, prefix string) (values map[string][]byte, err error) {
	page, _, err := query.NewRecordLister().ListRecords(prefix, "", modelKeyCount)
	values = map[string][]byte{}
	for _, record := range page {
		values[record.Key] = append([]byte{}, record.Value...)
	}
	return values, err
}

func readConcurrently(ctx context.Context, source *replica.Replica) (err error) {
	for ; err == nil && ctx.Err() == nil; time.Sleep(time.Millisecond) {
		err = source.Query(ctx, func(query *replica.Query) error {
			_, recordsErr := readAllRecords(query, fmt.Sprint("key", rand.N(modelKeyCount)))
			container, found, err := custody.GetContainer(query.GetState(custody.Name), formatContainer(0))
			if found && container.LastIndex >= query.GetProgress().Applied.Size {
				return errors.New("a container refers to an entry without a marker")
			}
			return errors.Join(recordsErr, err)
		})
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

func TestReplicasWithDifferentLanesCachesAndCrashesAgree(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runModel(t, seed)
		})
	}
}

func runModel(t *testing.T, seed uint64) {
	m := &model{
		harness: newHarness(t), random: rand.New(rand.NewPCG(seed, 1)),
		operations: map[replica.RequestDigest][]records.Operation{}, expected: map[string][]byte{},
	}
	queried, crashing := newHarness(t), newHarness(t)
	queried.cacheBytes, crashing.cacheBytes = 40<<10, 100<<10
	crashing.survival = vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 2))}
	require.NoError(t, queried.crash())
	ctx, cancel := context.WithCancel(t.Context())
	var readers sync.WaitGroup
	var readErr error
	readers.Go(func() { readErr = readConcurrently(ctx, queried.replica) })
	m.applyBarrier()
	for range modelStepCount {
		m.runStep()
		if m.random.IntN(25) == 0 {
			require.NoError(t, crashing.crash())
		}
		m.advanceFollower(queried, 50)
		m.advanceFollower(crashing, []int{5, 90}[seed%2])
	}
	cancel()
	readers.Wait()
	require.NoError(t, readErr)

	expectedSummary, err := audit.QueryFunc(m.replica.Query).ReadSummary(t.Context(), 0)
	require.NoError(t, err)
	for _, checked := range []*harness{m.harness, queried, crashing} {
		require.NoError(t, checked.replica.DrainSharedLane())
		checked.requireAuditPasses()
		summary, err := audit.QueryFunc(checked.replica.Query).ReadSummary(t.Context(), 0)
		require.NoError(t, err)
		require.Equal(t, expectedSummary, summary)
		require.Equal(t, m.replica.GetStateDigest(), checked.replica.GetStateDigest())
		require.NoError(t, checked.replica.Query(t.Context(), func(query *replica.Query) error {
			actual, err := readAllRecords(query, "")
			require.Equal(t, m.expected, actual)
			return err
		}))
	}
}

// Every other log entry has version conditions on more rows than a small cache holds. It is prepared before the
// previous entry has deleted the last of those rows.
func TestOutcomesDependOnNeitherCacheSizeNorFlushPoints(t *testing.T) {
	const keyCount, entryCount = 3000, 12
	random, leader := rand.New(rand.NewPCG(1, 0)), newHarness(t)
	isPresent := map[string]bool{}
	for entryIndex := range entryCount {
		var transactions []ledger.Transaction
		firstNumber := []int{0, keyCount - 1 - random.IntN(5)}[entryIndex%2]
		for number := firstNumber; number < keyCount; number++ {
			key := fmt.Sprintf("key%040d", number)
			operation := records.Operation{Writes: []records.Write{{Key: key, Delete: true}}}
			if entryIndex%2 == 0 {
				operation.Writes[0].Delete, operation.VersionConditions = false, []records.VersionCondition{{Key: key}}
			}
			transactions = append(transactions, leader.makeTransaction(records.Name, operation))
		}
		output := leader.apply(encodeRequest(contract.Private, fmt.Sprint("id", entryIndex), transactions...))
		for offset, outcome := range output.Requests[0].Outcomes {
			operation, err := records.DecodeOperation(transactions[offset].Payload)
			require.NoError(t, err)
			write := operation.Writes[0]
			require.Equal(t, write.Delete || !isPresent[write.Key], outcome.IsCommitted())
			isPresent[write.Key] = !write.Delete
		}
	}
	for seed := range uint64(12) {
		random, follower := rand.New(rand.NewPCG(seed, 1)), newHarness(t)
		follower.cacheBytes = 16 << 10 << (seed % 6)
		require.NoError(t, follower.crash())
		next := follower.replica.PrepareEntry(leader.log[0])
		for index := range leader.log {
			prepared := next
			if index+1 < len(leader.log) {
				next = follower.replica.PrepareEntry(leader.log[index+1])
			}
			_, err := follower.replica.ApplyPrepared(uint64(index+1), prepared)
			require.NoError(t, err)
			if random.IntN(4) > 0 {
				follower.flush()
			}
			if index%2 == 0 && random.IntN(2) == 0 {
				follower.flush()
				require.NoError(t, follower.crash()) // It empties the cache.
			}
		}
		require.Equal(t, leader.replica.GetStateDigest(), follower.replica.GetStateDigest(), "seed %d", seed)
	}
}
