package cli

import (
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
		newRecordPutCommand(flags), newRecordGetCommand(flags), newRecordDeleteCommand(flags), newRecordListCommand(flags))
}

// conditionFlags holds the conditions of a record write.
type conditionFlags struct {
	expectedVersion uint64
	holders         []string
}

func (f *conditionFlags) register(command *cobra.Command) *cobra.Command {
	command.Flags().Uint64Var(&f.expectedVersion, "expected-version", 0, "reject unless the record has this `VERSION`; 0 means that it must not exist")
	command.Flags().StringArrayVar(&f.holders, "if-holder", nil, "reject unless COMPANY holds CONTAINER, given as `CONTAINER=COMPANY`")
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
		update.HolderConditions = append(update.HolderConditions, &nerovav1.HolderCondition{Container: container, Holder: holder})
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

func newRecordGetCommand(flags *globalFlags) *cobra.Command {
	var isRaw bool
	command := newReadCommand(flags, &cobra.Command{
		Use:   "get KEY",
		Short: "Print a record's value; --json adds its version",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		record, err := call.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: arguments[0], MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal})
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
	command.Flags().BoolVar(&isRaw, "raw", false, "print exactly the value's bytes, without the newline that ends a text value")
	return command
}

func newRecordListCommand(flags *globalFlags) *cobra.Command {
	var paging pagingFlags
	return paging.register(newReadCommand(flags, &cobra.Command{
		Use:   "list [PREFIX]",
		Short: "List the records whose keys start with a prefix",
		Args:  cobra.MaximumNArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		records, pageToken, err := collectPages(&paging, func(pageSize uint32, pageToken string) ([]*nerovav1.Record, string, error) {
			page, err := call.ListRecords(ctx, &nerovav1.ListRecordsRequest{
				Prefix: strings.Join(arguments, ""), PageSize: pageSize, PageToken: pageToken,
				MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
			})
			return page.GetRecords(), page.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		return call.printMessage(&nerovav1.ListRecordsResponse{Records: records, NextPageToken: pageToken}, func(output io.Writer) {
			fmt.Fprintln(output, "KEY\tVERSION\tVALUE")
			for _, record := range records {
				value := fmt.Sprintf("%.*s", maxListedValueLength, record.Value)
				if len(value) < len(record.Value) {
					value += "..."
				}
				fmt.Fprintf(output, "%s\t%d\t%s\n", escapeText(record.Key), record.Version, escapeText(strings.ToValidUTF8(value, "\uFFFD")))
			}
			printNextPage(output, pageToken)
		})
	}))
}
