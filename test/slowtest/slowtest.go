// Package slowtest marks the tests that go test -short omits.
package slowtest

import "testing"

// SkipIfShort is called by a test that starts node processes, or takes more than a few seconds.
func SkipIfShort(t testing.TB) {
	t.Helper()
	if testing.Short() {
		t.Skip("-short omits slow tests")
	}
}
