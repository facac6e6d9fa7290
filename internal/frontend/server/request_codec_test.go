package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func TestMessageWithTooManyElementsIsNotDecoded(t *testing.T) {
	decode := func(transactionCount int, target any) error {
		update := &nerovav1.Update{Deletes: slices.Repeat([]*nerovav1.Delete{{Key: "a"}}, 999)}
		transactions := slices.Repeat([]*nerovav1.Transaction{{Operation: &nerovav1.Transaction_Update{Update: update}}}, transactionCount)
		call := &nerovav1.Call{Request: &nerovav1.Call_Submit{Submit: &nerovav1.SubmitRequest{Transactions: transactions}}}
		data, err := (&nerovav1.MultiplexRequest{Calls: []*nerovav1.Call{call}}).MarshalVT()
		require.NoError(t, err)
		return requestCodec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, target)
	}
	for _, target := range []any{&nerovav1.MultiplexRequest{}, &requestFrame{}} {
		require.NoError(t, decode(999, target))
		require.ErrorContains(t, decode(1000, target), "1000001 list elements")
	}
}
