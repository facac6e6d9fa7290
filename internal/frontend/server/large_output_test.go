package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/ledger"
)

func TestResponseOmitsOnlyTheOutputsThatDoNotFit(t *testing.T) {
	const count = service.MaxTransactionCount
	output := make([]byte, 8<<10)
	response := service.Response{Outcomes: slices.Repeat([]ledger.Outcome{{Output: output}}, count)}
	described := describeResponse("a", response, slices.Repeat([]string{"custom"}, count), new(resultStorage))
	encoded, err := encodeResponse(described)
	require.NoError(t, err)
	encoded.Free()
	require.EqualValues(t, count, described.CommittedCount)
	require.Equal(t, output, described.Results[count*3/4].Output)
	require.Equal(t, nerovav1.ActionOutputOmitted, described.Results[count-1].Action)
}
