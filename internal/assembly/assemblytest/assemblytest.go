// Package assemblytest creates the settings and a ledger of a node, for tests.
package assemblytest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/ledger"
)

// CreateSettings returns the first node of the only company of a new consortium.
func CreateSettings(t *testing.T, nodeNames ...string) *assembly.Settings {
	options := founding.Settings{Name: "carrier1", LocalEngine: "raft"}
	for index, name := range nodeNames {
		options.Nodes = append(options.Nodes, founding.Node{Name: name, Host: "127.0.0.1", Port: 4 * (1 + index)})
	}
	company, err := founding.CreateCompany(filepath.Join(t.TempDir(), options.Name), options, consortium.Member{})
	require.NoError(t, err)
	engine, err := assembly.Extensions{}.FindGlobalEngine("pbft")
	require.NoError(t, err)
	genesis, err := founding.AssembleGenesis(consortium.Config{Version: consortium.RuleVersion2, Name: "freight"}, engine,
		[]string{company.GetPath(founding.MemberFileName)})
	require.NoError(t, err)
	_, err = company.InstallGenesis(genesis, genesis.ComputeID().String())
	require.NoError(t, err)
	s, err := assembly.LoadSettings(company.GetConfigFile(nodeNames[0]), assembly.Extensions{})
	require.NoError(t, err)
	return s
}

// CreateLedger returns a ledger directory with one woven block that is not executed.
func CreateLedger(t *testing.T, s *assembly.Settings) string {
	directory := filepath.Join(t.TempDir(), "backup")
	opened, err := s.OpenReplicaIn(directory, s.GetStorageOptions(), nil)
	require.NoError(t, err)
	weave := agentlog.Weave{Block: global.NewBlock(1, ledger.Block{Time: time.Now().UnixMilli()}.Encode())}
	_, err = opened.Apply(1, replica.EncodeLogEntry(replica.Stamp{Time: time.Now(), RequestWindow: time.Hour}, [][]byte{
		replica.AppendAgentRecord(nil, (&agentlog.Record{}).Encode()),
		replica.AppendAgentRecord(nil, (&agentlog.Record{Barrier: 1, Sequence: 1, Weaves: []agentlog.Weave{weave}}).Encode()),
	}))
	require.NoError(t, err)
	require.NoError(t, opened.BeginFlush()())
	progress, err := opened.GetProgress()
	require.NoError(t, err)
	require.Greater(t, progress.WovenSlot, progress.Executed.Slot)
	require.NoError(t, opened.Close())
	return directory
}

// OpenService returns a service without a company log, and its replica, which has the genesis of s in memory.
func OpenService(t *testing.T, s *assembly.Settings) (*service.Service, *replica.Replica) {
	inMemory := *s
	inMemory.FS = vfs.NewMem()
	opened, err := inMemory.OpenReplicaIn("ledger", s.GetStorageOptions(), nil)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	created := service.New(service.Options{NodeName: s.Config.Name, Contracts: s.Contracts})
	require.NoError(t, created.Attach(opened))
	return created, opened
}

// SetConfig makes target report that its replica has reached config.
func SetConfig(t *testing.T, target *service.Service, config *consortium.Config) {
	progress := *target.GetProgress()
	keyring, err := consortium.NewKeyring(progress.Keyring.ID, config)
	require.NoError(t, err)
	progress.Keyring = keyring
	target.HandleApplied(replica.Output{Progress: progress})
}
