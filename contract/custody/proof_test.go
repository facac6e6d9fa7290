package custody

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

func TestOneSlotVerifiesFewCertificatesOfOneSender(t *testing.T) {
	const proofCount = 1000
	for version, expectedLimitedCount := range map[int]int{consortium.RuleVersion2: 0, consortium.RuleVersion3: 872} {
		s := newScenarioWithVersion(t, version)
		index, _ := s.commit(carrier, newHandoff(port, Event{}))
		s.commit(port, newHandoff(carrier, Event{}))
		correction := s.newCorrection(index, Event{Seals: []string{"2"}})
		reader := codec.NewReader(correction.Proof)
		certificate := ledger.ReadCertificate(reader)
		countsByCode := map[string]int{}
		s.RunInOneSlot(func() {
			for range proofCount {
				certificate.Slot++
				forged := correction
				forged.Proof = bytes.Join([][]byte{ledger.AppendCertificate(nil, certificate), reader.GetUnread()}, nil)
				_, outcome := s.execute(insurer, forged)
				countsByCode[outcome.Code]++
				s.requireRejection(CodeNotAuthorized, customs, correction)
			}
			s.commit(carrier, correction)
		})
		require.Equal(t, expectedLimitedCount, countsByCode[contract.CodeRateLimited])
		require.Equal(t, proofCount-expectedLimitedCount, countsByCode[CodeNotCorrectable])
	}
}
