package cli

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/ledger"
)

// indexFlag is --index, which stands in for the POSITION argument of a command.
type indexFlag struct{ index uint64 }

func (f *indexFlag) register(command *cobra.Command) *cobra.Command {
	command.Flags().Uint64Var(&f.index, "index", 0, "take the private entry that has this `INDEX` now, in any generation")
	return command
}

// resolveArguments returns arguments, or the position of the flag as the only argument if the flag is set.
func (f *indexFlag) resolveArguments(ctx context.Context, call *clientCall, arguments []string) ([]string, error) {
	if !call.command.Flags().Changed("index") {
		return arguments, nil
	}
	if len(arguments) > 0 {
		return nil, errors.New("pass either a POSITION or --index, not both")
	}
	status, err := call.GetStatus(ctx)
	position := ledger.Position{Company: status.GetCompany(), Generation: ledger.AnyGeneration, Index: f.index}
	return []string{position.String()}, err
}
