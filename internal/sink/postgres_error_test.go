package sink

import (
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"
)

func TestErrorWithoutAnSQLStateIsRetried(t *testing.T) {
	for code, isExpected := range map[string]bool{"": false, "4": false, "55P03": false, "42501": true} {
		require.Equal(t, isExpected, hasPermanentSQLClass(&pgconn.PgError{Code: code}), code)
	}
}
