package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

func newContainerQueryCommands(flags *globalFlags) []*cobra.Command {
	return []*cobra.Command{
		newContainerShowCommand(flags), newContainerHistoryCommand(flags), newContainerHolderCommand(flags),
		newContainerListCommand(flags), newContainerOffersCommand(flags), newContainerRequestsCommand(flags),
		newContainerCorrectionsCommand(flags),
	}
}

func newContainerShowCommand(flags *globalFlags) *cobra.Command {
	return newReadCommand(flags, &cobra.Command{
		Use: "show ID", Short: "Show who holds a container, with its operator, offer and holds", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		container, err := call.GetContainer(ctx, &nerovav1.GetContainerRequest{
			Container: arguments[0], MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if err != nil {
			return err
		}
		return call.printMessage(container, func(output io.Writer) {
			fmt.Fprintf(output, "container\t%s\nholder\t%s\nversion\t%d\nlast entry\t%s\n",
				container.Container, formatHolder(container.Holder), container.Version, container.Position)
			for _, note := range listContainerNotes(container) {
				fmt.Fprintln(output, strings.Replace(note, ": ", "\t", 1))
			}
		})
	})
}

func newContainerHistoryCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	var listsExcessRemarks bool
	command := newReadCommand(flags, &cobra.Command{
		Use: "history ID", Short: "List a container's entries; --json gives the newest first", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) (err error) {
		history := &nerovav1.GetHistoryResponse{}
		readPage := func(pageSize uint32, pageToken string) ([]*nerovav1.Entry, string, error) {
			page, err := call.GetHistory(ctx, &nerovav1.GetHistoryRequest{
				Container: arguments[0], ExcessRemarks: listsExcessRemarks, PageSize: pageSize, PageToken: pageToken,
				MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			history.HasExcessRemarks = page.GetHasExcessRemarks()
			return page.GetEntries(), page.GetNextPageToken(), err
		}
		entries, pageToken, err := collectPages(&paging, readPage)
		if err != nil {
			return err
		}
		history.Entries, history.NextPageToken = entries, pageToken
		return call.printMessage(history, func(output io.Writer) {
			fmt.Fprintln(output, "POSITION\tCOMMITTED\tBY\tACTION\tHOLDER\tSTATUS\tDETAILS")
			for _, entry := range slices.Backward(entries) {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", entry.Position, apijson.FormatTime(entry.Time),
					entry.Origin, entry.Result.Action, entry.Result.Holder, summarizeStatus(entry.CustodyStatus),
					summarizeEvent(entry))
			}
			if history.HasExcessRemarks && !listsExcessRemarks {
				fmt.Fprintln(output, "Some companies sent more remarks than their allowance; see --excess-remarks.")
			}
			printNextPage(output, pageToken)
		})
	})
	command.Flags().BoolVar(&listsExcessRemarks, "excess-remarks", false,
		"list the remarks beyond their senders' allowances instead")
	return paging.register(command)
}

func newContainerHolderCommand(flags *globalFlags) *cobra.Command {
	var timeText string
	var isByCommitTime bool
	command := newReadCommand(flags, &cobra.Command{
		Use: "holder ID --at TIME", Short: "Show who had a container at a time, by the events' own times",
		Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		at, err := parseTimeFlag("--at", timeText)
		if err != nil {
			return err
		}
		holder, err := call.GetHolder(ctx, &nerovav1.GetHolderRequest{
			Container: arguments[0], Time: at, ByCommitTime: isByCommitTime,
			MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if err != nil {
			return err
		}
		return call.printMessage(holder, func(output io.Writer) {
			fmt.Fprintf(output, "container\t%s\nholder\t%s\nversion\t%d\nlast entry\t%s, committed %s\n",
				holder.Container, formatHolder(holder.Holder), holder.Version,
				holder.Entry.Position, apijson.FormatTime(holder.Entry.Time))
			if holder.WithOutsideParty {
				name := cmp.Or(escapeText(holder.OutsideParty), accessNotes[holder.DetailsAccess])
				fmt.Fprintf(output, "outside party\t%s\n", name)
			}
			printHolderSources(output, holder)
		})
	})
	command.Flags().StringVar(&timeText, "at", "",
		"a `TIME` with its offset, such as 2026-07-01T14:00+02:00, or a duration from now, such as -48h")
	command.Flags().BoolVar(&isByCommitTime, "by-commit-time", false, "show what the ledger said at that time instead")
	requireFlags(command, "at")
	return command
}

func newContainerOffersCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{Use: "offers", Short: "List the offers that await this company"}
	return newAwaitingListCommand(flags, command, func(company string) *nerovav1.ListContainersRequest {
		return &nerovav1.ListContainersRequest{OfferedTo: company}
	})
}

func newContainerRequestsCommand(flags *globalFlags) *cobra.Command {
	command := &cobra.Command{Use: "requests", Short: "List the receivers' reports that await this company"}
	return newAwaitingListCommand(flags, command, func(company string) *nerovav1.ListContainersRequest {
		return &nerovav1.ListContainersRequest{Holder: company, Requested: true}
	})
}

// newAwaitingListCommand makes command list the containers that newRequest selects for the caller's company.
func newAwaitingListCommand(
	flags *globalFlags, command *cobra.Command, newRequest func(company string) *nerovav1.ListContainersRequest,
) *cobra.Command {
	var listing containerListFlags
	command.Args = cobra.NoArgs
	command = newReadCommand(flags, command, func(ctx context.Context, call *clientCall, _ []string) error {
		company, err := call.getCompany(ctx)
		if err != nil {
			return err
		}
		return listing.printContainers(ctx, call, newRequest(company),
			fmt.Sprintf("No %s await %s. Those that it has sent are not listed.", command.Name(), company))
	})
	return listing.register(command)
}

// getCompany returns the company's name. It prefers the profile's, because a token may lack read_status.
func (c *clientCall) getCompany(ctx context.Context) (string, error) {
	if company := c.GetCompany(); company != "" {
		return company, nil
	}
	status, err := c.GetStatus(ctx)
	return status.GetCompany(), err
}

func newContainerCorrectionsCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	return paging.register(newReadCommand(flags, &cobra.Command{
		Use: "corrections", Short: "List the open corrections that this company proposed or must answer",
		Args: cobra.NoArgs,
	}, func(ctx context.Context, call *clientCall, _ []string) error {
		readPage := func(pageSize uint32, pageToken string) ([]*nerovav1.Correction, string, error) {
			page, err := call.ListCorrections(ctx, &nerovav1.ListCorrectionsRequest{
				PageSize: pageSize, PageToken: pageToken,
				MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			return page.GetCorrections(), page.GetNextPageToken(), err
		}
		corrections, pageToken, err := collectPages(&paging, readPage)
		if err != nil {
			return err
		}
		response := &nerovav1.ListCorrectionsResponse{Corrections: corrections, NextPageToken: pageToken}
		return call.printMessage(response, func(output io.Writer) {
			fmt.Fprintln(output, "POSITION\tCONTAINER\tHANDOFF\tPROPOSER\tAWAITS\tREVERSES\tEXPIRES")
			for _, correction := range corrections {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%t\t%s\n", correction.Position, correction.Container,
					correction.HandoffPosition, correction.Proposer, correction.Counterparty, correction.Reverse,
					apijson.FormatTime(correction.Expiry))
			}
			printNextPage(output, pageToken)
		})
	}))
}
