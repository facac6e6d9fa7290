package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// callTimeout bounds one attempt.
const callTimeout = 2 * time.Second

// endpoint calls one node directly. The SDK's retries and monotonic reads would
// hide the answers that the checks look for.
type endpoint struct {
	company, name string
	// profile lists this node only.
	profile    *client.Profile
	connection *grpc.ClientConn
	stub       nerovav1.LedgerClient
}

// call performs operation once, and sets its answer.
func (e *endpoint) call(ctx context.Context, operation *Operation) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var err error
	switch operation.Kind {
	case KindGetRequest:
		var response *nerovav1.SubmitResponse
		response, err = e.stub.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: operation.RequestID})
		operation.Outcome = convertResponse(response)
	case KindGetEntry:
		var entry *nerovav1.Entry
		if entry, err = e.stub.GetEntry(ctx, &nerovav1.GetEntryRequest{
			Position: operation.Key, IncludeRaw: true, Linearizable: operation.IsLinearizable,
		}); err == nil {
			digest := sha256.Sum256(entry.Raw)
			operation.Status, operation.Digest = StatusOK, hex.EncodeToString(digest[:16])
		}
	default:
		err = e.callOnStream(ctx, operation)
	}
	if status.Code(err) == codes.NotFound && !operation.Kind.isWrite() {
		operation.Status = StatusNotFound
	} else if err != nil {
		if operation.Error = err.Error(); operation.Status != StatusRefused {
			operation.Status = StatusUnknown
		}
		e.connection.ResetConnectBackoff()
	}
}

// callOnStream uses Multiplex, where a node's refusal differs from a broken connection.
func (e *endpoint) callOnStream(ctx context.Context, operation *Operation) error {
	stream, err := e.stub.Multiplex(ctx)
	if err != nil {
		operation.Status = StatusRefused
		return err
	}
	// If Send fails, Recv returns the cause.
	_ = stream.Send(&nerovav1.MultiplexRequest{Calls: []*nerovav1.Call{buildCall(operation)}})
	var frame *nerovav1.MultiplexResponse
	for len(frame.GetReplies()) == 0 {
		if frame, err = stream.Recv(); err != nil {
			return err
		}
	}
	switch reply := frame.Replies[0].Response.(type) {
	case *nerovav1.Reply_Submit:
		operation.Outcome = convertResponse(reply.Submit)
	case *nerovav1.Reply_Record:
		operation.Outcome, operation.Token = Outcome{Status: StatusOK, Version: reply.Record.Version},
			string(reply.Record.Value)
	case *nerovav1.Reply_Container:
		operation.Outcome = Outcome{Status: StatusOK, Version: reply.Container.Version, Holder: reply.Container.Holder}
	case *nerovav1.Reply_Error:
		operation.Status, err = StatusRefused, status.Error(codes.Code(reply.Error.Code), reply.Error.Message)
	default:
		return errors.New("reply is empty")
	}
	if operation.Status.isFinal() || status.Code(err) == codes.NotFound {
		operation.NodePosition = frame.Position
	}
	return err
}

func buildCall(operation *Operation) *nerovav1.Call {
	var transaction *nerovav1.Transaction
	switch operation.Kind {
	case KindGetRecord:
		return &nerovav1.Call{Request: &nerovav1.Call_GetRecord{GetRecord: &nerovav1.GetRecordRequest{
			Key: operation.Key, Linearizable: operation.IsLinearizable,
		}}}
	case KindGetContainer:
		request := &nerovav1.GetContainerRequest{Container: operation.Key, Linearizable: operation.IsLinearizable}
		return &nerovav1.Call{Request: &nerovav1.Call_GetContainer{GetContainer: request}}
	case KindPut:
		transaction = client.Put(operation.Key, []byte(operation.Token))
		transaction.GetPut().ExpectedVersion = operation.ExpectedVersion
	case KindIncrement:
		transaction = client.Update(&nerovav1.Update{
			Increments: []*nerovav1.Increment{
				{Key: operation.Key, By: operation.By, Min: new(int64(0)), Max: new(int64(maxCounter))},
			},
			Puts: []*nerovav1.Put{{Key: operation.Key + "/token", Value: []byte(operation.Token)}},
		})
	default:
		arguments := &client.Custody{
			Container: operation.Key, To: operation.Receiver, AsMarked: operation.Kind == KindRegister,
			EventType: operation.EventType, Remark: operation.Token, Readers: operation.readers,
		}
		if operation.Kind == KindAccept {
			arguments.To, arguments.Company = "", operation.Receiver
		}
		transaction = nerovav1.NewCustodyTransaction(string(operation.Kind), arguments)
	}
	request := &nerovav1.SubmitRequest{RequestId: operation.RequestID, Transactions: []*nerovav1.Transaction{transaction}}
	return &nerovav1.Call{Request: &nerovav1.Call_Submit{Submit: request}}
}

func convertResponse(response *nerovav1.SubmitResponse) Outcome {
	if len(response.GetResults()) != 1 {
		return Outcome{Status: StatusUnknown}
	}
	return convertResult(response.Results[0])
}

func convertResult(result *nerovav1.Result) Outcome {
	switch result.GetStatus() {
	case nerovav1.Status_COMMITTED:
		outcome := Outcome{Status: StatusOK, Position: result.Position, Version: result.Version, Holder: result.Holder}
		outcome.Number = cmp.Or(result.Numbers...)
		return outcome
	case nerovav1.Status_REJECTED:
		return Outcome{Status: StatusRejected, Position: result.Position}
	default:
		return Outcome{Status: StatusUnknown}
	}
}
