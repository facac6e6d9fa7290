package consortium_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"encoding/json"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

func TestIDIgnoresWhiteSpaceAndAByteOrderMark(t *testing.T) {
	test := consortiumtest.New("pbft", 4, 1)
	indented := bytes.NewBufferString("\uFEFF")
	require.NoError(t, json.Indent(indented, test.Config.Encode(), "", "\t"))
	config, err := consortium.ParseConfig(indented.Bytes())
	require.NoError(t, err)
	require.Equal(t, test.ID, config.ComputeID())
}

func TestRepeatedFieldIsRefused(t *testing.T) {
	data := consortiumtest.New("pbft", 4, 1).Config.Encode()
	_, err := consortium.ParseConfig(append(data[:len(data)-1], `,"fault_count":0}`...))
	require.ErrorContains(t, err, `duplicate field "fault_count"`)
}

func TestValidateNamesTheField(t *testing.T) {
	for field, change := range map[string]func(*consortium.Config){
		"fault_count":   func(c *consortium.Config) { c.FaultCount = 2 },
		"appears twice": func(c *consortium.Config) { c.Members[1].Name = c.Members[0].Name },
		"also the key":  func(c *consortium.Config) { c.Members[1].SigningKey = c.Members[0].SigningKey },
		"small order": func(c *consortium.Config) {
			c.Members[1].SigningKey = append(ed25519.PublicKey{1}, make([]byte, 31)...)
		},
		"signing_key":     func(c *consortium.Config) { c.Members[1].SigningKey = nil },
		"ca_certificates": func(c *consortium.Config) { c.Members[1].CACertificates = "text" },
		"addresses":       func(c *consortium.Config) { c.Members[1].Addresses = []string{"no-port"} },
		"overlaps": func(c *consortium.Config) {
			c.Members[0].Prefixes, c.Members[1].Prefixes = []string{"ABC"}, []string{"ABCU"}
		},
		`"shared"`: func(c *consortium.Config) { c.Members[1].Name = "shared" },
	} {
		config := consortiumtest.New("pbft", 4, 1).Config
		change(config)
		require.ErrorContains(t, config.Validate(), field)
	}
}

func TestSignatureCoversEveryFieldAndTheConsortium(t *testing.T) {
	test := consortiumtest.New("pbft", 4, 1)
	statement := consortium.Statement{Kind: 20, Epoch: 1, View: 2, Slot: 3, Digest: consortium.Hash{4}}
	signature := test.Signers[0].Sign(statement)
	require.True(t, test.Keyring.Verify(0, statement, signature))
	for _, memberIndex := range []int{-1, 1, 4} {
		require.False(t, test.Keyring.Verify(memberIndex, statement, signature))
	}
	require.False(t, consortiumtest.New("fastbft", 4, 1).Keyring.Verify(0, statement, signature))
	for _, change := range []func(*consortium.Statement){
		func(s *consortium.Statement) { s.Kind++ }, func(s *consortium.Statement) { s.Epoch++ },
		func(s *consortium.Statement) { s.View++ }, func(s *consortium.Statement) { s.Slot++ },
		func(s *consortium.Statement) { s.Digest[31]++ },
	} {
		changed := statement
		change(&changed)
		require.False(t, test.Keyring.Verify(0, changed, signature))
	}
}

func makeEvidence(test *consortiumtest.Consortium, otherDigest consortium.Hash) consortium.Evidence {
	statement := consortium.Statement{Kind: consortium.KindBatch, Slot: 5}
	other := statement
	other.Digest = otherDigest
	return consortium.Evidence{
		Company: "company2", Statement: statement, Signature: test.Signers[2].Sign(statement),
		OtherDigest: otherDigest, OtherSignature: test.Signers[2].Sign(other),
	}
}

func TestEvidenceNeedsTwoDigestsFromTheNamedCompany(t *testing.T) {
	test := consortiumtest.New("pbft", 4, 1)
	evidence, err := consortium.DecodeEvidence(makeEvidence(test, consortium.Hash{1}).Encode())
	require.NoError(t, err)
	require.NoError(t, evidence.Verify(test.Keyring))
	evidence.Company = "company1"
	require.Error(t, evidence.Verify(test.Keyring))
	require.Error(t, makeEvidence(test, consortium.Hash{}).Verify(test.Keyring))
}

func FuzzDecodeEvidence(f *testing.F) {
	f.Add(makeEvidence(consortiumtest.New("pbft", 4, 1), consortium.Hash{1}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if evidence, err := consortium.DecodeEvidence(data); err == nil {
			require.Equal(t, data, evidence.Encode())
		}
	})
}

func FuzzParseConfig(f *testing.F) {
	f.Add(consortiumtest.New("pbft", 1, 0).Config.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if config, err := consortium.ParseConfig(data); err == nil {
			require.Equal(t, config.ComputeID(), config.Clone().ComputeID())
		}
	})
}

// The library's default rules accept a signature whose R has a component of small order. A company could put one in a
// certificate, which receipts would then carry to verifiers that refuse it.
func TestSignatureThatTheStandardLibraryRefusesIsRefused(t *testing.T) {
	secret, nonce, text := scalar.NewFromUint64(7), scalar.NewFromUint64(11), []byte("checkpoint")
	encodePoint := func(multiplier *scalar.Scalar, torsion *curve.EdwardsPoint) []byte {
		point := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, multiplier)
		encoded, err := point.Add(point, torsion).MarshalBinary()
		require.NoError(t, err)
		return encoded
	}
	publicKey := encodePoint(secret, curve.EIGHT_TORSION[0])
	keyring, err := consortium.NewKeyring(consortium.ID{},
		&consortium.Config{Members: []consortium.Member{{SigningKey: publicKey}}})
	require.NoError(t, err)
	for index, torsion := range curve.EIGHT_TORSION {
		var signature consortium.Signature
		copy(signature[:], encodePoint(nonce, torsion))
		digest := sha512.Sum512(slices.Concat(signature[:32], publicKey, text))
		response, err := scalar.NewFromBytesModOrderWide(digest[:])
		require.NoError(t, err)
		require.NoError(t, response.Add(response.Mul(response, secret), nonce).ToBytes(signature[32:]))

		require.True(t, voi.Verify(publicKey, text, signature[:]))
		require.Equal(t, index == 0, ed25519.Verify(publicKey, text, signature[:]))
		require.Equal(t, index == 0, keyring.VerifyText(0, text, signature))
	}
}
