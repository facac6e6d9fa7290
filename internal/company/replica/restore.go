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
}

// IsApprovedIn reports whether epoch is known to follow the restore.
func (r Restore) IsApprovedIn(epoch uint64) bool {
	return r.ID == consortium.FoundingRestoreID || r.ApprovalEpoch != 0 && epoch >= r.ApprovalEpoch
}

// HasRetiredKeys reports whether the restore precedes ruleVersion5. It has then listed the signing keys from before it,
// instead of drawing an ID for the later ones.
func (r Restore) HasRetiredKeys() bool {
	return r.ID != consortium.FoundingRestoreID && !r.ID.IsRandom()
}

func (m *metadata) getRestore() Restore {
	return Restore{cmp.Or(m.restore.ID, consortium.RestoreID(len(m.generationStarts))), m.restore.ApprovalEpoch}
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

// MayPrecedeRestore reports whether the epoch of config can have started before the company's last restore.
func (q *Query) MayPrecedeRestore(config *consortium.Config) bool {
	progress := q.GetProgress()
	if progress.Restore.HasRetiredKeys() {
		member := config.GetMember(progress.Company)
		return member == nil || q.IsKeyRetired(member.SigningKey)
	}
	return !progress.Restore.IsApprovedIn(config.Epoch)
}

func appendRestore(buffer []byte, restore Restore) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, uint64(restore.ID)), restore.ApprovalEpoch)
}

func readRestore(reader *codec.Reader) Restore {
	return Restore{ID: consortium.RestoreID(reader.ReadUint()), ApprovalEpoch: reader.ReadUint()}
}
