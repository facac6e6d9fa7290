package preparation_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// commitAndRemoveParticipant lets a participant, which received the container from carrier and cannot disclose, commit
// transactions. It returns their results once that participant is removed. rival owns the container's prefix.
func commitAndRemoveParticipant(t *testing.T, transactions ...*nerovav1.Transaction) (*scenario, []*nerovav1.Result) {
	s, participant := startWithParticipant(t, consortium.RuleVersion5)
	results := s.commitWithoutDisclosures(participant, transactions...)
	s.removeCompany(participant)
	return s, results
}

func (s *scenario) commitWithoutDisclosures(
	participant string, transactions ...*nerovav1.Transaction,
) []*nerovav1.Result {
	t := s.t
	s.commit(carrier, client.Register(&client.Custody{}), newHandoff(participant, 0))
	s.setPrefix(rival, true)
	sender := s.Companies[4]
	require.NoError(t, s.Kill(t.Context(), sender.Nodes...))
	require.NoError(t, os.RemoveAll(filepath.Join(sender.Files.Directory, "common", config.EncryptionKeyDirectoryName)))
	require.NoError(t, s.StartAndWait(t.Context(), sender.Nodes...))
	var results []*nerovav1.Result
	for _, transaction := range transactions {
		_, arguments := transaction.GetCustody()
		arguments.Container = s.number
		results = append(results, clustertest.Commit(t, s.clients[participant], transaction))
	}
	return results
}

func (s *scenario) removeCompany(name string) {
	for _, voter := range s.Companies[:3] {
		clustertest.RunCommand(s.t, s.Cluster,
			"governance", "remove-company", name, "--wait", "1m", "--profile", voter.ProfileFile)
	}
}

// waitForFinalAccess returns the first access of company to the entry of result that is not UNAVAILABLE.
func (s *scenario) waitForFinalAccess(company string, result *nerovav1.Result) (access nerovav1.DetailsAccess) {
	require.Eventually(s.t, func() bool {
		entry, err := s.clients[company].GetEntry(s.t.Context(),
			&nerovav1.GetEntryRequest{Position: result.Position, MinimumPosition: result.Position})
		access = entry.GetDetailsAccess()
		return err == nil && access != nerovav1.DetailsAccess_UNAVAILABLE
	}, clustertest.Timeout, 10*time.Millisecond)
	return access
}

func TestOtherReadersSendThePendingDisclosuresOfARemovedCompany(t *testing.T) {
	s, results := commitAndRemoveParticipant(t, newMovement("GTIN", 0),
		client.Remark(&client.Custody{Remark: "dent", Readers: []string{port}}), newSealedHandoff(port))
	for _, result := range results {
		require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(rival, result))
		require.Equal(t, nerovav1.DetailsAccess_CONFIDENTIAL, s.waitForFinalAccess(customs, result))
	}
	require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(carrier, results[1]))
	require.Equal(t, []string{"S1", "S1"}, s.listChangedSeals(rival, results[2].Position))
}

func TestWrongKeyOfOneReaderBlocksNoDisclosureOfARemovedCompany(t *testing.T) {
	s, participant := startWithParticipant(t, consortium.RuleVersion5)
	handoff := s.commitWithoutDisclosures(participant,
		client.Handoff(&client.Custody{To: port, Seals: []string{"S1"}, Readers: []string{customs}}))[0]
	s.discloseWrongKey(port, handoff, rival)
	s.removeCompany(participant)
	require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(rival, handoff))
}

func TestUpgradeSendsTheDisclosuresOfARemovedCompanyThatRuleVersion4Rejects(t *testing.T) {
	s, participant := startWithParticipant(t, consortium.RuleVersion4)
	remarks := make([]*nerovav1.Transaction, custody.DisclosureAllowance/2+1)
	for index := range remarks {
		remarks[index] = client.Remark(&client.Custody{Remark: "dent", Readers: []string{port}})
	}
	results := s.commitWithoutDisclosures(participant, remarks...)
	s.removeCompany(participant)
	require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(rival, results[0]))
	s.upgradeRules(consortium.RuleVersion5)
	require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(rival, results[len(results)-1]))
}

func TestEntryThatOnlyARemovedCompanyReadsReachesItsOtherReaders(t *testing.T) {
	s, results := commitAndRemoveParticipant(t, client.Remark(&client.Custody{Remark: "dent"}))
	access := s.waitForFinalAccess(rival, results[0])
	require.Contains(t,
		[]nerovav1.DetailsAccess{nerovav1.DetailsAccess_UNDECRYPTABLE, nerovav1.DetailsAccess_DECRYPTED}, access)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, access) })
}

func TestDisclosuresOfARemovedCompanyUseNoAllowance(t *testing.T) {
	movements := make([]*nerovav1.Transaction, custody.DisclosureAllowance+1)
	for index := range movements {
		movements[index] = newMovement("INSP", 0)
	}
	s, results := commitAndRemoveParticipant(t, movements...)
	for _, result := range results {
		require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(rival, result))
	}
	s.commit(carrier, newDisclosure(results[0], customs))
	document, err := s.clients[rival].GetReceipt(t.Context(), &nerovav1.GetReceiptRequest{Container: s.number})
	require.NoError(t, err)
	_, err = receipt.Verify(s.readGenesis(), document)
	require.NoError(t, err)
}
