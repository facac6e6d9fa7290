package custody

import (
	"math"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// A default correction is encrypted for the recipients of its event's disclosures, and a disclosure has the keys of the
// event's corrections. From rule version 5 on the contract counts both, so that it can reject the one that the other
// has overtaken.

const (
	// MaxEditLimitCount limits Operation.EditLimits: an offer, its acceptance, and their first encrypted correction.
	MaxEditLimitCount = 3
	// UnlimitedEdits is an argument of Forecast.NewEditLimit that sets no limit.
	UnlimitedEdits = math.MaxInt32
)

// EditLimit is the condition that the entry at Index has at most that many effective corrections, and disclosures
// without a ReaderRole.
type EditLimit struct {
	Index, MaxCorrectionCount, MaxDisclosureCount uint64
}

func appendEditLimit(buffer []byte, limit EditLimit) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, limit.Index), limit.MaxCorrectionCount)
	return codec.AppendUint(buffer, limit.MaxDisclosureCount)
}

func readEditLimit(reader *codec.Reader) EditLimit {
	return EditLimit{reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
}

// entryEdits is the row of an entry under editsPrefix. It is stored as rowFormat2 and the fields in order.
type entryEdits struct {
	correctionCount, disclosureCount uint64
	// latestTime is the latest effective time that a confirmed correction has given the transfer, or 0.
	latestTime int64
}

// encodeEditsKey includes number, because a discloser can name an entry of any container.
func encodeEditsKey(number string, index uint64) []byte {
	return append(encodeIndexKey(editsPrefix, index), number...)
}

func loadEdits(state contract.Reader, number string, index uint64) (entryEdits, error) {
	value, found := state.Get(encodeEditsKey(number, index))
	if !found {
		return entryEdits{}, nil
	}
	reader := codec.NewReader(value)
	reader.ReadVersion("edits row", rowFormat2)
	return entryEdits{reader.ReadUint(), reader.ReadUint(), reader.ReadInt()}, reader.Finish()
}

func (e *execution) loadEdits(index uint64) entryEdits {
	edits, err := loadEdits(e.State, e.container.Number, index)
	contract.FailOnCorruptState(err)
	return edits
}

// addEdits merges added into the row of the entry at index, from rule version 5 on.
func (e *execution) addEdits(index uint64, added entryEdits) {
	if !e.isVersion5 {
		return
	}
	edits := e.loadEdits(index)
	value := codec.AppendUint([]byte{rowFormat2}, edits.correctionCount+added.correctionCount)
	value = codec.AppendUint(value, edits.disclosureCount+added.disclosureCount)
	value = codec.AppendInt(value, max(edits.latestTime, added.latestTime))
	e.putEntryRow(index, encodeEditsKey(e.container.Number, index), value)
}

// checkEditLimits rejects the operation if it breaks one of its EditLimits. The counts include the operation itself.
func (e *execution) checkEditLimits() contract.Outcome {
	for _, limit := range e.operation.EditLimits {
		edits := e.loadEdits(limit.Index)
		if edits.correctionCount > limit.MaxCorrectionCount || edits.disclosureCount > limit.MaxDisclosureCount {
			return contract.Reject(CodeReadersChanged,
				"%s was corrected or disclosed after the sender's node had read it; send a new request",
				e.getPosition(limit.Index))
		}
	}
	return contract.Outcome{}
}

// NewEditLimit returns the limit that admits that many further corrections and disclosures of the entry at index of the
// container number.
func (f *Forecast) NewEditLimit(number string, index uint64, correctionCount, disclosureCount int) (EditLimit, error) {
	edits, err := loadEdits(f.state, number, index)
	return EditLimit{
		index, edits.correctionCount + uint64(correctionCount), edits.disclosureCount + uint64(disclosureCount),
	}, err
}
