package operations

import (
	"crypto/ecdh"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestStatusReportsAMissingEncryptionKey(t *testing.T) {
	t.Parallel()
	testCluster := clustertest.Start(t, cluster.Spec{CompanyCount: 1, NodeCount: 1})
	company := testCluster.Companies[0]
	require.NotContains(t, tryAs(t, testCluster, company, "status"), "encryption key")
	key, err := ecdh.X25519().GenerateKey(rand.Reader)
	require.NoError(t, err)
	memberFile := writeEditedMember(t, company, func(member *consortium.Member) {
		member.EncryptionKey = key.PublicKey().Bytes()
	})
	enactChange(t, testCluster, testCluster.Companies, "update-company", memberFile)
	require.Contains(t, tryAs(t, testCluster, company, "status"), "encryption key of epoch 1")
}
