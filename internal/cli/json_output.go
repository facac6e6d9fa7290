package cli

import (
	"bytes"
	"encoding/json"
	"io"
)

// maxIndentedDepth is the deepest nesting that is indented. Indentation grows with the square of the depth.
const maxIndentedDepth = 12

// writeJSON writes value with indentation, or on one line if it is nested deeply.
func writeJSON(output io.Writer, value any) error {
	var compact, indented bytes.Buffer
	encoder := json.NewEncoder(&compact)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	document := &compact
	if measureDepth(compact.Bytes()) <= maxIndentedDepth && json.Indent(&indented, compact.Bytes(), "", "  ") == nil {
		document = &indented
	}
	_, err := document.WriteTo(output)
	return err
}

// measureDepth returns the deepest nesting in a valid JSON document.
func measureDepth(document []byte) (maxDepth int) {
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
