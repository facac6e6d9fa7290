package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

func newRequestCommand(flags *globalFlags) *cobra.Command {
	get := newReadCommand(flags, &cobra.Command{
		Use: "get ID", Short: "Show a request's outcome; the exit code is 0 only if all of it committed", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		response, err := call.GetRequest(ctx, &nerovav1.GetRequestRequest{
			RequestId: arguments[0], MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("%w; that is not final, and repeating the write with the same --request-id is safe", err)
		}
		if err != nil {
			return err
		}
		return call.printResponse(response, nil)
	})
	submit := newWriteCommand(flags, &cobra.Command{
		Use:     "submit FILE",
		Short:   "Send a request from a JSON file, or from standard input if FILE is -",
		Example: `  echo '{"transactions": [{"update": {"puts": [{"key": "a", "value": 1}], "deletes": [{"key": "b"}]}}]}' | nerova request submit -`,
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		data, err := readRequestInput(call.command, arguments[0])
		if err != nil {
			return err
		}
		request := &nerovav1.SubmitRequest{}
		if err := apijson.Unmarshal(data, request); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		call.requestID = cmp.Or(call.requestID, request.RequestId)
		return call.submit(ctx, request.Transactions...)
	})
	return newGroupCommand("request", "Send any request, or find the outcome of an earlier one", get, submit)
}
