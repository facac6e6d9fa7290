package replica

import "github.com/nerova-freight/ledger/codec"

// EncodeSealRecord returns a record at which each node seals its private segment with the given number, if that is
// still the active one. It returns nil while a node of the company may not know that record.
func (r Rules) EncodeSealRecord(number uint64) []byte {
	if r.Version < ruleVersion6 {
		return nil
	}
	return codec.AppendBytes([]byte{recordSeal}, codec.AppendUint(nil, number))
}

func (r *Replica) applySealRecord(data []byte) error {
	reader := codec.NewReader(data)
	number := reader.ReadUint()
	if err := reader.Finish(); err != nil {
		return err
	}
	r.writer.Chain.SealSegment(number)
	return nil
}
