package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/nerova-freight/ledger/client"
)

const profileVariable = "NEROVA_PROFILE"

// globalFlags holds the flags that every command accepts.
type globalFlags struct {
	profileFile string
	isJSON      bool
}

func (f *globalFlags) register(root *cobra.Command) {
	root.PersistentFlags().StringVar(&f.profileFile, "profile", "", "client profile `FILE` (default $"+profileVariable+")")
	root.PersistentFlags().BoolVar(&f.isJSON, "json", false, "print the result as JSON")
}

// loadProfile reads the profile that --profile or NEROVA_PROFILE names.
func (f *globalFlags) loadProfile() (*client.Profile, error) {
	if f.profileFile != "" {
		return client.LoadProfile(f.profileFile)
	}
	if path := os.Getenv(profileVariable); path != "" {
		return client.LoadProfile(path)
	}
	return nil, errors.New("no client profile: pass --profile FILE or set " + profileVariable)
}

// printResult writes value as JSON under --json, and otherwise calls printText. Tabs in the text separate columns,
// which are aligned.
func (f *globalFlags) printResult(command *cobra.Command, value any, printText func(output io.Writer)) error {
	if f.isJSON {
		return writeJSON(command.OutOrStdout(), value)
	}
	output := bufio.NewWriter(command.OutOrStdout()) // The table writes each cell separately.
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	printText(table)
	return errors.Join(table.Flush(), output.Flush())
}

// requireFlags marks the named flags of command as required.
func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		if err := command.MarkFlagRequired(name); err != nil {
			panic(fmt.Sprintf("cli: command %q has no flag %q", command.Name(), name))
		}
	}
}
