package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/test/virtualtime"
)

func TestNearNodesAreThoseThatAcceptFirst(t *testing.T) {
	virtualtime.RunTest(t, func(t *testing.T) {
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			roundTrip, err := time.ParseDuration(address)
			if err != nil || !timing.Sleep(ctx, roundTrip) {
				return nil, net.ErrClosed
			}
			socket, _ := net.Pipe()
			return socket, nil
		}
		for roundTrips, expected := range map[string][]bool{
			"10ms 300us refused 1ms 25ms": {false, true, false, true, false},
			"90ms 80ms 160ms":             {true, true, false},
			"refused 1s":                  {true, true},
		} {
			var nodes []Node
			for roundTrip := range strings.FieldsSeq(roundTrips) {
				nodes = append(nodes, Node{GRPCAddress: roundTrip})
			}
			require.Equal(t, expected, getTopology(nodes).findNearNodes(t.Context(), dial), roundTrips)
		}
	})
}
