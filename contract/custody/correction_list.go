package custody

import (
	"encoding/binary"

	"github.com/nerova-freight/ledger/contract"
)

// version1SuffixBytes is the length of a key's suffix under correctionPrefix.
const version1SuffixBytes = 8

// encodeListKeys returns the correction's keys under correctionListPrefix. A proposal of rule version 1 has none.
func (c *Correction) encodeListKeys() (keys [][]byte) {
	if c.event.isUnknown {
		return nil
	}
	for _, company := range []string{c.Proposer, c.Counterparty} {
		key := binary.BigEndian.AppendUint64(appendPairKey(nil, correctionListPrefix, company, ""), uint64(c.Expiry))
		keys = append(keys, binary.BigEndian.AppendUint64(key, c.Index))
	}
	return keys
}

// loadCorrection returns the proposal at index, or the zero value if it has no row.
func (e *execution) loadCorrection(index uint64) (correction Correction) {
	if value, found := e.State.Get(encodeIndexKey(correctionPrefix, index)); found {
		var err error
		correction, err = decodeCorrection(value)
		contract.FailOnCorruptState(err)
	}
	return correction
}

func (e *execution) storeCorrection(correction *Correction) {
	value := encodeCorrection(correction)
	for _, key := range append(correction.encodeListKeys(), encodeIndexKey(correctionPrefix, correction.Index)) {
		e.State.Put(key, value)
	}
}

func (e *execution) deleteCorrection(correction *Correction) {
	for _, key := range append(correction.encodeListKeys(), encodeIndexKey(correctionPrefix, correction.Index)) {
		e.State.Delete(key)
	}
}

// ListCorrections returns the open corrections that company proposed or must answer. Page.Next is binary.
func ListCorrections(
	scan contract.ScanFunc, company string, clock Clock, after string, limit int,
) (Page[Correction], error) {
	scanRows := func(visit rowVisitor) error { return scanCorrections(scan, company, clock.Time, after, visit) }
	return listPage(scanRows, limit, func(_, value []byte) (Correction, bool, error) {
		correction, err := decodeCorrection(value)
		isParty := correction.Proposer == company || correction.Counterparty == company
		return correction, isParty && !clock.hasPassed(correction.Index, correction.Expiry, CorrectionLifetime), err
	})
}

// scanCorrections visits the proposals of rule version 1, and then those of company that expire at minExpiry or later.
func scanCorrections(scan contract.ScanFunc, company string, minExpiry int64, after string, visit rowVisitor) error {
	if len(after) <= version1SuffixBytes {
		isStopped := false
		err := scan.ScanPrefix(correctionPrefix, after, func(suffix, value []byte) bool {
			if correction, err := decodeCorrection(value); err == nil && !correction.event.isUnknown {
				return false
			}
			isStopped = !visit(suffix, value)
			return !isStopped
		})
		if err != nil || isStopped {
			return err
		}
		after = ""
	}
	after = max(after, string(binary.BigEndian.AppendUint64(nil, uint64(minExpiry))))
	return scan.ScanPrefix(string(appendPairKey(nil, correctionListPrefix, company, "")), after, visit)
}
