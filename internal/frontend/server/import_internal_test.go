package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestCancelledImportSubmitsNothing(t *testing.T) {
	ctx, cancel := context.WithCancel(context.WithValue(t.Context(), callKey{}, &call{}))
	cancel()
	_, err := (&importNode{}).Submit(ctx, "", nil)
	require.Equal(t, codes.Canceled, status.Code(err), err)
}
