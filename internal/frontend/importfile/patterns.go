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

// patternCompiler compiles the regular expressions of one flag.
type patternCompiler struct {
	flagName         string
	instructionCount int
}

// compilePattern returns expression between prefix and suffix. The result ignores letter case.
func (c *patternCompiler) compilePattern(prefix, expression, suffix string) (*regexp.Regexp, error) {
	if expression == "" || len(expression) > maxPatternInstructionCount {
		return nil, fmt.Errorf("--%s has a pattern of %d bytes, expected 1 to %d",
			c.flagName, len(expression), maxPatternInstructionCount)
	}
	tree, err := syntax.Parse(expression, syntax.Perl)
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", c.flagName, err)
	}
	if c.instructionCount += estimateInstructionCount(tree); c.instructionCount > maxPatternInstructionCount {
		return nil, fmt.Errorf("the patterns of --%s have over %d elements with their repetitions expanded",
			c.flagName, maxPatternInstructionCount)
	}
	return regexp.Compile("(?is)" + prefix + "(?:" + expression + ")" + suffix)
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

// valuePatterns maps each free-text field that may be shared to the pattern of its values.
type valuePatterns map[string]*regexp.Regexp

// compileValuePatterns reads the values of --pattern.
func compileValuePatterns(declarations []string) (patterns valuePatterns, err error) {
	patterns, compiler := valuePatterns{}, patternCompiler{flagName: "pattern"}
	for _, declaration := range slices.Concat([]string{fieldSeal + "=" + defaultSealPattern}, declarations) {
		field, expression, _ := strings.Cut(declaration, "=")
		if !slices.Contains(freeTextFields, field) {
			return nil, fmt.Errorf("--pattern is %.80q, expected FIELD=REGEXP or FIELD=%s with FIELD one of %v",
				declaration, anyPattern, freeTextFields)
		}
		if strings.EqualFold(expression, anyPattern) {
			expression = ".*"
		}
		if patterns[field], err = compiler.compilePattern("^", expression, "$"); err != nil {
			return nil, err
		}
	}
	return patterns, nil
}

// checkValues fails unless each of values, which belong to a free-text field, is empty or matches its pattern.
func (p valuePatterns) checkValues(field string, values ...string) error {
	for _, value := range values {
		if value != "" && !p[field].MatchString(value) {
			return fmt.Errorf("%s %.40q does not match the field's pattern, so it may be a private value; "+
				"correct it, or accept it with --pattern %[1]s=REGEXP or --pattern %[1]s=%[3]s", field, value, anyPattern)
		}
	}
	return nil
}

// compileIgnorePatterns reads the values of --ignore-rows.
func compileIgnorePatterns(expressions []string) (patterns []*regexp.Regexp, err error) {
	compiler := patternCompiler{flagName: "ignore-rows"}
	for _, expression := range expressions {
		pattern, err := compiler.compilePattern("", expression, "")
		if err != nil {
			return nil, err
		}
		patterns = append(patterns, pattern)
	}
	return patterns, nil
}
