package sink_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestSinkRemovesAHoldThatARestoreAddsWithDisabledTriggers(t *testing.T) {
	tables := openFilledDatabase(t)
	tables.startSink()
	tables.waitUntilEqualToAPI(3)
	// These are the statements of a data-only restore that reaches holds after the sink has resumed.
	tables.executeStatements("ALTER TABLE holds DISABLE TRIGGER ALL; " +
		"INSERT INTO holds (position, container, issuer, scope) VALUES ('shared:1', 'CSQU3054383', 'customs1', 'all'); " +
		"ALTER TABLE holds ENABLE TRIGGER ALL")
	const query = "SELECT position FROM holds"
	knownbug.ExpectFailure(t, func(t require.TestingT) {
		// The queries run on this goroutine, so none outlives the test's connection.
		deadline := time.Now().Add(3 * time.Second)
		for len(tables.queryRows(query)) > 0 && time.Now().Before(deadline) {
			time.Sleep(20 * time.Millisecond)
		}
		require.Empty(t, tables.queryRows(query))
	})
}
