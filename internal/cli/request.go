package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

func addAtomicFlag(command *cobra.Command, isAtomic *bool) {
	command.Flags().BoolVar(isAtomic, "atomic", false,
		"commit all custody operations or none, and list the obstacles")
}

func newRequestCommand(flags *globalFlags) *cobra.Command {
	get := newReadCommand(flags, &cobra.Command{
		Use: "get ID", Short: "Show a request's outcome; the exit code is 0 only if all of it committed",
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		response, err := call.GetRequest(ctx, &nerovav1.GetRequestRequest{
			RequestId: arguments[0], MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if err != nil {
			return err
		}
		return call.printResponse(response, nil)
	})
	var isAtomic bool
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
		call.isAtomic = isAtomic || request.Atomic
		response, err := call.sendWholeRequest(ctx, request)
		if err != nil {
			return err
		}
		return call.printResponse(response, request.Transactions)
	})
	addAtomicFlag(submit, &isAtomic)
	newID := &cobra.Command{
		Use: "new-id", Short: "Print a new dated id for --request-id, under which a write never runs twice",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			requestID := client.NewRequestID()
			return flags.printResult(command, map[string]string{"request_id": requestID}, func(output io.Writer) {
				fmt.Fprintln(output, requestID)
			})
		},
	}
	return newGroupCommand("request", "Send any request, or find the outcome of an earlier one", get, submit, newID)
}
