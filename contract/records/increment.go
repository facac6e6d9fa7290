package records

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
)

// MaxIncrementedBytes limits the values that one transaction increments, because its entry repeats them.
const MaxIncrementedBytes = 16 << 10

// Rejection codes of an Increment.
const (
	CodeOutOfBounds    = "out_of_bounds"
	CodeNotAnInteger   = "not_an_integer"
	CodeNoRecord       = "no_record"
	CodeRecordTooLarge = "record_too_large"
)

// Increment adds By to a decimal integer in the record Key, and keeps all other bytes of its value. It needs version 2
// of the contract, and keeps the value's Encoding from version 3 on.
type Increment struct {
	Key string
	// Field names a member of the JSON object that the value is. If it is empty, the value is the integer, and an absent
	// record counts as 0.
	Field string
	By    int64
	// Min and Max are inclusive bounds of the result.
	Min, Max int64
	// Base, unless its version is 0, is a copy of the record. It spares the request's increments of that record the read
	// of an old entry, which may be in the archive. BaseVersion is a StoredVersion. See AttachBases.
	BaseVersion  uint64
	BaseValue    []byte
	BaseEncoding Encoding
}

// baseEncodingShift puts BaseEncoding in the highest bits of the stored BaseVersion. To a release that knows no such
// bits the base is merely outdated.
const baseEncodingShift = 62

// encodedValue is a record's value with its encoding.
type encodedValue struct {
	data     []byte
	encoding Encoding
}

func (i *Increment) getBase() encodedValue { return encodedValue{i.BaseValue, i.BaseEncoding} }

// An incremented value is JSON, so it cannot start with the byte of an Encoding. In a row and in an output, that byte
// precedes a value whose encoding is not EncodingAutomatic.
func encodeIncremented(value encodedValue) []byte {
	if value.encoding == EncodingAutomatic {
		return value.data
	}
	return append([]byte{byte(value.encoding)}, value.data...)
}

func decodeIncremented(stored []byte) encodedValue {
	if len(stored) > 0 && Encoding(stored[0]) <= EncodingBase64 {
		return encodedValue{stored[1:], Encoding(stored[0])}
	}
	return encodedValue{data: stored}
}

func appendIncrement(buffer []byte, increment *Increment) ([]byte, error) {
	switch err := CheckKey(increment.Key); {
	case err != nil:
		return nil, err
	case len(increment.Field) > MaxKeyBytes || !utf8.ValidString(increment.Field):
		return nil, fmt.Errorf("field of an increment is not valid UTF-8 of at most %d bytes", MaxKeyBytes)
	case increment.By == 0:
		return nil, errors.New("by of an increment is 0 or missing")
	case increment.Min > increment.Max:
		return nil, fmt.Errorf("min of an increment is %d, which exceeds its max of %d", increment.Min, increment.Max)
	}
	fields := codec.AppendInt(codec.AppendString(nil, increment.Field), increment.By)
	fields = codec.AppendInt(codec.AppendInt(fields, increment.Min), increment.Max)
	fields = codec.AppendUint(fields, increment.BaseVersion|uint64(increment.BaseEncoding)<<baseEncodingShift)
	fields = codec.AppendBytes(fields, increment.BaseValue)
	return codec.AppendBytes(appendClause(buffer, clauseIncrement, increment.Key), fields), nil
}

func (c clause) decodeIncrement() (Increment, error) {
	reader := codec.NewReader(c.value)
	increment := Increment{
		Key: string(c.key), Field: string(reader.ReadLimitedBytes(MaxKeyBytes)),
		By: reader.ReadInt(), Min: reader.ReadInt(), Max: reader.ReadInt(),
		BaseVersion: reader.ReadUint(), BaseValue: reader.ReadBytes(),
	}
	if encoding := Encoding(increment.BaseVersion >> baseEncodingShift); encoding <= EncodingBase64 {
		increment.BaseVersion, increment.BaseEncoding = increment.BaseVersion&(1<<baseEncodingShift-1), encoding
	}
	if !utf8.ValidString(increment.Field) {
		reader.Fail("field of an increment is not valid UTF-8")
	}
	return increment, reader.Finish()
}

// incrementer executes the increments of one transaction.
type incrementer struct {
	// output holds, for each increment, the new integer and the new value.
	output     []byte
	valueBytes int
}

func (i *incrementer) applyClause(ctx *contract.Context, next clause, version uint64) contract.Outcome {
	increment, err := next.decodeIncrement()
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	value, exists := increment.readValue(ctx)
	if !exists && increment.Field != "" {
		return contract.Reject(CodeNoRecord, "record %+q does not exist", increment.Key)
	}
	i.valueBytes += len(value.data)
	if i.valueBytes > MaxIncrementedBytes {
		return contract.Reject(CodeRecordTooLarge, "with record %+q, the incremented values exceed %d bytes",
			increment.Key, MaxIncrementedBytes)
	}
	if ctx.Version < 3 {
		value.encoding = EncodingAutomatic
	}
	changed, sum, outcome := increment.addTo(value.data)
	if outcome.IsCommitted() {
		stored := encodeIncremented(encodedValue{changed, value.encoding})
		i.output = codec.AppendBytes(codec.AppendInt(i.output, sum), stored)
		ctx.State.Put(next.key, encodeRowWithValue(version, stored))
	}
	return outcome
}

// readValue returns the record's value, or "0" if it does not exist.
func (i *Increment) readValue(ctx *contract.Context) (value encodedValue, exists bool) {
	version, stored, err := readRow(ctx.State, []byte(i.Key))
	contract.FailOnCorruptState(err)
	switch {
	case version == 0:
		return encodedValue{data: []byte("0")}, false
	case len(stored) > 0:
		return decodeIncremented(stored), true
	case uint64(version) == i.BaseVersion:
		return i.getBase(), true
	}
	host, _ := ctx.Host.(entryReader)
	return readPutValue(host, i.Key, version), true
}

func (i *Increment) addTo(value []byte) (changed []byte, sum int64, outcome contract.Outcome) {
	start, end := findField(value, i.Field)
	number, err := strconv.ParseInt(string(value[start:end]), 10, 64)
	if err != nil {
		return nil, 0, contract.Reject(CodeNotAnInteger, "%s is missing or not a 64-bit integer", i.describeTarget())
	}
	sum = number + i.By
	hasOverflowed := (sum < number) != (i.By < 0)
	switch {
	case hasOverflowed && i.By < 0 || !hasOverflowed && sum < i.Min:
		outcome = contract.Reject(CodeOutOfBounds, "%s is %d, and adding %d would take it below the minimum %d",
			i.describeTarget(), number, i.By, i.Min)
	case hasOverflowed || sum > i.Max:
		outcome = contract.Reject(CodeOutOfBounds, "%s is %d, and adding %d would take it above the maximum %d",
			i.describeTarget(), number, i.By, i.Max)
	}
	return slices.Concat(value[:start], strconv.AppendInt(nil, sum, 10), value[end:]), sum, outcome
}

func (i *Increment) describeTarget() string {
	if i.Field == "" {
		return fmt.Sprintf("record %+q", i.Key)
	}
	return fmt.Sprintf("field %+q of record %+q", i.Field, i.Key)
}

// findField returns the range of the JSON text value that its last member called field takes, or an empty range. For
// an empty field it is the whole text, without the white space around it.
func findField(value []byte, field string) (start, end int) {
	const whiteSpace = " \t\r\n"
	if !json.Valid(value) {
		return 0, 0
	}
	if field == "" {
		return len(value) - len(bytes.TrimLeft(value, whiteSpace)), len(bytes.TrimRight(value, whiteSpace))
	}
	decoder := json.NewDecoder(bytes.NewReader(value))
	var member json.RawMessage
	for opening, _ := decoder.Token(); opening == json.Delim('{') && decoder.More(); {
		name, _ := decoder.Token() // value is valid.
		if decoder.Decode(&member) != nil {
			return 0, 0
		}
		if name == field {
			end = int(decoder.InputOffset())
			start = end - len(member)
		}
	}
	return start, end
}

// ListNumbers returns the new integer of each increment of the committed entry that has output.
func ListNumbers(output []byte) (numbers []int64) {
	if len(output) == 0 {
		return nil
	}
	for reader := newIncrementReader(output); reader.Len() > 0 && reader.Err() == nil; reader.ReadBytes() {
		numbers = append(numbers, reader.ReadInt())
	}
	return numbers
}

// AppendOutputWithoutValues appends all of output that GetWrittenVersion and ListNumbers need.
func AppendOutputWithoutValues(buffer, output []byte) []byte {
	if len(output) == 0 {
		return buffer
	}
	buffer = append(buffer, output[:len(output)-newIncrementReader(output).Len()]...)
	for _, number := range ListNumbers(output) {
		buffer = codec.AppendBytes(codec.AppendInt(buffer, number), nil)
	}
	return buffer
}

// newIncrementReader returns a reader of the incrementer's part of output.
func newIncrementReader(output []byte) *codec.Reader {
	reader := codec.NewReader(output)
	reader.ReadUint()
	return reader
}

// HasIncrement reports whether payload has an increment. It does not validate payload.
func HasIncrement(payload []byte) bool {
	hasIncrement := false
	walkLeadingClauses(payload, func(next clause) { hasIncrement = hasIncrement || next.kind == clauseIncrement })
	return hasIncrement
}
