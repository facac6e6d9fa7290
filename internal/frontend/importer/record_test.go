package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/frontend/importer"
)

func TestLimitedCredentialWritesNoRecordThatALaterImportRuns(t *testing.T) {
	grant := &token.Grant{Scope: token.Scope{Operations: []string{token.Put, "movement"}}}
	prefixGrant := &token.Grant{Scope: token.Scope{Prefixes: []string{importer.CommonPrefix}}}
	require.NoError(t, importer.AuthorizeRecord(grant, importer.KeyPrefix+"booking/1"))
	for _, prefix := range []string{
		importer.KeyPrefix, importer.FactPrefix, importer.IndexPrefix, importer.WaitingPrefix, "import-source/",
		"import-alias/",
	} {
		require.ErrorIs(t, importer.AuthorizeRecord(prefixGrant, prefix+"CSQU3054383/1"), token.ErrDenied)
		require.ErrorIs(t, importer.AuthorizeRecord(grant, prefix+"CSQU3054383/1"), token.ErrDenied)
		require.NoError(t, importer.AuthorizeRecord(&token.Grant{}, prefix+"CSQU3054383/1"))
	}
}
