package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
)

// TestWaitingRecordStaysWithinItsScope has the only kind of record whose operations a later import runs.
func TestWaitingRecordStaysWithinItsScope(t *testing.T) {
	const key = importer.WaitingPrefix + "CSQU3054383/1"
	grant := &token.Grant{Scope: token.Scope{Operations: []string{token.Put, "movement"}}}
	require.NoError(t, importer.AuthorizeRecord(grant, key, []byte(`{"operations":["movement"]}`)))
	for _, value := range []string{
		`{}`, `{"operations":[]}`, `{"operations":["retract"]}`, `{"operations":["movement","retract"]}`,
		`{"operations":["movement"],"Operations":["retract"]}`, `{"operations":["movement"]`,
	} {
		require.ErrorIs(t, importer.AuthorizeRecord(grant, key, []byte(value)), token.ErrDenied, value)
		require.NoError(t, importer.AuthorizeRecord(&token.Grant{}, key, []byte(value)), value)
	}
}
