package strict

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// ParseFlatTOML is ParseTOML for a client's data, and a struct whose fields have a toml tag and the type string,
// []string or map[string]string. It takes linear time and stops with ctx, whereas the library's decoder compares all
// pairs of keys.
func ParseFlatTOML(ctx context.Context, path string, data []byte, target any) error {
	decoder := &flatDecoder{fields: map[string]any{}, isDefined: map[string]bool{}}
	for field, value := range reflect.ValueOf(target).Elem().Fields() {
		if name := field.Tag.Get("toml"); name != "" && name != "-" {
			decoder.fields[name] = value.Addr().Interface()
		}
	}
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	var parser unstable.Parser
	for parser.Reset(data); ctx.Err() == nil && parser.NextExpression(); {
		expression := parser.Expression()
		if err := decoder.decodeExpression(expression); err != nil {
			parts := expression.Key()
			parts.Next()
			return fmt.Errorf("%s:%d: %w", path, parser.Shape(parts.Node().Raw).Start.Line, err)
		}
	}
	if invalid, isSyntaxError := errors.AsType[*unstable.ParserError](parser.Error()); isSyntaxError {
		// Highlight is a subslice of data, or empty at its end.
		offset := min(max(cap(data)-cap(invalid.Highlight), 0), len(data))
		return describeLineError(path, data, bytes.Count(data[:offset], []byte("\n"))+1, invalid)
	}
	return errors.Join(parser.Error(), ctx.Err())
}

// flatDecoder stores the expressions of one document.
type flatDecoder struct {
	// fields has a pointer to each field of the target, by its name.
	fields map[string]any
	// isDefined has the names of the fields that a value or a table header has defined.
	isDefined map[string]bool
	// table is the key in the last table header.
	table []string
}

func appendKey(prefix []string, node *unstable.Node) []string {
	key := slices.Clone(prefix)
	for parts := node.Key(); parts.Next(); {
		key = append(key, string(parts.Node().Data))
	}
	return key
}

func (d *flatDecoder) decodeExpression(expression *unstable.Node) error {
	if expression.Kind == unstable.KeyValue {
		return d.decodeValue(appendKey(d.table, expression), expression.Value())
	}
	d.table = appendKey(nil, expression)
	return d.decodeValue(d.table, expression)
}

// decodeValue stores value, which can be a table header, under key.
func (d *flatDecoder) decodeValue(key []string, value *unstable.Node) error {
	name := strings.ToLower(key[0])
	field := d.fields[name]
	table, isTable := field.(*map[string]string)
	switch {
	case field == nil || len(key) > 2 || (len(key) == 2 && !isTable):
		return fmt.Errorf("unknown field %.200s", strings.Join(key, "."))
	case len(key) == 2:
		return addTableEntry(table, key, value)
	case d.isDefined[name]:
		return fmt.Errorf("%s is defined twice", name)
	}
	d.isDefined[name] = true
	switch field := field.(type) {
	case *string:
		*field = string(value.Data)
		return checkKind(name, value, unstable.String, "a string")
	case *[]string:
		return decodeList(name, value, field)
	}
	if value.Kind == unstable.Table {
		return nil
	}
	err := checkKind(name, value, unstable.InlineTable, "a table of strings")
	for entries := value.Children(); err == nil && entries.Next(); {
		err = d.decodeValue(appendKey(key, entries.Node()), entries.Node().Value())
	}
	return err
}

func addTableEntry(table *map[string]string, key []string, value *unstable.Node) error {
	name := fmt.Sprintf("%s.%.200s", key[0], key[1])
	if _, isRepeated := (*table)[key[1]]; isRepeated {
		return fmt.Errorf("%s is defined twice", name)
	}
	if *table == nil {
		*table = map[string]string{}
	}
	(*table)[key[1]] = string(value.Data)
	return checkKind(name, value, unstable.String, "a string")
}

func decodeList(name string, value *unstable.Node, list *[]string) error {
	const description = "an array of strings"
	err := checkKind(name, value, unstable.Array, description)
	for elements := value.Children(); err == nil && elements.Next(); {
		*list = append(*list, string(elements.Node().Data))
		err = checkKind(name, elements.Node(), unstable.String, description)
	}
	return err
}

func checkKind(name string, value *unstable.Node, expectedKind unstable.Kind, description string) error {
	if value.Kind != expectedKind {
		return fmt.Errorf("%s has a value of type %s, expected %s", name, value.Kind, description)
	}
	return nil
}
