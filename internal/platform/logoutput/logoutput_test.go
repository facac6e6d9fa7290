package logoutput_test

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/logoutput"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

// testOutput blocks until unblocked is closed, and fails while err is set.
type testOutput struct {
	bytes.Buffer
	unblocked chan struct{}
	err       error
}

func (o *testOutput) Write(data []byte) (int, error) {
	if <-o.unblocked; o.err != nil {
		return 0, o.err
	}
	return o.Buffer.Write(data)
}

func TestBlockedOutputDelaysNoCallerAndLearnsWhatItMissed(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		output := &testOutput{unblocked: make(chan struct{})}
		writer := logoutput.New(output)
		const lineCount, keptCount = 5000, 4096
		var expected strings.Builder
		for index := range lineCount {
			if fmt.Fprintf(writer, "%01023d\n", index); index < keptCount {
				fmt.Fprintf(&expected, "%01023d\n", index)
			}
		}
		writer.Flush()
		require.EqualValues(t, lineCount-keptCount, writer.GetDroppedCount())

		close(output.unblocked)
		writer.Flush()
		notice, hasKeptLines := strings.CutPrefix(output.String(), expected.String())
		require.True(t, hasKeptLines)
		require.Contains(t, notice, fmt.Sprintf(`"dropped_count":%d}`, lineCount-keptCount))
	})
}

func TestFailedLinesAreReportedOnceTheOutputWorks(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		output := &testOutput{unblocked: make(chan struct{}), err: syscall.ENOSPC}
		close(output.unblocked)
		writer := logoutput.New(output)
		for _, line := range []string{"first", "second"} {
			_, err := fmt.Fprintln(writer, line)
			require.NoError(t, err)
		}
		writer.Flush()
		output.err = nil
		for _, line := range []string{"third", "fourth"} {
			fmt.Fprintln(writer, line)
			writer.Flush()
		}
		require.Regexp(t, `^third\n\{.*"dropped_count":2\}\nfourth\n$`, output.String())
	})
}
