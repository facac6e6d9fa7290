package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
)

// eventFlagNames are the flags that describe a physical event.
const eventFlagNames = "event-type event-time location load seal remark outside-party"

// custodyCommands lists the custody operations with their optional and required flags.
var custodyCommands = []struct {
	name, summary      string
	newTransaction     func(*client.Custody) *nerovav1.Transaction
	optional, required string
}{
	{"register", "Claim containers for this company", client.Register, "as-marked " + eventFlagNames, ""},
	{
		"handoff", "Hand containers to a company, or offer them if it has no standing agreement", client.Handoff,
		"expected-version deadline offer-expiry " + eventFlagNames, "to",
	},
	{"accept", "Accept containers that are offered to this company", client.Accept, "expected-version deadline " + eventFlagNames, ""},
	{"decline", "Decline containers that are offered to this company", client.Decline, "expected-version " + eventFlagNames, ""},
	{"cancel", "Withdraw this company's offers", client.Cancel, "expected-version remark", ""},
	{"hold", "Place a customs hold, which blocks handoffs; --remark is its reason", client.Hold, "location", "remark"},
	{"release", "Lift this company's customs hold", client.Release, "reference remark", ""},
	{"remark", "Note damage, an inspection or insurance cover", client.Remark, "event-type event-time location load seal", "remark"},
	{"move", "Record an event, and the trucker or depot that has the container now", client.Movement, "expected-version " + eventFlagNames, ""},
	{"correct", "Propose a correction of a handoff to its other party", client.Correct, "reference company reverse " + eventFlagNames, ""},
	{"confirm-correction", "Agree to the correction proposed at --reference", client.ConfirmCorrection, "", "reference"},
	{"decline-correction", "Decline or withdraw the correction proposed at --reference", client.DeclineCorrection, "remark", "reference"},
	{"annul", "Approve the annulment of a false claim; it takes n - f companies", client.Annul, "expected-version remark", ""},
}

func newContainerCommand(flags *globalFlags) *cobra.Command {
	group := newGroupCommand("container", "Change and query container custody, which every member sees", newContainerQueryCommands(flags)...)
	for _, spec := range custodyCommands {
		var values custodyFlags
		command := newWriteCommand(flags, &cobra.Command{Use: spec.name + " ID...", Short: spec.summary, Args: cobra.MinimumNArgs(1)},
			func(ctx context.Context, call *clientCall, containers []string) error {
				if call.command.Flags().Changed("expected-version") {
					values.arguments.ExpectedVersion = &values.expectedVersion
				}
				if err := values.parseTimes(); err != nil {
					return err
				}
				submit := func() error {
					transactions := make([]*nerovav1.Transaction, len(containers))
					for index, container := range containers {
						arguments := proto.CloneOf(&values.arguments)
						arguments.Container = container
						transactions[index] = spec.newTransaction(arguments)
					}
					return call.submit(ctx, transactions...)
				}
				err := submit()
				if status.Code(err) == codes.AlreadyExists && (isDuration(values.deadline) || isDuration(values.offerExpiry)) {
					if err = values.restoreRelativeTimes(ctx, call); err == nil {
						err = submit()
					}
				}
				return err
			})
		available := values.newFlagSet()
		for name := range strings.FieldsSeq(spec.optional + " " + spec.required) {
			command.Flags().AddFlag(available.Lookup(name))
		}
		requireFlags(command, strings.Fields(spec.required)...)
		group.AddCommand(command)
	}
	return group
}

// custodyFlags holds the flags of a custody operation.
type custodyFlags struct {
	arguments                        client.Custody
	expectedVersion                  uint64
	eventTime, deadline, offerExpiry string
}

func (f *custodyFlags) newFlagSet() *pflag.FlagSet {
	set, arguments := pflag.NewFlagSet("", pflag.ContinueOnError), &f.arguments
	set.StringVar(&arguments.To, "to", "", "the receiving `COMPANY`")
	set.StringVar(&arguments.Company, "company", "", "the handoff's other `COMPANY`, if it is not the latest handoff")
	set.Uint64Var(&f.expectedVersion, "expected-version", 0, "reject unless the container has this `VERSION`")
	set.StringVar(&arguments.EventType, "event-type", "", "DCSA event `CODE`: LOAD, DISC, GTIN, GTOT, STUF, STRP, PICK, DROP, INSP, RSEA or RMVD")
	set.StringVar(&f.eventTime, "event-time", "", "when the event happened, as a `TIME` with its offset, such as 2026-07-01T14:00+02:00")
	set.StringVar(&arguments.Location, "location", "", "UN/LOCODE, such as NLRTM")
	set.StringVar(&arguments.Load, "load", "", "laden or empty")
	set.StringArrayVar(&arguments.Seals, "seal", nil, "seal `NUMBER`; repeat the flag for several")
	set.StringVar(&arguments.Remark, "remark", "", "free `TEXT`, which every member sees")
	set.StringVar(&arguments.OutsideParty, "outside-party", "", "`NAME` of the trucker or depot that has the container")
	set.StringVar(&f.deadline, "deadline", "", "reject if it would commit after this `TIME`, or this duration from now")
	set.StringVar(&f.offerExpiry, "offer-expiry", "", "let an offer expire at this `TIME`, or this duration from now (default 7 days)")
	set.StringVar(&arguments.Reference, "reference", "", "`POSITION` of the hold, handoff or correction")
	set.BoolVar(&arguments.AsMarked, "as-marked", false, "accept a marking that is not a valid ISO 6346 or ILU number")
	set.BoolVar(&arguments.Reverse, "reverse", false, "also return custody to the giver")
	return set
}

func (f *custodyFlags) parseTimes() (err error) {
	if f.eventTime != "" {
		eventTime, err := timetext.Parser{}.Parse(f.eventTime)
		if err != nil {
			return fmt.Errorf("--event-time: %w", err)
		}
		f.arguments.EventTime = eventTime.Format(time.RFC3339Nano)
	}
	if f.arguments.Deadline, err = parseTimeFlag("--deadline", f.deadline); err == nil {
		f.arguments.OfferExpiry, err = parseTimeFlag("--offer-expiry", f.offerExpiry)
	}
	return err
}

// restoreRelativeTimes replaces each time that was given as a duration with its value in the first
// request under call.requestID. Otherwise a repeated command has other contents, and is refused. Those
// values are in the request's entries, so it waits for the request's outcome.
func (f *custodyFlags) restoreRelativeTimes(ctx context.Context, call *clientCall) error {
	first, err := call.waitForOutcome(ctx)
	if err != nil {
		return err
	}
	if first.Status == nerovav1.Status_PENDING {
		return call.printResponse(first, nil)
	}
	entry, err := call.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: first.Results[0].Position})
	if err != nil {
		return err
	}
	_, arguments := entry.Transaction.GetCustody()
	if isDuration(f.deadline) {
		f.arguments.Deadline = cmp.Or(arguments.GetDeadline(), f.arguments.Deadline)
	}
	if isDuration(f.offerExpiry) {
		f.arguments.OfferExpiry = cmp.Or(arguments.GetOfferExpiry(), f.arguments.OfferExpiry)
	}
	return nil
}

func isDuration(text string) bool {
	_, err := timetext.ParseDuration(text)
	return err == nil
}

// parseTimeFlag reads a time with its offset, or a duration from now. It returns nil for empty text.
func parseTimeFlag(name, text string) (*timestamppb.Timestamp, error) {
	if text == "" {
		return nil, nil
	}
	if duration, err := timetext.ParseDuration(text); err == nil {
		return timestamppb.New(time.Now().Add(duration)), nil
	}
	parsed, err := timetext.Parser{}.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w; give a time with its offset, or a duration from now such as 10m, 2d or -48h", name, err)
	}
	return timestamppb.New(parsed), nil
}

func newAgreementCommand(flags *globalFlags) *cobra.Command {
	newChangeCommand := func(name, summary string, newTransaction func(*client.Custody) *nerovav1.Transaction) *cobra.Command {
		return newWriteCommand(flags, &cobra.Command{Use: name + " COMPANY", Short: summary, Args: cobra.ExactArgs(1)},
			func(ctx context.Context, call *clientCall, arguments []string) error {
				return call.submit(ctx, newTransaction(&client.Custody{Company: arguments[0]}))
			})
	}
	list := newReadCommand(flags, &cobra.Command{Use: "list", Short: "List the agreements that this company gives or has been given", Args: cobra.NoArgs},
		func(ctx context.Context, call *clientCall, _ []string) error {
			response, err := call.ListAgreements(ctx, &nerovav1.ListAgreementsRequest{MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal})
			if err != nil {
				return err
			}
			return call.printMessage(response, func(output io.Writer) {
				fmt.Fprintln(output, "GIVER\tRECEIVER")
				for _, agreement := range response.Agreements {
					fmt.Fprintf(output, "%s\t%s\n", agreement.Giver, agreement.Receiver)
				}
			})
		})
	return newGroupCommand("agreement", "Manage standing agreements, under which a handoff needs no acceptance",
		newChangeCommand("grant", "Accept every future handoff from a company", client.Agree),
		newChangeCommand("revoke", "Make a company's future handoffs to this company offers again", client.Revoke),
		list)
}
