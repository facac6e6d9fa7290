package replica

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// EncodeRevisionRecord returns the record that commits a revision of a private segment, unless another one with its
// number precedes it. Package reviser then completes it. No later operation may read an entry that plan redacts.
func EncodeRevisionRecord(plan *chain.RevisionPlan) []byte {
	return codec.AppendBytes([]byte{recordRevision}, chain.AppendRevisionPlan(nil, plan))
}

func (r *Replica) applyRevisionRecord(data []byte) error {
	reader := codec.NewReader(data)
	plan := chain.ReadRevisionPlan(reader)
	if err := reader.Finish(); err != nil || r.rules.Version < ruleVersion7 {
		return err
	}
	r.writer.Chain.CommitRevision(plan)
	return nil
}
