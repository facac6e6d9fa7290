package node

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/founding"
)

func TestFoundersMustBeAMajorityOfTheNodesInTheGenesis(t *testing.T) {
	requireMajorityOfFourFounders(t, createTestSettings(t, "node1", "node2", "node3", "node4"))
}

func TestFoundersOfAJoiningCompanyMustBeAMajorityOfItsNodes(t *testing.T) {
	s := createTestSettings(t, "node1", "node2", "node3", "node4")
	company, err := founding.OpenCompany(filepath.Join(filepath.Dir(s.Config.GenesisFile), ".."))
	require.NoError(t, err)
	genesis := s.Genesis.Clone()
	genesis.Members[0].Name = "port1"
	require.NoError(t, os.Remove(s.Config.GenesisFile))
	isFounder, err := company.InstallGenesis(genesis, genesis.ComputeID().String())
	require.NoError(t, err)
	require.False(t, isFounder)
	requireMajorityOfFourFounders(t, s)
}

func requireMajorityOfFourFounders(t *testing.T, s *settings) {
	text, err := os.ReadFile(s.Config.File)
	require.NoError(t, err)
	bootstrap := func(peerCount int) error {
		sections := strings.Split(string(text), "[[peers]]")[:1+peerCount]
		require.NoError(t, os.WriteFile(s.Config.File, []byte(strings.Join(sections, "[[peers]]")), 0o600))
		return Bootstrap(t.Context(), BootstrapOptions{ConfigFile: s.Config.File, AssumeNew: true})
	}
	require.ErrorContains(t, bootstrap(2), "lists 2 nodes, but carrier1 has 4 addresses")
	require.NoError(t, bootstrap(3))
}

func TestReplayIsRefusedAfterAllFoundersHaveLeft(t *testing.T) {
	s := createTestSettings(t, "node1")
	contacts := consortiumtest.New("pbft", 4, 1).Config
	contactsFile := filepath.Join(filepath.Dir(s.Config.GenesisFile), assembly.ContactsFileName)
	require.NoError(t, os.WriteFile(contactsFile, contacts.Encode(), 0o600))
	err := Bootstrap(t.Context(), BootstrapOptions{ConfigFile: s.Config.File, AssumeNew: true})
	require.ErrorContains(t, err, "--from-snapshot")
}
