package importer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/importer"
)

func TestLimitedCredentialWritesNoRecordThatALaterImportRuns(t *testing.T) {
	grant := &token.Grant{Scope: token.Scope{Operations: []string{token.Put, "movement"}}}
	prefixGrant := &token.Grant{Scope: token.Scope{Prefixes: []string{importer.CommonPrefix}}}
	for _, suffix := range []string{"booking/1", "2027/01/declaration-17", "NLRTM/1", "CSQU3054383/forged"} {
		require.NoError(t, importer.AuthorizeRecord(grant, importer.KeyPrefix+suffix))
	}
	const id = "CSQU3054383/0123456789abcdef01234567"
	for _, prefix := range []string{
		importer.KeyPrefix, importer.FactPrefix, importer.IndexPrefix, importer.WaitingPrefix, "import-source/",
		"import-alias/",
	} {
		require.ErrorIs(t, importer.AuthorizeRecord(prefixGrant, prefix+id), token.ErrDenied)
		require.ErrorIs(t, importer.AuthorizeRecord(grant, prefix+id), token.ErrDenied)
		require.NoError(t, importer.AuthorizeRecord(&token.Grant{}, prefix+id))
	}
}
