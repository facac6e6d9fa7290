package custody

import "regexp"

var imoNumberPattern = regexp.MustCompile(`^(?i:IMO ?)?([0-9]{7})$`)

// ParseIMONumber returns the seven digits of an Event.Vessel that is an IMO number.
func ParseIMONumber(vessel string) (number string, isNumber bool) {
	if match := imoNumberPattern.FindStringSubmatch(vessel); match != nil {
		return match[1], true
	}
	return "", false
}
