package node

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/ledger"
)

// createTestSettings returns the first node of the only company of a new consortium.
func createTestSettings(t *testing.T, nodeNames ...string) *settings {
	options := founding.Settings{Name: "carrier1", LocalEngine: "raft"}
	for index, name := range nodeNames {
		options.Nodes = append(options.Nodes, founding.Node{Name: name, Host: "127.0.0.1", Port: 4 * (1 + index)})
	}
	company, err := founding.CreateCompany(filepath.Join(t.TempDir(), options.Name), options, consortium.Member{})
	require.NoError(t, err)
	engine, err := Extensions{}.FindGlobalEngine("pbft")
	require.NoError(t, err)
	genesis, err := founding.AssembleGenesis(consortium.Config{Version: consortium.RuleVersion2, Name: "freight"}, engine,
		[]string{company.GetPath(founding.MemberFileName)})
	require.NoError(t, err)
	_, err = company.InstallGenesis(genesis, genesis.ComputeID().String())
	require.NoError(t, err)
	s, err := loadSettings(company.GetConfigFile(nodeNames[0]), Extensions{})
	require.NoError(t, err)
	return s
}

// createTestBackup returns a ledger directory with one woven block that is not executed.
func createTestBackup(t *testing.T, s *settings) string {
	directory := filepath.Join(t.TempDir(), "backup")
	opened, err := s.openReplicaIn(directory, s.getStorageOptions(), nil)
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

func TestAuditOfABackupExecutesItsWovenBlocks(t *testing.T) {
	s := createTestSettings(t, "node1")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	options := VerifyOptions{ConfigFile: s.config.File, Directory: createTestBackup(t, s), ShouldAudit: true}
	_, err := VerifyBackup(ctx, options)
	require.NoError(t, err)
}

func TestVerificationDeletesTheCopyOfAKilledOneOnly(t *testing.T) {
	s := createTestSettings(t, "node1")
	backupDirectory := createTestBackup(t, s)
	running, runningLock, err := s.createWorkDirectory(filepath.Dir(backupDirectory), backupDirectory)
	require.NoError(t, err)
	defer runningLock.Close()
	killed, killedLock, err := s.createWorkDirectory(filepath.Dir(backupDirectory), backupDirectory)
	require.NoError(t, err)
	for _, directory := range []string{running, killed} {
		require.NoError(t, os.Mkdir(filepath.Join(directory, workDataDirectoryName, "ledger"), 0o700))
	}
	require.NoError(t, killedLock.Close())

	_, err = VerifyBackup(t.Context(), VerifyOptions{ConfigFile: s.config.File, Directory: backupDirectory})
	require.NoError(t, err)
	require.DirExists(t, running)
	require.NoDirExists(t, killed)
}

func TestVerificationDeletesNoFileOfTheUser(t *testing.T) {
	s := createTestSettings(t, "node1")
	created := createTestBackup(t, s)
	parent := filepath.Dir(created)
	backupDirectory := filepath.Join(parent, workDirectoryPrefix+"weekly")
	require.NoError(t, os.Rename(created, backupDirectory))
	extended, extendedLock, err := s.createWorkDirectory(parent, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(extended, "notes.txt"), nil, 0o600))
	killed, killedLock, err := s.createWorkDirectory(parent, backupDirectory)
	require.NoError(t, err)
	renamed := filepath.Join(parent, workDirectoryPrefix+"kept")
	require.NoError(t, os.Rename(killed, renamed))
	require.NoError(t, extendedLock.Close())
	require.NoError(t, killedLock.Close())

	_, err = VerifyBackup(t.Context(), VerifyOptions{ConfigFile: s.config.File, Directory: backupDirectory})
	require.NoError(t, err)
	require.DirExists(t, backupDirectory)
	require.FileExists(t, filepath.Join(extended, "notes.txt"))
	require.DirExists(t, filepath.Join(renamed, workDataDirectoryName))

	// The copy of a killed run can itself be verified.
	killed, killedLock, err = s.createWorkDirectory(parent, backupDirectory)
	require.NoError(t, err)
	require.NoError(t, killedLock.Close())
	source := filepath.Join(killed, workDataDirectoryName, "ledger")
	require.NoError(t, os.Rename(backupDirectory, source))
	_, err = VerifyBackup(t.Context(), VerifyOptions{ConfigFile: s.config.File, Directory: source, WorkDirectory: parent})
	require.NoError(t, err)
	require.DirExists(t, source)
}

func TestTemporaryFileOfAFirstBackupIsNoForeignFile(t *testing.T) {
	s := createTestSettings(t, "node1")
	for name, isAccepted := range map[string]bool{"backup.json.tmp": true, "notes.txt": false} {
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("{"), 0o600))
		_, err := s.prepareBackupDirectory(directory)
		require.Equal(t, isAccepted, err == nil, "%s: %v", name, err)
	}
}

func TestVerificationWaitsWhileABackupIsReplaced(t *testing.T) {
	s := createTestSettings(t, "node1")
	directory := createTestBackup(t, s)
	current, moved := filepath.Join(directory, "current"), filepath.Join(directory, "moved")
	unlock := lockBackupContents(directory)
	require.NoError(t, os.Rename(current, moved))
	results := make(chan error, 1)
	go func() {
		_, err := VerifyBackup(t.Context(), VerifyOptions{ConfigFile: s.config.File, Directory: directory})
		results <- err
	}()
	require.Eventually(t, func() bool {
		stacks := make([]byte, 1<<20)
		return len(results) > 0 || bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("LockDirectoryOf"))
	}, time.Minute, time.Millisecond)
	require.NoError(t, os.Rename(moved, current))
	unlock()
	require.NoError(t, <-results)
}
