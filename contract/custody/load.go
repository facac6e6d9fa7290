package custody

import (
	"fmt"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// loader reads a container from the state, in the form of either rule version.
type loader struct {
	state     contract.Reader
	container Container
	// scratch is an empty buffer for keys and for the copies that the container's strings alias.
	scratch []byte
}

// reserve keeps data, which was appended to l.scratch, from being overwritten.
func (l *loader) reserve(data []byte) []byte {
	l.scratch = data[len(data):]
	return data[:len(data):len(data)]
}

// copyValue returns a copy of the value of key that outlives later writes, or nil.
func (l *loader) copyValue(key []byte) []byte {
	value, found := l.state.Get(key)
	if !found {
		return nil
	}
	return l.reserve(append(l.scratch, value...))
}

// loadRow reads the container with the normalised identifier number. Its LastIndex stays 0 if there is none. For a
// container in the table, it leaves the holders' names and the values outside the table to the caller.
func (l *loader) loadRow(number string) (holderIDs, error) {
	packed, isStandard := packNumber(number)
	return l.loadPackedRow(number, packed, isStandard)
}

// loadPackedRow is loadRow with the results of packNumber for number.
func (l *loader) loadPackedRow(number string, packed uint64, isStandard bool) (holderIDs, error) {
	container := &l.container
	container.Number = number
	if isStandard {
		if ids, found := l.loadTableRow(packed); found {
			return ids, nil
		}
	}
	value := l.copyValue(appendKey(l.scratch, containerPrefix, number))
	if len(value) == 0 {
		return holderIDs{}, nil
	}
	if value[0] == rowFormat1 {
		return holderIDs{}, decodeVersion1Row(value, container)
	}
	stored, err := decodeRegistration(value)
	if err != nil {
		return holderIDs{}, err
	}
	ids, found := l.loadTableRow(stored.tableKey)
	if !found {
		return ids, fmt.Errorf("the container table lacks the row of %s", number)
	}
	return ids, nil
}

func (l *loader) loadTableRow(tableKey uint64) (ids holderIDs, found bool) {
	row, _ := l.state.Get(appendTableKey(l.scratch, tableKey))
	if len(row) != TableRowBytes {
		return ids, false
	}
	l.container.tableKey = tableKey
	return decodeRow((*[TableRowBytes]byte)(row), &l.container), true
}

// openValue returns a reader of the value of key, after its format byte.
func (l *loader) openValue(key []byte) *codec.Reader {
	reader := codec.NewReader(l.copyValue(key))
	reader.ReadVersion("custody row", rowFormat2)
	return reader
}

func (l *loader) loadOffer() error {
	container := &l.container
	if !container.flags.has(flagOffer) || container.Offer.Index != 0 {
		return nil
	}
	reader := l.openValue(appendKey(l.scratch, offerPrefix, container.Number))
	container.Offer = readOffer(reader)
	return reader.Finish()
}

func (l *loader) loadRequests() error {
	container := &l.container
	if !container.flags.has(flagRequests) || container.Requests != nil {
		return nil
	}
	reader := l.openValue(appendPairKey(l.scratch, requestsPrefix, container.Holder, container.Number))
	container.Requests = codec.ReadList(reader, reader.Len(), readOffer)
	return reader.Finish()
}

func (l *loader) loadHolds() error {
	container := &l.container
	if !container.flags.has(flagHolds) || container.Holds != nil {
		return nil
	}
	reader := l.openValue(appendKey(l.scratch, holdsPrefix, container.Number))
	container.Holds = codec.ReadList(reader, reader.Len(), readHold)
	return reader.Finish()
}

func (l *loader) loadExcessRemarkIndex() error {
	if !l.container.HasExcessRemarks {
		return nil
	}
	reader := l.openValue(appendKey(l.scratch, excessRemarkPrefix, l.container.Number))
	l.container.ExcessRemarkIndex = reader.ReadUint()
	return reader.Finish()
}
