// Package apijson is the JSON form of the API's messages, for REST and the command line.
//
// It follows the Protobuf JSON mapping with the field names of the .proto files, except that:
//
//   - 64-bit integers are written as numbers; strings are accepted too;
//   - empty strings and empty bytes are omitted, while numbers, booleans and lists are written even if
//     they are zero, except in a custody operation, an error and a result's numbers;
//   - a bytes field named value, config or change holds a document. If the document is valid JSON it appears
//     as that JSON, byte for byte. Otherwise it is a string, and a sibling field such as
//     value_encoding is "text" or "base64". JSON with over MaxDocumentDepth levels is text too.
//
// protojson cannot do the last: google.protobuf.Value rounds numbers to float64 and reorders keys.
package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"
)

const (
	// EncodingSuffix turns a document field's name into the name of its encoding field.
	EncodingSuffix = "_encoding"

	// MaxDocumentDepth leaves room for the enclosing messages within the 10,000 levels that encoding/json reads.
	MaxDocumentDepth = 9900

	// storedEncodingField is the one encoding field that is also a field of its messages.
	storedEncodingField = "value_encoding"

	encodingJSON   = "json"
	encodingText   = "text"
	encodingBase64 = "base64"
	timeLayout     = "2006-01-02T15:04:05.000Z07:00"
)

// IsDocumentName reports whether a bytes field with this name holds a document.
func IsDocumentName(name string) bool { return name == "value" || name == "config" || name == "change" }

func isDocument(field protoreflect.FieldDescriptor) bool {
	return field.Kind() == protoreflect.BytesKind && !field.IsList() && IsDocumentName(string(field.Name()))
}

// Marshal returns the JSON form of message. It contains white space only inside documents.
func Marshal(message proto.Message) []byte {
	return appendMessage(make([]byte, 0, 256), reflect.ValueOf(message))
}

// FormatTime returns the JSON form of a timestamp, without quotes.
func FormatTime(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().In(time.UTC).Format(timeLayout)
}

// appendMessage appends the generated message that pointer refers to. A nil one is empty.
func appendMessage(buffer []byte, pointer reflect.Value) []byte {
	if timestamp, isTimestamp := reflect.TypeAssert[*timestamppb.Timestamp](pointer); isTimestamp {
		return append(timestamp.AsTime().AppendFormat(append(buffer, '"'), timeLayout), '"')
	}
	if pointer.IsNil() {
		pointer = reflect.New(pointer.Type().Elem())
	}
	buffer = append(buffer, '{')
	layout, structValue, start := getLayout(pointer.Type()), pointer.Elem(), len(buffer)
	for _, field := range layout.listed {
		value := structValue.Field(field.structIndex)
		if field.isOmittedIfUnset && (value.IsZero() || field.isOmittedIfEmpty && value.Len() == 0) {
			continue
		}
		if field.isOneof {
			wrapper := value.Elem()
			field, value = layout.oneofFields[wrapper.Type()], wrapper.Elem().Field(0)
		}
		if len(buffer) > start {
			buffer = append(buffer, ',')
		}
		switch buffer = append(buffer, field.key...); {
		case field.isDocument:
			buffer = appendDocument(buffer, string(field.descriptor.Name()), value.Bytes(), getStoredEncoding(pointer))
		case field.isList:
			buffer = appendList(buffer, field, value)
		default:
			buffer = appendValue(buffer, field, value)
		}
	}
	return append(buffer, '}')
}

func appendList(buffer []byte, field *fieldLayout, list reflect.Value) []byte {
	buffer = append(buffer, '[')
	for index := range list.Len() {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendValue(buffer, field, list.Index(index))
	}
	return append(buffer, ']')
}

func appendValue(buffer []byte, field *fieldLayout, value reflect.Value) []byte {
	if field.kind == protoreflect.MessageKind {
		return appendMessage(buffer, value)
	}
	switch value = reflect.Indirect(value); field.kind {
	case protoreflect.BoolKind:
		return strconv.AppendBool(buffer, value.Bool())
	case protoreflect.Int32Kind, protoreflect.Int64Kind, protoreflect.Sint32Kind, protoreflect.Sint64Kind:
		return strconv.AppendInt(buffer, value.Int(), 10)
	case protoreflect.Uint32Kind, protoreflect.Uint64Kind, protoreflect.Fixed32Kind, protoreflect.Fixed64Kind:
		return strconv.AppendUint(buffer, value.Uint(), 10)
	case protoreflect.DoubleKind:
		return strconv.AppendFloat(buffer, value.Float(), 'f', -1, 64)
	case protoreflect.StringKind:
		return appendString(buffer, value.String())
	case protoreflect.BytesKind:
		return appendBase64(buffer, value.Bytes())
	case protoreflect.EnumKind:
		if known := field.descriptor.Enum().Values().ByNumber(protoreflect.EnumNumber(value.Int())); known != nil {
			return appendString(buffer, string(known.Name()))
		}
		return strconv.AppendInt(buffer, value.Int(), 10)
	default:
		panic(fmt.Sprintf("apijson: field %s has an unsupported type", field.descriptor.FullName()))
	}
}

func appendBase64(buffer, data []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(buffer, '"'), data), '"')
}

func getStoredEncoding(message reflect.Value) string {
	if encoded, hasEncoding := message.Interface().(interface{ GetValueEncoding() string }); hasEncoding {
		return encoded.GetValueEncoding()
	}
	return ""
}

func detectEncoding(document []byte) string {
	switch {
	case !utf8.Valid(document):
		return encodingBase64
	case json.Valid(document):
		return encodingJSON
	}
	return encodingText
}

// IsNestedTooDeeply reports whether document is valid JSON with over MaxDocumentDepth levels.
func IsNestedTooDeeply(document []byte) bool {
	return len(document) > 2*MaxDocumentDepth && MeasureDepth(document) > MaxDocumentDepth &&
		detectEncoding(document) == encodingJSON
}

// MeasureDepth returns the deepest nesting in a valid JSON document.
func MeasureDepth(document []byte) (maxDepth int) {
	depth, isInString := 0, false
	for index := 0; index < len(document); index++ {
		switch character := document[index]; {
		case character == '\\':
			index++
		case character == '"':
			isInString = !isInString
		case isInString:
		case character == '[' || character == '{':
			depth++
			maxDepth = max(maxDepth, depth)
		case character == ']' || character == '}':
			depth--
		}
	}
	return maxDepth
}

func appendDocument(buffer []byte, name string, document []byte, storedEncoding string) []byte {
	encoding := storedEncoding
	if encoding == "" || !utf8.Valid(document) {
		encoding = detectEncoding(document)
	}
	if encoding == encodingJSON && IsNestedTooDeeply(document) {
		encoding = encodingText
	}
	switch encoding {
	case encodingJSON:
		return append(buffer, document...)
	case encodingBase64:
		buffer = appendBase64(buffer, document)
	default:
		buffer = appendString(buffer, string(document))
	}
	buffer = appendString(append(buffer, ','), name+EncodingSuffix)
	return appendString(append(buffer, ':'), encoding)
}

func appendString(buffer []byte, text string) []byte {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character > '~' || character == '"' || character == '\\' {
			quoted, _ := json.Marshal(text) // Marshaling a string cannot fail.
			return append(buffer, quoted...)
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

// WriteLine appends the JSON form of message to buffer as one line of JSON Lines. White space between
// a document's tokens is removed; its numbers and strings keep their spelling.
func WriteLine(buffer *bytes.Buffer, message proto.Message) error {
	data := appendMessage(buffer.AvailableBuffer(), reflect.ValueOf(message))
	if bytes.IndexByte(data, '\n') < 0 && bytes.IndexByte(data, '\r') < 0 {
		buffer.Write(data)
	} else if err := json.Compact(buffer, bytes.Clone(data)); err != nil {
		return err
	}
	return buffer.WriteByte('\n')
}
