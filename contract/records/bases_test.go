package records

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func newBaseSource(chain *contracttest.Ledger) BaseSource {
	return BaseSource{
		State: chain.GetReader(Name), ReadEntry: chain.GetEntryFunc(contract.Private),
		IsEntryLocal: func(uint64) (bool, error) { return true, nil }, ReserveBytes: func(int) error { return nil },
	}
}

// incrementFixture runs requests of increments as a node does.
type incrementFixture struct {
	*testing.T
	implementation *contractVersion2
	chain          *contracttest.Ledger
	source         BaseSource
}

func newIncrementFixture(t *testing.T) *incrementFixture {
	implementation := &contractVersion2{}
	chain := contracttest.New(t, implementation)
	return &incrementFixture{T: t, implementation: implementation, chain: chain, source: newBaseSource(chain)}
}

// putCounters writes count records of valueBytes, each in an entry of its own, and returns an increment of each.
func (f *incrementFixture) putCounters(count, valueBytes int) (operations []Operation) {
	for index := range count {
		key := fmt.Sprint("counter", index)
		execute(f.T, f.chain, "", Operation{Writes: []Write{newPut(key, "0"+strings.Repeat(" ", valueBytes-1))}})
		operations = append(operations, Operation{Increments: []Increment{newIncrement(key, "", 1)}})
	}
	return operations
}

func (f *incrementFixture) attachBases(operations []Operation) ([]ledger.Transaction, error) {
	var transactions []ledger.Transaction
	for _, operation := range operations {
		payload, err := operation.Encode()
		require.NoError(f, err)
		transactions = append(transactions, ledger.Transaction{Contract: Name, Payload: payload})
	}
	return AttachBases(transactions, f.source)
}

// runRequest returns the outcomes, and how many entries Apply has read.
func (f *incrementFixture) runRequest(operations []Operation) (outcomes []contract.Outcome, readCount int) {
	transactions, err := f.attachBases(operations)
	require.NoError(f, err)
	*f.implementation = contractVersion2{version: f.implementation.version}
	for _, transaction := range transactions {
		f.implementation.list = ledger.AppendTransaction(f.implementation.list, transaction)
	}
	for _, transaction := range transactions {
		_, outcome := f.chain.Execute("company0", Name, transaction.Payload)
		outcome.Output = slices.Clone(outcome.Output)
		outcomes = append(outcomes, outcome)
	}
	return outcomes, f.implementation.readCount
}

func TestApplyReadsNoEntryForIncrementsWithinTheLimitOfBases(t *testing.T) {
	f := newIncrementFixture(t)
	outcomes, readCount := f.runRequest(f.putCounters(4000, 600))
	require.Zero(t, readCount)
	require.Equal(t, []int64{1}, ListNumbers(outcomes[len(outcomes)-1].Output))
}

func TestBaseOfARejectedTransactionServesTheLaterOnes(t *testing.T) {
	f := newIncrementFixture(t)
	operations := slices.Repeat(f.putCounters(1, MaxIncrementedBytes-10), 1000)
	operations[0].VersionConditions = []VersionCondition{{Key: "absent", Version: 1}}
	f.source.IsEntryLocal = func(uint64) (bool, error) { return false, nil }
	outcomes, readCount := f.runRequest(operations)
	require.Zero(t, readCount)
	require.Equal(t, CodeVersionMismatch, outcomes[0].Code)
	require.Equal(t, []int64{999}, ListNumbers(outcomes[999].Output))
}

func TestApplyReadsAnEntryOfTheSameRequestOnce(t *testing.T) {
	f := newIncrementFixture(t)
	var put, rejected Operation
	for index := range 100 {
		put.Writes = append(put.Writes, newPut(fmt.Sprint(index), "0"))
		rejected.Increments = append(rejected.Increments, newIncrement(fmt.Sprint(index), "", 1))
	}
	rejected.Increments[99].By = -1
	outcomes, readCount := f.runRequest(append([]Operation{put}, slices.Repeat([]Operation{rejected}, 50)...))
	require.Equal(t, CodeOutOfBounds, outcomes[50].Code)
	require.Equal(t, 1, readCount)
}

func TestIncrementsBeyondTheLimitOfBasesNeedReadableLocalEntries(t *testing.T) {
	const valueBytes, fittingCount = 16000, MaxBaseBytes / (16000 + baseOverheadBytes)
	f := newIncrementFixture(t)
	operations := f.putCounters(fittingCount+10, valueBytes)
	lastIndex, source := uint64(len(operations)), f.source
	slices.Reverse(operations) // The oldest records get the bases, wherever they are in the request.

	f.source.IsEntryLocal = func(index uint64) (bool, error) { return index > fittingCount+1, nil }
	_, err := f.attachBases(operations)
	require.ErrorIs(t, err, ErrIncrementsRefused)

	injected := errors.New("injected failure")
	f.source.IsEntryLocal = func(index uint64) (bool, error) { return index > fittingCount, nil }
	f.source.ReadEntry = func(index uint64) (ledger.Entry, error) {
		if index == lastIndex {
			return ledger.Entry{}, injected
		}
		return source.ReadEntry(index)
	}
	_, err = f.attachBases(operations)
	require.ErrorIs(t, err, injected)

	f.source.ReadEntry = source.ReadEntry
	repeated := Operation{Increments: slices.Repeat(operations[0].Increments, MaxClauseCount)}
	_, err = f.attachBases(append(slices.Repeat([]Operation{repeated}, 40), operations...))
	require.ErrorIs(t, err, ErrIncrementsRefused, "the reads of Apply must be bounded")

	outcomes, readCount := f.runRequest(operations)
	require.Equal(t, 10, readCount)
	require.Equal(t, []int64{1}, ListNumbers(outcomes[0].Output))
}

func TestIncrementInAFullPayloadNeedsALocalEntry(t *testing.T) {
	f := newIncrementFixture(t)
	operations := f.putCounters(1, 16000)
	padding := strings.Repeat("x", MaxValueBytes-1000)
	operations[0].Writes = []Write{newPut("a", padding), newPut("b", padding)}
	f.source.IsEntryLocal = func(uint64) (bool, error) { return false, nil }
	_, err := f.attachBases(operations)
	require.ErrorIs(t, err, ErrIncrementsRefused)

	f.source = newBaseSource(f.chain)
	outcomes, _ := f.runRequest(operations)
	require.Equal(t, []int64{1}, ListNumbers(outcomes[0].Output))
}

func TestBaseThatAClientSuppliesIsDropped(t *testing.T) {
	f := newIncrementFixture(t)
	forged := newIncrement("a", "", 1)
	forged.BaseVersion, forged.BaseValue = 1, []byte("100")
	outcomes, _ := f.runRequest([]Operation{{Writes: []Write{newPut("a", "1")}}, {Increments: []Increment{forged}}})
	require.Equal(t, []int64{2}, ListNumbers(outcomes[1].Output))
}

func TestPageOfIncrementedRecordsEndsAtItsSize(t *testing.T) {
	f := newIncrementFixture(t)
	operations := f.putCounters(1000, 7000)
	f.runRequest(append(operations, operations...))
	page, next, err := listRecords(f.chain.GetScanFunc(Name), f.source.ReadEntry, "", "", 1000)
	require.NoError(t, err)
	require.NotEmpty(t, next)
	require.LessOrEqual(t, len(page)*7000, 2*MaxPageBytes)
}

func TestIncrementKeepsTheEncodingFromVersion3On(t *testing.T) {
	for version, expected := range map[int]Encoding{2: EncodingAutomatic, 3: EncodingBase64} {
		for _, isPutInRequest := range []bool{false, true} {
			f := newIncrementFixture(t)
			f.implementation.version = version
			increment := Operation{Increments: []Increment{newIncrement("a", "n", 1)}}
			operations := []Operation{
				{Writes: []Write{{Key: "a", Value: []byte(`{"n":1}`), Encoding: EncodingBase64}}}, increment, increment,
			}
			if !isPutInRequest {
				f.runRequest(operations[:1])
				operations = operations[1:]
			}
			_, readCount := f.runRequest(operations)
			require.Equal(t, isPutInRequest, readCount > 0)
			record, err := ReadRecord(f.source.ReadEntry, nil, "a", 3)
			require.NoError(t, err)
			require.Equal(t, `{"n":3}`, string(record.Value))
			require.Equal(t, expected, record.Encoding)
		}
	}
}

func TestCachedValuesTakeAtMostTwiceTheirEntry(t *testing.T) {
	f := newIncrementFixture(t)
	var operation Operation
	for index := range MaxClauseCount - 2 {
		operation.Writes = append(operation.Writes, newPut(string(rune('0'+index%70)), fmt.Sprint(index%9)))
	}
	operation.Writes = append(operation.Writes, newPut("0", "last"), Write{Key: "1", Delete: true})
	version := execute(t, f.chain, "", operation)
	entry, err := f.source.ReadEntry(version)
	require.NoError(t, err)

	indexed := indexEntryValues(&entry, StoredVersion(version))
	require.LessOrEqual(t, indexed.getByteCount(), 2*len(entry.Transaction.Payload))
	value, err := indexed.getValue("0")
	require.NoError(t, err)
	require.Equal(t, "last", string(value.data))
	for _, absentKey := range []string{"1", "absent"} {
		_, err = indexed.getValue(absentKey)
		require.Error(t, err)
	}
}

func TestIncrementAfterAPutOfItsRequestNeedsNoLostValue(t *testing.T) {
	f := newIncrementFixture(t)
	increment := f.putCounters(1, 1)[0]
	f.source.ReadEntry = func(uint64) (ledger.Entry, error) { return ledger.Entry{}, errors.New("the block is lost") }
	_, err := f.attachBases([]Operation{{Writes: []Write{newPut("counter0", "5")}}, increment})
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}
