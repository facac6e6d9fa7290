package founding

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/config/token"
	"github.com/nerova-freight/ledger/internal/network/pki"
)

var testEngine = global.Factory{Name: "test", CheckBound: func(memberCount, faultCount int) error {
	if memberCount < 5*faultCount-1 {
		return errors.New("needs n >= 5f - 1")
	}
	return nil
}}

func createTestCompany(t *testing.T, name string) *Company {
	company, err := CreateCompany(filepath.Join(t.TempDir(), name),
		Settings{Name: name, LocalEngine: "raft", Nodes: []Node{
			{"node1", "127.0.0.1", DefaultPort}, {"node2", "ledger2.example.test", DefaultPort},
		}}, consortium.Member{})
	require.NoError(t, err)
	return company
}

func loadNodeCredentials(t *testing.T, company *Company, node string) *pki.Credentials {
	nodeConfig, err := config.Load(company.GetConfigFile(node))
	require.NoError(t, err)
	credentials, err := nodeConfig.LoadCredentials(nil)
	require.NoError(t, err)
	return credentials
}

func TestGeneratedFilesLoad(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	require.NoError(t, company.AddNode(Node{"node3", "::1", DefaultPort}))
	_, err := company.AddSigningKey()
	require.NoError(t, err)
	require.Equal(t, []string{"ledger2.example.test"},
		loadNodeCredentials(t, company, "node2").GetCertificate().Leaf.DNSNames)

	nodeConfig, err := config.Load(company.GetConfigFile("node3"))
	require.NoError(t, err)
	require.Len(t, nodeConfig.Peers, 3)
	_, err = nodeConfig.LoadCompanySecret()
	require.NoError(t, err)
	keys, err := nodeConfig.LoadSigningKeys()
	require.NoError(t, err)
	require.Len(t, keys, 2)

	profile, err := client.LoadProfile(company.GetPath(ProfileFileName))
	require.NoError(t, err)
	require.Len(t, profile.Nodes, 3)
	require.FileExists(t, profile.CAFile)
	tokens, err := nodeConfig.LoadTokens(nil)
	require.NoError(t, err)
	grant, _ := tokens.CheckToken(profile.Token)
	require.Equal(t, token.LevelAdmin, grant.Level)

	memberFile, err := os.ReadFile(company.GetPath(MemberFileName))
	require.NoError(t, err)
	require.NotContains(t, string(memberFile), "PRIVATE")
	for _, name := range []string{authorityFileName, secretFileName, ProfileFileName, "node1/node.pem"} {
		info, err := os.Stat(company.GetPath(name))
		require.NoError(t, err)
		require.EqualValues(t, privateFileMode, info.Mode().Perm(), name)
	}
}

func TestCompanyIsCreatedOnANewVolume(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "lost+found"), 0o700))
	_, err := CreateCompany(directory, createTestCompany(t, "carrier1").Settings, consortium.Member{})
	require.NoError(t, err)
}

func TestInvalidSettingsAreRefused(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	_, err := CreateCompany(company.Directory, company.Settings, consortium.Member{})
	require.ErrorContains(t, err, "is not empty")
	for expected, node := range map[string]Node{
		"already in use": {"node1", "127.0.0.2", 7400},
		"overlap":        {"node3", "127.0.0.1", 7403},
		"host is":        {"node3", "0.0.0.0", 7400},
		"port is":        {"node3", "127.0.0.1", 65533},
		"name is":        {"../node3", "127.0.0.1", 7500},
		"reserved":       {"common", "127.0.0.1", 7500},
	} {
		require.ErrorContains(t, company.AddNode(node), expected)
	}
	require.Len(t, company.Nodes, 2)
}

func TestGenesisIsCheckedByEachCompany(t *testing.T) {
	var companies []*Company
	var memberFiles []string
	for index := range 4 {
		companies = append(companies, createTestCompany(t, fmt.Sprint("carrier", index)))
		memberFiles = append(memberFiles, companies[index].GetPath(MemberFileName))
	}
	terms := consortium.Config{Version: consortium.DefaultRuleVersion, Name: "freight", FaultCount: 1}
	genesis, err := AssembleGenesis(terms, testEngine, memberFiles)
	require.NoError(t, err)
	id := genesis.ComputeID().String()
	slices.Reverse(memberFiles)
	reordered, err := AssembleGenesis(terms, testEngine, memberFiles)
	require.NoError(t, err)
	require.Equal(t, id, reordered.ComputeID().String())

	altered := genesis.Clone()
	altered.Members[0].AcceptsFrom = []string{"carrier1"}
	_, err = companies[1].InstallGenesis(altered, id)
	require.ErrorContains(t, err, "expected "+id)
	_, err = companies[0].InstallGenesis(altered, altered.ComputeID().String())
	require.ErrorContains(t, err, "accepts_from")

	isFounder, err := companies[1].InstallGenesis(genesis, id)
	require.NoError(t, err)
	require.True(t, isFounder)
	_, err = companies[1].InstallGenesis(altered, altered.ComputeID().String())
	require.ErrorContains(t, err, "another consortium")

	require.Equal(t, []int{0, 1, 1, 2}, []int{
		GetMaxFaultCount(testEngine, 1), GetMaxFaultCount(testEngine, 4), GetMaxFaultCount(testEngine, 8),
		GetMaxFaultCount(testEngine, 9),
	})
}

func TestAuthorityRotationKeepsAdjacentStepsCompatible(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	original := loadNodeCredentials(t, company, "node1")
	previous := original
	for _, step := range []func() error{company.PrepareAuthority, company.ActivateAuthority, company.RetireAuthorities} {
		require.NoError(t, step())
		current := loadNodeCredentials(t, company, "node1")
		require.NoError(t, previous.GetTrustAnchors().VerifyCertificate(current.GetCertificate().Leaf))
		require.NoError(t, current.GetTrustAnchors().VerifyCertificate(previous.GetCertificate().Leaf))
		previous = current
	}
	require.Error(t, previous.GetTrustAnchors().VerifyCertificate(original.GetCertificate().Leaf))
}

func TestBootstrapRunsOnceAndNeverOnAnAddedNode(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	require.NoError(t, company.AddNode(Node{"node3", "127.0.0.1", 7500}))
	succeed := func() error { return nil }
	require.ErrorIs(t, BootstrapOnce(company.GetConfigFile("node1"), func() error { return os.ErrInvalid }), os.ErrInvalid)
	require.NoError(t, BootstrapOnce(company.GetConfigFile("node1"), succeed))
	require.ErrorContains(t, BootstrapOnce(company.GetConfigFile("node1"), succeed), "already founded")
	require.ErrorContains(t, BootstrapOnce(company.GetConfigFile("node3"), succeed), "already founded")
}

func TestMemberFileMayHaveAByteOrderMarkButOnlyOneCompany(t *testing.T) {
	path := createTestCompany(t, "carrier1").GetPath(MemberFileName)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append([]byte("\uFEFF"), data...), 0o600))
	_, err = ReadMember(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, slices.Concat(data, data), 0o600))
	_, err = ReadMember(path)
	require.ErrorContains(t, err, "holds one company")
}

func TestInterruptedActivationBlocksRetirementAndCanBeRepeated(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	require.NoError(t, company.PrepareAuthority())
	require.NoError(t, os.Rename(company.GetPath(nextAuthorityFileName), company.GetPath(authorityFileName)))
	require.ErrorContains(t, company.RetireAuthorities(), "is not of the current CA")

	require.NoError(t, company.ActivateAuthority())
	require.NoError(t, company.RetireAuthorities())
	authority, err := company.loadAuthority()
	require.NoError(t, err)
	for _, node := range company.Nodes {
		pair, err := pki.LoadKeyPair(company.GetPath(node.Name, certificateFileName))
		require.NoError(t, err)
		require.NoError(t, pair.Certificate.CheckSignatureFrom(authority.Certificate))
	}
}

func TestAddedNodeGetsTheStorageAndArchiveSettings(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	text, err := os.ReadFile(company.GetConfigFile("node1"))
	require.NoError(t, err)
	text = append(text, "[storage]\nsegment_size = '2MiB'\n[archive]\nurl = '/archive'\n"...)
	require.NoError(t, os.WriteFile(company.GetConfigFile("node1"), text, 0o600))
	require.NoError(t, company.AddNode(Node{"node3", "127.0.0.3", DefaultPort}))
	added, err := config.Load(company.GetConfigFile("node3"))
	require.NoError(t, err)
	require.EqualValues(t, 2<<20, added.Storage.SegmentSize)
	require.Equal(t, "/archive", added.Archive.URL)
}

func TestAddedNodeGetsTheLocalEngineOfTheOtherNodes(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	text, err := os.ReadFile(company.GetConfigFile("node1"))
	require.NoError(t, err)
	require.Contains(t, string(text), "raft")
	edited := strings.Replace(string(text), "raft", "paxos", 1)
	require.NoError(t, os.WriteFile(company.GetConfigFile("node1"), []byte(edited), 0o600))
	require.NoError(t, company.AddNode(Node{"node3", "127.0.0.3", DefaultPort}))
	added, err := config.Load(company.GetConfigFile("node3"))
	require.NoError(t, err)
	require.Equal(t, "paxos", added.LocalEngine)
}

func TestRemovedNodeGetsANewCertificateAndCanBeAddedAgain(t *testing.T) {
	company := createTestCompany(t, "carrier1")
	removed := company.Nodes[1]
	require.NoError(t, company.RemoveNode(removed.Name))
	previous := company.findRemovedCertificate(removed.Name)
	_, err := company.RenewCertificates(time.Now().Add(time.Hour))
	require.NoError(t, err)
	renewed := company.findRemovedCertificate(removed.Name)
	require.NotEqual(t, previous.PublicKey, renewed.PublicKey)
	require.NoError(t, renewed.VerifyHostname(removed.Host))

	require.NoError(t, company.AddNode(removed))
	require.Contains(t, company.Nodes, removed)
	require.NoError(t, os.Mkdir(company.GetPath("notes"), 0o700))
	require.ErrorContains(t, company.AddNode(Node{"notes", "127.0.0.3", DefaultPort}), "already exists")
}
