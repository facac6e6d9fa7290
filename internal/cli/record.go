package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/spf13/cobra"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// maxListedValueLength shortens the values in the text form of record list.
const maxListedValueLength = 80

func newRecordCommand(flags *globalFlags) *cobra.Command {
	return newGroupCommand("record", "Write and read private records, which never leave the company",
		newRecordPutCommand(flags), newRecordGetCommand(flags), newRecordDeleteCommand(flags),
		newRecordListCommand(flags),
		newRecordIncrementCommand(flags), newRecordHistoryCommand(flags), newRecordWatchCommand(flags))
}

// conditionFlags holds the conditions of a record write.
type conditionFlags struct {
	expectedVersion uint64
	holders         []string
}

func (f *conditionFlags) register(command *cobra.Command) *cobra.Command {
	command.Flags().Uint64Var(&f.expectedVersion, "expected-version", 0,
		"reject unless the record has this `VERSION`; 0 means that it must not exist")
	command.Flags().StringArrayVar(&f.holders, "if-holder", nil,
		"reject unless COMPANY holds CONTAINER, given as `CONTAINER=COMPANY`")
	return command
}

// submit sends update, which writes key, under the conditions.
func (f *conditionFlags) submit(ctx context.Context, call *clientCall, key string, update *nerovav1.Update) error {
	var expectedVersion *uint64
	if call.command.Flags().Changed("expected-version") {
		expectedVersion = &f.expectedVersion
	}
	for _, condition := range f.holders {
		container, holder, isPair := strings.Cut(condition, "=")
		if !isPair {
			return fmt.Errorf("--if-holder is %q, expected CONTAINER=COMPANY", condition)
		}
		update.HolderConditions = append(update.HolderConditions,
			&nerovav1.HolderCondition{Container: container, Holder: holder})
	}
	transaction := client.Update(update)
	if len(update.Puts) > 0 {
		if update.Puts[0].Key, update.Puts[0].ExpectedVersion = key, expectedVersion; len(f.holders) == 0 {
			transaction.Operation = &nerovav1.Transaction_Put{Put: update.Puts[0]}
		}
	} else if update.Deletes = []*nerovav1.Delete{{Key: key, ExpectedVersion: expectedVersion}}; len(f.holders) == 0 {
		transaction.Operation = &nerovav1.Transaction_Delete{Delete: update.Deletes[0]}
	}
	return call.submit(ctx, transaction)
}

func newRecordPutCommand(flags *globalFlags) *cobra.Command {
	var conditions conditionFlags
	var valueFile string
	var isText bool
	command := newWriteCommand(flags, &cobra.Command{
		Use:     "put KEY [VALUE]",
		Short:   "Set a record to any JSON, text or bytes",
		Example: `  nerova record put booking/NRV-1042 '{"shipper": "Acme", "teu": 2}'`,
		Args:    cobra.RangeArgs(1, 2),
	}, func(ctx context.Context, call *clientCall, arguments []string) (err error) {
		put := &nerovav1.Put{}
		if isText {
			put.ValueEncoding = "text"
		}
		switch hasValue := len(arguments) == 2; {
		case hasValue == (valueFile != ""):
			return fmt.Errorf("give either VALUE or --file (see %q)", call.command.CommandPath()+" --help")
		case hasValue:
			put.Value = []byte(arguments[1])
		default:
			if put.Value, err = readRequestInput(call.command, valueFile); err != nil {
				return err
			}
		}
		return conditions.submit(ctx, call, arguments[0], &nerovav1.Update{Puts: []*nerovav1.Put{put}})
	})
	command.Flags().StringVar(&valueFile, "file", "", "read the value from `FILE`, or from standard input if it is -")
	command.Flags().BoolVar(&isText, "text", false, "keep the value a string in JSON, even if it looks like a number")
	return conditions.register(command)
}

func newRecordDeleteCommand(flags *globalFlags) *cobra.Command {
	var conditions conditionFlags
	return conditions.register(newWriteCommand(flags, &cobra.Command{
		Use:   "delete KEY",
		Short: "Remove a record; its earlier values stay in the private chain",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		return conditions.submit(ctx, call, arguments[0], &nerovav1.Update{})
	}))
}

func newRecordIncrementCommand(flags *globalFlags) *cobra.Command {
	increment := &nerovav1.Increment{}
	var minimum, maximum int64
	command := newWriteCommand(flags, &cobra.Command{
		Use:     "increment KEY",
		Short:   "Add to a record that is an integer, or to an integer field of a JSON record",
		Example: "  nerova record increment voyage/V42 --field free_slots --by -2 --min 0",
		Args:    cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		increment.Key = arguments[0]
		if call.command.Flags().Changed("min") {
			increment.Min = &minimum
		}
		if call.command.Flags().Changed("max") {
			increment.Max = &maximum
		}
		return call.submit(ctx, client.Increment(increment))
	})
	command.Flags().StringVar(&increment.Field, "field", "", "the `NAME` of a field of the record's JSON object")
	command.Flags().Int64Var(&increment.By, "by", 1, "the `NUMBER` to add")
	command.Flags().Int64Var(&minimum, "min", 0, "reject if the result would be below this `NUMBER`")
	command.Flags().Int64Var(&maximum, "max", 0, "reject if the result would be above this `NUMBER`")
	return command
}

func (c *clientCall) readRecord(ctx context.Context, key, position string) (*nerovav1.Record, error) {
	if position != "" {
		return c.GetRecordAt(ctx, key, position)
	}
	request := &nerovav1.GetRecordRequest{Key: key, MinimumPosition: c.minimumPosition, Linearizable: !c.isLocal}
	return c.GetRecord(ctx, request)
}

func newRecordGetCommand(flags *globalFlags) *cobra.Command {
	var isRaw bool
	var position string
	command := newReadCommand(flags, &cobra.Command{
		Use:   "get KEY",
		Short: "Print a record's value; --json adds its version",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		record, err := call.readRecord(ctx, arguments[0], position)
		if err != nil {
			return err
		}
		if flags.isJSON {
			return call.printMessage(record, nil)
		}
		if !isRaw && utf8.Valid(record.Value) && !strings.HasSuffix(string(record.Value), "\n") {
			record.Value = append(record.Value[:len(record.Value):len(record.Value)], '\n')
		}
		_, err = call.command.OutOrStdout().Write(record.Value)
		return err
	})
	command.Flags().StringVar(&position, "at", "", "read the record as it was at this private `POSITION`")
	command.Flags().BoolVar(&isRaw, "raw", false,
		"print exactly the value's bytes, without the newline that ends a text value")
	return command
}

func newRecordListCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	return paging.register(newReadCommand(flags, &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the records whose keys start with a prefix",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		records, pageToken, err := collectPages(&paging,
			func(pageSize uint32, pageToken string) ([]*nerovav1.Record, string, error) {
				page, err := call.ListRecords(ctx, &nerovav1.ListRecordsRequest{
					Prefix: strings.Join(arguments, ""), PageSize: pageSize, PageToken: pageToken,
					MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
				})
				return page.GetRecords(), page.GetNextPageToken(), err
			})
		if err != nil {
			return err
		}
		return call.printMessage(&nerovav1.ListRecordsResponse{Records: records, NextPageToken: pageToken},
			func(output io.Writer) {
				fmt.Fprintln(output, "KEY\tVERSION\tVALUE")
				for _, record := range records {
					fmt.Fprintf(output, "%s\t%d\t%s\n", escapeText(record.Key), record.Version, formatValue(record))
				}
				printNextPage(output, pageToken)
			})
	}))
}

// formatValue returns the start of a record's value, on one line.
func formatValue(record *nerovav1.Record) string {
	if record.GetDeleted() {
		return "(deleted)"
	}
	value := fmt.Sprintf("%.*s", maxListedValueLength, record.Value)
	if len(value) < len(record.Value) {
		value += "..."
	}
	return escapeText(strings.ToValidUTF8(value, "\uFFFD"))
}

// getRecordKey returns the key of a transaction on one record, or "".
func getRecordKey(transaction *nerovav1.Transaction) string {
	return cmp.Or(transaction.GetPut().GetKey(), transaction.GetDelete().GetKey(), transaction.GetIncrement().GetKey())
}
