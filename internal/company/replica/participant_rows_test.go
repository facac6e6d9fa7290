package replica_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/proof/audit"
	"github.com/nerova-freight/ledger/ledger"
)

// signWithKeyOf signs batch with the key of consortiumtest.NewMember(keyName).
func (h *harness) signWithKeyOf(keyName string, batch ledger.Batch) ledger.Batch {
	_, key := consortiumtest.NewMember(keyName)
	batch.Signature = consortium.NewSigner(h.consortium.ID, key).Sign(batch.ComputeStatement(h.consortium.Config))
	return batch
}

// enactRowChange weaves the approvals of a quorum, each as its voter's batch with batchNumber.
func (h *harness) enactRowChange(slot, batchNumber uint64, change governance.Change) {
	change.RowVersions = change.GetRowVersions(h.getProgress().Keyring.Config)
	proposal := h.makeTransaction(governance.Name, governance.Operation{Kind: governance.KindPropose, Change: change})
	var batches []ledger.Batch
	for _, voter := range []string{"company1", "company2", "company3"} {
		batches = append(batches, h.signWithKeyOf(voter, makeBatch(voter, batchNumber, proposal)))
	}
	h.weave(slot, batches...)
}

func TestParticipantRowsSurviveRestartsAndTheAuditChecksTheirKeys(t *testing.T) {
	h := &harness{
		T: t, consortium: consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1), fs: vfs.NewCrashableMem(),
		stamp: replica.Stamp{Time: time.Now(), RequestWindow: requestWindow},
	}
	require.NoError(t, h.open())
	t.Cleanup(func() { require.NoError(t, h.replica.Close()) })
	h.applyBarrier()
	forwarder, _ := consortiumtest.NewMember("forwarder")
	rotated, _ := consortiumtest.NewMember("rotated")
	h.enactRowChange(1, 1, governance.Change{AddParticipants: []consortium.Member{forwarder}})
	relayBatch, attachment := makeBatch("company1", 2), makeBatch("forwarder", 1, h.makeRegistration())
	relayBatch.SetAttachments([]ledger.Batch{h.signWithKeyOf("forwarder", attachment)})
	h.weave(2, h.signWithKeyOf("company1", relayBatch), h.signWithKeyOf("company2", makeBatch("company2", 2)),
		h.signWithKeyOf("company3", makeBatch("company3", 2)))
	h.flush()
	rotation := governance.Update{Name: "forwarder", SigningKey: rotated.SigningKey}
	h.enactRowChange(3, 3, governance.Change{Update: []governance.Update{rotation}})
	h.crashAndReplay()
	require.Equal(t, rotated.SigningKey, h.getProgress().Keyring.Config.GetParticipant("forwarder").SigningKey)
	runAudit := func() error {
		_, err := audit.Run(t.Context(), audit.Options{
			Source: audit.QueryFunc(h.replica.Query), Contracts: h.newRegistry(), FS: vfs.NewMem(), Directory: "audit",
			CheckEngine: func(*consortium.Config) error { return nil },
		})
		return err
	}
	require.NoError(t, runAudit())

	// Execution trusts a participant's batch outside an attachment, so only the audit finds a forged one.
	h.weave(4, h.signWithKeyOf("forwarder", makeBatch("forwarder", 2)))
	require.ErrorContains(t, runAudit(), `batch 2 of "forwarder" in slot 4 does not match its signature`)
}
