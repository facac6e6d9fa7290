package server

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apiwire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/preparation"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/cold"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/ledger"
)

// maxStatusDetailBytes keeps the trailers of a unary call below the 8 KiB that some gRPC clients accept.
const maxStatusDetailBytes = 2 << 10

var (
	errShuttingDown = status.Error(codes.Unavailable, "node is unavailable: it is shutting down")
	errStreamEnding = status.Error(codes.Unavailable, "node is unavailable: it is ending the stream")
)

var errorCodes = []struct {
	target error
	code   codes.Code
}{
	{service.ErrInvalid, codes.InvalidArgument},
	{service.ErrUnavailable, codes.Unavailable},
	{service.ErrOverloaded, codes.ResourceExhausted},
	{service.ErrRequestConflict, codes.AlreadyExists},
	{service.ErrRequestExpired, codes.FailedPrecondition},
	{preparation.ErrOldRules, codes.FailedPrecondition},
	{service.ErrRequestNotFound, codes.NotFound},
	{token.ErrDenied, codes.PermissionDenied},
	// The node repairs itself, and meanwhile another can answer.
	{storage.ErrDamaged, codes.Unavailable},
	{state.ErrDamaged, codes.Unavailable},
	{chain.ErrPrefixUnavailable, codes.Unavailable},
	{chain.ErrArchiveUnavailable, codes.Unavailable},
	{cold.ErrUnavailable, codes.Unavailable},
	{replica.ErrNotIndexed, codes.Unavailable},
	{replica.ErrNoViewPosition, codes.Unavailable},
	{replica.ErrClosed, codes.Unavailable},
	{replica.ErrNoEntry, codes.NotFound},
	{context.DeadlineExceeded, codes.DeadlineExceeded},
	{context.Canceled, codes.Canceled},
}

// convertError returns err as a gRPC status error, or nil. That of an expired request id or a lost position has an
// Error as its details.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if expired, isExpired := errors.AsType[service.ExpiredError](err); isExpired {
		details := &nerovav1.Error{
			Code: uint32(codes.FailedPrecondition), Message: err.Error(), MinRequestIdTimeMs: uint64(expired.MinIDTime),
		}
		return newDetailedStatus(details).Err()
	}
	if errors.Is(err, ledger.ErrLost) && errors.Is(err, service.ErrInvalid) {
		return newLostPositionError(err.Error())
	}
	for _, known := range errorCodes {
		if errors.Is(err, known.target) {
			return status.Error(known.code, err.Error())
		}
	}
	return status.Error(codes.Internal, err.Error())
}

func newDetailedStatus(details *nerovav1.Error) *status.Status {
	detailed, _ := status.New(codes.Code(details.Code), details.Message).WithDetails(details) // It fails only for OK.
	return detailed
}

// newTransactionStatus returns the status of err. Its details are an Error with the first invalid transactions, if err
// has any.
func newTransactionStatus(code codes.Code, err error) *status.Status {
	invalid, _ := errors.AsType[invalidTransactionsError](err)
	if len(invalid) == 0 {
		return status.New(code, err.Error())
	}
	count := 1
	for byteCount := invalid[0].SizeVT(); count < len(invalid); count++ {
		if byteCount += invalid[count].SizeVT(); byteCount > maxStatusDetailBytes {
			break
		}
	}
	details := &nerovav1.Error{Code: uint32(code), Message: err.Error(), InvalidTransactions: invalid[:count]}
	return newDetailedStatus(details)
}

// describeError returns err as it appears in a Reply or an HTTP body.
func describeError(err error) *nerovav1.Error {
	converted := status.Convert(convertError(err))
	described := &nerovav1.Error{Code: uint32(converted.Code()), Message: converted.Message()}
	if invalid, isInvalid := errors.AsType[invalidTransactionsError](err); isInvalid {
		described.InvalidTransactions = invalid
	}
	for _, details := range converted.Details() {
		if details, isError := details.(*nerovav1.Error); isError {
			described.MinRequestIdTimeMs, described.PositionLost = details.MinRequestIdTimeMs, details.PositionLost
		}
	}
	return described
}

func newLostPositionError(message string) error {
	details := &nerovav1.Error{Code: uint32(codes.InvalidArgument), Message: message, PositionLost: true}
	return newDetailedStatus(details).Err()
}

func newInvalidArgument(field string, cause error) error {
	if errors.Is(cause, ledger.ErrLost) {
		return newLostPositionError(fmt.Sprintf("%s: %v", field, cause))
	}
	return status.Errorf(codes.InvalidArgument, "%s: %v", field, cause)
}

// convertDecodingError returns the status error, or nil, for a request that cannot be used as it is.
func convertDecodingError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, apiwire.ErrUnknownField):
		return status.Error(codes.Unimplemented, err.Error())
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

func newFieldSizeError(byteCount int) error {
	return fmt.Errorf("a read request or a request id has %d bytes, limit %d", byteCount, maxReadRequestBytes)
}

// invalidTransactionsError refuses a request because of one or more of its transactions.
type invalidTransactionsError []*nerovav1.InvalidTransaction

func (e invalidTransactionsError) Error() string {
	message := fmt.Sprintf("transactions[%d]: %s", e[0].Index, e[0].Message)
	if len(e) > 1 {
		message += fmt.Sprintf(" (and %d more invalid transactions)", len(e)-1)
	}
	return message
}

// GRPCStatus makes the error a gRPC status error.
func (e invalidTransactionsError) GRPCStatus() *status.Status {
	return newTransactionStatus(codes.InvalidArgument, e)
}

// listUnavailableTransactions gives a service.UnavailableTransactionsError its invalid transactions. It returns any
// other err unchanged.
func listUnavailableTransactions(err error) error {
	unavailable, hasList := errors.AsType[*service.UnavailableTransactionsError](err)
	if !hasList || len(unavailable.Indexes) == 0 {
		return err
	}
	listed, message := make(invalidTransactionsError, len(unavailable.Indexes)), fmt.Sprintf("%.300s", err)
	for position, index := range unavailable.Indexes {
		listed[position] = &nerovav1.InvalidTransaction{Index: uint32(index), Message: message}
	}
	return recodedError{listed, codes.Unavailable}
}

// recodedError is an error under another gRPC code.
type recodedError struct {
	error
	code codes.Code
}

func (e recodedError) Unwrap() error { return e.error }

// GRPCStatus makes the error a gRPC status error.
func (e recodedError) GRPCStatus() *status.Status { return newTransactionStatus(e.code, e.error) }
