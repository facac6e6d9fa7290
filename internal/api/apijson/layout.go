package apijson

import (
	"cmp"
	"reflect"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
)

// messageLayout caches what Marshal derives from a message's descriptor. Most fields are unset, and package reflect
// finds that several times faster than protoreflect.
type messageLayout struct {
	// fields is in the descriptor's order. listed has those that are written, and of a oneof only the first.
	fields []fieldLayout
	listed []*fieldLayout
}

type fieldLayout struct {
	descriptor protoreflect.FieldDescriptor
	oneof      protoreflect.OneofDescriptor
	kind       protoreflect.Kind
	// key is the quoted name with its colon.
	key         string
	structIndex int
	// isOmittedIfEmpty is isOmittedIfUnset for a slice, which can be empty without being nil.
	isOmittedIfUnset, isOmittedIfEmpty, isDocument, isList bool
}

// layouts maps a generated struct's reflect.Type to its *messageLayout.
var layouts sync.Map

func getLayout(descriptor protoreflect.MessageDescriptor, structType reflect.Type) *messageLayout {
	if layout, isCached := layouts.Load(structType); isCached {
		return layout.(*messageLayout)
	}
	structIndexes := map[protoreflect.Name]int{}
	for field := range structType.Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		structIndexes[protoreflect.Name(cmp.Or(name, field.Tag.Get("protobuf_oneof")))] = field.Index[0]
	}
	layout := &messageLayout{fields: make([]fieldLayout, descriptor.Fields().Len())}
	for index := range layout.fields {
		source, field := descriptor.Fields().Get(index), &layout.fields[index]
		*field = fieldLayout{
			descriptor: source, kind: source.Kind(), key: `"` + string(source.Name()) + `":`,
			structIndex: structIndexes[source.Name()], isOmittedIfUnset: isOmittedIfUnset(source),
			isDocument: isDocument(source), isList: source.IsList(),
		}
		field.isOmittedIfEmpty = field.isOmittedIfUnset && !source.HasPresence() &&
			(field.isList || field.kind == protoreflect.BytesKind)
		if oneof := source.ContainingOneof(); oneof != nil && !oneof.IsSynthetic() {
			field.oneof, field.structIndex = oneof, structIndexes[oneof.Name()]
		}
		if source.Name() != storedEncodingField && (field.oneof == nil || field.oneof.Fields().Get(0) == source) {
			layout.listed = append(layout.listed, field)
		}
	}
	layouts.Store(structType, layout)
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
