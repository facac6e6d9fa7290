package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/testing/demo"
)

func newDemoCommand(global *globalFlags) *cobra.Command {
	var options demo.Options
	command := &cobra.Command{
		Use:   "demo",
		Short: "Start a temporary consortium, show it at work, check every answer, and clean up",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			narration := command.OutOrStdout()
			if global.isJSON {
				narration = command.ErrOrStderr()
			}
			report, err := demo.Run(command.Context(), options, narration)
			if report == nil {
				return err
			}
			return errors.Join(err, global.printResult(command, report, report.WriteText), report.CheckViolations(),
				report.CheckFailures())
		},
	}
	registerSpecFlags(command, &options.Spec)
	command.Flags().Float64Var(&options.Rate, "rate", demo.ComputeDefaultRate(),
		"writes a second; the default depends on the number of cores")
	command.Flags().DurationVar(&options.Duration, "duration", 15*time.Second, "measured time under load")
	return command
}
