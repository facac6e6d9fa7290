package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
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

const (
	// audienceFlagNames are the flags that say who reads an operation's details.
	audienceFlagNames = " reader visibility"
	// eventFlagNames are the flags that describe a physical event.
	eventFlagNames = " event-type event-time location facility vessel voyage load seal" + audienceFlagNames
	moveFlagNames  = " remark outside-party" + eventFlagNames
	noteFlagNames  = " remark" + audienceFlagNames
)

// custodyCommand is a custody operation with the names of its optional and required flags.
type custodyCommand struct {
	name, summary      string
	newTransaction     func(*client.Custody) *nerovav1.Transaction
	optional, required string
}

var containerCommands = []custodyCommand{
	{"register", "Claim containers for this company", client.Register, "as-marked" + moveFlagNames, ""},
	{
		"handoff", "Hand containers to a company, or offer them if it has no standing agreement",
		client.Handoff, "expected-version deadline offer-expiry immediate put put-version" + moveFlagNames, "to",
	},
	{
		"receive", "Report that this company received containers; without a standing agreement the holder must accept",
		client.Receive, "company expected-version deadline offer-expiry immediate put put-version" + moveFlagNames, "",
	},
	{
		"accept", "Accept an offer to this company, or a request for a container that it holds",
		client.Accept, "company expected-version deadline" + moveFlagNames, "",
	},
	{
		"decline", "Decline an offer to this company, or a request for a container that it holds",
		client.Decline, "company expected-version" + moveFlagNames, "",
	},
	{"cancel", "Withdraw this company's offers or requests", client.Cancel, "expected-version" + noteFlagNames, ""},
	{
		"hold", "Place a customs hold, which stops containers from leaving; --remark is its reason",
		client.Hold, "scope at location" + audienceFlagNames, "remark",
	},
	{"release", "Lift this company's customs hold", client.Release, "reference" + noteFlagNames, ""},
	{"remark", "Note damage, an inspection or insurance cover", client.Remark, eventFlagNames, "remark"},
	{
		"move", "Record an event, and the trucker or depot that has the container now",
		client.Movement, "expected-version" + moveFlagNames, "",
	},
	{
		"correct", "Correct this company's own entry, or propose the correction of a handoff to its other party",
		client.Correct, "reference company reverse clear" + moveFlagNames, "",
	},
	{
		"retract", "Withdraw this company's movement or remark at --reference",
		client.Retract, noteFlagNames, "reference",
	},
	{
		"disclose", "Let the company --to read the details of the entry at --reference",
		client.Disclose, "include-superseded", "reference to",
	},
	{
		"confirm-correction", "Agree to the correction proposed at --reference",
		client.ConfirmCorrection, "", "reference",
	},
	{
		"decline-correction", "Decline or withdraw the correction proposed at --reference",
		client.DeclineCorrection, noteFlagNames, "reference",
	},
	{
		"annul", "Approve the annulment of a false claim; it takes n - f companies",
		client.Annul, "expected-version" + noteFlagNames, "",
	},
}

func newContainerCommand(flags *globalFlags) *cobra.Command {
	group := newGroupCommand("container", "Change and query container custody, which every member sees",
		newContainerQueryCommands(flags)...)
	return addCustodyCommands(flags, group, containerCommands)
}

func addCustodyCommands(flags *globalFlags, group *cobra.Command, specs []custodyCommand) *cobra.Command {
	for _, spec := range specs {
		values := &custodyFlags{newTransaction: spec.newTransaction}
		command := &cobra.Command{Use: spec.name + " ID...", Short: spec.summary, Args: cobra.MinimumNArgs(1)}
		command = newWriteCommand(flags, command, values.runCommand)
		available := values.newFlagSet()
		for name := range strings.FieldsSeq(spec.optional + " " + spec.required) {
			command.Flags().AddFlag(available.Lookup(name))
		}
		addAtomicFlag(command, &values.isAtomic)
		requireFlags(command, strings.Fields(spec.required)...)
		group.AddCommand(command)
	}
	return group
}

// custodyFlags holds the flags of a custody operation.
type custodyFlags struct {
	arguments                        client.Custody
	puts, putVersions                []string
	expectedVersion                  uint64
	isAtomic                         bool
	eventTime, deadline, offerExpiry string
	newTransaction                   func(*client.Custody) *nerovav1.Transaction
}

func (f *custodyFlags) newFlagSet() *pflag.FlagSet {
	set, arguments := pflag.NewFlagSet("", pflag.ContinueOnError), &f.arguments
	set.StringVar(&arguments.To, "to", "", "the receiving `COMPANY`")
	set.StringVar(&arguments.Company, "company", "", "reject unless the other party is this `COMPANY`")
	set.Uint64Var(&f.expectedVersion, "expected-version", 0, "reject unless the container has this `VERSION`")
	set.StringVar(&arguments.EventType, "event-type", "",
		"DCSA event `CODE`: LOAD, DISC, GTIN, GTOT, STUF, STRP, PICK, DROP, INSP, RSEA or RMVD")
	set.StringVar(&f.eventTime, "event-time", "",
		"when the event happened, as a `TIME` with its offset, such as 2026-07-01T14:00+02:00")
	set.StringVar(&arguments.Location, "location", "", "UN/LOCODE, such as NLRTM")
	set.StringVar(&arguments.Facility, "facility", "", "`CODE` of the terminal or depot")
	set.StringVar(&arguments.Vessel, "vessel", "", "the vessel's IMO number or `NAME`")
	set.StringVar(&arguments.Voyage, "voyage", "", "the carrier's voyage `NUMBER`")
	set.StringVar(&arguments.Load, "load", "", "laden or empty")
	set.StringArrayVar(&arguments.Seals, "seal", nil, "seal `NUMBER`; repeat the flag for several")
	set.StringVar(&arguments.Remark, "remark", "", "free `TEXT`")
	set.StringVar(&arguments.OutsideParty, "outside-party", "", "`NAME` of the trucker or depot that has the container")
	set.StringSliceVar(&arguments.Readers, "reader", nil,
		"a further `COMPANY` that can read the details; repeat the flag for several")
	set.StringVar(&arguments.Visibility, "visibility", "",
		"who reads the details: involved (default: parties, operator, previous holder), parties or public")
	set.BoolVar(&arguments.IncludeSuperseded, "include-superseded", false,
		"also reveal details that were since cleared, replaced or withdrawn")
	set.StringVar(&f.deadline, "deadline", "", "reject if it would commit after this `TIME`, or this duration from now")
	set.StringVar(&f.offerExpiry, "offer-expiry", "",
		"let an offer or a request expire at this `TIME`, or this duration from now (default 7 days)")
	set.BoolVar(&arguments.Immediate, "immediate", false, "reject unless custody moves at once")
	set.StringArrayVar(&f.puts, "put", nil,
		"write the private record `KEY=VALUE` exactly if custody moves; implies --immediate")
	set.StringArrayVar(&f.putVersions, "put-version", nil,
		"reject the --put of a record unless it has a version when custody moves, as `KEY=VERSION`; 0 means absent")
	set.StringVar(&arguments.HoldScope, "scope", "", "what the hold blocks: departure (default) or all")
	set.StringVar(&arguments.HoldSite, "at", "",
		"apply the hold only while the holder is this `SITE`: a company, or role:NAME (needs rule version 6)")
	set.StringVar(&arguments.Reference, "reference", "", "`POSITION` of the entry that this one concerns")
	set.BoolVar(&arguments.AsMarked, "as-marked", false, "accept a marking that is not a valid ISO 6346 or ILU number")
	set.BoolVar(&arguments.Reverse, "reverse", false, "undo the handoff, which returns custody to the giver")
	set.StringSliceVar(&arguments.ClearFields, "clear", nil, "remove this `FIELD`, such as outside-party")
	return set
}

func (f *custodyFlags) runCommand(ctx context.Context, call *clientCall, containers []string) error {
	call.isAtomic = f.isAtomic
	if call.command.Flags().Changed("expected-version") {
		f.arguments.ExpectedVersion = &f.expectedVersion
	}
	if call.command.Flags().Changed("at") && f.arguments.HoldSite == "" {
		return errors.New("--at is empty; omit the flag for a hold at every holder")
	}
	if err := f.parseTimes(); err != nil {
		return err
	}
	err := f.submitTransactions(ctx, call, containers)
	if status.Code(err) != codes.AlreadyExists || (!isDuration(f.deadline) && !isDuration(f.offerExpiry)) {
		return err
	}
	if err := f.restoreRelativeTimes(ctx, call); err != nil {
		return err
	}
	return f.submitTransactions(ctx, call, containers)
}

func (f *custodyFlags) submitTransactions(ctx context.Context, call *clientCall, containers []string) error {
	transactions := make([]*nerovav1.Transaction, len(containers))
	for index, container := range containers {
		arguments := proto.CloneOf(&f.arguments)
		arguments.Container = container
		transactions[index] = f.newTransaction(arguments)
	}
	for _, put := range f.puts {
		key, value, hasValue := strings.Cut(put, "=")
		if !hasValue || len(containers) > 1 {
			return errors.New("--put needs the form KEY=VALUE, and exactly one container")
		}
		transactions = append(transactions, client.Put(key, []byte(value)))
	}
	for _, condition := range f.putVersions {
		key, text, _ := strings.Cut(condition, "=")
		version, err := strconv.ParseUint(text, 10, 64)
		index := slices.IndexFunc(transactions, func(transaction *nerovav1.Transaction) bool {
			return transaction.GetPut() != nil && transaction.GetPut().Key == key
		})
		if err != nil || index < 0 {
			return fmt.Errorf("--put-version %q needs the form KEY=VERSION, with the KEY of a --put", condition)
		}
		transactions[index].GetPut().ExpectedVersion = &version
	}
	return call.submit(ctx, transactions...)
}

func (f *custodyFlags) parseTimes() (err error) {
	if f.eventTime != "" {
		eventTime, err := timetext.Parser{}.Parse(f.eventTime)
		if err != nil {
			return fmt.Errorf("--event-time: %w", err)
		}
		f.arguments.EventTime = eventTime.Format(time.RFC3339Nano)
	}
	f.arguments.Deadline, err = parseTimeFlag("--deadline", f.deadline)
	if err == nil {
		f.arguments.OfferExpiry, err = parseTimeFlag("--offer-expiry", f.offerExpiry)
	}
	return err
}

// restoreRelativeTimes replaces each time that was given as a duration with its value in the first
// request under call.requestID. Otherwise a repeated command has other contents, and is refused. Those
// values come with the request's outcome, so it waits for that.
func (f *custodyFlags) restoreRelativeTimes(ctx context.Context, call *clientCall) error {
	first, err := call.waitForOutcome(ctx)
	if err != nil {
		return err
	}
	if first.Status == nerovav1.Status_PENDING {
		return call.printResponse(first, nil)
	}
	if isDuration(f.deadline) {
		f.arguments.Deadline = cmp.Or(first.Deadline, f.arguments.Deadline)
	}
	if isDuration(f.offerExpiry) {
		f.arguments.OfferExpiry = cmp.Or(first.OfferExpiry, f.arguments.OfferExpiry)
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
		return nil, fmt.Errorf("%s: %w; give a time with its offset, or a duration from now such as 10m, 2d or -48h",
			name, err)
	}
	return timestamppb.New(parsed), nil
}
