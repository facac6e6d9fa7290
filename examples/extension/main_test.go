package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/extension/berth"
	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
}

func TestClusterRunsAddedEngineAndContract(t *testing.T) {
	binary, clusterDirectory := filepath.Join(t.TempDir(), "extension"), filepath.Join(t.TempDir(), "cluster")
	runCommand(t, "go", "build", "-o", binary, ".")
	t.Cleanup(func() { runCommand(t, binary, "cluster", "down", "--dir", clusterDirectory, "--delete") })
	runCommand(t, binary, "cluster", "up", "--dir", clusterDirectory,
		"--companies", "4", "--nodes", "1", "--global-engine", "roundrobin")

	profiles, err := filepath.Glob(filepath.Join(clusterDirectory, "*", "profile.toml"))
	require.NoError(t, err)
	require.Len(t, profiles, 4)
	require.Equal(t, nerovav1.Status_COMMITTED, reserveBerth(t, profiles[0], 1))
	require.Equal(t, nerovav1.Status_REJECTED, reserveBerth(t, profiles[1], 1))

	// Each reservation takes a slot, so the faulty company's turn comes twice in each mode.
	getCompany := func(index int) string { return filepath.Base(filepath.Dir(profiles[index])) }
	for modeIndex, mode := range []string{"censor", "silent"} {
		runCommand(t, binary, "cluster", "fault", "byzantine", getCompany(0), "--dir", clusterDirectory,
			"--mode", mode, "--victims", getCompany(1))
		for offset := range 8 {
			require.Equal(t, nerovav1.Status_COMMITTED, reserveBerth(t, profiles[1], 10*(modeIndex+1)+offset))
		}
	}
}

func reserveBerth(t *testing.T, profile string, berthNumber int) nerovav1.Status {
	company, err := client.Open(profile)
	require.NoError(t, err)
	window := fmt.Appendf(nil, "NLRTM/%d/2031-05-17", berthNumber)
	response, err := company.Submit(t.Context(), client.Call(berth.Name, window, true))
	require.NoError(t, company.Close())
	require.NoError(t, err)
	return response.GetResults()[0].GetStatus()
}
