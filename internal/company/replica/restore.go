package replica

import (
	"cmp"
	"crypto/ed25519"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// Restore describes a company's last restore from a backup.
type Restore struct {
	// ID is consortium.FoundingRestoreID if there was none, and only a generation for one before ruleVersion5.
	ID consortium.RestoreID
	// ApprovalEpoch, unless 0, is an epoch that names ID. It has started after the restore, so no lost generation has
	// signed in it or in a later one.
	ApprovalEpoch uint64
	// ApprovalSize, unless 0, is a size of the shared chain at which the company's participant row names ID. That row has
	// changed within ApprovalEpoch, which can be 0, so only the entries from ApprovalSize on follow the restore.
	ApprovalSize uint64
}

// approvalSizeFlag is added to the encoded ApprovalEpoch if an ApprovalSize follows it.
const approvalSizeFlag = 1 << 63

// IsApprovedIn reports whether the restore is known to be approved, once the company's log has reached epoch.
func (r Restore) IsApprovedIn(epoch uint64) bool {
	return r.ID == consortium.FoundingRestoreID ||
		(r.ApprovalEpoch != 0 || r.ApprovalSize != 0) && epoch >= r.ApprovalEpoch
}

// HasRetiredKeys reports whether the restore precedes ruleVersion5. It has then listed the signing keys from before it,
// instead of drawing an ID for the later ones.
func (r Restore) HasRetiredKeys() bool {
	return r.ID != consortium.FoundingRestoreID && !r.ID.IsRandom()
}

func (m *metadata) getRestore() Restore {
	restore := m.restore
	restore.ID = cmp.Or(restore.ID, consortium.RestoreID(len(m.generationStarts)))
	return restore
}

// BeginRestore is called before StartGeneration. It also calls ActivateLatestRules.
func (r *Replica) BeginRestore(id consortium.RestoreID) error {
	r.stateMutex.Lock()
	r.restore = Restore{ID: id}
	r.stateMutex.Unlock()
	return r.ActivateLatestRules()
}

// EncodeApprovalRecord returns the record by which a leader states that epoch names the company's restore. Before
// consortium.RuleVersion4 only its key file shows that.
func EncodeApprovalRecord(epoch uint64) []byte {
	return codec.AppendBytes([]byte{recordApproval}, codec.AppendUint(nil, epoch))
}

// applyApprovalRecord also drops the unknown batches of earlier signing keys, which the restore explains.
func (r *Replica) applyApprovalRecord(data []byte) error {
	reader, config := codec.NewReader(data), r.keyring.Config
	epoch, member := reader.ReadUint(), config.GetAnyMember(r.options.Company)
	if epoch == config.Epoch && member != nil && r.rules.Version >= ruleVersion5 {
		r.restore.ApprovalEpoch = epoch
		if config.GetParticipant(member.Name) != nil {
			r.restore.ApprovalSize = cmp.Or(r.restore.ApprovalSize, r.marked.Checkpoint.Size)
		}
		r.unknownBatches = slices.DeleteFunc(slices.Clone(r.unknownBatches),
			func(batch UnknownBatch) bool { return !batch.SigningKey.Equal(member.SigningKey) })
	}
	return reader.Finish()
}

// IsKeyRetired reports whether a restore that HasRetiredKeys has listed key.
func (q *Query) IsKeyRetired(key ed25519.PublicKey) bool {
	_, isRetired := q.getRow(contract.Private, append([]byte{tableRetiredKeys}, key...))
	return isRetired
}

// MayPrecedeRestore reports whether the shared entry at index, in the epoch of config, can precede the company's last
// restore.
func (q *Query) MayPrecedeRestore(config *consortium.Config, index uint64) bool {
	progress := q.GetProgress()
	if progress.Restore.HasRetiredKeys() {
		member := config.GetMember(progress.Company)
		return member == nil || q.IsKeyRetired(member.SigningKey)
	}
	return !progress.Restore.IsApprovedIn(config.Epoch) || index < progress.Restore.ApprovalSize
}

func appendRestore(buffer []byte, restore Restore) []byte {
	buffer = codec.AppendUint(buffer, uint64(restore.ID))
	if restore.ApprovalSize == 0 {
		return codec.AppendUint(buffer, restore.ApprovalEpoch)
	}
	return codec.AppendUint(codec.AppendUint(buffer, restore.ApprovalEpoch+approvalSizeFlag), restore.ApprovalSize)
}

func readRestore(reader *codec.Reader) Restore {
	restore := Restore{ID: consortium.RestoreID(reader.ReadUint()), ApprovalEpoch: reader.ReadUint()}
	if restore.ApprovalEpoch >= approvalSizeFlag {
		restore.ApprovalEpoch, restore.ApprovalSize = restore.ApprovalEpoch-approvalSizeFlag, reader.ReadUint()
	}
	return restore
}
