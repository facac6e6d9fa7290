package client

import (
	"errors"
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

var (
	// ErrClosed is returned by the operations of a closed Client.
	ErrClosed = errors.New("client is closed")
	// ErrQueueFull is returned when unfinished operations hold Options.MaxPendingBytes, or wait for an
	// overloaded node.
	ErrQueueFull = errors.New("client queue is full: the node is overloaded, or operations exceed MaxPendingBytes")
	// ErrNotFound matches the error for a record, container, entry or request that does not exist.
	ErrNotFound = errors.New("not found")
	// ErrPositionLost matches the refusal of a position, cursor or page token that a restore or a recovery has lost.
	ErrPositionLost = errors.New("the position is lost")
	// ErrPending matches every *PendingError, and the error of an Import that may have written.
	ErrPending = errors.New("request is pending")
)

// PendingError reports a write whose outcome is not known yet. It may still commit: GetRequest
// finds the outcome, and sending the same request under the same id again is safe. Every other
// error from a write means that this call wrote nothing.
type PendingError struct {
	// RequestID identifies the request.
	RequestID string
	// Index is the transaction's index in that request, for Enqueue and Start.
	Index int
	// Cause is the reason why the Client stopped waiting.
	Cause error
}

func (e *PendingError) Error() string {
	return fmt.Sprintf("request %s is pending, its outcome is not known yet: %v", e.RequestID, e.Cause)
}

// Is matches ErrPending.
func (e *PendingError) Is(target error) bool { return target == ErrPending }

// Unwrap returns Cause.
func (e *PendingError) Unwrap() error { return e.Cause }

// StatusError is an error that a node returned. status.Code reports its Code.
type StatusError struct {
	Code    codes.Code
	Message string
	// InvalidTransactions lists the transactions that caused a request to be refused, if any.
	InvalidTransactions []*nerovav1.InvalidTransaction

	isIDExpired, isPositionLost bool
}

func (e *StatusError) Error() string { return e.Message }

// Is matches ErrNotFound if Code is codes.NotFound, and ErrPositionLost if the node has set Error.position_lost.
func (e *StatusError) Is(target error) bool {
	return (target == ErrNotFound && e.Code == codes.NotFound) || (target == ErrPositionLost && e.isPositionLost)
}

// GRPCStatus returns the error as a gRPC status.
func (e *StatusError) GRPCStatus() *status.Status { return status.New(e.Code, e.Message) }

// convertError turns the error of a gRPC call into a *StatusError.
func convertError(err error) *StatusError {
	converted := status.Convert(err)
	refusal := &StatusError{Code: converted.Code(), Message: converted.Message()}
	for _, details := range converted.Details() {
		if details, isError := details.(*nerovav1.Error); isError {
			refusal.isPositionLost = details.PositionLost
		}
	}
	return refusal
}

// isRetryable reports whether a later attempt can succeed after an error with this code.
func isRetryable(code codes.Code) bool {
	return code == codes.Unavailable || code == codes.ResourceExhausted || code == codes.DeadlineExceeded
}

// joinLastError adds the error of the last attempt, if any, to the reason for giving up.
func joinLastError(reason, lastError error) error {
	if lastError == nil {
		return reason
	}
	return fmt.Errorf("%w; last attempt: %w", reason, lastError)
}

// isUnusedIDExpired reports whether err refuses a request, of which no attempt has run, for the date of its id.
func isUnusedIDExpired(err error) bool {
	refusal, isRefusal := errors.AsType[*StatusError](err)
	return isRefusal && refusal.isIDExpired && !errors.Is(err, ErrPending)
}
