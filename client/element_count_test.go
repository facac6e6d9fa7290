package client

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// A node would close the stream for such a request, and the caller would learn no cause.
func TestRequestWithTooManyElementsIsRefusedLocally(t *testing.T) {
	update := Update(&nerovav1.Update{Deletes: slices.Repeat([]*nerovav1.Delete{{Key: "a"}}, 999)})
	_, err := newExplicitCall(&nerovav1.SubmitRequest{
		RequestId: "a", Transactions: slices.Repeat([]*nerovav1.Transaction{update}, 999),
	}, false)
	require.NoError(t, err)
	_, err = newExplicitCall(&nerovav1.SubmitRequest{
		RequestId: "a", Transactions: slices.Repeat([]*nerovav1.Transaction{update}, 1000),
	}, false)
	require.ErrorContains(t, err, "list elements")
}
