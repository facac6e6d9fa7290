package records

import (
	"cmp"
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/ledger"
)

// contractVersion2 runs the contract as a node does, and counts its reads of entries.
type contractVersion2 struct {
	Contract
	contract.Host
	readCount int
	// version, if higher, replaces version 2.
	version int
	// list and cache belong to the running request.
	list  []byte
	cache any
}

func (c *contractVersion2) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	c.Host = ctx.Host
	ctx.Version, ctx.Host = max(2, c.version), c
	return c.Contract.Apply(ctx, payload)
}

func (c *contractVersion2) ReadPrivateEntry(index uint64) ledger.Entry {
	c.readCount++
	return c.Host.(entryReader).ReadPrivateEntry(index)
}

func (c *contractVersion2) GetLineages() ledger.Lineages { return nil }

func (c *contractVersion2) GetRequest() ([]byte, *any) { return c.list, &c.cache }

func newIncrement(key, field string, by int64) Increment {
	return Increment{Key: key, Field: field, By: by, Min: 0, Max: math.MaxInt64}
}

func TestIncrementChangesOnlyItsInteger(t *testing.T) {
	for _, test := range []struct {
		value, field                string
		by                          int64
		expectedValue, expectedCode string
	}{
		{" 10\n", "", -1, " 9\n", ""},
		{`{"a": {"n": 1}, "b": "\"n\": 2",  "n" :  2 , "c": 2.50}`, "n", -2,
			`{"a": {"n": 1}, "b": "\"n\": 2",  "n" :  0 , "c": 2.50}`, ""},
		{`{"n":1,"\u006e":99}`, "n", 1, `{"n":1,"\u006e":100}`, ""},
		{`{"n": 1}`, "n", -2, "", CodeOutOfBounds},
		{"9223372036854775807", "", 1, "", CodeOutOfBounds},
		{"-9223372036854775808", "", -1, "", CodeOutOfBounds},
		{"9223372036854775808", "", -1, "", CodeNotAnInteger},
		{"007", "", 1, "", CodeNotAnInteger},
		{"", "", 1, "", CodeNotAnInteger},
		{`{"n": 1.5}`, "n", 1, "", CodeNotAnInteger},
		{`{"n": "1"}`, "n", 1, "", CodeNotAnInteger},
		{`{"N": 1}`, "n", 1, "", CodeNotAnInteger},
		{`["n", 1]`, "n", 1, "", CodeNotAnInteger},
		{`{"n": 1`, "n", 1, "", CodeNotAnInteger},
		{"1" + strings.Repeat(" ", 2*MaxIncrementedBytes), "", 1, "", CodeRecordTooLarge},
	} {
		for _, hasBase := range []bool{false, true} {
			implementation := &contractVersion2{}
			chain := contracttest.New(t, implementation)
			execute(t, chain, "", Operation{Writes: []Write{newPut("a", test.value)}})
			payload, err := Operation{Increments: []Increment{newIncrement("a", test.field, test.by)}}.Encode()
			require.NoError(t, err)
			if hasBase {
				attached, err := AttachBases([]ledger.Transaction{{Contract: Name, Payload: payload}}, newBaseSource(chain))
				require.NoError(t, err)
				payload = attached[0].Payload
			}
			_, outcome := chain.Execute("company0", Name, payload)
			require.Equal(t, test.expectedCode, outcome.Code, test.value)
			require.Equal(t, []string{"a=" + cmp.Or(test.expectedValue, test.value)}, listValues(t, chain, ""))
			require.Equal(t, hasBase, implementation.readCount == 0)
		}
	}
}

func TestIncrementsAreAtomicWithTheOtherWrites(t *testing.T) {
	implementation := &contractVersion2{}
	chain := contracttest.New(t, implementation)
	book := func(booking string) Operation {
		return Operation{Writes: []Write{newPut(booking, "x")}, Increments: []Increment{
			newIncrement("count", "", 1), newIncrement("voyage", "free", -2), newIncrement("voyage", "sold", 2),
		}}
	}
	execute(t, chain, CodeNoRecord, book("b0"))
	execute(t, chain, "", Operation{Writes: []Write{newPut("voyage", `{"free":5,"sold":0}`)}})
	execute(t, chain, "", book("b1"))
	index := execute(t, chain, "", book("b2"))
	execute(t, chain, CodeOutOfBounds, book("b3"))
	require.Equal(t, []string{"b1=x", "b2=x", "count=2", `voyage={"free":1,"sold":4}`}, listValues(t, chain, ""))
	require.Equal(t, 1, implementation.readCount)

	entry, err := chain.GetEntryFunc(contract.Private)(index)
	require.NoError(t, err)
	require.Equal(t, []int64{2, 1, 4}, ListNumbers(entry.Outcome.Output))
	changes, err := ListChanges(nil, &entry, index, "v")
	require.NoError(t, err)
	require.Equal(t, []Record{
		{Key: "voyage", Value: []byte(`{"free":1,"sold":4}`), Version: index, Index: index, Time: entry.Time},
	}, changes)
}

func TestOutdatedBaseIsIgnored(t *testing.T) {
	chain := contracttest.New(t, &contractVersion2{})
	increment := newIncrement("a", "", 1)
	increment.BaseVersion = execute(t, chain, "", Operation{Writes: []Write{newPut("a", "1")}})
	increment.BaseValue = []byte("1")
	execute(t, chain, "", Operation{Writes: []Write{newPut("a", "10")}})
	for _, expected := range []string{"a=11", "a=12"} {
		execute(t, chain, "", Operation{Increments: []Increment{increment}})
		require.Equal(t, []string{expected}, listValues(t, chain, ""))
	}
}

func TestVersion1RejectsAnIncrementAsAnUnknownClause(t *testing.T) {
	operation := Operation{Increments: []Increment{newIncrement("a", "", 1)}}
	execute(t, contracttest.New(t, Contract{}), contract.CodeMalformed, operation)
}

func FuzzFindField(f *testing.F) {
	f.Add([]byte(`{"a": [1], "n" : -12 }`))
	f.Fuzz(func(t *testing.T, value []byte) {
		var members map[string]json.RawMessage
		_ = json.Unmarshal(value, &members) // Any other value has no member.
		start, end := findField(value, "n")
		require.Equal(t, string(members["n"]), string(value[start:end]))
	})
}
