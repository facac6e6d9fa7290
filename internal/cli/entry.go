package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// viewFlags selects a run of entries.
type viewFlags struct {
	viewName   string
	after      string
	includeAll bool
	changeFilterFlags
}

// changeFilterFlags holds the filters of the view events.
type changeFilterFlags struct {
	actions                 []string
	container, party, owner string
}

func (f *changeFilterFlags) register(command *cobra.Command) {
	set := command.Flags()
	set.StringSliceVar(&f.actions, "action", nil, "events: only the changes by these `ACTIONS`, such as held,released")
	set.StringVar(&f.container, "container", "", "events: only those of the container with this `ID`")
	set.StringVar(&f.party, "party", "", "events: only those whose sender, holder or other party is this `COMPANY`")
	set.StringVar(&f.owner, "owner", "", "events: only those of the containers that this `COMPANY` owns")
	refuseEmptyFlags(command, "action", "container", "party", "owner")
}

func (f *viewFlags) register(command *cobra.Command) *cobra.Command {
	command.Flags().StringVar(&f.viewName, "view", "ledger",
		"ledger (the private chain woven with the shared one), shared or private")
	command.Flags().StringVar(&f.after, "after", "",
		"start after this `POSITION`, or after the entry's cursor if it has one (default: at the first entry)")
	command.Flags().BoolVar(&f.includeAll, "all", false,
		"include the entries that are not transactions, such as slot headers and weave markers")
	return command
}

// registerWithEvents is register for a command that supports the view events too.
func (f *viewFlags) registerWithEvents(command *cobra.Command) *cobra.Command {
	f.changeFilterFlags.register(command)
	f.register(command).Flag("view").Usage += "; or events: upserts and deletions of events, holds and containers"
	return command
}

func (f *viewFlags) getView() (nerovav1.View, error) {
	view := nerovav1.View(nerovav1.View_value[strings.ToUpper(f.viewName)])
	if view == nerovav1.View_VIEW_UNSPECIFIED {
		return view, fmt.Errorf("--view is %q, expected ledger, shared, private or events", f.viewName)
	}
	return view, nil
}

func newEntryCommand(flags *globalFlags) *cobra.Command {
	return newGroupCommand("entry", "Read the ledger's entries by position", newEntryGetCommand(flags),
		newEntryListCommand(flags))
}

func newEntryGetCommand(flags *globalFlags) *cobra.Command {
	var index indexFlag
	command := &cobra.Command{
		Use: "get {POSITION | --index INDEX}", Short: "Show an entry with its links in the DAG", Args: cobra.MaximumNArgs(1),
	}
	return newReadCommand(flags, index.register(command),
		func(ctx context.Context, call *clientCall, arguments []string) error {
			arguments, err := index.resolveArguments(ctx, call, arguments)
			if err != nil || len(arguments) == 0 {
				return cmp.Or(err, errors.New("pass a POSITION, such as shared:42, or --index INDEX"))
			}
			entry, err := call.GetEntry(ctx, &nerovav1.GetEntryRequest{
				Position: arguments[0], MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			if err != nil {
				return err
			}
			return call.printMessage(entry, func(output io.Writer) {
				fmt.Fprintln(output, formatEntryLine(entry, "  "))
				if details := summarizeEvent(entry); details != "" {
					fmt.Fprintf(output, "details\t%s\n", details)
				}
				for _, link := range entry.Links {
					fmt.Fprintf(output, "link to %s\t%s\n", link.Relation, link.Position)
				}
			})
		})
}

func newEntryListCommand(flags *globalFlags) *cobra.Command {
	var selection viewFlags
	var limit uint32
	command := newReadCommand(flags, &cobra.Command{Use: "list", Short: "List one page of entries", Args: cobra.NoArgs},
		func(ctx context.Context, call *clientCall, _ []string) error {
			view, err := selection.getView()
			if err != nil {
				return err
			}
			page, err := call.ListEntries(ctx, &nerovav1.ListEntriesRequest{
				View: view, After: selection.after, TransactionsOnly: !selection.includeAll, PageSize: limit,
				Action: selection.actions, Container: selection.container, Party: selection.party, Owner: selection.owner,
				MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			if err != nil {
				return err
			}
			return call.printMessage(page, func(output io.Writer) {
				for _, entry := range page.Entries {
					fmt.Fprintln(output, formatEntryLine(entry, "\t"))
				}
				if !page.AtEnd {
					fmt.Fprintf(output, "Continue with --after %s\n", page.Cursor)
				}
			})
		})
	command.Flags().Uint32Var(&limit, "limit", 100, "print at most this many, up to 10000")
	return selection.registerWithEvents(command)
}

// formatEntryLine returns an entry's position, time, origin, summary and any cursor, joined by separator.
func formatEntryLine(entry *nerovav1.Entry, separator string) string {
	commitTime, summary := "-", strings.ToLower(entry.Kind.String())
	if entry.Time != nil {
		commitTime = apijson.FormatTime(entry.Time)
	}
	switch {
	case entry.EquivocatingCompany != "":
		summary = fmt.Sprintf("evidence that %s signed conflicting messages, reported by %s: %s",
			entry.EquivocatingCompany, entry.Origin, entry.Result.Status)
	case entry.Transaction != nil:
		summary = fmt.Sprintf("%s: %s %s", summarizeTransaction(entry.Transaction), entry.Result.Status,
			summarizeResult(entry.Result))
	case entry.Change != nil:
		summary = summarizeRowChange(entry.Change)
	case entry.Slot != nil:
		summary = fmt.Sprintf("slot %d of epoch %d, batch count %d", entry.Slot.Number, entry.Slot.Epoch,
			len(entry.Slot.Batches))
	case entry.Weave != nil:
		summary = fmt.Sprintf("weave of the shared indexes %d to %d", entry.Weave.SharedStart, entry.Weave.SharedSize-1)
	case entry.AnchorBatchNumber != nil:
		summary = fmt.Sprintf("anchor of batch %d", entry.GetAnchorBatchNumber())
	}
	origin := entry.Origin
	if origin == "" {
		origin = "-"
	}
	fields := []string{entry.Position, commitTime, origin, summary}
	if entry.Cursor != nil {
		fields = append(fields, "cursor "+entry.GetCursor())
	}
	return strings.Join(fields, separator)
}

func newWatchCommand(flags *globalFlags) *cobra.Command {
	var selection viewFlags
	var limit int
	command := &cobra.Command{
		Use:   "watch",
		Short: "Follow the ledger, one entry on each line; --after now skips the existing ones",
		Args:  cobra.NoArgs,
	}
	newReadCommand(flags, command, func(ctx context.Context, call *clientCall, _ []string) error {
		view, err := selection.getView()
		if err != nil {
			return err
		}
		// This read also reports a profile with wrong addresses, for which a watch would retry for ever.
		after, isAfterNow := selection.after, selection.after == nerovav1.AfterNow
		end, err := call.ListEntries(ctx, &nerovav1.ListEntriesRequest{
			View: view, After: nerovav1.AfterNow, MinimumPosition: call.minimumPosition,
			Linearizable: isAfterNow && !call.isLocal,
		})
		if err != nil {
			return err
		}
		if isAfterNow {
			after = end.Cursor
		}
		var line bytes.Buffer
		request := &nerovav1.WatchRequest{
			View: view, After: after, TransactionsOnly: !selection.includeAll,
			Action: selection.actions, Container: selection.container, Party: selection.party, Owner: selection.owner,
		}
		for entry, err := range call.Watch(ctx, request) {
			if ctx.Err() != nil {
				return nil // An interrupt is the normal end.
			}
			if err != nil {
				return err
			}
			if !flags.isJSON {
				line.WriteString(formatEntryLine(entry, "  ") + "\n")
			} else if err := apijson.WriteLine(&line, entry); err != nil {
				return err
			}
			if _, err := line.WriteTo(command.OutOrStdout()); err != nil {
				return err
			}
			if limit--; limit == 0 {
				break
			}
		}
		return nil
	})
	command.Flags().IntVar(&limit, "limit", 0, "exit after this many entries (default: never)")
	return selection.registerWithEvents(command)
}
