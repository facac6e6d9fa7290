package cli

import (
	"cmp"
	"context"
	"encoding/csv"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

var containerColumns = []string{
	"container", "holder", "owner", "state", "held_since", "location", "facility", "vessel", "voyage", "load",
	"last_event", "last_event_time", "last_event_position", "details_access", "version", "notes", "in_yard_since",
}

func newContainerListCommand(flags *globalFlags) *cobra.Command {
	var listing containerListFlags
	var request nerovav1.ListContainersRequest
	var isAll bool
	command := newReadCommand(flags, &cobra.Command{
		Use: "list", Short: "List containers by owner, holder, location, voyage or dwell time", Args: cobra.NoArgs,
		Long: `List containers with their last events, after all corrections. The filters combine.

The list has this company's containers, unless you pass --all, --holder, --owner, --on-hold, --location, --facility,
--vessel or --voyage. Standard error says how many containers have details that this company cannot read.`,
		Example: `  nerova container list --state in-yard
  nerova container list --owner carrier1 --in-yard-longer-than 5d --format csv
  nerova container list --vessel 9811000 --voyage 042W`,
	}, func(ctx context.Context, call *clientCall, _ []string) (err error) {
		var emptyNotice string
		scope := cmp.Or(request.Holder, request.Owner, request.Location, request.Facility, request.Vessel, request.Voyage)
		if scope == "" && !isAll && !request.OnHold {
			request.Holder, err = call.getCompany(ctx)
			emptyNotice = request.Holder + " holds no container; --all lists those of every company."
			if cmp.Or(request.State, request.HeldLongerThan, request.InYardLongerThan) != "" {
				emptyNotice = request.Holder + " holds no such container; --all lists those of every company."
			}
		}
		if err != nil {
			return err
		}
		return listing.printContainers(ctx, call, &request, emptyNotice)
	})
	set := command.Flags()
	set.StringVar(&request.Holder, "holder", "", "only those that this `COMPANY` holds")
	set.BoolVar(&isAll, "all", false, "list every company's containers")
	set.BoolVar(&request.OnHold, "on-hold", false, "only those under a customs hold")
	set.StringVar(&request.Owner, "owner", "",
		"only those that this `COMPANY` operates: as the assignee, the owner of the prefix, or else the registrant")
	set.StringVar(&request.State, "state", "", "only those in this `STATE`: in-yard, departed or on-vessel")
	set.StringVar(&request.Location, "location", "", "only those whose last event has this `UN/LOCODE`")
	set.StringVar(&request.Facility, "facility", "", "only those whose last event has this facility `CODE`")
	set.StringVar(&request.Vessel, "vessel", "", "only those whose last event has this `VESSEL`")
	set.StringVar(&request.Voyage, "voyage", "", "only those whose last event has this `VOYAGE`")
	set.StringVar(&request.HeldLongerThan, "held-longer-than", "",
		"only those that have been with their holder for longer than this `DURATION`, such as 5d or 36h")
	set.StringVar(&request.InYardLongerThan, "in-yard-longer-than", "",
		"only those that have been in their holder's yard, without leaving it, for longer than this `DURATION`")
	command.MarkFlagsMutuallyExclusive("holder", "all")
	refuseEmptyFlags(command, "owner", "state", "location", "facility", "vessel", "voyage", "held-longer-than",
		"in-yard-longer-than")
	return listing.register(command)
}

// refuseEmptyFlags makes command fail if one of the named filters is empty, as an unset shell variable leaves it.
func refuseEmptyFlags(command *cobra.Command, names ...string) {
	command.PreRunE = func(*cobra.Command, []string) error {
		for _, name := range names {
			if flag := command.Flag(name); flag.Changed && flag.Value.String() == flag.DefValue {
				return fmt.Errorf("--%s is empty; omit the flag for no filter", name)
			}
		}
		return nil
	}
}

// containerListFlags formats and limits a list of containers.
type containerListFlags struct {
	paging pagingFlags
	format string
}

func (f *containerListFlags) register(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&f.format, "format", "", "table, csv or json (default: table, or json with --json)")
	return f.paging.register(command)
}

// printContainers writes emptyNotice, which names an implicit filter, to standard error if the table is empty.
func (f *containerListFlags) printContainers(
	ctx context.Context, call *clientCall, request *nerovav1.ListContainersRequest, emptyNotice string,
) (err error) {
	format := strings.ToLower(f.format)
	switch {
	case !slices.Contains([]string{"", "table", "csv", "json"}, format):
		return fmt.Errorf("--format is %q, expected table, csv or json", f.format)
	case format == "json":
		call.flags.isJSON = true
	case format != "" && call.flags.isJSON:
		return fmt.Errorf("--format %s contradicts --json", format)
	}
	request.MinimumPosition, request.Linearizable = call.minimumPosition, !call.isLocal
	list := &nerovav1.ListContainersResponse{}
	readPage := func(pageSize uint32, pageToken string) ([]*nerovav1.Container, string, error) {
		if request.PageSize, request.PageToken = pageSize, pageToken; pageToken == "" {
			list.UnreadableCount = 0 // The list may be starting again.
		}
		page, err := call.ListContainers(ctx, request)
		list.Position, list.IndexPosition = page.GetPosition(), page.GetIndexPosition()
		list.UnreadableCount += page.GetUnreadableCount()
		return page.GetContainers(), page.GetNextPageToken(), err
	}
	if list.Containers, list.NextPageToken, err = collectPages(&f.paging, readPage); err != nil {
		return err
	}
	if format == "csv" {
		err = writeContainerCSV(call.command.OutOrStdout(), list.Containers)
		printNextPage(call.command.ErrOrStderr(), list.NextPageToken)
	} else {
		err = call.printMessage(list, func(output io.Writer) { printContainerTable(output, list) })
	}
	if call.flags.isJSON {
		return err
	}
	if len(list.Containers) == 0 && emptyNotice != "" && f.paging.pageToken == "" {
		call.command.PrintErrln(emptyNotice)
	}
	if list.UnreadableCount > 0 {
		effect := "without a location"
		if cmp.Or(request.Location, request.Facility, request.Vessel, request.Voyage) != "" {
			effect = "left out"
		}
		call.command.PrintErrf("Containers %s, because this company cannot read their details: %d\n", effect,
			list.UnreadableCount)
	}
	return err
}

func formatOptionalTime(value *timestamppb.Timestamp) string {
	if value == nil {
		return ""
	}
	return apijson.FormatTime(value)
}

func printContainerTable(output io.Writer, list *nerovav1.ListContainersResponse) {
	joinCell := func(first, second string) string { return escapeText(strings.TrimSpace(first + " " + second)) }
	fmt.Fprintln(output,
		"CONTAINER\tHOLDER\tVERSION\tSTATE\tHELD SINCE\tIN YARD SINCE\tLOCATION\tVOYAGE\tLAST EVENT\tNOTES")
	for _, container := range list.Containers {
		event := container.LastEvent
		fmt.Fprintf(output, "%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", container.Container, container.Holder,
			container.Version, container.GetState(), formatOptionalTime(container.HeldSince),
			formatOptionalTime(container.InYardSince),
			cmp.Or(accessNotes[event.GetDetailsAccess()], joinCell(container.GetLocation(), container.GetFacility())),
			joinCell(container.GetVessel(), container.GetVoyage()), joinCell(event.GetEventType(), event.GetEventTime()),
			strings.Join(listContainerNotes(container), "; "))
	}
	printNextPage(output, list.NextPageToken)
}

func writeContainerCSV(output io.Writer, containers []*nerovav1.Container) error {
	rows := [][]string{containerColumns}
	for _, container := range containers {
		event, detailsAccess := container.LastEvent, ""
		if access := event.GetDetailsAccess(); access != nerovav1.DetailsAccess_DETAILS_ACCESS_UNSPECIFIED {
			detailsAccess = access.String()
		}
		rows = append(rows, escapeFormulas([]string{
			container.Container, container.Holder, container.GetOwner(), container.GetState(),
			formatOptionalTime(container.HeldSince), container.GetLocation(), container.GetFacility(), container.GetVessel(),
			container.GetVoyage(), container.GetLoad(), event.GetEventType(), event.GetEventTime(), event.GetPosition(),
			detailsAccess, strconv.FormatUint(container.Version, 10), strings.Join(listContainerNotes(container), "; "),
			formatOptionalTime(container.InYardSince),
		}))
	}
	return csv.NewWriter(output).WriteAll(rows)
}
