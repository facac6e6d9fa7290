package apijson

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// MaxListLength limits each list in the input, and nerovav1.MaxElementCount all of them together. That
// bounds the memory that a small input can claim.
const MaxListLength = 10_000

// countingDecoder counts the list elements of one input.
type countingDecoder struct {
	*json.Decoder
	elementCount int
}

// Unmarshal reads the JSON form of message. An unknown or repeated field is an error. An error names
// the field's path, such as transactions[2].put.key.
func Unmarshal(data []byte, message proto.Message) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if !utf8.Valid(data) {
		return errors.New("the JSON text is not valid UTF-8")
	}
	decoder := &countingDecoder{Decoder: json.NewDecoder(bytes.NewReader(data))}
	if err := readMessage(decoder, message.ProtoReflect()); err != nil {
		return err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return errors.New("unexpected data after the JSON object")
	}
	return nil
}

// pathError is an error in the field at path.
type pathError struct {
	path  string
	cause error
}

func (e *pathError) Error() string { return strings.TrimPrefix(e.path, ".") + ": " + e.cause.Error() }

func addPathPrefix(prefix string, err error) error {
	if nested, isNested := errors.AsType[*pathError](err); isNested {
		return &pathError{prefix + nested.path, nested.cause}
	}
	return &pathError{prefix, err}
}

// errNull reports a JSON null, which leaves a field unset.
var errNull = errors.New("unexpected null")

func readToken(decoder *countingDecoder) (json.Token, error) {
	token, err := decoder.Token()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("unexpected end of the JSON text")
	}
	return token, err
}

func readOpening(decoder *countingDecoder, opening json.Delim, expected string) error {
	switch token, err := readToken(decoder); {
	case err != nil:
		return err
	case token == nil:
		return errNull
	case token != opening:
		return fmt.Errorf("expected %s", expected)
	}
	return nil
}

func readMessage(decoder *countingDecoder, message protoreflect.Message) error {
	if err := readOpening(decoder, '{', "a JSON object"); err != nil {
		return err
	}
	fields := message.Descriptor().Fields()
	seen := make(map[protoreflect.FieldNumber]bool)
	encodings := make(map[protoreflect.FieldNumber]string)
	for decoder.More() {
		token, err := readToken(decoder)
		if err != nil {
			return err
		}
		name, _ := token.(string)
		field, isEncoding := findField(fields, name)
		switch {
		case field == nil:
			return fmt.Errorf("unknown field %.80q, expected one of %s", name, ListFieldNames(fields))
		case isEncoding:
			var encoding string
			err = decoder.Decode(&encoding)
			encodings[field.Number()] = encoding
		case seen[field.Number()]:
			err = errors.New("the field appears twice")
		default:
			seen[field.Number()] = true
			err = readField(decoder, message, field)
		}
		if err != nil {
			return addPathPrefix("."+name, err)
		}
	}
	// A put that omits its value would silently empty the record.
	if value := fields.ByName("value"); message.Descriptor().Name() == "Put" && !seen[value.Number()] {
		return errors.New(`the field "value" is required`)
	}
	for number, encoding := range encodings {
		if err := decodeDocument(message, fields.ByNumber(number), encoding); err != nil {
			return addPathPrefix("."+string(fields.ByNumber(number).Name()), err)
		}
	}
	_, err := readToken(decoder)
	return err
}

// findField returns the field called name, or the document field whose encoding name selects.
func findField(
	fields protoreflect.FieldDescriptors,
	name string,
) (field protoreflect.FieldDescriptor, isEncoding bool) {
	if field = fields.ByName(protoreflect.Name(name)); field != nil && name != storedEncodingField {
		return field, false
	}
	if field = fields.ByName(
		protoreflect.Name(strings.TrimSuffix(name, EncodingSuffix)),
	); field != nil &&
		isDocument(field) {
		return field, true
	}
	if field = fields.ByJSONName(name); field != nil && field.Name() == storedEncodingField {
		return findField(fields, storedEncodingField)
	}
	return field, false
}

// ListFieldNames returns the names of fields for an error message.
func ListFieldNames(fields protoreflect.FieldDescriptors) string {
	names := make([]string, fields.Len())
	for index := range names {
		names[index] = string(fields.Get(index).Name())
	}
	return strings.Join(names, ", ")
}

func readField(decoder *countingDecoder, message protoreflect.Message, field protoreflect.FieldDescriptor) error {
	var value protoreflect.Value
	var err error
	switch {
	case isDocument(field):
		var document json.RawMessage
		err = decoder.Decode(&document)
		value = protoreflect.ValueOfBytes(document)
	case field.IsList():
		value = message.NewField(field)
		err = readList(decoder, field, value.List())
	default:
		value, err = readValue(decoder, field, message.NewField(field))
	}
	switch oneof := field.ContainingOneof(); {
	case errors.Is(err, errNull):
		return nil
	case err != nil:
		return err
	case oneof != nil && message.WhichOneof(oneof) != nil:
		return fmt.Errorf("cannot be combined with %s", message.WhichOneof(oneof).Name())
	}
	message.Set(field, value)
	return nil
}

func readList(decoder *countingDecoder, field protoreflect.FieldDescriptor, list protoreflect.List) error {
	if err := readOpening(decoder, '[', "a JSON array"); err != nil {
		return err
	}
	for decoder.More() {
		if list.Len() == MaxListLength {
			return fmt.Errorf("the list has more than %d elements", MaxListLength)
		}
		if decoder.elementCount++; decoder.elementCount > nerovav1.MaxElementCount {
			return fmt.Errorf("the lists have more than %d elements in all", nerovav1.MaxElementCount)
		}
		element, err := readValue(decoder, field, list.NewElement())
		if err != nil {
			return addPathPrefix(fmt.Sprintf("[%d]", list.Len()), err)
		}
		list.Append(element)
	}
	_, err := readToken(decoder)
	return err
}

// readValue reads one value of field's type. If that is a message, it fills and returns empty.
func readValue(
	decoder *countingDecoder,
	field protoreflect.FieldDescriptor,
	empty protoreflect.Value,
) (protoreflect.Value, error) {
	var timestamp *timestamppb.Timestamp
	if field.Message() != nil {
		if timestamp, _ = empty.Message().Interface().(*timestamppb.Timestamp); timestamp == nil {
			return empty, readMessage(decoder, empty.Message())
		}
	}
	var raw json.RawMessage
	if err := decoder.Decode(&raw); err != nil {
		return empty, err
	}
	text, isString := string(raw), raw[0] == '"'
	if text == "null" {
		return empty, errNull
	}
	if isString {
		var err error
		if text, err = decodeString(raw); err != nil {
			return empty, err
		}
	}
	if timestamp != nil {
		parsed, err := timetext.ParseWithOffset(text)
		if err != nil {
			return empty, fmt.Errorf(
				"%.80q is not an RFC 3339 time with an offset, such as 2026-07-01T14:00:00+02:00",
				text,
			)
		}
		return protoreflect.ValueOfMessage(timestamppb.New(parsed).ProtoReflect()), nil
	}
	return parseScalar(field, text, isString)
}

// escapePattern matches each escape of a JSON string. Its group is a surrogate that is not part of a pair.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

// decodeString decodes a JSON string. It refuses an unpaired surrogate, as results from truncating UTF-16
// text: encoding/json replaces each with U+FFFD, so that different keys would name one record.
func decodeString(raw []byte) (text string, err error) {
	if err := json.Unmarshal(raw, &text); err != nil || !strings.ContainsRune(text, utf8.RuneError) {
		return text, err
	}
	for match := escapePattern.FindSubmatchIndex(raw); match != nil; match = escapePattern.FindSubmatchIndex(raw) {
		if match[2] >= 0 {
			return "", fmt.Errorf("%s is half of a surrogate pair, not a character", raw[match[2]:match[3]])
		}
		raw = raw[match[1]:]
	}
	return text, nil
}

// decodeBase64 accepts the standard and the URL alphabet, with or without padding, as the Protobuf mapping does.
func decodeBase64(text string) ([]byte, error) {
	encoding := base64.RawStdEncoding
	if strings.ContainsAny(text, "-_") {
		encoding = base64.RawURLEncoding
	}
	return encoding.DecodeString(strings.TrimRight(text, "=\r\n"))
}

func parseScalar(field protoreflect.FieldDescriptor, text string, isString bool) (protoreflect.Value, error) {
	kind := field.Kind()
	switch {
	case kind == protoreflect.StringKind && isString:
		return protoreflect.ValueOfString(text), nil
	case kind == protoreflect.BytesKind && isString:
		decoded, err := decodeBase64(text)
		return protoreflect.ValueOfBytes(decoded), err
	case kind == protoreflect.BoolKind && (text == "true" || text == "false"):
		return protoreflect.ValueOfBool(text == "true"), nil
	case kind == protoreflect.EnumKind:
		if known := field.Enum().Values().ByName(protoreflect.Name(strings.ToUpper(text))); known != nil {
			return protoreflect.ValueOfEnum(known.Number()), nil
		}
		return protoreflect.Value{}, fmt.Errorf("%.80q is not a value of %s", text, field.Enum().Name())
	case kind == protoreflect.Uint32Kind:
		if number, err := strconv.ParseUint(text, 10, 32); err == nil {
			return protoreflect.ValueOfUint32(uint32(number)), nil
		}
	case kind == protoreflect.Uint64Kind:
		if number, err := strconv.ParseUint(text, 10, 64); err == nil {
			return protoreflect.ValueOfUint64(number), nil
		}
	case kind == protoreflect.Int64Kind:
		if number, err := strconv.ParseInt(text, 10, 64); err == nil {
			return protoreflect.ValueOfInt64(number), nil
		}
	case kind == protoreflect.DoubleKind:
		if number, err := strconv.ParseFloat(text, 64); err == nil {
			return protoreflect.ValueOfFloat64(number), nil
		}
	}
	return protoreflect.Value{}, fmt.Errorf("%.80s is not a valid %s", text, kind)
}

// decodeDocument replaces the JSON text in a document field with the bytes that it encodes.
func decodeDocument(message protoreflect.Message, field protoreflect.FieldDescriptor, encoding string) error {
	if encoding == "" || encoding == encodingJSON {
		return nil
	}
	if encoding != encodingText && encoding != encodingBase64 {
		return fmt.Errorf("encoding is %.80q, expected json, text or base64", encoding)
	}
	raw := message.Get(field).Bytes()
	if !bytes.HasPrefix(raw, []byte(`"`)) {
		return fmt.Errorf("expected a JSON string, because the encoding is %s", encoding)
	}
	text, err := decodeString(raw)
	if err != nil {
		return err
	}
	document := []byte(text)
	if encoding == encodingBase64 {
		if document, err = decodeBase64(text); err != nil {
			return err
		}
	}
	message.Set(field, protoreflect.ValueOfBytes(document))
	stored := message.Descriptor().Fields().ByName(storedEncodingField)
	if stored != nil && encoding != detectEncoding(document) {
		message.Set(stored, protoreflect.ValueOfString(encoding))
	}
	return nil
}
