package docs_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEachStatementHasOneEffect(t *testing.T) {
	forEachFile(t, ".go", func(_ fs.FS, name, text string) {
		for _, violation := range listStatementViolations(t, name, text) {
			t.Error(violation)
		}
	})
}

func TestStatementCheckReportsEachViolation(t *testing.T) {
	for statement, expectedCount := range map[string]int{
		"a, b, c := 1, 2, 3":                  1,
		"if s.a, err = f(); err != nil {}":    1,
		"if a {} else if s.a++; s.a > 1 {}":   1,
		"switch counts[0] += 2; counts[0] {}": 1,
		"a, b = b, a":                         0,
		"a, b, err := f()":                    0,
		"if a, err = f(); err != nil {}":      0,
	} {
		violations := listStatementViolations(t, "example.go", "package p; func f() {"+statement+"}")
		assert.Len(t, violations, expectedCount, statement)
	}
}

func listStatementViolations(t *testing.T, name, text string) (violations []string) {
	fileSet := token.NewFileSet()
	file, err := parser.ParseFile(fileSet, name, text, parser.ParseComments|parser.SkipObjectResolution)
	require.NoError(t, err)
	if ast.IsGenerated(file) {
		return nil
	}
	for node := range ast.Preorder(file) {
		if violation := describeViolation(node); violation != "" {
			violations = append(violations, fileSet.Position(node.Pos()).String()+": "+violation)
		}
	}
	return violations
}

func describeViolation(node ast.Node) string {
	switch statement := node.(type) {
	case *ast.AssignStmt:
		if len(statement.Rhs) >= 3 {
			return "the assignment has three or more values; split it"
		}
	case *ast.IfStmt:
		if changesField(statement.Init) {
			return "the if header changes a field or element; move that to its own statement"
		}
	case *ast.SwitchStmt:
		if changesField(statement.Init) {
			return "the switch header changes a field or element; move that to its own statement"
		}
	}
	return ""
}

// changesField reports whether statement assigns to anything but a plain variable.
func changesField(statement ast.Stmt) bool {
	var targets []ast.Expr
	switch statement := statement.(type) {
	case *ast.AssignStmt:
		targets = statement.Lhs
	case *ast.IncDecStmt:
		targets = []ast.Expr{statement.X}
	}
	return slices.ContainsFunc(targets, func(target ast.Expr) bool {
		_, isVariable := target.(*ast.Ident)
		return !isVariable
	})
}
