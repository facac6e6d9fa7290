package custody

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

func TestOneSlotVerifiesFewCertificatesOfOneSender(t *testing.T) {
	const proofCount = 1000
	expected := map[string]int{CodeNotCorrectable: 128, contract.CodeRateLimited: proofCount - 128}
	countOutcomes := func(version int) map[string]int {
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
		return countsByCode
	}
	require.Equal(t, expected, countOutcomes(consortium.RuleVersion3))
	countsByCode := countOutcomes(consortium.RuleVersion2)
	require.Equal(t, proofCount, countsByCode[CodeNotCorrectable]+countsByCode[contract.CodeRateLimited])
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, expected, countsByCode) })
}
