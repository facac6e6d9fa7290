// Package virtualtime runs a test in a testing/synctest bubble.
package virtualtime

import (
	"testing"
	"testing/synctest"
)

// RunTest is synctest.Test, except that it is safe under the race detector.
func RunTest(t *testing.T, test func(*testing.T)) {
	t.Helper()
	defer serializeTimers()()
	synctest.Test(t, test) //nolint:forbidigo // This is the wrapper that the rule names.
}
