package cli

import (
	"bytes"
	"encoding/json"
	"io"

	"github.com/nerova-freight/ledger/internal/api/apijson"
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
	if apijson.MeasureDepth(compact.Bytes()) <= maxIndentedDepth &&
		json.Indent(&indented, compact.Bytes(), "", "  ") == nil {
		document = &indented
	}
	_, err := document.WriteTo(output)
	return err
}
