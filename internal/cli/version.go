package cli

import (
	"fmt"
	"io"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/internal/platform/release"
)

func newVersionCommand(flags *globalFlags) *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version, like --version",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.printResult(command, map[string]string{"version": getVersion()}, func(output io.Writer) {
				fmt.Fprintln(output, "nerova version", getVersion())
			})
		},
	}
}

// getVersion returns the release, with the Go version and the platform.
func getVersion() string {
	return fmt.Sprintf("%s %s %s/%s", release.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
}
