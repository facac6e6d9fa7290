package sharedlane_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/sharedlane"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/ledger"
)

type voterContract struct{}

func (voterContract) Name() string                                     { return "voters" }
func (voterContract) Scope() contract.Scope                            { return contract.Shared }
func (voterContract) Apply(*contract.Context, []byte) contract.Outcome { return contract.Outcome{} }

type openContract struct{ voterContract }

func (openContract) Name() string                { return "open" }
func (openContract) AllowsParticipants(int) bool { return true }

// testLanes executes each block on a voter's lane. A follower executes it as rebuilt from the chain.
type testLanes struct {
	testing.TB
	options         sharedlane.Options
	voter, follower *sharedlane.Lane
	voterStorage    *storage.Lane
	time            int64
	// snapshots holds the encoded snapshots that the voter has captured.
	snapshots [][]byte
}

func openStorage(t testing.TB) *storage.Lane {
	opened, err := storage.Open(vfs.NewMem(), "ledger", storage.Options{Secret: ledger.NewSecret([32]byte{1})})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened.GetLane(storage.SharedChain)
}

// newTestLanes admits participant1 to participantN, where N is participantCount.
func newTestLanes(t testing.TB, participantCount int) *testLanes {
	members := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1)
	members.ActivateContract("voters", 1)
	members.ActivateContract("open", 1)
	contracts, err := execution.NewRegistry(custody.Contract{}, governance.Contract{}, evidence.Contract{},
		commitment.Contract{}, voterContract{}, openContract{})
	require.NoError(t, err)
	l := &testLanes{TB: t, time: 1_800_000_000_000, voterStorage: openStorage(t), options: sharedlane.Options{
		Company: "participant1", Genesis: members.Config, Contracts: contracts,
		CheckEngine: func(*consortium.Config) error { return nil },
	}}
	l.follower, err = sharedlane.Open(l.options, openStorage(t), nil)
	require.NoError(t, err)
	voterOptions := l.options
	voterOptions.HandleCapture = func(capture *sharedlane.Capture) {
		defer capture.Close()
		if capture.Point.Kind == commitment.KindSnapshot {
			var snapshot bytes.Buffer
			require.NoError(t, capture.WriteSnapshot(&snapshot))
			l.snapshots = append(l.snapshots, snapshot.Bytes())
		}
	}
	l.voter, err = sharedlane.Open(voterOptions, l.voterStorage, nil)
	require.NoError(t, err)
	var added []consortium.Member
	for index := range participantCount {
		member, _ := consortiumtest.NewMember(fmt.Sprintf("participant%d", index+1))
		added = append(added, member)
	}
	for _, change := range governance.NewAdmissions(members.Config, added) {
		l.executeBlock(l.makeApprovals(change)...)
	}
	return l
}

// makeBatch returns a batch of origin with the signature of the key of consortiumtest.NewMember(keyName).
func (l *testLanes) makeBatch(origin, keyName string, number uint64, transactions ...ledger.Transaction) ledger.Batch {
	var batch ledger.Batch
	batch.Origin, batch.Number, batch.TransactionCount = origin, number, len(transactions)
	for _, transaction := range transactions {
		batch.Body = ledger.AppendTransaction(batch.Body, transaction)
	}
	_, key := consortiumtest.NewMember(keyName)
	genesis := l.options.Genesis
	batch.Signature = consortium.NewSigner(genesis.ComputeID(), key).Sign(batch.ComputeStatement(genesis))
	return batch
}

func (l *testLanes) makeOwnBatch(number uint64, transactions ...ledger.Transaction) ledger.Batch {
	return l.makeBatch("participant1", "participant1", number, transactions...)
}

func (l *testLanes) makeVoterBatch(voter string, transactions ...ledger.Transaction) ledger.Batch {
	return l.makeBatch(voter, voter, l.voter.GetPosition().LastBatchNumbers[voter]+1, transactions...)
}

func (l *testLanes) makeRelayBatch(attachments ...ledger.Batch) ledger.Batch {
	batch := l.makeVoterBatch("company3")
	batch.SetAttachments(attachments)
	return batch
}

func (l *testLanes) makeTransaction(name string, operation interface{ Encode() ([]byte, error) }) ledger.Transaction {
	payload, err := operation.Encode()
	require.NoError(l, err)
	return ledger.Transaction{Contract: name, Payload: payload}
}

func (l *testLanes) makeApprovals(change governance.Change) (batches []ledger.Batch) {
	change.RowVersions = change.GetRowVersions(l.voter.GetPosition().Config)
	proposal := l.makeTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Change: change})
	for _, voter := range []string{"company0", "company1", "company2"} {
		batches = append(batches, l.makeVoterBatch(voter, proposal))
	}
	return batches
}

func (l *testLanes) executeBlock(batches ...ledger.Batch) *sharedlane.Result {
	result, err := l.voter.ExecuteBlock(ledger.Block{Time: l.time, Batches: batches}.Encode(), 1<<60)
	require.NoError(l, err)
	offered, rebuilt := map[ledger.BatchHeader]ledger.Batch{}, ledger.Block{Time: l.time}
	for _, batch := range batches {
		for _, attachment := range batch.Attachments {
			offered[attachment.BatchHeader] = attachment
		}
		batch.Attachments = nil
		offered[batch.BatchHeader] = batch
	}
	for _, header := range result.Batches {
		rebuilt.Batches = append(rebuilt.Batches, offered[header])
	}
	followed, err := l.follower.ExecuteBlock(rebuilt.Encode(), 0)
	require.NoError(l, err)
	require.Equal(l, result.Checkpoint, followed.Checkpoint)
	require.Equal(l, l.readRows(l.voter), l.readRows(l.follower))
	return result
}

// relayBatches returns the number of attachments that a slot takes.
func (l *testLanes) relayBatches(attachments ...ledger.Batch) int {
	return len(l.executeBlock(l.makeRelayBatch(attachments...)).Batches) - 1
}

func (l *testLanes) readRows(lane *sharedlane.Lane) map[string]string {
	view, rows := lane.NewView(), map[string]string{}
	defer view.Close()
	for _, keyspace := range []byte{execution.RateLimitKeyPrefix, execution.SharedKeyPrefix} {
		iterator := view.NewIterator([]byte{keyspace}, []byte{keyspace + 1})
		for iterator.Next() {
			rows[string(iterator.Key())] = string(iterator.Value())
		}
		require.NoError(l, iterator.Close())
	}
	rows["participants"] = string(lane.GetPosition().Config.Participants.Encode())
	return rows
}

func TestInvalidAttachmentsHaveNoEffect(t *testing.T) {
	l := newTestLanes(t, 2)
	call := ledger.Transaction{Contract: "open"}
	altered := l.makeOwnBatch(1, call)
	altered.Body = ledger.AppendTransaction(nil, ledger.Transaction{Contract: "open", Payload: []byte{1}})
	require.Zero(t, l.relayBatches(altered, l.makeOwnBatch(2, call), l.makeBatch("participant1", "company3", 1, call),
		l.makeBatch("participant1", "participant2", 1), l.makeBatch("stranger", "stranger", 1),
		l.makeVoterBatch("company0", call)))

	replayedRelay := l.makeBatch("company3", "company3", 1)
	replayedRelay.SetAttachments([]ledger.Batch{l.makeOwnBatch(1, call)})
	require.Empty(t, l.executeBlock(replayedRelay).Batches)

	var replays []ledger.Batch
	for range 100 {
		replays = append(replays, l.makeOwnBatch(1, call))
	}
	require.Equal(t, 1, l.relayBatches(replays...))
	require.Equal(t, 1, l.relayBatches(append(replays, l.makeOwnBatch(2, call))...), "replays use no quota")
}

func TestBatchQuotaSkipsBatchesUntilItHasRefilled(t *testing.T) {
	l := newTestLanes(t, 2)
	var batches []ledger.Batch
	for number := range uint64(40) {
		batches = append(batches, l.makeOwnBatch(number+1))
	}
	require.Equal(t, 21, l.relayBatches(batches...))
	require.Zero(t, l.relayBatches(batches...), "a repeated block time refills nothing")
	require.Equal(t, 1, l.relayBatches(l.makeBatch("participant2", "participant2", 1)))
	l.time += 1000
	require.Equal(t, 10, l.relayBatches(batches...))
}

func TestCostQuotaAllowsOneBatchOfDebt(t *testing.T) {
	l := newTestLanes(t, 1)
	calls := make([]ledger.Transaction, 10*consortium.DefaultParticipantQuota)
	for index := range calls {
		payload := make([]byte, consortium.StandardCost-contract.DefaultCost-len("open"))
		calls[index] = ledger.Transaction{Contract: "open", Payload: payload}
	}
	require.Equal(t, 1, l.relayBatches(l.makeOwnBatch(1, calls...), l.makeOwnBatch(2)))
	l.time += 10_000 - consortium.ParticipantBurst.Milliseconds() - 1
	require.Zero(t, l.relayBatches(l.makeOwnBatch(2)))
	l.time++
	require.Equal(t, 1, l.relayBatches(l.makeOwnBatch(2)))

	// A rebuild of the state from the entries gives the same quota rows.
	end, rebuilt := l.voter.GetPosition(), openStorage(t)
	replayer, err := sharedlane.NewReplayer(l.options, &storage.Lane{Chain: l.voterStorage.Chain, State: rebuilt.State},
		&end)
	require.NoError(t, err)
	require.NoError(t, replayer.ReplayTo(t.Context(), end.Checkpoint.Size-1, t.Context().Err))
	require.True(t, replayer.GetConfig().IsActiveMember("participant1"))
	require.NoError(t, replayer.ReplayTo(t.Context(), end.Checkpoint.Size, t.Context().Err))
	require.Equal(t, l.readRows(l.voter), l.readRows(replayer.Lane))
}

func TestChangedRowAppliesFromTheNextSlot(t *testing.T) {
	l := newTestLanes(t, 1)
	rotated, _ := consortiumtest.NewMember("rotated")
	rotation := governance.Change{Update: []governance.Update{{Name: "participant1", SigningKey: rotated.SigningKey}}}
	withNewKey := l.makeBatch("participant1", "rotated", 2)
	result := l.executeBlock(append(l.makeApprovals(rotation), l.makeRelayBatch(l.makeOwnBatch(1), withNewKey))...)
	require.EqualValues(t, 1, result.LastBatchNumbers["participant1"])
	require.Nil(t, result.NextConfig)
	require.Zero(t, l.relayBatches(l.makeOwnBatch(2)))
	require.Equal(t, 1, l.relayBatches(withNewKey))

	returning := l.voter.GetPosition().Config.ListParticipants()
	l.executeBlock(l.makeApprovals(governance.Change{Remove: []string{"participant1"}})...)
	require.Zero(t, l.relayBatches(l.makeBatch("participant1", "rotated", 3)))
	l.executeBlock(l.makeApprovals(governance.Change{AddParticipants: returning})...)
	require.Zero(t, l.relayBatches(l.makeBatch("participant1", "rotated", 1), withNewKey), "batch numbers survive")
	require.Equal(t, 1, l.relayBatches(l.makeBatch("participant1", "rotated", 3)))
}

func TestParticipantCallsOnlyContractsThatOptIn(t *testing.T) {
	l := newTestLanes(t, 1)
	const container = "CSQU3054383"
	result := l.executeBlock(l.makeRelayBatch(l.makeOwnBatch(1,
		ledger.Transaction{Contract: "open"},
		l.makeTransaction(custody.Name, custody.Operation{Kind: custody.KindRegister, Container: container}),
		l.makeTransaction(custody.Name, custody.Operation{Kind: custody.KindAnnul, Container: container}),
		ledger.Transaction{Contract: "voters"}, ledger.Transaction{Contract: governance.Name},
		ledger.Transaction{Contract: commitment.Name}, ledger.Transaction{Contract: evidence.Name})))
	var codes []string
	for _, outcome := range result.OwnBatches[0].Outcomes {
		codes = append(codes, outcome.Code)
	}
	const refused = contract.CodeNotVoter
	require.Equal(t, []string{"", "", refused, refused, refused, refused, refused}, codes)
}

func TestSnapshotHoldsTheParticipants(t *testing.T) {
	l := newTestLanes(t, 3)
	require.Len(t, l.snapshots, 1)
	snapshot, err := sharedlane.NewSnapshotReader(bytes.NewReader(l.snapshots[0]))
	require.NoError(t, err)
	require.Len(t, snapshot.Position.Config.ListParticipants(), 3)
	require.Equal(t, l.voter.GetPosition().Config.Participants.ListRows(),
		snapshot.Position.Config.Participants.ListRows())
}

// BenchmarkSlotWithAttachments executes slots that each have 8 attachments of one transaction.
func BenchmarkSlotWithAttachments(b *testing.B) {
	for _, participantCount := range []int{8, 1000} {
		b.Run(fmt.Sprintf("participants=%d", participantCount), func(b *testing.B) {
			l := newTestLanes(b, participantCount)
			blocks := make([][]byte, b.N)
			for slot := range blocks {
				var attachments []ledger.Batch
				for index := range 8 {
					name := fmt.Sprintf("participant%d", index+1)
					attachments = append(attachments, l.makeBatch(name, name, uint64(slot+1), ledger.Transaction{Contract: "open"}))
				}
				relayBatch := l.makeBatch("company3", "company3", uint64(slot+1))
				relayBatch.SetAttachments(attachments)
				blocks[slot] = ledger.Block{Time: l.time + int64(100*slot), Batches: []ledger.Batch{relayBatch}}.Encode()
			}
			b.ReportAllocs()
			b.ResetTimer()
			for _, block := range blocks {
				result, err := l.voter.ExecuteBlock(block, 0)
				require.NoError(b, err)
				require.Len(b, result.Batches, 9)
			}
		})
	}
}
