package replica_test

import (
	"cmp"
	"context"
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

const requestWindow = time.Hour

// epochContract is a private contract whose output is the epoch in which it runs.
type epochContract struct{}

func (epochContract) Name() string          { return "epoch" }
func (epochContract) Scope() contract.Scope { return contract.Private }

func (epochContract) Apply(ctx *contract.Context, _ []byte) contract.Outcome {
	return contract.Outcome{Output: []byte{byte(ctx.Config.Epoch)}}
}

// harness drives the replica of company0, and plays its leader and agent.
type harness struct {
	*testing.T
	consortium *consortiumtest.Consortium
	// customContracts are registered at the next open.
	customContracts []contract.Contract
	fs              *vfs.MemFS
	// survival selects the unsynced data that a crash keeps.
	survival   vfs.CrashCloneCfg
	cacheBytes int64
	replica    *replica.Replica
	log        [][]byte
	stamp      replica.Stamp
	// entryVersion, unless 0, replaces the version of new log entries.
	entryVersion byte
	epoch        uint64
	barrier      uint64
	sequence     uint64
	// entryReadCount counts the earlier entries that Apply has read.
	entryReadCount int
	// injector, unless nil, sees the file operations from the next open on.
	injector    errorfs.Injector
	coldOptions cold.Options
	// auditFS has the checkpoint of the last audit, or is nil.
	auditFS vfs.FS
}

func newHarness(t *testing.T, customContracts ...contract.Contract) *harness {
	h := &harness{
		T: t, consortium: consortiumtest.New("pbft", 4, 1), customContracts: customContracts, fs: vfs.NewCrashableMem(),
		stamp: replica.Stamp{Time: time.Now(), RequestWindow: requestWindow},
	}
	for _, custom := range customContracts {
		if custom.Scope() == contract.Shared {
			h.consortium.Config.Contracts = map[string]int{custom.Name(): 1}
		}
	}
	require.NoError(t, h.open())
	t.Cleanup(func() { require.NoError(t, h.replica.Close()) })
	return h
}

func (h *harness) newRegistry() execution.Registry {
	builtIn := []contract.Contract{
		records.Contract{GetHolder: custody.GetHolder},
		custody.Contract{},
		governance.Contract{},
	}
	contracts, err := execution.NewRegistry(append(builtIn, h.customContracts...)...)
	require.NoError(h, err)
	return contracts
}

func (h *harness) open() error {
	secret := ledger.NewSecret([32]byte{1})
	opened, err := replica.Open(replica.Options{
		Company: "company0", Genesis: h.consortium.Config, Secret: secret, Contracts: h.newRegistry(),
		CheckEngine: func(*consortium.Config) error { return nil },
		IsAwaited:   func(replica.RequestKey) bool { return true },
		RetryEntryRead: func(read func(context.Context) error) error {
			h.entryReadCount++
			return read(h.Context())
		},
		OpenStorage: func() (*storage.Storage, error) {
			stateOptions := state.Options{CacheBytes: h.cacheBytes, DisableBackgroundWork: true}
			var fs vfs.FS = h.fs
			if h.injector != nil {
				fs = errorfs.Wrap(fs, h.injector)
			}
			return storage.Open(fs, "ledger", storage.Options{Secret: secret, State: stateOptions, Cold: h.coldOptions})
		},
	})
	if err == nil {
		h.replica = opened
	}
	return err
}

// crash drops what is not synced, and opens the replica again.
func (h *harness) crash() error {
	survivor := h.fs.CrashClone(h.survival)
	require.NoError(h, h.replica.Close())
	h.fs = survivor
	return h.open()
}

// crashAndReplay crashes, and applies the whole log again.
func (h *harness) crashAndReplay() {
	require.NoError(h, h.crash())
	for index, data := range h.log {
		_, err := h.replica.Apply(uint64(index+1), data)
		require.NoError(h, err)
	}
	_ = h.replica.DrainSharedLane() // The progress shows a pause.
}

func (h *harness) flush() { require.NoError(h, h.replica.BeginFlush()()) }

// tryApply applies one log entry, and leaves the shared lane alone.
func (h *harness) tryApply(records ...[]byte) (replica.Output, error) {
	h.stamp.Sequence++
	data := replica.EncodeLogEntry(h.stamp, records)
	data[0] = cmp.Or(h.entryVersion, data[0])
	h.log, h.stamp.Elapsed = append(h.log, data), 0
	return h.replica.Apply(uint64(len(h.log)), data)
}

// apply applies one log entry, runs the shared lane, applies its records, and returns all effects.
func (h *harness) apply(records ...[]byte) (merged replica.Output) {
	merge := func(output replica.Output, err error) {
		require.NoError(h, err)
		merged.Requests = append(merged.Requests, output.Requests...)
		merged.Agent = append(merged.Agent, output.Agent...)
		merged.LaneRecords = append(merged.LaneRecords, output.LaneRecords...)
		merged.Progress = output.Progress
	}
	for hasRecords := true; hasRecords; hasRecords = len(records) > 0 {
		merge(h.tryApply(records...))
		for task := h.replica.TakeSharedTask(); task != nil; task = h.replica.TakeSharedTask() {
			task.Execute()
			merge(h.replica.FinishSharedTask(task))
		}
		records, merged.LaneRecords = merged.LaneRecords, nil
	}
	return merged
}

// requireAuditPasses also requires the same report from an audit that starts at the end of the previous call.
func (h *harness) requireAuditPasses() (resumed audit.Report) {
	options := audit.Options{
		Source: audit.QueryFunc(h.replica.Query), Contracts: h.newRegistry(), FS: vfs.NewMem(), Directory: "audit",
	}
	expected, err := audit.Run(h.Context(), options)
	require.NoError(h, err)
	options.FS, options.KeepsCheckpoint = cmp.Or[vfs.FS](h.auditFS, vfs.NewMem()), true
	if resumed, err = audit.Run(h.Context(), options); errors.Is(err, audit.ErrOtherLedger) {
		options.FS = vfs.NewMem()
		resumed, err = audit.Run(h.Context(), options)
	}
	require.NoError(h, err)
	h.auditFS, expected.StateRowCount = options.FS, resumed.StateRowCount
	expected.PrivateStart, expected.SharedStart = resumed.PrivateStart, resumed.SharedStart
	require.Equal(h, expected, resumed)
	return resumed
}

// advanceTime moves both clocks of the leader, and applies an empty entry each minute.
func (h *harness) advanceTime(duration time.Duration) {
	for ; duration > 0; duration -= time.Minute {
		h.stamp.Elapsed = min(duration, time.Minute)
		h.stamp.Time = h.stamp.Time.Add(h.stamp.Elapsed)
		h.apply()
	}
}

func (h *harness) applyBarrier() agentlog.BarrierApplied {
	event := h.apply(encodeAgentRecord(agentlog.Record{Nonce: 1})).Agent[0].(agentlog.BarrierApplied)
	h.barrier, h.sequence = event.Barrier, 0
	return event
}

func (h *harness) makeNextRecord(record agentlog.Record) []byte {
	h.sequence++
	record.Barrier, record.Sequence = h.barrier, h.sequence
	record.Epoch = h.epoch
	return encodeAgentRecord(record)
}

func (h *harness) makeWeave(slot uint64, batches ...ledger.Batch) []byte {
	block := global.NewBlock(slot, ledger.Block{Time: h.stamp.Time.UnixMilli(), Batches: batches}.Encode())
	return h.makeNextRecord(agentlog.Record{Weaves: []agentlog.Weave{{Block: block}}})
}

func (h *harness) weave(slot uint64, batches ...ledger.Batch) replica.Output {
	return h.apply(h.makeWeave(slot, batches...))
}

func (h *harness) certify(checkpoint ledger.Checkpoint) replica.Output {
	return h.apply(h.makeNextRecord(agentlog.Record{Certificates: []ledger.Certificate{{Checkpoint: checkpoint}}}))
}

func (h *harness) getProgress() replica.Progress {
	progress, err := h.replica.GetProgress()
	require.NoError(h, err)
	return progress
}

func (h *harness) readEntries(scope contract.Scope) (entries []ledger.Entry) {
	require.NoError(h, h.replica.Query(h.Context(), func(query *replica.Query) (err error) {
		entries, err = query.ReadEntries(scope, 0, 1000)
		return err
	}))
	return entries
}

func encodeAgentRecord(record agentlog.Record) []byte {
	return replica.AppendAgentRecord(nil, record.Encode())
}

func encodeRequest(scope contract.Scope, id string, transactions ...ledger.Transaction) []byte {
	record, _ := replica.EncodeRequest(scope, replica.NewRequestKey(id), 0, transactions)
	return record
}

func (h *harness) makeTransaction(name string, operation interface{ Encode() ([]byte, error) }) ledger.Transaction {
	payload, err := operation.Encode()
	require.NoError(h, err)
	return ledger.Transaction{Contract: name, Payload: payload}
}

func (h *harness) makePut(id, value string) []byte {
	operation := records.Operation{Writes: []records.Write{{Key: "booking", Value: []byte(value)}}}
	transactions := []ledger.Transaction{h.makeTransaction(records.Name, operation)}
	record, _ := replica.EncodeRequest(contract.Private, replica.NewRequestKey(id), h.getProgress().OpenExpiryBucket,
		transactions)
	return record
}

func (h *harness) makeRegistration() ledger.Transaction {
	return h.makeTransaction(custody.Name, custody.Operation{Kind: custody.KindRegister, Container: "CSQU3054383"})
}

func makeBatch(origin string, number uint64, transactions ...ledger.Transaction) ledger.Batch {
	batch := ledger.Batch{
		BatchHeader: ledger.BatchHeader{Origin: origin, Number: number, TransactionCount: len(transactions)},
	}
	for _, transaction := range transactions {
		batch.Body = ledger.AppendTransaction(batch.Body, transaction)
	}
	return batch
}

func findEvent[Event agentlog.Event](t *testing.T, output replica.Output) (found Event) {
	for _, event := range output.Agent {
		if found, isFound := event.(Event); isFound {
			return found
		}
	}
	t.Fatalf("no %T among %v", found, output.Agent)
	return found
}
