package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

const outcomePollInterval = 100 * time.Millisecond

// clientCall is one run of a command that uses the SDK, with the flags that such commands share.
type clientCall struct {
	*client.Client
	flags   *globalFlags
	command *cobra.Command

	timeout  time.Duration
	nodeName string
	// requestID and isAtomic are set for a write command.
	requestID string
	isAtomic  bool
	// minimumPosition and isLocal are set for a read command.
	minimumPosition string
	isLocal         bool
}

// clientFunc is the body of a client command.
type clientFunc func(ctx context.Context, call *clientCall, arguments []string) error

// setClientRun makes command connect with the profile and call run.
func setClientRun(flags *globalFlags, command *cobra.Command, run clientFunc) *clientCall {
	call := &clientCall{flags: flags, command: command}
	command.Flags().DurationVar(&call.timeout, "timeout", client.DefaultRequestTimeout, "how long to retry each request")
	command.Flags().StringVar(&call.nodeName, "node", "", "use only the profile's node with this `NAME`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := call.connect(); err != nil {
			return err
		}
		defer call.Close()
		err := run(command.Context(), call, arguments)
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("no node served the request within --timeout %s: %w", call.timeout, err)
		}
		return err
	}
	return call
}

// newWriteCommand completes command with the flags of a write.
func newWriteCommand(flags *globalFlags, command *cobra.Command, run clientFunc) *cobra.Command {
	call := setClientRun(flags, command, run)
	command.Flags().StringVar(&call.requestID, "request-id", "",
		"send under this `ID`, so that running the command again is safe (default: a new UUIDv7)")
	return command
}

// newReadCommand completes command with the flags of a read. Reads are linearizable by default,
// because the previous command may have written through another node.
func newReadCommand(flags *globalFlags, command *cobra.Command, run clientFunc) *cobra.Command {
	call := setClientRun(flags, command, run)
	command.Flags().StringVar(&call.minimumPosition, "minimum-position", "", "wait until the node has this `POSITION`")
	command.Flags().BoolVar(&call.isLocal, "local", false,
		"read the node's own prefix, which works while the company has no leader")
	return command
}

func (c *clientCall) connect() error {
	if c.timeout <= 0 {
		return fmt.Errorf("--timeout is %s, expected a positive duration", c.timeout)
	}
	// An unset shell variable must not make a command that is meant to be repeatable run twice.
	if c.command.Flags().Changed("request-id") && c.requestID == "" {
		return errors.New("--request-id is empty; omit the flag for a new id")
	}
	profile, err := c.flags.loadProfile()
	if err == nil && c.nodeName != "" {
		profile, err = profile.SelectNode(c.nodeName)
	}
	if err == nil {
		c.Client, err = client.New(profile, client.Options{RequestTimeout: c.timeout})
	}
	return err
}

// printMessage prints the API's JSON form of message under --json, and otherwise calls printText.
func (c *clientCall) printMessage(message proto.Message, printText func(output io.Writer)) error {
	var document json.RawMessage
	if c.flags.isJSON {
		document = apijson.Marshal(message)
	}
	return c.flags.printResult(c.command, document, printText)
}

// submit sends one request and prints its outcome. It fails unless every transaction committed.
func (c *clientCall) submit(ctx context.Context, transactions ...*nerovav1.Transaction) error {
	response, err := c.sendRequest(ctx, transactions...)
	if err != nil {
		return err
	}
	return c.printResponse(response, transactions)
}

// sendRequest returns the response to one request, which may be PENDING.
func (c *clientCall) sendRequest(
	ctx context.Context, transactions ...*nerovav1.Transaction,
) (*nerovav1.SubmitResponse, error) {
	return c.sendWholeRequest(ctx, &nerovav1.SubmitRequest{Transactions: transactions})
}

// sendWholeRequest is sendRequest for a request with fields of its own, to which it adds the command's flags.
func (c *clientCall) sendWholeRequest(
	ctx context.Context, request *nerovav1.SubmitRequest,
) (*nerovav1.SubmitResponse, error) {
	request.RequestId, request.Atomic = cmp.Or(c.requestID, request.RequestId), c.isAtomic || request.Atomic
	response, err := c.SubmitRequest(ctx, request)
	if pending, isPending := errors.AsType[*client.PendingError](err); isPending {
		response = &nerovav1.SubmitResponse{
			RequestId: pending.RequestID, Status: nerovav1.Status_PENDING, Reason: pending.Cause.Error(),
		}
	} else if err != nil {
		return nil, fmt.Errorf("refused, nothing was written: %w", err)
	}
	c.requestID = response.RequestId
	return response, nil
}

// waitForOutcome returns the response of the request c.requestID, which is PENDING if c.timeout ends first.
func (c *clientCall) waitForOutcome(ctx context.Context) (*nerovav1.SubmitResponse, error) {
	for deadline := time.Now().Add(c.timeout); ; {
		response, err := c.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: c.requestID, Linearizable: true})
		if err != nil {
			return nil, fmt.Errorf("read the outcome of request %s: %w", c.requestID, err)
		}
		if response.Status != nerovav1.Status_PENDING || time.Now().After(deadline) {
			return response, nil
		}
		select {
		case <-ctx.Done():
			return response, nil
		case <-time.After(outcomePollInterval):
		}
	}
}

// printResponse prints a request's outcome. transactions, which labels the results, may be nil. The JSON
// form of a request with one transaction also has that result's fields at its top level.
func (c *clientCall) printResponse(response *nerovav1.SubmitResponse, transactions []*nerovav1.Transaction) error {
	fields := map[string]json.RawMessage{}
	err := json.Unmarshal(apijson.Marshal(response), &fields)
	if err == nil && len(response.Results) == 1 {
		err = json.Unmarshal(apijson.Marshal(response.Results[0]), &fields)
	}
	if err != nil {
		return err
	}
	err = c.flags.printResult(c.command, fields, func(output io.Writer) {
		for index, result := range response.Results {
			if result.Code == nerovav1.CodeAtomicAborted { // Thousands of these would hide the obstacles.
				continue
			}
			label := ""
			if transactions != nil {
				label = summarizeTransaction(transactions[index]) + "\t"
			}
			fmt.Fprintf(output, "%s\t%s\t%s%s\n", result.Status, result.Position, label, summarizeResult(result))
		}
		if response.Status == nerovav1.Status_PENDING {
			fmt.Fprintf(output, "PENDING\trequest %s\n", response.RequestId)
		}
	})
	return errors.Join(err, checkResponse(response))
}

func checkResponse(response *nerovav1.SubmitResponse) error {
	switch {
	case response.Status == nerovav1.Status_COMMITTED:
		return nil
	case response.Status == nerovav1.Status_PENDING:
		return fmt.Errorf("the request may still commit (%s); check with \"nerova request get %s\", or repeat the write "+
			"with --request-id %[2]s; \"nerova status\" shows why writes stall",
			cmp.Or(response.Reason, "it has no outcome yet"), response.RequestId)
	case len(response.Results) == 1:
		return fmt.Errorf("rejected: %s", summarizeResult(response.Results[0]))
	}
	return errors.New(response.FormatCounts())
}

func summarizeResult(result *nerovav1.Result) string {
	if result.Status == nerovav1.Status_REJECTED {
		return escapeText(result.Code + ": " + result.Reason)
	}
	parts := appendLabeled(nil, "", result.Action)
	parts = appendLabeled(parts, "holder ", result.Holder)
	for _, number := range result.Numbers {
		parts = append(parts, fmt.Sprintf("now %d", number))
	}
	if result.Version != 0 {
		parts = append(parts, fmt.Sprintf("version %d", result.Version))
	}
	if approvals := result.Approvals; approvals != nil {
		parts = append(parts,
			fmt.Sprintf("%d of %d approvals of proposal %s", approvals.Count, approvals.RequiredCount, approvals.ProposalId))
	}
	return strings.Join(parts, ", ")
}

// summarizeTransaction returns an operation's name and its subject.
func summarizeTransaction(transaction *nerovav1.Transaction) string {
	parts := appendLabeled([]string{transaction.GetOperationName()}, "", getRecordKey(transaction))
	parts = appendLabeled(parts, "", transaction.GetCall().GetContract())
	if _, arguments := transaction.GetCustody(); arguments != nil {
		parts = appendLabeled(appendLabeled(parts, "", arguments.Container), "to ", arguments.To)
		parts = appendLabeled(parts, "with ", arguments.Company)
	}
	return strings.Join(parts, " ")
}

// appendLabeled appends label and text as one part, unless text is empty.
func appendLabeled(parts []string, label, text string) []string {
	if text == "" {
		return parts
	}
	return append(parts, label+escapeText(text))
}

// escapeText quotes text if it could break a table or control the terminal.
func escapeText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsGraphic(character) }) {
		return strconv.Quote(text)
	}
	return text
}

const maxListRestartCount = 5

// collectPages calls readPage until the last page, or until it has limit items if limit is positive.
// It returns the items and the token that continues after them. A list that it has begun itself starts again if its
// node loses it, up to maxListRestartCount times.
func collectPages[Item any](
	paging *pagingFlags, readPage func(pageSize uint32, pageToken string) ([]Item, string, error),
) ([]Item, string, error) {
	var items []Item
	for pageToken, restartCount := paging.pageToken, 0; ; {
		pageSize := nerovav1.MaxPageSize
		if paging.limit > 0 {
			pageSize = min(pageSize, paging.limit-len(items))
		}
		page, nextToken, err := readPage(uint32(pageSize), pageToken)
		if status.Code(err) == codes.Aborted && paging.pageToken == "" && restartCount < maxListRestartCount {
			items, pageToken, restartCount = nil, "", restartCount+1
			continue
		}
		items, pageToken = append(items, page...), nextToken
		if err != nil || pageToken == "" || paging.limit > 0 && len(items) >= paging.limit {
			return items, pageToken, err
		}
	}
}

// pagingFlags limits the output of a list command.
type pagingFlags struct {
	limit     int
	pageToken string
}

func (p *pagingFlags) register(command *cobra.Command) *cobra.Command {
	command.Flags().IntVar(&p.limit, "limit", 0, "print at most this many (default: all)")
	command.Flags().StringVar(&p.pageToken, "page-token", "", "continue a limited list at this `TOKEN`")
	return command
}

func printNextPage(output io.Writer, pageToken string) {
	if pageToken != "" {
		fmt.Fprintf(output, "Continue with --page-token %s\n", pageToken)
	}
}

// addClientCommands adds the commands that read and write the ledger.
func addClientCommands(root *cobra.Command, flags *globalFlags) {
	root.AddCommand(
		newRecordCommand(flags), newContainerCommand(flags), newOperatorCommand(flags), newAgreementCommand(flags),
		newRequestCommand(flags),
		newEntryCommand(flags), newWatchCommand(flags), newImportCommand(flags), newExportCommand(flags),
		newReconcileCommand(flags), newSinkCommand(flags),
	)
}
