package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

func newEvidence(signer *consortium.Signer, company string, slot uint64) consortium.Evidence {
	statement := consortium.Statement{Kind: consortium.KindBatch, Slot: slot}
	other := statement
	other.Digest[0] = 1
	return consortium.Evidence{
		Company: company, Statement: statement, Signature: signer.Sign(statement), OtherDigest: other.Digest,
		OtherSignature: signer.Sign(other),
	}
}

func TestOnlyValidEvidenceIsRecordedOnce(t *testing.T) {
	chain := contracttest.New(t, Contract{})
	equivocator := chain.Consortium.Signers[1]
	valid := newEvidence(equivocator, "company1", 1)
	repeatedDigest := valid
	repeatedDigest.OtherDigest, repeatedDigest.OtherSignature = valid.Statement.Digest, valid.Signature
	for _, step := range []struct {
		payload      []byte
		expectedCode string
	}{
		{valid.Encode()[:20], contract.CodeMalformed},
		{newEvidence(equivocator, "company2", 1).Encode(), CodeInvalid},
		{newEvidence(equivocator, "nobody", 1).Encode(), CodeInvalid},
		{repeatedDigest.Encode(), CodeInvalid},
		{valid.Encode(), ""},
		{newEvidence(equivocator, "company1", 2).Encode(), CodeAlreadyRecorded},
	} {
		_, outcome := chain.Execute("company0", Name, step.payload)
		require.Equal(t, step.expectedCode, outcome.Code, outcome.Reason)
	}
	records, err := ListRecords(chain.GetScanFunc(Name))
	require.NoError(t, err)
	require.Equal(t, []Record{{Index: 5, Time: chain.Time, Reporter: "company0", Evidence: valid}}, records)
	require.False(t, IsRecorded(chain.GetReader(Name), chain.Config, "company2"))
}
