package apiwire

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// The errors that Schema.Check wraps. The generated decoders report only the first.
var (
	ErrMalformed    = errors.New("malformed Protobuf")
	ErrUnknownField = errors.New("unknown to this node's version")
	ErrInvalidText  = errors.New("not valid UTF-8")
)

// Schema is a message descriptor in a form that is fast to search.
type Schema struct {
	name protoreflect.Name
	// fields is indexed by field number.
	fields []fieldSchema
}

type fieldSchema struct {
	// name is empty for an unused number.
	name           protoreflect.Name
	isText, isList bool
	message        *Schema
}

// schemas maps a protoreflect.MessageDescriptor to its *Schema.
var schemas sync.Map

// GetSchema returns the schema of message. No request of the API is recursive, which bounds the depth of Check.
func GetSchema(message proto.Message) *Schema {
	descriptor := message.ProtoReflect().Descriptor()
	if cached, isCached := schemas.Load(descriptor); isCached {
		return cached.(*Schema)
	}
	schema := buildSchema(descriptor, map[protoreflect.MessageDescriptor]*Schema{})
	schemas.Store(descriptor, schema)
	return schema
}

// buildSchema adds each schema to started before its fields, because a response can be recursive.
func buildSchema(
	descriptor protoreflect.MessageDescriptor, started map[protoreflect.MessageDescriptor]*Schema,
) *Schema {
	if schema := started[descriptor]; schema != nil {
		return schema
	}
	schema := &Schema{name: descriptor.Name()}
	started[descriptor] = schema
	for index := range descriptor.Fields().Len() {
		field := descriptor.Fields().Get(index)
		described := fieldSchema{
			name:   field.Name(),
			isText: field.Kind() == protoreflect.StringKind,
			isList: field.IsList(),
		}
		if field.Message() != nil {
			described.message = buildSchema(field.Message(), started)
		}
		schema.fields = append(schema.fields, make([]fieldSchema, max(0, int(field.Number())+1-len(schema.fields)))...)
		schema.fields[field.Number()] = described
	}
	return schema
}

// Check returns the number of elements in all lists of an encoded message, and its first fault. The count is
// complete unless the error wraps ErrMalformed, which takes precedence.
func (s *Schema) Check(data []byte) (elementCount int, firstErr error) {
	for len(data) > 0 {
		field, err := ReadField(data)
		if err != nil {
			return 0, fmt.Errorf("%s: %w", s.name, err)
		}
		data = data[field.ByteCount:]
		fieldCount, err := s.checkField(field)
		if err != nil && errors.Is(err, ErrMalformed) {
			return 0, err
		}
		elementCount += fieldCount
		if firstErr == nil {
			firstErr = err
		}
	}
	return elementCount, firstErr
}

func (s *Schema) checkField(field Field) (elementCount int, err error) {
	if int(field.Number) >= len(s.fields) || s.fields[field.Number].name == "" {
		return 0, fmt.Errorf("field %d of %s is %w", field.Number, s.name, ErrUnknownField)
	}
	schema := &s.fields[field.Number]
	if schema.message != nil {
		elementCount, err = schema.message.Check(field.Contents)
	} else if schema.isText && !utf8.Valid(field.Contents) {
		err = fmt.Errorf("%s is %w", schema.name, ErrInvalidText)
	}
	if schema.isList {
		elementCount++
	}
	return elementCount, err
}

// Field is one field of an encoded message.
type Field struct {
	Number protowire.Number
	Type   protowire.Type
	// ByteCount includes the tag.
	ByteCount int
	// Contents is set if Type is protowire.BytesType.
	Contents []byte
}

// ReadField returns the first field of data.
func ReadField(data []byte) (field Field, err error) {
	field.Number, field.Type, field.ByteCount = protowire.ConsumeTag(data)
	valueBytes := field.ByteCount
	switch {
	case valueBytes < 0:
	case field.Type == protowire.BytesType:
		field.Contents, valueBytes = protowire.ConsumeBytes(data[field.ByteCount:])
	default:
		valueBytes = protowire.ConsumeFieldValue(field.Number, field.Type, data[field.ByteCount:])
	}
	if valueBytes < 0 {
		return field, fmt.Errorf("%w: %w", ErrMalformed, protowire.ParseError(valueBytes))
	}
	field.ByteCount += valueBytes
	return field, nil
}

// ReplaceInvalidText returns a copy of message whose strings have U+FFFD instead of invalid UTF-8.
func ReplaceInvalidText(message proto.Message) proto.Message {
	message = proto.Clone(message)
	// The visitor returns no error.
	_ = protorange.Range(message.ProtoReflect(), func(path protopath.Values) error {
		last := path.Index(-1)
		if text, isText := last.Value.Interface().(string); isText && !utf8.ValidString(text) {
			parent, valid := path.Index(-2).Value, protoreflect.ValueOfString(strings.ToValidUTF8(text, "\uFFFD"))
			if last.Step.Kind() == protopath.ListIndexStep {
				parent.List().Set(last.Step.ListIndex(), valid)
			} else {
				parent.Message().Set(last.Step.FieldDescriptor(), valid)
			}
		}
		return nil
	})
	return message
}
