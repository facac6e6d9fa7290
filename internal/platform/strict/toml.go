package strict

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/pelletier/go-toml/v2/unstable"
)

// DecodeTOMLFile decodes the TOML file at path into target. An unknown field is an error.
func DecodeTOMLFile(path string, target any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return ParseTOML(path, data, target)
}

// ParseTOML is DecodeTOMLFile for data that was read from path.
func ParseTOML(path string, data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	if line, key := findUnknownRootKey(data, reflect.TypeOf(target).Elem()); key != nil {
		return fmt.Errorf("%s:%d: unknown field %.200s", path, line, strings.Join(key, "."))
	}
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown field %s", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		text := strings.Split(string(data), "\n")[line-1]
		// The library would name only the first byte of this character, which comes from copying a web page.
		if strings.ContainsRune(text, '\u00a0') {
			err = fmt.Errorf("%w (the line has a no-break space, U+00A0)", err)
		}
		// Only the key is quoted, because the rest of the line can hold a token.
		if key, _, hasKey := strings.Cut(text, "="); hasKey {
			err = fmt.Errorf("%s: %w", strings.TrimSpace(key), err)
		}
		return fmt.Errorf("%s:%d: %w", path, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// findUnknownRootKey returns the first key whose first part is no field of target, or nil. The decoder would split the
// whole document into lines for each unknown key. It still reports syntax errors, and unknown keys of nested structs.
func findUnknownRootKey(data []byte, target reflect.Type) (line int, key []string) {
	if target.Kind() != reflect.Struct {
		return 0, nil
	}
	var names []string
	for _, field := range reflect.VisibleFields(target) {
		if name, _, _ := strings.Cut(field.Tag.Get("toml"), ","); name != "-" && field.IsExported() && !field.Anonymous {
			names = append(names, strings.ToLower(cmp.Or(name, field.Name)))
		} else if field.Anonymous && name != "" {
			names = append(names, strings.ToLower(name))
		}
	}
	var parser unstable.Parser
	parser.Reset(data)
	for isInTable := false; parser.NextExpression(); {
		expression := parser.Expression()
		if isInTable && expression.Kind == unstable.KeyValue {
			continue
		}
		isInTable = expression.Kind != unstable.KeyValue
		parts := expression.Key()
		if parts.Next(); slices.Contains(names, strings.ToLower(string(parts.Node().Data))) {
			continue
		}
		line = parser.Shape(parts.Node().Raw).Start.Line
		for hasPart := true; hasPart; hasPart = parts.Next() {
			key = append(key, string(parts.Node().Data))
		}
		return line, key
	}
	return 0, nil
}
