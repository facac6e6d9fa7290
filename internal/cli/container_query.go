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
		newContainerListCommand(flags), newContainerOffersCommand(flags), newContainerCorrectionsCommand(flags),
	}
}

func newContainerShowCommand(flags *globalFlags) *cobra.Command {
	return newReadCommand(flags, &cobra.Command{Use: "show ID", Short: "Show who holds a container, with its offer and holds", Args: cobra.ExactArgs(1)},
		func(ctx context.Context, call *clientCall, arguments []string) error {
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

func formatHolder(holder string) string { return cmp.Or(holder, "none: the claim was annulled") }

// listContainerNotes returns a "label: text" for the container's outside party, offer and holds.
func listContainerNotes(container *nerovav1.Container) []string {
	notes := appendLabeled(nil, "outside party: ", container.OutsideParty)
	if offer := container.Offer; offer != nil {
		notes = append(notes, fmt.Sprintf("offer: to %s until %s (%s)", offer.To, apijson.FormatTime(offer.Expiry), offer.Position))
	}
	for _, hold := range container.Holds {
		notes = append(notes, fmt.Sprintf("hold: %s, by %s (%s)", escapeText(hold.Reason), hold.Issuer, hold.Position))
	}
	return notes
}

func newContainerHistoryCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	return paging.register(newReadCommand(flags, &cobra.Command{
		Use: "history ID", Short: "List a container's entries; --json gives the newest first", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		entries, pageToken, err := collectPages(&paging, func(pageSize uint32, pageToken string) ([]*nerovav1.Entry, string, error) {
			page, err := call.GetHistory(ctx, &nerovav1.GetHistoryRequest{
				Container: arguments[0], PageSize: pageSize, PageToken: pageToken, MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			return page.GetEntries(), page.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		return call.printMessage(&nerovav1.GetHistoryResponse{Entries: entries, NextPageToken: pageToken}, func(output io.Writer) {
			fmt.Fprintln(output, "POSITION\tCOMMITTED\tBY\tACTION\tHOLDER\tDETAILS")
			for _, entry := range slices.Backward(entries) {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n", entry.Position, apijson.FormatTime(entry.Time),
					entry.Origin, entry.Result.Action, entry.Result.Holder, summarizeEvent(entry))
			}
			printNextPage(output, pageToken)
		})
	}))
}

func summarizeEvent(entry *nerovav1.Entry) string {
	var parts []string
	if entry.Giver != "" {
		parts = append(parts, entry.Giver+" to "+entry.Receiver)
	}
	_, arguments := entry.Transaction.GetCustody()
	for _, field := range [][2]string{
		{"", arguments.GetEventType()}, {"at ", arguments.GetEventTime()}, {"in ", arguments.GetLocation()}, {"", arguments.GetLoad()},
		{"seal ", strings.Join(arguments.GetSeals(), " ")}, {"with ", arguments.GetOutsideParty()}, {"remark: ", arguments.GetRemark()},
		{"refers to ", entry.FindLink(nerovav1.RelationReference)},
	} {
		parts = appendLabeled(parts, field[0], field[1])
	}
	return strings.Join(parts, ", ")
}

func newContainerHolderCommand(flags *globalFlags) *cobra.Command {
	var timeText string
	command := newReadCommand(flags, &cobra.Command{
		Use: "holder ID --at TIME", Short: "Show who held a container at a time, by the ledger's commit times", Args: cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		at, err := parseTimeFlag("--at", timeText)
		if err != nil {
			return err
		}
		holder, err := call.GetHolder(ctx, &nerovav1.GetHolderRequest{
			Container: arguments[0], Time: at, MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if err != nil {
			return err
		}
		return call.printMessage(holder, func(output io.Writer) {
			fmt.Fprintf(output, "container\t%s\nholder\t%s\nversion\t%d\nlast entry\t%s, committed %s\n",
				holder.Container, formatHolder(holder.Holder), holder.Version, holder.Entry.Position, apijson.FormatTime(holder.Entry.Time))
		})
	})
	command.Flags().StringVar(&timeText, "at", "", "a `TIME` with its offset, such as 2026-07-01T14:00+02:00, or a duration from now, such as -48h")
	requireFlags(command, "at")
	return command
}

func newContainerListCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	var holder string
	var isAll bool
	command := newReadCommand(flags, &cobra.Command{Use: "list", Short: "List the containers that a company holds", Args: cobra.NoArgs},
		func(ctx context.Context, call *clientCall, _ []string) (err error) {
			if holder == "" && !isAll {
				if holder, err = call.getCompany(ctx); err != nil {
					return err
				}
			}
			return printContainers(ctx, call, &paging, &nerovav1.ListContainersRequest{Holder: holder})
		})
	command.Flags().StringVar(&holder, "holder", "", "the `COMPANY` (default: this company)")
	command.Flags().BoolVar(&isAll, "all", false, "list every company's containers")
	command.MarkFlagsMutuallyExclusive("holder", "all")
	return paging.register(command)
}

func newContainerOffersCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	return paging.register(newReadCommand(flags, &cobra.Command{Use: "offers", Short: "List the offers that await this company", Args: cobra.NoArgs},
		func(ctx context.Context, call *clientCall, _ []string) error {
			company, err := call.getCompany(ctx)
			if err != nil {
				return err
			}
			return printContainers(ctx, call, &paging, &nerovav1.ListContainersRequest{OfferedTo: company})
		}))
}

// getCompany returns the name that the nodes have for their company.
func (c *clientCall) getCompany(ctx context.Context) (string, error) {
	status, err := c.GetStatus(ctx)
	return status.GetCompany(), err
}

func printContainers(ctx context.Context, call *clientCall, paging *pagingFlags, request *nerovav1.ListContainersRequest) error {
	request.MinimumPosition, request.Linearizable = call.minimumPosition, !call.isLocal
	containers, pageToken, err := collectPages(paging, func(pageSize uint32, pageToken string) ([]*nerovav1.Container, string, error) {
		request.PageSize, request.PageToken = pageSize, pageToken
		page, err := call.ListContainers(ctx, request)
		return page.GetContainers(), page.GetNextPageToken(), err
	})
	if err != nil {
		return err
	}
	return call.printMessage(&nerovav1.ListContainersResponse{Containers: containers, NextPageToken: pageToken}, func(output io.Writer) {
		fmt.Fprintln(output, "CONTAINER\tHOLDER\tVERSION\tNOTES")
		for _, container := range containers {
			fmt.Fprintf(output, "%s\t%s\t%d\t%s\n", container.Container, container.Holder, container.Version, strings.Join(listContainerNotes(container), "; "))
		}
		printNextPage(output, pageToken)
	})
}

func newContainerCorrectionsCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	return paging.register(newReadCommand(flags, &cobra.Command{
		Use: "corrections", Short: "List the open corrections that this company proposed or must answer", Args: cobra.NoArgs,
	}, func(ctx context.Context, call *clientCall, _ []string) error {
		corrections, pageToken, err := collectPages(&paging, func(pageSize uint32, pageToken string) ([]*nerovav1.Correction, string, error) {
			page, err := call.ListCorrections(ctx, &nerovav1.ListCorrectionsRequest{
				PageSize: pageSize, PageToken: pageToken, MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			return page.GetCorrections(), page.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		return call.printMessage(&nerovav1.ListCorrectionsResponse{Corrections: corrections, NextPageToken: pageToken}, func(output io.Writer) {
			fmt.Fprintln(output, "POSITION\tCONTAINER\tHANDOFF\tPROPOSER\tAWAITS\tREVERSES\tEXPIRES")
			for _, correction := range corrections {
				fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%t\t%s\n", correction.Position, correction.Container, correction.HandoffPosition,
					correction.Proposer, correction.Counterparty, correction.Reverse, apijson.FormatTime(correction.Expiry))
			}
			printNextPage(output, pageToken)
		})
	}))
}
