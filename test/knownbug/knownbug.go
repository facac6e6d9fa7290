// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// TestingT is the part of testing.TB that ExpectFailure uses.
type TestingT interface {
	Helper()
	Errorf(format string, arguments ...any)
	Logf(format string, arguments ...any)
}

// ExpectFailure runs check, which asserts the correct behaviour, and fails t unless one of those assertions fails.
// Do the setup with t itself, so that a broken setup does not count as the bug. docs/known-issues.md must
// name the calling test.
func ExpectFailure(t TestingT, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { check(&recorder) }) // FailNow ends the goroutine.
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("the known bug is gone: remove knownbug.ExpectFailure here, and its row from docs/known-issues.md")
		return
	}
	t.Logf("expected failure:%s", strings.Join(recorder.messages, "\n"))
}

// ExpectFailureIf is ExpectFailure if hasBug is true, as under an old rule version. Otherwise check must pass.
func ExpectFailureIf(t *testing.T, hasBug bool, check func(t require.TestingT)) {
	t.Helper()
	if hasBug {
		ExpectFailure(t, check)
	} else {
		check(t)
	}
}

type failureRecorder struct {
	mutex    sync.Mutex
	messages []string
}

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }
