package main

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMain(m *testing.M) {
	runNodeIfRequested()
	os.Exit(m.Run())
}

func runCommand(t *testing.T, arguments string) (string, error) {
	var output bytes.Buffer
	command := newCommand()
	command.SetArgs(strings.Fields(arguments))
	command.SetOut(&output)
	command.SetErr(&output)
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

// The few keys and the frequent conditions, retries and races make the model check every kind of answer, also for
// puts of one key in one etcd transaction.
func TestBothSystemsAnswerCorrectly(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	output, err := runCommand(t,
		"--companies 4 --nodes 3 --rate 1000 --warmup 0s --duration 2s --containers 5000 --keys 20 "+
			"--conditional-fraction 0.5 --stale-fraction 0.3 --retry-fraction 0.1 --race-fraction 0.2 "+
			"--etcd-batch-interval 20ms")
	require.NoError(t, err, output)
	require.NotContains(t, output, "unanswered")
	require.Regexp(t, `handoff p99:  peers [0-9.]+ ms  nerova [0-9.]+ ms  nerova/peers [0-9.]+\n`, output)
	remainingFiles, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--systems etcd":        `--systems has "etcd"`,
		"--systems peers,peers": "at most once",
		"--companies 3":         "--companies is 3",
		"--etcd-in-flight 0":    "--etcd-in-flight is 0",
		"--nerova-rate 5":       "--nerova-rate needs --search",
	} {
		_, err := runCommand(t, arguments)
		require.ErrorContains(t, err, expected)
	}
}

func TestPeersAnswerTheAgedMixCorrectly(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	output, err := runCommand(t, "--systems peers --companies 4 --nodes 1 --rate 1000 --warmup 0s --duration 1s "+
		"--workload aged --containers 5000 --records 2000 --request-ids 100")
	require.NoError(t, err, output)
	require.NotContains(t, output, "unanswered")
}
