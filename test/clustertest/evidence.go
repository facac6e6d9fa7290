package clustertest

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// SignEvidence returns evidence against company, made with its own key.
func SignEvidence(t testing.TB, testCluster *cluster.Cluster, company *cluster.Company) []byte {
	data, err := os.ReadFile(testCluster.GetGenesisFile())
	require.NoError(t, err)
	genesis, err := consortium.ParseConfig(data)
	require.NoError(t, err)
	nodeConfig, err := config.Load(company.Nodes[0].ConfigFile)
	require.NoError(t, err)
	keys, err := nodeConfig.LoadSigningKeys()
	require.NoError(t, err)
	signer := consortium.NewSigner(genesis.ComputeID(), keys[0])
	statement := consortium.Statement{Kind: consortium.KindBatch, Slot: 1000}
	other := statement
	other.Digest[0] = 1
	return consortium.Evidence{
		Company: company.Name, Statement: statement, Signature: signer.Sign(statement),
		OtherDigest: other.Digest, OtherSignature: signer.Sign(other),
	}.Encode()
}
