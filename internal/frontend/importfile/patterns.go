package importfile

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"
)

const (
	// anyPattern is the value of --pattern that accepts all text.
	anyPattern = "any"
	// defaultSealPattern matches a serial number with a short prefix, such as 0047, SL-550917 or ML NL123456.
	// It matches no decimal amount, and no date with separators.
	defaultSealPattern = `([A-Z]{1,2} )?([A-Z]{1,4}[./-]?)?([A-Z]{1,2}[./-]?)?\d[\dA-Z]*([/-][\dA-Z]+)?`
	// maxPatternInstructionCount limits the compiled patterns of one flag, and thereby the time to match one byte.
	maxPatternInstructionCount = 2000
)

// freeTextFields have no type that tells their values from those of a private column, so each needs a pattern.
var freeTextFields = []string{fieldSeal, fieldRemark, fieldOutsideParty, fieldVessel, fieldVoyage, fieldFacility}

// compilePatterns compiles the expressions of the flag flagName, each inside format. The results ignore letter case.
func compilePatterns(flagName, format string, expressions []string) (patterns []*regexp.Regexp, err error) {
	instructionCount := 0
	for _, expression := range expressions {
		if expression == "" || len(expression) > maxPatternInstructionCount {
			return nil, fmt.Errorf("--%s has a pattern of %d bytes, expected 1 to %d",
				flagName, len(expression), maxPatternInstructionCount)
		}
		tree, err := syntax.Parse(expression, syntax.Perl)
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", flagName, err)
		}
		if instructionCount += estimateInstructionCount(tree); instructionCount > maxPatternInstructionCount {
			return nil, fmt.Errorf("the patterns of --%s have over %d elements with their repetitions expanded",
				flagName, maxPatternInstructionCount)
		}
		pattern, err := regexp.Compile(fmt.Sprintf(format, "(?is:"+expression+")"))
		if err != nil {
			return nil, fmt.Errorf("--%s: %w", flagName, err)
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}

func estimateInstructionCount(tree *syntax.Regexp) int {
	count := 1
	if tree.Op == syntax.OpLiteral {
		count = len(tree.Rune)
	}
	for _, child := range tree.Sub {
		count += estimateInstructionCount(child)
	}
	return count * max(1, tree.Min, tree.Max)
}

// compileValuePatterns compiles Source.Patterns, and the default pattern of seals.
func compileValuePatterns(declared map[string]string) (map[string]*regexp.Regexp, error) {
	fields, expressions := []string{fieldSeal}, []string{defaultSealPattern}
	for field, expression := range declared {
		if !slices.Contains(freeTextFields, field) {
			return nil, fmt.Errorf("--pattern is %.80q, expected FIELD=REGEXP or FIELD=%s with FIELD one of %v",
				field+"="+expression, anyPattern, freeTextFields)
		}
		if strings.EqualFold(expression, anyPattern) {
			expression = ".*"
		}
		fields, expressions = append(fields, field), append(expressions, expression)
	}
	compiled, err := compilePatterns("pattern", "^%s$", expressions)
	patterns := map[string]*regexp.Regexp{}
	for index, pattern := range compiled {
		patterns[fields[index]] = pattern
	}
	return patterns, err
}
