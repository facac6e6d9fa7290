// Package strictjson decodes JSON documents that people edit or review, so that a reader and the program
// cannot see different values in them.
package strictjson

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
)

// Decode decodes the one JSON value in data, which may start with a byte order mark, into target. An unknown
// field is an error, and so is a repeated one, which encoding/json would overwrite or merge.
func Decode(data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(target); err != nil {
		return describeError(data, err)
	}
	end := decoder.InputOffset()
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fmt.Errorf("line %d: there is data after its JSON object", findLine(data, end))
	}
	decoder = json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	if err := checkUniqueFields(decoder); err != nil {
		return fmt.Errorf("line %d: %w", findLine(data, decoder.InputOffset()), err)
	}
	return nil
}

func describeError(data []byte, err error) error {
	if syntax, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
		return fmt.Errorf("line %d: %w", findLine(data, syntax.Offset), err)
	}
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return fmt.Errorf("line %d: %w", findLine(data, mismatch.Offset), err)
	}
	if errors.Is(err, io.EOF) {
		return errors.New("the document is empty")
	}
	return err
}

// findLine returns the number of the line in which the first byteCount bytes of data end.
func findLine(data []byte, byteCount int64) int {
	return 1 + bytes.Count(data[:min(max(byteCount-1, 0), int64(len(data)))], []byte("\n"))
}

// checkUniqueFields reads one value, whose depth encoding/json has bounded already.
func checkUniqueFields(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isDelimiter := opening.(json.Delim); !isDelimiter {
		return err
	}
	isSeen := map[string]bool{}
	for decoder.More() {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			// encoding/json matches field names under Unicode case folding.
			name, _ := token.(string)
			folded := strings.ToLower(strings.ToUpper(name))
			if isSeen[folded] {
				return fmt.Errorf("field %.80q appears twice", name)
			}
			isSeen[folded] = true
		}
		if err := checkUniqueFields(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}
