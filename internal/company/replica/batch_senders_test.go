package replica_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

func (h *harness) createBatchOf(credential string) ledger.Batch {
	request := replica.Request{Scope: contract.Shared, Key: replica.NewRequestKey(credential), Credential: credential}
	record, _ := request.Encode([]ledger.Transaction{h.makeRegistration()})
	return h.createBatch(record)
}

// readLastSenders returns the credential in the last anchor entry of each batch number, unless that has none.
func (h *harness) readLastSenders() map[uint64]string {
	credentials := map[uint64]string{}
	for _, entry := range h.readEntries(contract.Private) {
		if entry.Kind == ledger.KindAnchor {
			if delete(credentials, entry.BatchNumber); len(entry.Senders) > 0 {
				credentials[entry.BatchNumber] = entry.Senders[0].Credential
			}
		}
	}
	return credentials
}

// A lost history has run unknown batches and some of the pending ones, under numbers that the outbox has used too.
func TestLastAnchorEntryOfEachNumberNamesTheSendersOfItsBatch(t *testing.T) {
	for seed := range uint64(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		h := newHarnessWithVersion(t, consortium.RuleVersion3+random.IntN(3))
		h.applyBarrier()
		h.apply(replica.EncodeActivationRecord(replica.Rules{Version: replica.LatestRuleVersion}))
		credentials, expected := map[ledger.Hash]string{}, map[uint64]string{}
		var number uint64
		createBatches := func() {
			for range 1 + random.IntN(3) {
				credential := fmt.Sprint("user", len(credentials))
				credentials[h.createBatchOf(credential).Anchor] = credential
			}
		}
		execute := func(batch ledger.Batch) {
			number++
			batch.Number, batch.Predecessor = number, ledger.AnchorPrefix{}
			if credential, isKnown := credentials[batch.Anchor]; isKnown {
				expected[number] = credential
			}
			h.weave(number, h.signWithKeyOf("company0", batch))
			if random.IntN(2) == 0 {
				h.flush()
				require.NoError(t, h.crash())
			}
		}
		createBatches()
		if random.IntN(3) == 0 { // The node finds an unknown batch after a rollback, before any restore.
			execute(makeBatch("company0", 0))
		}
		h.restorePresentState()
		restored := h.applyBarrier().Outbox
		random.Shuffle(len(restored), func(a, b int) { restored[a], restored[b] = restored[b], restored[a] })
		createBatches()
		for range 1 + random.IntN(3) {
			if len(restored) > 0 && random.IntN(2) == 0 {
				execute(restored[0])
				restored = restored[1:]
			} else {
				execute(makeBatch("company0", 0))
			}
		}
		for outbox := h.applyBarrier().Outbox; len(outbox) > 0; outbox = h.applyBarrier().Outbox {
			execute(outbox[0])
		}
		require.Len(t, expected, len(credentials), "seed %d", seed)
		require.Equal(t, expected, h.readLastSenders(), "seed %d", seed)
		h.requireAuditPasses()
	}
}

func TestRenumberedBatchOfEarlierApplyRulesNamesNoSenders(t *testing.T) {
	h := newHarnessWithVersion(t, consortium.RuleVersion5)
	h.applyBarrier()
	h.createBatchOf("alice")
	h.createBatchOf("bob")
	h.restorePresentState()
	h.weave(1, makeBatch("company0", 1))
	require.Len(t, h.weave(2, h.applyBarrier().Outbox...).Requests, 2)
	require.Empty(t, h.readLastSenders())
}
