package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/receipt"
)

func TestMessageWithTooManyElementsIsNotDecoded(t *testing.T) {
	decode := func(transactionCount int, target any) error {
		update := &nerovav1.Update{Deletes: slices.Repeat([]*nerovav1.Delete{{Key: "a"}}, 999)}
		transactions := slices.Repeat(
			[]*nerovav1.Transaction{{Operation: &nerovav1.Transaction_Update{Update: update}}},
			transactionCount,
		)
		data, err := (&nerovav1.SubmitRequest{Transactions: transactions}).MarshalVT()
		require.NoError(t, err)
		return decodeTestRequest(t, data, target)
	}
	require.NoError(t, decode(1000, &nerovav1.SubmitRequest{}))
	require.ErrorContains(t, decode(1001, &nerovav1.SubmitRequest{}), "1001000 list elements")

	// A frame is decoded one transaction at a time.
	data := encodeSubmitFrame(t, slices.Repeat([]*nerovav1.Transaction{{}}, nerovav1.MaxElementCount)...)
	require.ErrorContains(t, decodeTestRequest(t, data, &requestFrame{}), "1000001 list elements")
	frame, update := &requestFrame{}, &nerovav1.Update{Deletes: slices.Repeat([]*nerovav1.Delete{{}}, 10_001)}
	require.NoError(t, decodeTestRequest(t, encodeSubmitFrame(t, client.Update(update)), frame))
	_, err := (&encodedTransactions{encoded: frame.calls[0].transactions}).getTransaction(0)
	require.ErrorContains(t, err, "10001 list elements")
}

func TestOnlyRequestsWithAListOrADocumentMayExceedTheReadLimit(t *testing.T) {
	decode := func(request proto.Message) error {
		data, err := proto.Marshal(request)
		require.NoError(t, err)
		return decodeTestRequest(t, data, request.ProtoReflect().New().Interface())
	}
	plan := make([]byte, 1<<20)
	positions := slices.Repeat([]string{"shared.2:1000000000000"}, receipt.MaxEntryCount)
	require.NoError(t, decode(&nerovav1.ApplyRecoveryRequest{Plan: plan}))
	require.NoError(t, decode(&nerovav1.AcceptRecoveryPlanRequest{Plan: plan}))
	require.NoError(t, decode(&nerovav1.GetReceiptRequest{Disclose: positions}))
	require.ErrorContains(t, decode(&nerovav1.GetRecordRequest{Key: string(plan)}), "limit 8192")
}

func decodeTestRequest(t *testing.T, data []byte, request any) error {
	return (&call{policy: admission.NewPolicy()}).decodeRequest(
		t.Context(),
		mem.BufferSlice{mem.SliceBuffer(data)},
		request,
	)
}

func TestFrameIsChargedForItsTransactions(t *testing.T) {
	data := encodeSubmitFrame(t, slices.Repeat([]*nerovav1.Transaction{{}}, nerovav1.MaxTransactionCount)...)
	current := &call{policy: admission.NewPolicy()}
	require.NoError(t, current.decodeRequest(t.Context(), mem.BufferSlice{mem.SliceBuffer(data)}, &requestFrame{}))
	require.NotNil(t, current.decoding)
	require.Greater(t, current.decoding.GetBytes(), nerovav1.MaxTransactionCount*decodedElementBytes)
}
