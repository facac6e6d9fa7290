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
	return appendMessage(make([]byte, 0, 256), message.ProtoReflect())
}

// FormatTime returns the JSON form of a timestamp, without quotes.
func FormatTime(timestamp *timestamppb.Timestamp) string {
	return timestamp.AsTime().In(time.UTC).Format(timeLayout)
}

func appendMessage(buffer []byte, message protoreflect.Message) []byte {
	if timestamp, isTimestamp := message.Interface().(*timestamppb.Timestamp); isTimestamp {
		return appendString(buffer, FormatTime(timestamp))
	}
	buffer = append(buffer, '{')
	fields, start := message.Descriptor().Fields(), len(buffer)
	for index := range fields.Len() {
		field := fields.Get(index)
		if !message.Has(field) && isOmittedIfUnset(field) || field.Name() == storedEncodingField {
			continue
		}
		if len(buffer) > start {
			buffer = append(buffer, ',')
		}
		buffer = append(appendString(buffer, string(field.Name())), ':')
		switch value := message.Get(field); {
		case isDocument(field):
			buffer = appendDocument(buffer, string(field.Name()), value.Bytes(), getStoredEncoding(message))
		case field.IsList():
			buffer = appendList(buffer, field, value.List())
		default:
			buffer = appendValue(buffer, field, value)
		}
	}
	return append(buffer, '}')
}

func isOmittedIfUnset(field protoreflect.FieldDescriptor) bool {
	// Most fields of these messages do not apply to any one use of them.
	if name := field.ContainingMessage().Name(); name == "CustodyOperation" || name == "Error" {
		return true
	}
	if field.FullName() == "nerova.v1.Result.numbers" { // Only increments have them.
		return true
	}
	if field.IsList() || field.HasPresence() {
		return field.HasPresence()
	}
	return field.Kind() == protoreflect.StringKind || field.Kind() == protoreflect.BytesKind && !isDocument(field)
}

func appendList(buffer []byte, field protoreflect.FieldDescriptor, list protoreflect.List) []byte {
	buffer = append(buffer, '[')
	for index := range list.Len() {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendValue(buffer, field, list.Get(index))
	}
	return append(buffer, ']')
}

func appendValue(buffer []byte, field protoreflect.FieldDescriptor, value protoreflect.Value) []byte {
	switch content := value.Interface().(type) {
	case bool:
		return strconv.AppendBool(buffer, content)
	case int32, int64:
		return strconv.AppendInt(buffer, value.Int(), 10)
	case uint32, uint64:
		return strconv.AppendUint(buffer, value.Uint(), 10)
	case float64:
		return strconv.AppendFloat(buffer, content, 'f', -1, 64)
	case string:
		return appendString(buffer, content)
	case []byte:
		return appendString(buffer, base64.StdEncoding.EncodeToString(content))
	case protoreflect.EnumNumber:
		if known := field.Enum().Values().ByNumber(content); known != nil {
			return appendString(buffer, string(known.Name()))
		}
		return strconv.AppendInt(buffer, int64(content), 10)
	case protoreflect.Message:
		return appendMessage(buffer, content)
	}
	panic(fmt.Sprintf("apijson: field %s has an unsupported type", field.FullName()))
}

func getStoredEncoding(message protoreflect.Message) string {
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
		buffer = appendString(buffer, base64.StdEncoding.EncodeToString(document))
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
	data := Marshal(message)
	if !bytes.ContainsAny(data, "\r\n") {
		buffer.Write(data)
	} else if err := json.Compact(buffer, data); err != nil {
		return err
	}
	return buffer.WriteByte('\n')
}
