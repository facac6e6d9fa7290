package custody

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// storeLastWrite records that this entry stores one of the sender's rows under prefix.
func (e *execution) storeLastWrite(prefix string) {
	if e.isVersion4 {
		e.State.Put(appendPairKey(nil, lastWritePrefix, e.Origin, prefix), codec.AppendUint([]byte{rowFormat2}, e.Index))
	}
}

// loadLastWrite returns the index that storeLastWrite has recorded for company and prefix, or 0.
func loadLastWrite(state contract.Reader, company, prefix string) uint64 {
	row, found := state.Get(appendPairKey(nil, lastWritePrefix, company, prefix))
	if !found {
		return 0
	}
	return codec.NewReader(row[1:]).ReadUint()
}
