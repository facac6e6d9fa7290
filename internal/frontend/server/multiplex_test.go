package server

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
)

func TestCallThatTheEndOfItsStreamInterruptsIsUnavailable(t *testing.T) {
	for cause, expected := range map[error]codes.Code{
		context.Canceled: codes.Unavailable,
		fmt.Errorf("read entry 7: %w", context.Canceled): codes.Unavailable,
		context.DeadlineExceeded:                         codes.DeadlineExceeded,
	} {
		require.EqualValues(t, expected, newErrorReply(1, cause).GetError().GetCode(), cause)
	}
}
