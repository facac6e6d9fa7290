package execution_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// functionContract runs apply, and declares the row of the shared contract "added" that its payload names.
type functionContract struct {
	scope contract.Scope
	apply func(*contract.Context) contract.Outcome
}

func (functionContract) Name() string            { return "function" }
func (c functionContract) Scope() contract.Scope { return c.scope }

func (c functionContract) Apply(ctx *contract.Context, _ []byte) contract.Outcome {
	return c.apply(ctx)
}

func (functionContract) AppendPredictedKey(_, _ []byte) []byte { panic("prediction") }
func (functionContract) DeclareKeys([]byte, func([]byte))      { panic("declaration") }

func (functionContract) ReadShared(host contract.Host, payload []byte) {
	if len(payload) > 0 {
		host.GetSharedState("added").Get(payload)
	}
}

func newFunctionExecutor(t *testing.T, store contract.State, function functionContract) *execution.Executor {
	registry, err := execution.NewRegistry(function, addedContract{})
	require.NoError(t, err)
	executor := execution.NewExecutor(registry, store, nil)
	executor.StartEpoch(consortiumtest.New("test", 4, 1).Keyring)
	return executor
}

func executePrivateFunction(executor *execution.Executor) contract.Outcome {
	var entry ledger.Entry
	executor.Execute(contract.Private, 1, []byte("function"), nil, &entry)
	return entry.Outcome
}

func encodeFunctionCalls(payloads ...string) (list []byte) {
	for _, payload := range payloads {
		list = ledger.AppendTransaction(list, ledger.Transaction{Contract: "function", Payload: []byte(payload)})
	}
	return list
}

func TestPanicIsARejectionWithFixedTextAndNoWrites(t *testing.T) {
	var outcomes []contract.Outcome
	for _, value := range []any{"text", errors.New("error"), nil} {
		rows := rowMap{}
		executor := newFunctionExecutor(
			t,
			rows,
			functionContract{contract.Private, func(ctx *contract.Context) contract.Outcome {
				ctx.State.Put([]byte("key"), nil)
				panic(value)
			}},
		)
		cursor := executor.NewKeyCursor(contract.Private, encodeFunctionCalls(""))
		require.Nil(t, cursor.PredictNextKey())
		executor.DeclareKeys(contract.Private, encodeFunctionCalls(""), nil)
		outcomes = append(outcomes, executePrivateFunction(executor))
		require.Equal(t, contract.CodePanic, outcomes[0].Code)
		require.Equal(t, outcomes[0], outcomes[len(outcomes)-1])
		require.Empty(t, rows)
		require.NoError(t, executor.Err())
	}
}

type panickingStore struct{ rowMap }

func (panickingStore) Get([]byte) ([]byte, bool) { panic("store") }

func TestStorageFaultIsNoOutcome(t *testing.T) {
	function := functionContract{contract.Private, func(ctx *contract.Context) contract.Outcome {
		ctx.State.Get([]byte("key"))
		contract.FailOnCorruptState(codec.ErrMalformed)
		return contract.Outcome{}
	}}
	executor := newFunctionExecutor(t, rowMap{}, function)
	executePrivateFunction(executor)
	require.ErrorAs(t, executor.Err(), new(contract.CorruptStateError))
	require.PanicsWithValue(t, "store",
		func() { executePrivateFunction(newFunctionExecutor(t, panickingStore{}, function)) })
}

func TestPrivateTransactionReadsOnlyDeclaredSharedRows(t *testing.T) {
	var key string
	function := functionContract{contract.Private, func(ctx *contract.Context) contract.Outcome {
		value, found := ctx.Host.GetSharedState("added").Get([]byte(key))
		if !found {
			return contract.Reject("absent", "")
		}
		return contract.Outcome{Output: value}
	}}
	leader := newFunctionExecutor(t, rowMap{"sadded\x00a": []byte("1"), "sadded\x00b": nil, "sadded\x00d": nil},
		function)
	encoded := execution.AppendSharedReads(nil, leader.CollectSharedReads(encodeFunctionCalls("a", "b", "c")))
	follower := newFunctionExecutor(t, panickingStore{}, function)
	follower.SetSharedReads(execution.ReadSharedReads(codec.NewReader(encoded)))
	expectedCodes := map[string]string{"a": "", "b": "", "c": "absent", "d": contract.CodeUndeclaredRead}
	for readKey, expectedCode := range expectedCodes {
		key = readKey
		require.Equal(t, expectedCode, executePrivateFunction(follower).Code, key)
	}
	key = "a"
	require.Equal(t, []byte("1"), executePrivateFunction(follower).Output)

	registry := execution.Registry{"function": function}
	transactions := []ledger.Transaction{{Contract: "function"}, {Contract: "function", Payload: []byte("a")}}
	require.False(t, registry.NeedsSharedReads(transactions[:1]))
	require.True(t, registry.NeedsSharedReads(transactions))
}

func TestWriteDigestDistinguishesWrites(t *testing.T) {
	digests := map[uint64]bool{}
	writes := []func(contract.State){
		func(contract.State) {},
		func(state contract.State) { state.Put([]byte("a"), []byte("b")) },
		func(state contract.State) { state.Put([]byte("a"), []byte("c")) },
		func(state contract.State) { state.Put([]byte("ab"), nil) },
		func(state contract.State) { state.Delete([]byte("ab")) },
	}
	for _, write := range append(writes, writes...) {
		executor := newFunctionExecutor(
			t,
			rowMap{},
			functionContract{contract.Private, func(ctx *contract.Context) contract.Outcome {
				write(ctx.State)
				return contract.Outcome{}
			}},
		)
		executePrivateFunction(executor)
		digests[executor.TakeDigest()] = true
	}
	require.Len(t, digests, len(writes))
}

func TestValueAboveTheLimitOfTheStoreIsARejection(t *testing.T) {
	require.Equal(t, state.MaxValueBytes, contract.MaxValueBytes)
	value, rows := make([]byte, contract.MaxValueBytes+1), rowMap{}
	putValue := func(ctx *contract.Context) contract.Outcome {
		ctx.State.Put([]byte("key"), value)
		return contract.Outcome{}
	}
	executor := newFunctionExecutor(t, rows, functionContract{contract.Private, putValue})
	require.Equal(t, contract.CodeMalformed, executePrivateFunction(executor).Code)
	require.Zero(t, len(rows))
	value = value[:1]
	require.True(t, executePrivateFunction(executor).IsCommitted())
}

func TestOutputThatNoEntryCanHoldIsARejection(t *testing.T) {
	rows := rowMap{}
	executor := newFunctionExecutor(t, rows, functionContract{
		contract.Private,
		func(ctx *contract.Context) contract.Outcome {
			ctx.State.Put([]byte("key"), nil)
			return contract.Outcome{Output: make([]byte, chain.MaxEntryBytes)}
		},
	})
	require.Equal(t, contract.CodeMalformed, executePrivateFunction(executor).Code)
	require.Empty(t, rows)
}
