package importfile

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
)

var (
	// undamagedPattern matches a finding that only says OK, and undamagedPrefixPattern one that starts with that word.
	undamagedPattern       = regexp.MustCompile(`(?i)^OK\.?$`)
	undamagedPrefixPattern = regexp.MustCompile(`(?i)^OK\b`)
)

// describeCondition returns a remark from the group's DAM and FTX+DAR segments, or "" if they only say OK. isStated
// means that they have any finding. Senders also put a status or a grade in FTX+DAR, so the remark asserts a damage
// only if a DAM segment or a free text states one, and nothing says OK.
func (g group) describeCondition() (remark string, isStated bool) {
	var findings []string
	var hasDamage, hasOK bool
	addFinding := func(isDamage bool, parts ...string) {
		if text := strings.Join(strings.Fields(strings.Join(parts, " ")), " "); text != "" {
			findings, hasDamage = append(findings, text), hasDamage || isDamage
			hasOK = hasOK || undamagedPrefixPattern.MatchString(text) || slices.ContainsFunc(parts, undamagedPattern.MatchString)
		}
	}
	for _, segment := range g {
		getValue := segment.GetValue
		switch tag := segment.GetTag(); {
		case tag == "DAM": // The type, the area and the severity each have a code and a text.
			addFinding(true, cmp.Or(getValue(2, 3), getValue(2, 0)), cmp.Or(getValue(3, 3), getValue(3, 0)),
				cmp.Or(getValue(4, 3), getValue(4, 0)))
		case tag == "FTX" && getValue(1, 0) == "DAR":
			code := getValue(3, 0)
			texts := []string{getValue(4, 0), getValue(4, 1), getValue(4, 2), getValue(4, 3), getValue(4, 4)}
			if texts[0] == "" || undamagedPattern.MatchString(code) { // A text replaces any other code.
				addFinding(false, code)
			}
			addFinding(true, texts...)
		}
	}
	switch {
	case !slices.ContainsFunc(findings, func(finding string) bool { return !undamagedPattern.MatchString(finding) }):
		return "", findings != nil
	case hasDamage && !hasOK:
		return "Damage: " + strings.Join(findings, "; "), true
	}
	return "Condition: " + strings.Join(findings, "; "), true
}
