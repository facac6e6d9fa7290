package knownbug

import (
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingT struct {
	*testing.T
	errorCount int
}

func (r *recordingT) Errorf(string, ...any) { r.errorCount++ }

func TestExpectFailureFailsOnlyOnceTheBugIsGone(t *testing.T) {
	recorder := &recordingT{T: t}
	ExpectFailure(recorder, func(t require.TestingT) {
		require.Equal(t, 1, 2)
		panic("FailNow returned")
	})
	require.Zero(t, recorder.errorCount)
	ExpectFailure(recorder, func(t require.TestingT) { require.Equal(t, 1, 1) })
	require.Equal(t, 1, recorder.errorCount)
}
