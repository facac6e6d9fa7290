package preparation_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/receipt"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// commitAndRemoveParticipant lets a participant, which received the container from carrier and cannot disclose, commit
// transactions. It returns their results once that participant is removed. rival owns the container's prefix.
func commitAndRemoveParticipant(t *testing.T, transactions ...*nerovav1.Transaction) (*scenario, []*nerovav1.Result) {
	s, participant := startWithParticipant(t, consortium.RuleVersion5)
	results := s.commitWithoutDisclosures(participant, transactions...)
	s.removeCompany(participant)
	return s, results
}

// moveEncryptionKeys restarts company after it has replaced a suffix of the directory of its encryption keys.
func (s *scenario) moveEncryptionKeys(company *cluster.Company, oldSuffix, newSuffix string) {
	directory := company.Files.GetPath("common", config.EncryptionKeyDirectoryName)
	require.NoError(s.t, s.Kill(s.t.Context(), company.Nodes...))
	require.NoError(s.t, os.Rename(directory+oldSuffix, directory+newSuffix))
	require.NoError(s.t, s.StartAndWait(s.t.Context(), company.Nodes...))
}

func (s *scenario) commitWithoutDisclosures(
	participant string, transactions ...*nerovav1.Transaction,
) []*nerovav1.Result {
	t := s.t
	s.commit(carrier, client.Register(&client.Custody{}), newHandoff(participant, 0))
	s.setPrefix(rival, true)
	s.moveEncryptionKeys(s.Companies[4], "", ".removed")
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
			"governance", "remove-company", name, "--abandon-disclosures", "--wait", "1m", "--profile", voter.ProfileFile)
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

// proposeRemoval returns the id of the proposal, which voter has approved.
func (s *scenario) proposeRemoval(name string, voter *cluster.Company, flags ...string) string {
	var proposed struct {
		Approvals struct {
			ProposalID string `json:"proposal_id"`
		}
	}
	arguments := append([]string{"governance", "remove-company", name, "--json", "--profile", voter.ProfileFile}, flags...)
	require.NoError(s.t, json.Unmarshal([]byte(clustertest.RunCommand(s.t, s.Cluster, arguments...)), &proposed))
	return proposed.Approvals.ProposalID
}

// tryRemoval returns the error of the first voter's approval.
func (s *scenario) tryRemoval(arguments ...string) error {
	_, err := s.RunCommand(s.t.Context(),
		append([]string{"governance", "--profile", s.Companies[0].ProfileFile}, arguments...)...)
	return err
}

func TestRemovalWaitsForTheDisclosureOfAnEntryThatOnlyItsSenderReads(t *testing.T) {
	s, participant := startWithParticipant(t, consortium.DefaultRuleVersion)
	remark := s.commitWithoutDisclosures(participant, client.Remark(&client.Custody{Remark: "dent"}))[0]
	_, err := s.clients[carrier].GetEntry(t.Context(),
		&nerovav1.GetEntryRequest{Position: remark.Position, MinimumPosition: remark.Position})
	require.NoError(t, err)
	expected := participant + " has yet to disclose entries, from " + remark.Position
	require.ErrorContains(t, s.tryRemoval("remove-company", participant), expected)

	// One voter's consent to the loss does not bind the others.
	proposalID := s.proposeRemoval(participant, s.Companies[1], "--abandon-disclosures")
	require.ErrorContains(t, s.tryRemoval("approve", proposalID), expected)

	s.moveEncryptionKeys(s.Companies[4], ".removed", "")
	require.Eventually(t, func() bool { return s.tryRemoval("remove-company", participant) == nil },
		clustertest.Timeout, 10*time.Millisecond)
	require.Contains(t, clustertest.RunCommand(t, s.Cluster, "governance", "approve", proposalID,
		"--wait", "1m", "--profile", s.Companies[2].ProfileFile), "enacted")
	for _, recipient := range []string{rival, carrier} {
		require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(recipient, remark))
	}
}

func TestApproverThatHasMissedAnEntryAbandonsNoDisclosure(t *testing.T) {
	s, participant := startWithParticipant(t, consortium.DefaultRuleVersion)
	s.commitWithoutDisclosures(participant)
	proposalID := s.proposeRemoval(participant, s.Companies[0])
	s.proposeRemoval(participant, s.Companies[1])
	approver := s.Companies[3]
	var shown *nerovav1.Configuration
	require.Eventually(t, func() bool {
		shown, _ = s.clients[approver.Name].GetConfiguration(t.Context(), &nerovav1.GetConfigurationRequest{})
		return len(shown.GetProposals()) == 1
	}, clustertest.Timeout, 10*time.Millisecond)

	require.NoError(t, s.Partition(t.Context(), approver.Nodes, s.ListOtherNodes(approver.Nodes)))
	remark := clustertest.Commit(t, s.clients[participant],
		client.Remark(&client.Custody{Container: s.number, Remark: "dent"}))
	sendApproval := func() clustertest.HTTPResponse {
		return clustertest.RequestHTTP(t, approver.Nodes[0], approver.Profile.Token, "/v1/submit",
			fmt.Sprintf(`{"timeout_ms": 100, "transactions": [{"approve": {"epoch": %d, "proposal_id": %q}}]}`,
				shown.Epoch, proposalID))
	}
	response := sendApproval()
	require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, response.Body)

	require.NoError(t, s.ClearFaults(t.Context(), s.ListNodes()...))
	response = sendApproval()
	require.Contains(t, response.Body, participant+" has yet to disclose entries, from "+remark.Position)
}

func TestApprovedRemovalWaitsForALaterDisclosure(t *testing.T) {
	s, _ := startWithParticipant(t, consortium.DefaultRuleVersion)
	s.commit(carrier, client.Register(&client.Custody{}))
	absent, leaving := s.Companies[1], s.Companies[3]
	s.moveEncryptionKeys(leaving, "", ".removed")
	// The next epoch needs all three remaining voters.
	require.NoError(t, s.Kill(t.Context(), absent.Nodes...))
	for _, voter := range []*cluster.Company{s.Companies[0], s.Companies[2], leaving} {
		clustertest.RunCommand(t, s.Cluster, "governance", "remove-company", leaving.Name, "--fault-count", "0",
			"--wait", "0s", "--timeout", "1m", "--profile", voter.ProfileFile)
	}
	remark := clustertest.Commit(t, s.clients[leaving.Name],
		client.Remark(&client.Custody{Container: s.number, Remark: "dent"}))
	require.NoError(t, s.StartAndWait(t.Context(), absent.Nodes...))
	waitForOutput := func(expected string, arguments ...string) {
		require.Eventually(t, func() bool {
			output, _ := s.RunCommand(t.Context(), append(arguments, "--profile", s.Companies[0].ProfileFile)...)
			return strings.Contains(string(output), expected)
		}, clustertest.Timeout, 50*time.Millisecond)
	}
	waitForOutput("for the pending disclosures of "+leaving.Name, "status")
	s.moveEncryptionKeys(leaving, ".removed", "")
	waitForOutput("with 3 companies", "governance", "show")
	require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, s.waitForFinalAccess(carrier, remark))
}

func TestCompanyThatIsStillWritingIsNotRemoved(t *testing.T) {
	s, participant := startWithParticipant(t, consortium.DefaultRuleVersion)
	s.commit(carrier, client.Register(&client.Custody{}))
	sendRemark := func() {
		clustertest.Commit(t, s.clients[participant], client.Remark(&client.Custody{Container: s.number, Remark: "dent"}))
	}
	// A loaded machine can delay the remarks by more than the second that the node waits.
	for attemptCount := 0; ; attemptCount++ {
		sendRemark()
		result := make(chan error, 1)
		go func() { result <- s.tryRemoval("remove-company", participant) }()
		for len(result) == 0 {
			sendRemark()
		}
		if err := <-result; err != nil && strings.Contains(err.Error(), "is still sending entries") {
			return
		}
		require.Less(t, attemptCount, 5)
	}
}

func TestAbandonedDisclosureIsReportedAsUndecryptable(t *testing.T) {
	s, results := commitAndRemoveParticipant(t, client.Remark(&client.Custody{Remark: "dent"}))
	require.Equal(t, nerovav1.DetailsAccess_UNDECRYPTABLE, s.waitForFinalAccess(rival, results[0]))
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
