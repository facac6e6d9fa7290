package records

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
)

func execute(t *testing.T, chain *contracttest.Ledger, expectedCode string, operation Operation) uint64 {
	t.Helper()
	payload, err := operation.Encode()
	require.NoError(t, err)
	index, outcome := chain.Execute("company0", Name, payload)
	require.Equal(t, expectedCode, outcome.Code, outcome.Reason)
	return index
}

func newPut(key, value string) Write { return Write{Key: key, Value: []byte(value)} }

// listValues returns "key=value" for each record under prefix, read in pages of 2.
func listRecords(
	scan contract.ScanFunc, readEntry contract.EntryFunc, prefix, after string, limit int,
) ([]Record, string, error) {
	return Lister{Scan: scan, ReadEntry: readEntry}.ListRecords(prefix, after, limit)
}

func listValues(t *testing.T, chain *contracttest.Ledger, prefix string) (values []string) {
	for after := ""; ; {
		page, next, err := listRecords(chain.GetScanFunc(Name), chain.GetEntryFunc(contract.Private), prefix, after, 2)
		require.NoError(t, err)
		for _, record := range page {
			values = append(values, record.Key+"="+string(record.Value))
		}
		if after = next; next == "" {
			return values
		}
	}
}

func TestVersionConditionsMakeWritesAtomic(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	create := Operation{Writes: []Write{newPut("a", "1")}, VersionConditions: []VersionCondition{{Key: "a"}}}
	version := execute(t, chain, "", create)
	stored, err := GetStoredVersion(chain.GetReader(Name), "a")
	require.NoError(t, err)
	require.EqualValues(t, version, stored)
	execute(t, chain, CodeVersionMismatch, create)

	update := Operation{
		Writes:            []Write{{Key: "a", Delete: true}, newPut("b", "first"), newPut("b", "last")},
		VersionConditions: []VersionCondition{{Key: "a", Version: version}, {Key: "b", Version: version}},
	}
	execute(t, chain, CodeVersionMismatch, update)
	require.Equal(t, []string{"a=1"}, listValues(t, chain, ""))
	update.VersionConditions[1].Version = 0
	execute(t, chain, "", update)
	require.Equal(t, []string{"b=last"}, listValues(t, chain, ""))
	execute(t, chain, "", create)
}

func TestHolderConditionReadsSharedState(t *testing.T) {
	chain := contracttest.New(t, Contract{GetHolder: custody.GetHolder}, custody.Contract{})
	operation := Operation{
		Writes:           []Write{newPut("a", "1")},
		HolderConditions: []HolderCondition{{Container: "CSQU3054383", Holder: "company1"}},
	}
	execute(t, chain, CodeHolderMismatch, operation)
	payload, err := custody.Operation{Kind: custody.KindRegister, Container: "CSQU3054383"}.Encode()
	require.NoError(t, err)
	chain.Execute("company1", custody.Name, payload)
	execute(t, chain, "", operation)
	operation.HolderConditions[0].Holder = "company0"
	execute(t, chain, CodeHolderMismatch, operation)
}

func TestListRecordsPagesByCountAndBytes(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	execute(t, chain, "", Operation{Writes: []Write{
		newPut("a", "0"), newPut("b/", "1"), newPut("b/1", "2"), newPut("b/2", ""), newPut("b0", "4"),
	}})
	require.Equal(t, []string{"b/=1", "b/1=2", "b/2="}, listValues(t, chain, "b/"))
	page, _, err := listRecords(chain.GetScanFunc(Name), chain.GetEntryFunc(contract.Private), "b/", "b/", 1)
	require.NoError(t, err)
	require.Equal(t, "b/1", page[0].Key)

	for _, key := range []string{"c1", "c2", "c3"} {
		execute(t, chain, "", Operation{Writes: []Write{newPut(key, strings.Repeat("x", MaxValueBytes))}})
	}
	page, next, err := listRecords(chain.GetScanFunc(Name), chain.GetEntryFunc(contract.Private), "c", "", 100)
	require.NoError(t, err)
	require.Len(t, page, 2)
	require.Equal(t, "c2", next)
}

func TestEncodeNamesTheLimit(t *testing.T) {
	large := newPut("a", strings.Repeat("x", MaxValueBytes))
	for expected, writes := range map[string][]Write{
		"no writes":        nil,
		"key is empty":     {{}},
		"not valid UTF-8":  {{Key: "\xff"}},
		"limit is 1024":    {{Key: strings.Repeat("k", 1025)}},
		"limit is 1048576": {{Key: "a", Value: make([]byte, MaxValueBytes+1)}},
		"limit is 2097152": {large, large},
		"limit is 1000":    make([]Write, 1001),
	} {
		_, err := Operation{Writes: writes}.Encode()
		require.ErrorContains(t, err, expected)
	}
}

type discardingState struct{ contract.State }

func (discardingState) Put(_, _ []byte) {}

func TestPutDoesNotReadOrAllocate(t *testing.T) {
	payload, err := Operation{Writes: []Write{newPut("booking/1", "{}")}}.Encode()
	require.NoError(t, err)
	ctx := &contract.Context{Index: 1, State: discardingState{}, Scratch: make([]byte, 0, 64)}
	var outcome contract.Outcome
	require.Zero(t, testing.AllocsPerRun(100, func() { outcome = Contract{}.Apply(ctx, payload) }))
	require.True(t, outcome.IsCommitted())
}

func FuzzApply(f *testing.F) {
	seed, err := Operation{
		Writes: []Write{newPut("a", "1"), {Key: "b", Delete: true}}, VersionConditions: []VersionCondition{{Key: "a"}},
	}.Encode()
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)-1])
	f.Fuzz(func(t *testing.T, payload []byte) {
		chain := contracttest.New(t, Contract{GetHolder: custody.GetHolder}, custody.Contract{})
		if _, outcome := chain.Execute("company0", Name, payload); !outcome.IsCommitted() {
			require.Empty(t, listValues(t, chain, ""))
			return
		}
		operation, err := DecodeOperation(payload)
		require.NoError(t, err)
		require.LessOrEqual(t, len(listValues(t, chain, "")), len(operation.Writes))
	})
}
