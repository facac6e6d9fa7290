package contract_test

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/custody/horizon"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
)

type rowMap map[string][]byte

func (m rowMap) Put(key, value []byte) { m[string(key)] = bytes.Clone(value) }
func (m rowMap) Delete(key []byte)     { delete(m, string(key)) }

func (m rowMap) Get(key []byte) ([]byte, bool) {
	value, found := m[string(key)]
	return value, found
}

func (m rowMap) getScanFunc(contractName string) contract.ScanFunc {
	prefix := string(execution.Registry(nil).GetKeyPrefix(contractName))
	return func(start, end []byte, visit func(key, value []byte) bool) error {
		for _, storeKey := range slices.Sorted(maps.Keys(m)) {
			key, hasPrefix := strings.CutPrefix(storeKey, prefix)
			if hasPrefix && key >= string(start) && key < string(end) && !visit([]byte(key), m[storeKey]) {
				break
			}
		}
		return nil
	}
}

// replayer executes one sequence of shared, private and configuration entries with the built-in contracts and
// storingContract.
type replayer struct {
	t            *testing.T
	id           consortium.ID
	config       *consortium.Config
	executor     *execution.Executor
	entries      [][]byte
	custodyState contract.Reader
	rows         rowMap
	points       []commitment.Point
}

func newReplayer(t *testing.T, genesis *consortium.Config) *replayer {
	r := newReplayerWithCustody(t, genesis, custody.Contract{})
	r.executor.SetBatchContract(&custody.BatchContract{}) // Only executeBlock adds payloads to it.
	return r
}

func newReplayerWithCustody(t *testing.T, genesis *consortium.Config, custodyContract contract.Contract) *replayer {
	registry, err := execution.NewRegistry(records.Contract{GetHolder: custody.GetHolder}, custodyContract,
		governance.Contract{}, evidence.Contract{}, commitment.Contract{}, storingContract{})
	require.NoError(t, err)
	rows := rowMap{}
	r := &replayer{t: t, rows: rows, id: genesis.ComputeID(), custodyState: registry.NewReader(rows, custody.Name)}
	r.executor = execution.NewExecutor(registry, rows, func(*consortium.Config) error { return nil })
	r.startEpoch(genesis)
	return r
}

func (r *replayer) startEpoch(config *consortium.Config) {
	keyring, err := consortium.NewKeyring(r.id, config)
	require.NoError(r.t, err)
	if r.config != nil {
		r.endSlot()
	}
	r.executor.StartEpoch(keyring)
	r.config, r.entries = config, append(r.entries,
		ledger.AppendEntry(nil, &ledger.Entry{Kind: ledger.KindConfiguration, Config: config.Encode()}))
}

func (r *replayer) startRecoveredEpoch(recovery consortium.Recovery) {
	next := r.config.Clone()
	next.Epoch, next.Recoveries = recovery.Epoch, append(next.Recoveries, recovery)
	r.startEpoch(next)
}

func (r *replayer) endSlot() {
	points, err := r.executor.EndSlot(uint64(len(r.entries)))
	require.NoError(r.t, err)
	r.config, r.points = r.executor.GetKeyring().Config, append(r.points, points...)
}

func (r *replayer) startSlot(sharedTime, clockLag int64) {
	r.endSlot()
	header := &ledger.Entry{Kind: ledger.KindSlotHeader, Time: sharedTime, ClockLag: clockLag}
	r.executor.BeginSlot(header)
	r.entries = append(r.entries, ledger.AppendEntry(nil, header))
}

// appendStateDigest appends a weave entry whose root is a digest of the shared rows, which snapshots certify.
func (r *replayer) appendStateDigest() {
	var encoded []byte
	for _, key := range slices.Sorted(maps.Keys(r.rows)) {
		if key[0] != execution.PrivateKeyPrefix {
			encoded = codec.AppendBytes(codec.AppendString(encoded, key), r.rows[key])
		}
	}
	marker := &ledger.Entry{Kind: ledger.KindWeave, SharedRoot: sha256.Sum256(encoded)}
	r.entries = append(r.entries, ledger.AppendEntry(nil, marker))
}

// execute appends entry with the outcome of its transaction.
func (r *replayer) execute(entry ledger.Entry) ledger.Outcome {
	scope := contract.Shared
	if entry.Kind == ledger.KindPrivate {
		scope = contract.Private
	}
	r.executor.Execute(scope, uint64(len(r.entries)), []byte(entry.Transaction.Contract), entry.Transaction.Payload,
		&entry)
	r.entries = append(r.entries, ledger.AppendEntry(nil, &entry))
	return entry.Outcome
}

// executeBatch is execute for the shared transactions of one batch, which can hold atomic requests.
func (r *replayer) executeBatch(entries []ledger.Entry) {
	var list []byte
	for _, entry := range entries {
		list = ledger.AppendTransaction(list, entry.Transaction)
	}
	reader := codec.NewReader(list)
	for _, entry := range entries {
		r.executor.ExecuteNext(contract.Shared, uint64(len(r.entries)), reader, &entry)
		r.entries = append(r.entries, ledger.AppendEntry(nil, &entry))
	}
}

// decodeSharedEntries returns the leading shared transactions of the encoded entries.
func (r *replayer) decodeSharedEntries(encoded [][]byte) (entries []ledger.Entry) {
	for ; len(encoded) > 0 && ledger.EntryKind(encoded[0][0]) == ledger.KindShared; encoded = encoded[1:] {
		entry, err := ledger.DecodeEntry(encoded[0])
		require.NoError(r.t, err)
		entries = append(entries, entry)
	}
	return entries
}

// readFixture returns the entries of a gzip file that holds a list of them.
func readFixture(t *testing.T, path string) [][]byte {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	decompressor, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	data, err := io.ReadAll(decompressor)
	require.NoError(t, err)
	reader := codec.NewReader(data)
	entries := codec.ReadList(reader, len(data), (*codec.Reader).ReadBytes)
	require.NoError(t, reader.Finish())
	return entries
}

// Outcomes, with their reasons, and configurations are hashed into the chains. A
// release that writes other bytes for them cannot replay an existing ledger.
func TestOutcomesOfEveryVersionAreReproduced(t *testing.T) {
	paths, err := filepath.Glob("testdata/outcomes-*.gz")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for position, path := range slices.Repeat(paths, 2) {
		replayFixture(t, path, position >= len(paths), newReplayer)
	}
}

// version6Custody also runs the transactions of rule version 5 under version 6, and compares both. That version knows
// more kinds and fields, and stores disclosures differently.
type version6Custody struct {
	custody.Contract
	t        *testing.T
	runCount *int
}

// overlayState keeps the writes to base in rows, where nil marks a deletion.
type overlayState struct {
	base contract.Reader
	rows map[string][]byte
}

func (s overlayState) Get(key []byte) ([]byte, bool) {
	if value, isWritten := s.rows[string(key)]; isWritten {
		return value, value != nil
	}
	return s.base.Get(key)
}

func (s overlayState) Put(key, value []byte) { s.rows[string(key)] = slices.Clone(value) }

func (s overlayState) Delete(key []byte) { s.rows[string(key)] = nil }

// runUnderVersion returns the outcome and the writes of payload, without those of the horizon's queue.
func (c version6Custody) runUnderVersion(
	ctx contract.Context, ruleVersion int, payload []byte,
) (contract.Outcome, map[string][]byte) {
	config, state := *ctx.Config, overlayState{ctx.State, map[string][]byte{}}
	config.Version, ctx.Config, ctx.State, ctx.Scratch = ruleVersion, &config, state, nil
	outcome := c.Contract.Apply(&ctx, payload)
	maps.DeleteFunc(state.rows, func(key string, _ []byte) bool { return key[:1] == horizon.QueuePrefix })
	return outcome, state.rows
}

func (c version6Custody) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	if ctx.Config.Version == consortium.RuleVersion5 {
		*c.runCount++
		expected, expectedRows := c.runUnderVersion(*ctx, consortium.RuleVersion5, payload)
		outcome, rows := c.runUnderVersion(*ctx, consortium.RuleVersion6, payload)
		assert.Equal(c.t, expected.Code, outcome.Code, "entry %d", ctx.Index)
		if operation, _ := custody.DecodeOperation(payload); operation.Kind != custody.KindDisclose &&
			outcome.Code != contract.CodeMalformed {
			assert.Equal(c.t, []any{expected, expectedRows}, []any{outcome, rows}, "entry %d", ctx.Index)
		}
	}
	return c.Contract.Apply(ctx, payload)
}

func TestCustodyOfRuleVersion6ReproducesTheOutcomesOfVersion5(t *testing.T) {
	runCount := 0
	replayFixture(t, "testdata/outcomes-rules-5.gz", false, func(t *testing.T, genesis *consortium.Config) *replayer {
		return newReplayerWithCustody(t, genesis, version6Custody{t: t, runCount: &runCount})
	})
	t.Logf("%d custody transactions", runCount)
	require.Greater(t, runCount, 1000)
}

// replayFixture requires that the replayer from create writes the entries of the fixture at path.
func replayFixture(t *testing.T, path string, usesBlocks bool, create func(*testing.T, *consortium.Config) *replayer) {
	var r *replayer
	entries := readFixture(t, path)
	for index, data := range entries {
		stored, err := ledger.DecodeEntry(data)
		require.NoError(t, err)
		switch {
		case index == 0:
			genesis, err := consortium.ParseConfig(stored.Config)
			require.NoError(t, err)
			r = create(t, genesis)
		case stored.Kind == ledger.KindConfiguration:
			next, err := consortium.ParseConfig(stored.Config)
			require.NoError(t, err)
			if recovery, found := next.GetStartingRecovery(); found {
				r.startRecoveredEpoch(recovery)
				break
			}
			require.NotNil(t, r.executor.GetNextConfig(), "%s, entry %d", path, index)
			r.startEpoch(r.executor.GetNextConfig())
		case stored.Kind == ledger.KindSlotHeader:
			r.startSlot(stored.Time, stored.ClockLag)
		case stored.Kind == ledger.KindWeave:
			r.appendStateDigest()
		case index < len(r.entries):
		case r.executor.IsAtomic([]byte(stored.Transaction.Contract), stored.Transaction.Payload):
			r.executeBatch(r.decodeSharedEntries(entries[index:])) // The generator gives it a slot of its own.
		case stored.Kind == ledger.KindShared && usesBlocks:
			r.executeBlock(entries[index:])
		default:
			r.execute(stored)
		}
		require.Equal(t, string(data), string(r.entries[index]), "%s, entry %d", path, index)
	}
}
