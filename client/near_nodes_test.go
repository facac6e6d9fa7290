package client

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

func TestNearNodesAreThoseThatAcceptFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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

func TestFailoverStartsWithTheNearestRegionThatAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		roundTrips := map[string]time.Duration{"a1": 0, "a2": 0, "c": 25 * time.Millisecond, "b": 10 * time.Millisecond}
		dial := func(ctx context.Context, _, address string) (net.Conn, error) {
			socket, _ := net.Pipe()
			timing.Sleep(ctx, roundTrips[address])
			return socket, ctx.Err()
		}
		known := getTopology([]Node{{GRPCAddress: "a1"}, {GRPCAddress: "a2"}, {GRPCAddress: "c"}, {GRPCAddress: "b"}})
		*known = topology{nodes: known.nodes, roundTrips: make([]roundTrip, 4), probeInterval: maxProbeInterval}
		known.findNearNodes(t.Context(), dial)
		require.Equal(t, []int{0, 1, 2, 3}, known.preferAnsweringNodes([]int{0, 1, 2, 3}, 2))
		roundTrips["a1"], roundTrips["a2"] = time.Hour, time.Hour
		time.Sleep(DefaultSilenceTimeout)
		known.reportFailure()
		require.Equal(t, []bool{true, true, false, false}, known.findNearNodes(t.Context(), dial))
		require.Equal(t, []int{3, 0, 1, 2}, known.preferAnsweringNodes([]int{0, 1, 2, 3}, 2))
	})
}
