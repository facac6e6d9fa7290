package strict

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
)

const byteOrderMark = "\uFEFF"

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
	data = bytes.TrimPrefix(data, []byte(byteOrderMark))
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(target)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("%s:%d: unknown field %s", path, line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		return describeLineError(path, data, line, err)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// describeLineError adds the path, the line and its key to err, an error in that line of data.
func describeLineError(path string, data []byte, line int, err error) error {
	text := strings.Split(string(data), "\n")[line-1]
	// The library would name only the first byte of this character, which comes from copying a web page.
	if strings.ContainsRune(text, '\u00a0') {
		err = fmt.Errorf("%w (the line has a no-break space, U+00A0)", err)
	}
	// Only the key is quoted, because the rest of the line can hold a token.
	if key, _, hasKey := strings.Cut(text, "="); hasKey {
		err = fmt.Errorf("%.200s: %w", strings.TrimSpace(key), err)
	}
	return fmt.Errorf("%s:%d: %w", path, line, err)
}
