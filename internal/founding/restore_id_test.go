package founding

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

func TestNewSigningKeyNamesTheLastKnownRestore(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	nodeConfig, err := config.Load(company.GetConfigFile("node2"))
	require.NoError(t, err)
	restoreID, idFile := consortium.NewRestoreID(2, 7), config.GetRestoreIDFile(nodeConfig.DataDirectory)
	for _, step := range []struct{ stored, expected consortium.RestoreID }{
		{consortium.FoundingRestoreID, 0}, {restoreID, restoreID}, {0, restoreID},
		{consortium.FoundingRestoreID, consortium.FoundingRestoreID},
	} {
		require.NoError(t, configfile.Write(idFile, config.FormatRestoreIDLine(step.stored), publicFileMode))
		require.NoError(t, company.ReplaceSigningKeys())
		member, err := ReadMember(company.GetPath(MemberFileName))
		require.NoError(t, err)
		files, err := nodeConfig.LoadSigningKeyFiles()
		require.NoError(t, err)
		require.Len(t, files, 1)
		require.Equal(t, member.SigningKey, files[0].Key.Public())
		require.Equal(t, step.expected, files[0].RestoreID)
		require.Equal(t, step.expected, member.RestoreID)
	}
}

func TestSigningKeyWithAnInvalidRestoreIDIsNotLoaded(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	path, err := company.AddSigningKey()
	require.NoError(t, err)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("restore_id: 2-5f\r\n"), data...), privateFileMode))
	nodeConfig, err := config.Load(company.GetConfigFile("node1"))
	require.NoError(t, err)
	files, err := nodeConfig.LoadSigningKeyFiles()
	require.ErrorContains(t, err, `restore id is "2-5f"`)
	require.Len(t, files, 1)
}
