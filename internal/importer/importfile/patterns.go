package importfile

import (
	"fmt"
	"io"
	"maps"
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
	// maxPatternBytes and maxWideRangeCount limit the time to compile the patterns of one flag. To ignore letter case,
	// the library visits each character of a range.
	maxPatternBytes   = 8 << 10
	maxWideRangeCount = 16
)

// freeTextFields have no type that tells their values from those of a private column, so each needs a pattern.
var freeTextFields = []string{fieldSeal, fieldRemark, fieldOutsideParty, fieldVessel, fieldVoyage, fieldFacility}

// wideRangePattern matches the end of each range that can include characters above U+07FF.
var wideRangePattern = regexp.MustCompile(`-(\\x\{|[^\x00-\x{7ff}])`)

// userPattern is a pattern from an option. One match can take seconds, so it stops once done is closed.
type userPattern struct {
	compiled *regexp.Regexp
	done     <-chan struct{}
}

// MatchString reports whether text has a match. The result is arbitrary once done is closed.
func (p *userPattern) MatchString(text string) bool {
	return p.compiled.MatchReader(stoppableReader{strings.NewReader(text), p.done})
}

// stoppableReader ends its text when done is closed.
type stoppableReader struct {
	text *strings.Reader
	done <-chan struct{}
}

func (r stoppableReader) ReadRune() (character rune, size int, err error) {
	select {
	case <-r.done:
		return 0, 0, io.EOF
	default:
		return r.text.ReadRune()
	}
}

func (o *parsedOptions) stopPatternsAfter(done <-chan struct{}) {
	for _, pattern := range slices.Concat(o.ignorePatterns, slices.Collect(maps.Values(o.patterns))) {
		pattern.done = done
	}
}

// compilePatterns compiles the expressions of the flag flagName, each inside format. The results ignore letter case.
func compilePatterns(flagName, format string, expressions []string) (patterns []*userPattern, err error) {
	if text := strings.Join(expressions, ""); len(text) > maxPatternBytes {
		return nil, fmt.Errorf("the patterns of --%s have %d bytes, limit %d", flagName, len(text), maxPatternBytes)
	} else if len(wideRangePattern.FindAllStringIndex(text, maxWideRangeCount+1)) > maxWideRangeCount {
		return nil, fmt.Errorf(`the patterns of --%s have over %d ranges that end in \x{...} or above U+07FF`,
			flagName, maxWideRangeCount)
	}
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
		patterns = append(patterns, &userPattern{compiled: pattern})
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
func compileValuePatterns(declared map[string]string) (map[string]*userPattern, error) {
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
	patterns := map[string]*userPattern{}
	for index, pattern := range compiled {
		patterns[fields[index]] = pattern
	}
	return patterns, err
}
