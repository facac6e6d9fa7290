package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/backup"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/node"
)

// storedWrite is one line of `backup writes`. A transaction of another contract than records has only its payload.
type storedWrite struct {
	Index     uint64    `json:"index"`
	Time      time.Time `json:"time"`
	Contract  string    `json:"contract"`
	Key       string    `json:"key,omitempty"`
	Value     []byte    `json:"value_base64,omitempty"`
	IsDeleted bool      `json:"deleted,omitempty"`
	Payload   []byte    `json:"payload_base64,omitempty"`
	// IsUncertain reports that the node's log does not know whether the write was committed.
	IsUncertain bool `json:"uncertain,omitempty"`
}

func newBackupWritesCommand(extensions node.Extensions) *cobra.Command {
	options := backup.VerifyOptions{Extensions: extensions}
	command := &cobra.Command{
		Use:   "writes --config FILE DIRECTORY",
		Short: "Print the private writes of a backup, or a diverged or discarded ledger, as JSON lines",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			output := bufio.NewWriter(command.OutOrStdout())
			encoder := json.NewEncoder(output)
			options.Directory = arguments[0]
			firstUncertainIndex := uint64(math.MaxUint64)
			options.OnUncertainEntries = func(firstIndex uint64) { firstUncertainIndex = firstIndex }
			options.VisitEntry = func(index uint64, entry *ledger.Entry) error {
				return printWrites(encoder, index, entry, index >= firstUncertainIndex)
			}
			_, err := backup.Verify(command.Context(), options)
			return errors.Join(err, output.Flush())
		},
	}
	addVerifyFlags(command, &options)
	command.Flags().Uint64Var(&options.FirstIndex, "first-index", 0, "the `INDEX` of the first private entry to print")
	return command
}

func printWrites(encoder *json.Encoder, index uint64, entry *ledger.Entry, isUncertain bool) error {
	if entry.Kind != ledger.KindPrivate || !entry.Outcome.IsCommitted() {
		return nil
	}
	line := storedWrite{
		Index: index, Time: time.UnixMilli(entry.Time).UTC(), Contract: entry.Transaction.Contract, IsUncertain: isUncertain,
	}
	changes, err := records.ListChanges(nil, entry, index, "")
	if line.Contract != records.Name || err != nil {
		line.Payload = entry.Transaction.Payload
		return encoder.Encode(line)
	}
	for _, write := range changes {
		line.Key = write.Key
		line.Value, line.IsDeleted = write.Value, write.IsDeleted
		if err := encoder.Encode(line); err != nil {
			return err
		}
	}
	return nil
}
