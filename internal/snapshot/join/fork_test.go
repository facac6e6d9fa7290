package join

import (
	"bufio"
	"context"
	"maps"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
)

func TestForkNeedsEqualReportsOfMoreThanFCompanies(t *testing.T) {
	type recoveries = []consortium.Recovery
	early, late := consortium.Recovery{Epoch: 1, Slot: 2, Index: 5}, consortium.Recovery{Epoch: 2, Slot: 4, Index: 9}
	for name, test := range map[string]struct {
		own      recoveries
		reports  map[string]recoveries
		expected consortium.Recovery
	}{
		"no other company":  {},
		"one report":        {reports: map[string]recoveries{"a": {early}, "b": nil, "c": nil}},
		"different reports": {reports: map[string]recoveries{"a": {early}, "b": {late}, "c": nil}},
		"missed":            {reports: map[string]recoveries{"a": {early}, "b": {late}, "c": {late}}, expected: late},
		"second one missed": {recoveries{early}, map[string]recoveries{"a": {early, late}, "b": {early, late}}, late},
		"others lag":        {own: recoveries{early, late}, reports: map[string]recoveries{"a": {early}, "b": {early}}},
		"own earlier lost":  {recoveries{early}, map[string]recoveries{"a": {late}, "b": {late}}, early},
		"own later lost":    {recoveries{late}, map[string]recoveries{"a": {early}, "b": {early}}, early},
	} {
		sources := Sources{
			ListCompanies: func() []string { return slices.Sorted(maps.Keys(test.reports)) },
			DialCompany: func(_ context.Context, company string) (net.Conn, error) {
				clientSide, serverSide := net.Pipe()
				go func() {
					_, _ = readMessage(bufio.NewReader(serverSide), maxRequestBytes)
					_ = writeMessage(serverSide, append([]byte{statusSuccess}, wire.EncodeRecoveries(test.reports[company])...))
				}()
				return clientSide, nil
			},
		}
		fork, found := sources.FetchFork(t.Context(), &consortium.Config{FaultCount: 1, Recoveries: test.own})
		require.Equal(t, test.expected, fork, name)
		require.Equal(t, fork.Index != 0, found, name)
	}
}
