package sink

import (
	"bytes"
	"encoding/json"
	"strconv"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// These limits are below those of PostgreSQL's stack and its type numeric.
const (
	maxJSONBDepth     = 200
	maxNumberLength   = 1000
	maxNumberExponent = 999
)

// isValidJSONB reports whether value is JSON that PostgreSQL's type jsonb accepts. That type also refuses U+0000, an
// unpaired surrogate, and very large or small numbers.
func isValidJSONB(value []byte) bool {
	if !utf8.Valid(value) || !json.Valid(value) || apijson.MeasureDepth(value) > maxJSONBDepth {
		return false
	}
	for isInString := false; len(value) > 0; {
		length := 1
		switch first := value[0]; {
		case first == '"':
			isInString = !isInString
		case first == '\\':
			length = measureEscape(value)
		case !isInString && first >= '0' && first <= '9':
			length = measureNumber(value)
		}
		if length == 0 {
			return false
		}
		value = value[length:]
	}
	return true
}

// measureEscape returns the length of the escape or surrogate pair at the start of text, or 0 if jsonb refuses it.
func measureEscape(text []byte) int {
	const escapeLength = len(`\u0000`)
	parseCodeUnit := func(escape []byte) rune {
		if !bytes.HasPrefix(escape, []byte(`\u`)) {
			return 0
		}
		codeUnit, _ := strconv.ParseUint(string(escape[2:escapeLength]), 16, 16) // The JSON is valid.
		return rune(codeUnit)
	}
	switch first := parseCodeUnit(text); {
	case text[1] != 'u':
		return 2
	case first != 0 && !utf16.IsSurrogate(first):
		return escapeLength
	case utf16.DecodeRune(first, parseCodeUnit(text[escapeLength:])) != utf8.RuneError:
		return 2 * escapeLength
	}
	return 0
}

// measureNumber returns the length of the number at the start of text, or 0 if it exceeds the limits.
func measureNumber(text []byte) int {
	number := text[:len(text)-len(bytes.TrimLeft(text, "0123456789+-.eE"))]
	if offset := bytes.IndexAny(number, "eE"); offset >= 0 {
		exponent, err := strconv.Atoi(string(number[offset+1:]))
		if err != nil || exponent < -maxNumberExponent || exponent > maxNumberExponent {
			return 0
		}
	}
	if len(number) > maxNumberLength {
		return 0
	}
	return len(number)
}
