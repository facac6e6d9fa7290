package records

import (
	"cmp"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/ledger"
)

// Limits of an Operation. ledger.MaxPrivatePayloadBytes limits its total size.
const (
	MaxKeyBytes   = 1024
	MaxValueBytes = 1 << 20
	// MaxClauseCount limits the writes and conditions together.
	MaxClauseCount = 1000
)

const payloadVersion = 1

// Operation is the payload of a records transaction. If all conditions hold,
// the increments and then the writes take effect atomically, in order.
type Operation struct {
	Writes            []Write
	VersionConditions []VersionCondition
	HolderConditions  []HolderCondition
	Increments        []Increment
}

// Write puts Value under Key, or deletes Key. Deleting an absent key commits.
type Write struct {
	Key      string
	Value    []byte
	Delete   bool
	Encoding Encoding
}

// Encoding says how a value is presented in JSON. Any but the first needs version 2 of the contract.
type Encoding byte

// The encodings.
const (
	// EncodingAutomatic presents a value as JSON if it is JSON, else as text if it is UTF-8, else as base64.
	EncodingAutomatic Encoding = iota
	EncodingText
	EncodingBase64
)

// VersionCondition requires that Key has Version. Version 0 means absent.
type VersionCondition struct {
	Key     string
	Version uint64
}

// HolderCondition requires that the company Holder holds Container at the
// transaction's position in the company ledger.
type HolderCondition struct {
	// Container is passed to Contract.GetHolder as it is, so the caller normalises it.
	Container string
	Holder    string
}

type clauseKind byte

// A payload is the version byte followed by clauses, ordered by their stages. Each is
// a kind byte, a key or container number, and the field named here.
const (
	clausePut     clauseKind = iota + 1 // value
	clauseDelete                        // none
	clauseVersion                       // version
	clauseHolder                        // holder
	// clauseEncodedPut is decoded as a clausePut.
	clauseEncodedPut // encoding, value
	clauseIncrement  // the other fields of an Increment, in order, as one string of bytes
)

// The stages of clauses.
const (
	stageConditions = iota
	stageIncrements
	stageWrites
)

func (k clauseKind) getStage() int {
	switch k {
	case clauseVersion, clauseHolder:
		return stageConditions
	case clauseIncrement:
		return stageIncrements
	}
	return stageWrites
}

// clause is a decoded condition or write. Its slices alias the payload.
type clause struct {
	kind     clauseKind
	key      []byte
	value    []byte
	version  uint64
	encoding Encoding
}

// CheckKey returns an error unless key can name a record.
func CheckKey(key string) error {
	switch {
	case key == "":
		return errors.New("record key is empty")
	case len(key) > MaxKeyBytes:
		return fmt.Errorf("record key has %d bytes, limit is %d", len(key), MaxKeyBytes)
	case !utf8.ValidString(key):
		return errors.New("record key is not valid UTF-8")
	}
	return nil
}

// Encode validates the operation and returns its payload.
func (o Operation) Encode() ([]byte, error) {
	size := 32
	for _, write := range o.Writes {
		size += len(write.Key) + len(write.Value) + 8
	}
	return o.Append(make([]byte, 0, size))
}

// Append is Encode into buffer.
func (o Operation) Append(buffer []byte) ([]byte, error) {
	writeCount := len(o.Writes) + len(o.Increments)
	if writeCount == 0 {
		return nil, errors.New("records transaction has no writes")
	}
	if count := writeCount + len(o.VersionConditions) + len(o.HolderConditions); count > MaxClauseCount {
		return nil, fmt.Errorf("records transaction has %d writes and conditions, limit is %d", count, MaxClauseCount)
	}
	start := len(buffer)
	buffer = append(buffer, payloadVersion)
	for _, condition := range o.VersionConditions {
		if err := CheckKey(condition.Key); err != nil {
			return nil, err
		}
		buffer = codec.AppendUint(appendClause(buffer, clauseVersion, condition.Key), condition.Version)
	}
	for _, condition := range o.HolderConditions {
		if err := CheckKey(condition.Container); err != nil {
			return nil, fmt.Errorf("container of a holder condition: %w", err)
		}
		if condition.Holder == "" {
			return nil, fmt.Errorf("holder condition on %s names no company", condition.Container)
		}
		buffer = codec.AppendString(appendClause(buffer, clauseHolder, condition.Container), condition.Holder)
	}
	for index := range o.Increments {
		var err error
		if buffer, err = appendIncrement(buffer, &o.Increments[index]); err != nil {
			return nil, err
		}
	}
	for index := range o.Writes {
		var err error
		if buffer, err = appendWrite(buffer, &o.Writes[index]); err != nil {
			return nil, err
		}
	}
	if size := len(buffer) - start; size > ledger.MaxPrivatePayloadBytes {
		return nil, fmt.Errorf("records transaction has %d bytes, limit is %d", size, ledger.MaxPrivatePayloadBytes)
	}
	return buffer, nil
}

func appendWrite(buffer []byte, write *Write) ([]byte, error) {
	switch err := CheckKey(write.Key); {
	case err != nil:
		return nil, err
	case len(write.Value) > MaxValueBytes:
		return nil, fmt.Errorf("record value has %d bytes, limit is %d", len(write.Value), MaxValueBytes)
	case write.Delete && len(write.Value) > 0:
		return nil, errors.New("record write has both a value and delete")
	case write.Delete:
		return appendClause(buffer, clauseDelete, write.Key), nil
	case write.Encoding > EncodingBase64:
		return nil, errors.New("record value has an unknown encoding, expected text or base64")
	case write.Encoding == EncodingText && !utf8.Valid(write.Value):
		return nil, errors.New("record value has the encoding text, but is not valid UTF-8")
	case write.Encoding != EncodingAutomatic:
		buffer = append(appendClause(buffer, clauseEncodedPut, write.Key), byte(write.Encoding))
		return codec.AppendBytes(buffer, write.Value), nil
	}
	return codec.AppendBytes(appendClause(buffer, clausePut, write.Key), write.Value), nil
}

func appendClause(buffer []byte, kind clauseKind, key string) []byte {
	return codec.AppendString(append(buffer, byte(kind)), key)
}

// walkClauses decodes and validates payload, calling visit for each valid
// clause until it returns false. A later clause can still be malformed.
func walkClauses(payload []byte, isVersion2 bool, visit func(clause) bool) error {
	reader := codec.NewReader(payload)
	reader.ReadVersion("records operation", payloadVersion)
	stage := stageConditions
	for count := 1; reader.Len() > 0; count++ {
		next := clause{kind: clauseKind(reader.ReadUint8()), key: reader.ReadLimitedBytes(MaxKeyBytes)}
		if next.kind == clauseEncodedPut && isVersion2 {
			next.kind, next.encoding = clausePut, Encoding(reader.ReadSize(int(EncodingBase64)))
		}
		switch next.kind {
		case clausePut, clauseHolder:
			next.value = reader.ReadLimitedBytes(MaxValueBytes)
		case clauseVersion:
			next.version = reader.ReadUint()
		case clauseDelete:
		default:
			if next.kind != clauseIncrement || !isVersion2 {
				reader.Fail("clause %d has unknown kind %d", count, next.kind)
			}
			next.value = reader.ReadBytes()
		}
		switch {
		case count > MaxClauseCount:
			reader.Fail("records operation has over %d clauses", MaxClauseCount)
		case len(next.key) == 0 || !utf8.Valid(next.key):
			reader.Fail("key of clause %d is empty or not valid UTF-8", count)
		case stage == stageWrites && next.kind == clauseIncrement:
			reader.Fail("clause %d is an increment after a put or delete", count)
		case next.kind.getStage() < stage:
			reader.Fail("clause %d is a condition after a write", count)
		}
		if reader.Err() != nil || !visit(next) {
			return reader.Err()
		}
		stage = next.kind.getStage()
	}
	if stage == stageConditions {
		reader.Fail("records operation has no writes")
	}
	return reader.Err()
}

// DecodeOperation reads what Operation.Encode wrote. Values alias payload.
func DecodeOperation(payload []byte) (Operation, error) {
	var operation Operation
	var incrementErr error
	err := walkClauses(payload, true, func(next clause) bool {
		switch key := string(next.key); next.kind {
		case clauseVersion:
			operation.VersionConditions = append(operation.VersionConditions, VersionCondition{Key: key, Version: next.version})
		case clauseHolder:
			operation.HolderConditions = append(operation.HolderConditions,
				HolderCondition{Container: key, Holder: string(next.value)})
		case clauseIncrement:
			increment, err := next.decodeIncrement()
			operation.Increments, incrementErr = append(operation.Increments, increment), cmp.Or(incrementErr, err)
		default:
			operation.Writes = append(operation.Writes, Write{
				Key: key, Value: next.value, Encoding: next.encoding, Delete: next.kind == clauseDelete,
			})
		}
		return true
	})
	if err := cmp.Or(err, incrementErr); err != nil {
		return Operation{}, err
	}
	return operation, nil
}
