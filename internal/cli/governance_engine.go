package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/contract/governance"
)

func newSetEngineCommand(flags *globalFlags) *cobra.Command {
	return flags.newProposeCommand("set-engine ENGINE", "Propose another global engine: pbft or fastbft", 1,
		func(_ context.Context, request changeRequest) (governance.Change, error) {
			return governance.Change{GlobalEngine: request.arguments[0]}, nil
		})
}
