package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/api/apijson"
	"github.com/nerova-freight/ledger/internal/frontend/server"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/receipt"
)

func newReceiptCommand(flags *globalFlags) *cobra.Command {
	return newGroupCommand("receipt", "Get and verify proofs that need no running node", newReceiptGetCommand(flags),
		newReceiptVerifyCommand(flags))
}

func newReceiptGetCommand(flags *globalFlags) *cobra.Command {
	var container, outputFile string
	var disclosed []string
	var index indexFlag
	command := newReadCommand(flags, &cobra.Command{
		Use:   "get {POSITION | --index INDEX | --container ID}",
		Short: "Write the receipt of an entry, or of a container's history",
		Long: "Write a receipt as JSON. The receipt of a private position discloses that entry, and the size of the\n" +
			"private chain, to whoever receives it. A custody entry's details stay encrypted without --disclose.\n" +
			"An entry with details that were since cleared, replaced or withdrawn needs --disclose superseded too.\n" +
			"Without it, all omits such an entry if none of its details stands, and current omits every such entry.\n" +
			"The receipt of an increment of a field reveals the whole record, and so needs --disclose all.",
		Args: cobra.MaximumNArgs(1),
	}, func(ctx context.Context, call *clientCall, arguments []string) error {
		arguments, err := index.resolveArguments(ctx, call, arguments)
		if err != nil {
			return err
		}
		if (len(arguments) == 0) == (container == "") || len(arguments) == 1 && !strings.Contains(arguments[0], ":") {
			return errors.New("pass either a POSITION, such as shared:42, or --container ID")
		}
		document, err := call.GetReceipt(ctx, &nerovav1.GetReceiptRequest{
			Position: strings.Join(arguments, ""), Container: container, Disclose: disclosed,
			MinimumPosition: call.minimumPosition, Linearizable: !call.isLocal,
		})
		if err != nil {
			return err
		}
		if document = append(document, '\n'); outputFile != "" {
			return configfile.Write(outputFile, document, 0o600)
		}
		_, err = call.command.OutOrStdout().Write(document)
		return err
	})
	command.Flags().StringVar(&container, "container", "", "prove the whole history of this container")
	command.Flags().StringSliceVar(&disclosed, "disclose", nil,
		"reveal the encrypted details of the entry at this `POSITION`, or with all or current, of every readable entry")
	command.Flags().StringVarP(&outputFile, "output", "o", "", "write to this `FILE` (default: standard output)")
	return index.register(command)
}

func newReceiptVerifyCommand(flags *globalFlags) *cobra.Command {
	var genesisPath string
	command := &cobra.Command{
		Use:   "verify --genesis FILE RECEIPT",
		Short: "Verify a receipt offline and show what it proves; RECEIPT - is standard input",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			genesis, err := os.ReadFile(genesisPath)
			if err != nil {
				return err
			}
			if _, err := consortium.ParseConfig(genesis); err != nil {
				return fmt.Errorf("--genesis %s is not a genesis file, so the receipt was not checked: %w", genesisPath,
					err)
			}
			document, err := readInput(command, arguments[0], receipt.MaxBytes+1)
			if err != nil {
				return err
			}
			verified, err := receipt.Verify(genesis, document)
			if err != nil {
				return fmt.Errorf("the receipt is NOT valid: %w", err)
			}
			return printVerifiedReceipt(flags, command, verified)
		},
	}
	command.Flags().StringVar(&genesisPath, "genesis", "",
		"the consortium's genesis `FILE`, from a source that you trust")
	requireFlags(command, "genesis")
	return command
}

// receiptSummary is the JSON form of a verified receipt.
type receiptSummary struct {
	IsValid       bool     `json:"valid"`
	Consortium    string   `json:"consortium"`
	Epoch         uint64   `json:"epoch"`
	CertifiedSize uint64   `json:"certified_size"`
	Signers       []string `json:"signers"`
	Container     string   `json:"container,omitempty"`
	HoldersOf     string   `json:"holders_of,omitempty"`
	// CompleteUntil is empty unless the receipt proves that no entry followed up to that time.
	CompleteUntil    string            `json:"complete_until,omitempty"`
	HasExcessRemarks bool              `json:"has_excess_remarks,omitempty"`
	Entries          []json.RawMessage `json:"entries"`
	// FutureTime replaces CompleteUntil if the certified time is ahead of the verifier's clock.
	FutureTime string `json:"future_time,omitempty"`
	// RevealedRecords are the values that a private entry holds beside its transaction.
	RevealedRecords []revealedRecord `json:"revealed_records,omitempty"`
}

type revealedRecord struct {
	Key   string `json:"key"`
	Value string `json:"value"`
}

func (s *receiptSummary) setCompleteness(completeness *receipt.Completeness, now time.Time) {
	s.HasExcessRemarks = completeness.HasExcessRemarks
	certifiedTime := time.UnixMilli(completeness.Time)
	if text := apijson.FormatTime(timestamppb.New(certifiedTime)); certifiedTime.Sub(now) > custody.MaxClockSkew {
		s.FutureTime = text
	} else {
		s.CompleteUntil = text
	}
}

// printScope says what a receipt of a history shows and what it does not. lastPosition is that of its last entry.
func (s *receiptSummary) printScope(output io.Writer, lastPosition string) {
	end := lastPosition + "; it cannot show that no entry followed"
	if s.CompleteUntil != "" {
		end = s.CompleteUntil + ", as the consortium certified"
	}
	if s.Container != "" {
		fmt.Fprintf(output, "It is the whole history of %s up to %s.\n", escapeText(s.Container), end)
	}
	if s.HoldersOf != "" {
		fmt.Fprintf(output, "It is every change of the holder of %s up to %s.\n", escapeText(s.HoldersOf), end)
		fmt.Fprintln(output, "It is WITHOUT movements, remarks, holds, offers and corrections.")
	}
	if s.FutureTime != "" {
		fmt.Fprintf(output, "Its certified time %s is in the future. If this clock is right, get a new receipt.\n",
			s.FutureTime)
	}
	if s.HasExcessRemarks {
		fmt.Fprintln(output, "It leaves out the remarks that companies sent beyond their allowances.")
	}
}

func printVerifiedReceipt(flags *globalFlags, command *cobra.Command, verified *receipt.Verified) error {
	result := receiptSummary{
		IsValid: true, Consortium: verified.Consortium.String(), Epoch: verified.Checkpoint.Epoch,
		CertifiedSize: verified.Checkpoint.Size, Signers: verified.Signers,
		Container: verified.Container, HoldersOf: verified.HoldersOf,
	}
	if completeness := verified.Completeness; completeness != nil {
		result.setCompleteness(completeness, time.Now())
	}
	if verified.Private != nil {
		for _, copied := range records.ListCopiedValues(&verified.Private.Entry) {
			result.RevealedRecords = append(result.RevealedRecords, revealedRecord{copied.Key, string(copied.Value)})
		}
	}
	entries := server.DescribeReceiptEntries(verified)
	for _, entry := range entries {
		result.Entries = append(result.Entries, apijson.Marshal(entry))
	}
	return flags.printResult(command, result, func(output io.Writer) {
		fmt.Fprintf(output, "The receipt is valid for consortium %s.\n", result.Consortium)
		fmt.Fprintf(output, "Signed in epoch %d by %s.\n", result.Epoch, strings.Join(result.Signers, ", "))
		last := entries[len(entries)-1]
		result.printScope(output, last.Position)
		if private := verified.Private; private != nil {
			fmt.Fprintf(output, "%s had committed to its private entry %d by %s.\n", private.Origin, private.Index,
				apijson.FormatTime(entries[0].Time))
			last.Position = "private"
		}
		for _, entry := range entries {
			fmt.Fprintln(output, formatEntryLine(entry, "\t"))
			for _, details := range []string{
				summarizeStatus(entry.CustodyStatus), summarizeEvent(entry), summarizeHiddenDetails(entry),
			} {
				if details != "" {
					fmt.Fprintf(output, "\t\t\t%s\n", details)
				}
			}
		}
		if verified.Private != nil && last.Transaction != nil {
			fmt.Fprintf(output, "%s\n", apijson.Marshal(last.Transaction))
		}
		for _, revealed := range result.RevealedRecords {
			fmt.Fprintf(output, "It also reveals a value of %s: %s\n", escapeText(revealed.Key), escapeText(revealed.Value))
		}
	})
}
