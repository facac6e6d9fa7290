package importfile

import (
	"slices"
	"strings"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// keyPlaceholders are the normalised texts that stand for a missing id.
var keyPlaceholders = []string{"", "na", "none", "null", "nil", "tba", "tbc", "tbd", "unknown"}

// FindCell returns the value of the last of cells with name, whose case and punctuation do not count, or "".
func FindCell(cells []*nerovav1.ImportCell, name string) string {
	normalized := normalizeName(name)
	for _, cell := range slices.Backward(cells) {
		if name != "" && (cell.GetName() == name || (normalized != "" && normalizeName(cell.GetName()) == normalized)) {
			return cell.GetValue()
		}
	}
	return ""
}

// ParseKey returns text, the id in the column or reference called name, without the leading zeros that a spreadsheet
// drops. It returns "" for a placeholder, and an error for a number that a spreadsheet may have rounded.
func ParseKey(name, text string) (string, error) {
	if err := checkCodeIsText(name, text); err != nil || slices.Contains(keyPlaceholders, normalizeName(text)) {
		return "", err
	}
	return "0" + strings.TrimLeft(text, "0"), nil
}
