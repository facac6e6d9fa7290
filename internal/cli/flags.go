package cli

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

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

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*$`)
	leadingZeroPattern = regexp.MustCompile(`^([+-]?)(?:0_?)+(\d)`)
)

// decimalValue is an integer flag that ignores leading zeros, which pflag takes as the prefix of an octal number.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZeroPattern.ReplaceAllString(text, "$1$2"))
}

// makeIntegerFlagsDecimal turns each integer flag of command and its descendants into a decimalValue.
func makeIntegerFlagsDecimal(command *cobra.Command) {
	for _, set := range []*pflag.FlagSet{command.Flags(), command.PersistentFlags()} {
		set.VisitAll(func(flag *pflag.Flag) {
			if integerTypePattern.MatchString(flag.Value.Type()) {
				flag.Value = decimalValue{flag.Value}
			}
		})
	}
	for _, subcommand := range command.Commands() {
		makeIntegerFlagsDecimal(subcommand)
	}
}
