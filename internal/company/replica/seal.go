package replica

import "github.com/nerova-freight/ledger/codec"

// EncodeSealRecord returns a record at which each node seals its private segment with the given number, if that is
// still the active one.
func EncodeSealRecord(number uint64) []byte {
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
