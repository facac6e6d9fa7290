package operations

import (
	"context"
	"log/slog"
	"os"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/sink"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestPostgresSinkDropsWhatARecoveryHasAbandoned(t *testing.T) {
	url := os.Getenv("NEROVA_TEST_POSTGRES_URL")
	if url == "" {
		t.Skip("the test needs PostgreSQL: run it through scripts/with-postgres")
	}
	o := startWithBackups(t, "pbft")
	company := o.Companies[0]
	connection, err := pgx.Connect(t.Context(), url)
	require.NoError(t, err)
	defer connection.Close(context.Background())
	postgres := &sink.Postgres{
		Reader: clustertest.NewClient(t, company), URL: url, Schema: "recovery",
		Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { t.Log(postgres.Run(t.Context())) })
	hasRows := func(container string) bool {
		result, err := connection.Exec(t.Context(),
			"SELECT FROM recovery.containers FULL JOIN recovery.events USING (container) WHERE container = $1", container)
		return err == nil && result.RowsAffected() > 0
	}
	lostContainer, _ := o.registerContainer(company)
	waitUntil(t, "the sink has the first container", func() bool { return hasRows(lostContainer) })

	o.recoverFromBackups(3)
	keptContainer, _ := o.registerContainer(company)
	waitUntil(t, "the sink has the second container", func() bool { return hasRows(keptContainer) })
	require.False(t, hasRows(lostContainer))
}
