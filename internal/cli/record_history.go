package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

func newRecordHistoryCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	var position string
	command := newReadCommand(flags, &cobra.Command{
		Use:   "history KEY",
		Short: "List a record's versions, newest first",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		readPage := func(pageSize uint32, pageToken string) ([]*nerovav1.Record, string, error) {
			page, err := call.ListRecordVersions(ctx, &nerovav1.ListRecordVersionsRequest{
				Key: arguments[0], At: position, PageSize: pageSize, PageToken: pageToken,
				MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			return page.GetVersions(), page.GetNextPageToken(), err
		}
		versions, pageToken, err := collectPages(&paging, readPage)
		if err != nil {
			return err
		}
		response := &nerovav1.ListRecordVersionsResponse{Versions: versions, NextPageToken: pageToken}
		return call.printMessage(response, func(output io.Writer) {
			fmt.Fprintln(output, "POSITION\tTIME\tVALUE")
			for _, record := range versions {
				fmt.Fprintf(output, "%s\t%s\t%s\n", record.Position, record.Time.AsTime().Format(time.RFC3339),
					formatValue(record))
			}
			printNextPage(output, pageToken)
		})
	})
	command.Flags().StringVar(&position, "at", "",
		"start with the version that the record had at this private `POSITION`")
	return paging.register(command)
}

func newRecordWatchCommand(flags *globalFlags) *cobra.Command {
	var after string
	var limit int
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "List the records under a prefix, and then follow their changes",
		Long: "List the records under a prefix, and then follow their changes.\n" +
			"With --json, each line is a page of changes. Its cursor, unless empty, is a valid --after.",
		Args: cobra.MaximumNArgs(1),
	}
	newReadCommand(flags, command, func(ctx context.Context, call *clientCall, arguments []string) error {
		prefix := strings.Join(arguments, "")
		// The client's later reads, on any node, show at least what this one does.
		if _, err := call.ListRecords(ctx, &nerovav1.ListRecordsRequest{
			Prefix: prefix, PageSize: 1, MinimumPosition: call.minimumPosition, Linearizable: after == "" && !call.isLocal,
		}); err != nil {
			return err
		}
		recordCount, hasCursor := 0, after != ""
		for page, err := range call.WatchRecords(ctx, prefix, after) {
			if err == nil && (len(page.Changes) > 0 || !hasCursor) {
				err = printChanges(command.OutOrStdout(), page, flags.isJSON)
			}
			recordCount, hasCursor = recordCount+len(page.GetChanges()), page.GetCursor() != ""
			if ctx.Err() != nil {
				return nil // An interrupt is the normal end.
			}
			if err != nil || limit > 0 && recordCount >= limit {
				return err
			}
		}
		return nil
	})
	command.Flags().StringVar(&after, "after", "", "skip the list, and start after this private `POSITION`")
	command.Flags().IntVar(&limit, "limit", 0, "exit after the page that reaches this many records (default: never)")
	return command
}

func printChanges(output io.Writer, page *nerovav1.ListRecordChangesResponse, isJSON bool) error {
	var lines bytes.Buffer
	if !isJSON {
		for _, record := range page.Changes {
			position := record.Position
			if record.Deleted == nil { // Only the position of a change is a valid --after.
				position = "listed"
			}
			fmt.Fprintf(&lines, "%s  %s  %s\n", position, escapeText(record.Key), formatValue(record))
		}
	} else if err := apijson.WriteLine(&lines, page); err != nil {
		return err
	}
	_, err := lines.WriteTo(output)
	return err
}
