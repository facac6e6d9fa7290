package apijson

import (
	"cmp"
	"reflect"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// messageLayout caches what Marshal derives from a message's descriptor. Package reflect reads a generated struct
// several times faster than protoreflect.
type messageLayout struct {
	// listed has the fields that are written, in the descriptor's order, and of a oneof only the first.
	listed []*fieldLayout
	// oneofFields is by the type of the value that the oneof's struct field then has.
	oneofFields map[reflect.Type]*fieldLayout
}

type fieldLayout struct {
	descriptor protoreflect.FieldDescriptor
	kind       protoreflect.Kind
	// key is the quoted name with its colon.
	key         string
	structIndex int
	// isOmittedIfEmpty is isOmittedIfUnset for a slice, which can be empty without being nil.
	isOmittedIfUnset, isOmittedIfEmpty, isDocument, isList, isOneof bool
}

// layouts maps a generated message's reflect.Type to its *messageLayout.
var layouts sync.Map

func getLayout(pointerType reflect.Type) *messageLayout {
	if layout, isCached := layouts.Load(pointerType); isCached {
		return layout.(*messageLayout)
	}
	sample := reflect.New(pointerType.Elem())
	message := sample.Interface().(proto.Message).ProtoReflect()
	structIndexes := map[protoreflect.Name]int{}
	for field := range pointerType.Elem().Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		structIndexes[protoreflect.Name(cmp.Or(name, field.Tag.Get("protobuf_oneof")))] = field.Index[0]
	}
	layout, sources := &messageLayout{oneofFields: map[reflect.Type]*fieldLayout{}}, message.Descriptor().Fields()
	for index := range sources.Len() {
		source := sources.Get(index)
		field := &fieldLayout{
			descriptor: source, kind: source.Kind(), key: `"` + string(source.Name()) + `":`,
			structIndex: structIndexes[source.Name()], isOmittedIfUnset: isOmittedIfUnset(source),
			isDocument: isDocument(source), isList: source.IsList(),
		}
		field.isOmittedIfEmpty = field.isOmittedIfUnset && !source.HasPresence() &&
			(field.isList || field.kind == protoreflect.BytesKind)
		oneof := source.ContainingOneof()
		if oneof != nil && !oneof.IsSynthetic() {
			field.isOneof, field.structIndex = true, structIndexes[oneof.Name()]
			message.Set(source, message.NewField(source))
			layout.oneofFields[sample.Elem().Field(field.structIndex).Elem().Type()] = field
		}
		if source.Name() != storedEncodingField && (!field.isOneof || oneof.Fields().Get(0) == source) {
			layout.listed = append(layout.listed, field)
		}
	}
	layouts.Store(pointerType, layout)
	return layout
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
