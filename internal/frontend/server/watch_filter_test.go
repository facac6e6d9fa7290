package server_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestWatchRefusesFilterOverItsLimit(t *testing.T) {
	company := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1}).Companies[0]
	connection, err := client.Dial(company.Profile, company.Profile.Nodes[0])
	require.NoError(t, err)
	defer connection.Close()
	for byteCount, expected := range map[int]codes.Code{1024: codes.OK, 1025: codes.InvalidArgument} {
		stream, err := nerovav1.NewLedgerClient(connection).Watch(t.Context(), &nerovav1.WatchRequest{
			View: nerovav1.View_EVENTS, Action: []string{"held" + strings.Repeat(" ", byteCount-len("held"))},
		})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, expected, status.Code(err), err)
	}
}
