package backup

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/assembly/assemblytest"
	"github.com/nerova-freight/ledger/internal/company/revocation"
)

func TestVerificationFindsDamagedOrMissingRevocations(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := VerifyOptions{ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings)}
	path := filepath.Join(options.Directory, revocation.FileName)
	intact := revocation.List{RemovalTimes: map[string]time.Time{"node4": time.Now()}}.Encode()
	require.NoError(t, os.WriteFile(filepath.Join(options.Directory, backupNodesFileName), []byte("{}"), 0o600))
	_, err := Verify(t.Context(), options)
	require.ErrorContains(t, err, revocation.FileName)

	require.NoError(t, os.WriteFile(path, bytes.Replace(intact, []byte("node4"), []byte("node5"), 1), 0o600))
	_, err = Verify(t.Context(), options)
	require.ErrorContains(t, err, "checksum")

	for _, contents := range [][]byte{intact, revocation.List{}.Encode(), []byte(`{"generation":2}`)} {
		require.NoError(t, os.WriteFile(path, contents, 0o600))
		_, err = Verify(t.Context(), options)
		require.NoError(t, err)
	}
}

func TestRestoreUnderASlowClockRevokesEveryExistingCertificate(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := RestoreOptions{ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings)}
	trueTime := time.Now().Add(time.Hour)
	require.NoError(t, s.writeBackupFile(options.Directory, Description{
		Version: backupVersion, Consortium: s.Genesis.ComputeID().String(), Company: s.Config.Company, Time: trueTime,
	}))
	_, err := Restore(t.Context(), options)
	require.NoError(t, err)
	list, err := revocation.ReadList(s.GetStorageDirectory())
	require.NoError(t, err)
	require.Greater(t, list.RestoreTime, trueTime.Add(24*time.Hour))
}

func TestRestoreUnderASlowClockThatFollowsTheBackupRevokesEveryExistingCertificate(t *testing.T) {
	s := createTestSettings(t, "node1")
	options := RestoreOptions{ConfigFile: s.Config.File, Directory: assemblytest.CreateLedger(t, s.Settings)}
	// The clock is an hour slow. A node has got its certificate and was removed within that hour.
	backupTime, issueTime := time.Now().Add(-time.Minute), time.Now().Add(30*time.Minute)
	require.NoError(t, s.writeBackupFile(options.Directory, Description{
		Version: backupVersion, Consortium: s.Genesis.ComputeID().String(), Company: s.Config.Company, Time: backupTime,
	}))
	_, err := Restore(t.Context(), options)
	require.NoError(t, err)
	list, err := revocation.ReadList(s.GetStorageDirectory())
	require.NoError(t, err)
	require.Greater(t, list.RestoreTime, issueTime)
}
