// Package strict decodes JSON and TOML documents that people edit or review, so that a reader and the program cannot
// see different values in them. Errors name the line and the field.
package strict

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

	kjson "sigs.k8s.io/json"
)

// DecodeJSON decodes the one JSON value in data, which may start with a byte order mark, into target. Field names
// are case-sensitive. An unknown field is an error, and so is a repeated one, which encoding/json would
// overwrite or merge.
func DecodeJSON(data []byte, target any) error {
	data = bytes.TrimPrefix(data, []byte("\uFEFF"))
	fieldErrors, err := kjson.UnmarshalStrict(data, target)
	if isSyntax, offset := kjson.SyntaxErrorOffset(err); isSyntax {
		return fmt.Errorf("line %d: %w", findLine(data, offset), err)
	}
	if mismatch, isMismatch := errors.AsType[*json.UnmarshalTypeError](err); isMismatch {
		return fmt.Errorf("line %d: %w", findLine(data, mismatch.Offset), err)
	}
	if len(fieldErrors) > 0 {
		return fmt.Errorf("%.200s", fieldErrors[0].Error())
	}
	return err
}

// maxRequestValueCount is far above the values of a recovery plan for the largest consortium.
const maxRequestValueCount = 50_000

// DecodeRequestJSON is DecodeJSON for a document in an API request. It limits the values, because a list element of
// two bytes can take hundreds once it is decoded.
func DecodeRequestJSON(data []byte, target any) error {
	if count := 1 + bytes.Count(data, []byte(",")); count > maxRequestValueCount {
		return fmt.Errorf("the document has %d values, limit %d", count, maxRequestValueCount)
	}
	return DecodeJSON(data, target)
}

// findLine returns the number of the line in which the first byteCount bytes of data end.
func findLine(data []byte, byteCount int64) int {
	return 1 + bytes.Count(data[:min(max(byteCount-1, 0), int64(len(data)))], []byte("\n"))
}
