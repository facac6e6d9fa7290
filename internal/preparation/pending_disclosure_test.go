package preparation_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// Without its private encryption key, port commits a remark but cannot disclose it.
func TestPendingDisclosureIsUnavailableForEachRecipient(t *testing.T) {
	runUnderEachRuleVersion(t, testPendingDisclosureIsUnavailableForEachRecipient)
}

func testPendingDisclosureIsUnavailableForEachRecipient(t *testing.T, ruleVersion int) {
	s := startConsortium(t, ruleVersion)(t)
	s.startAtPort()
	s.setPrefix(rival, true)
	sender := s.getCompany(port)
	keyDirectory := filepath.Join(sender.Files.Directory, "common", config.EncryptionKeyDirectoryName)
	require.NoError(t, s.Kill(t.Context(), sender.Nodes...))
	require.NoError(t, os.Rename(keyDirectory, keyDirectory+".moved"))
	require.NoError(t, s.StartAndWait(t.Context(), sender.Nodes...))
	requireAccesses := func() {
		remark := clustertest.Commit(t, s.clients[port], client.Remark(&client.Custody{Container: s.number, Remark: "dent"}))
		for company, expected := range map[string]nerovav1.DetailsAccess{
			carrier: nerovav1.DetailsAccess_UNAVAILABLE, rival: nerovav1.DetailsAccess_UNAVAILABLE,
			customs: nerovav1.DetailsAccess_CONFIDENTIAL,
		} {
			entry, err := s.clients[company].GetEntry(t.Context(),
				&nerovav1.GetEntryRequest{Position: remark.Position, MinimumPosition: remark.Position})
			require.NoError(t, err)
			require.Equal(t, expected, entry.DetailsAccess, company)
		}
	}
	requireAccesses()

	// After a reversal, only the history names the giver.
	s.commit(port, newHandoff(customs, 0))
	s.reverse(port, customs, "")
	requireAccesses()
}

func TestParticipantSendsMoreDisclosuresThanFitIntoOneRequest(t *testing.T) {
	started := clustertest.Start(t,
		cluster.Spec{CompanyCount: 4, NodeCount: 1, ParticipantCount: 1, ParticipantQuota: 10_000})
	holder := clustertest.NewClient(t, started.Companies[0])
	participant := clustertest.NewClient(t, started.Companies[len(started.Companies)-1])
	var registrations, remarks []*nerovav1.Transaction
	for index := range 1000 {
		marking := fmt.Sprintf("YARD%020d", index)
		registrations = append(registrations, client.Register(&client.Custody{Container: marking, AsMarked: true}))
		remarks = append(remarks, client.Remark(&client.Custody{Container: marking, Remark: "dent"}))
	}
	_, err := holder.Submit(t.Context(), registrations...)
	require.NoError(t, err)
	response, err := participant.Submit(t.Context(), remarks...)
	require.NoError(t, err)
	last := response.Results[len(remarks)-1]
	require.Empty(t, last.Code, last.Reason)
	entry, err := holder.GetEntry(t.Context(), &nerovav1.GetEntryRequest{
		Position: last.Position, MinimumPosition: clustertest.WaitForDisclosures(t, holder, last.Position),
	})
	require.NoError(t, err)
	require.Equal(t, nerovav1.DetailsAccess_DECRYPTED, entry.DetailsAccess)
}

func TestParticipantSendsDisclosuresThatCostMoreThanOneRequestMay(t *testing.T) {
	started := clustertest.Start(t,
		cluster.Spec{CompanyCount: 4, NodeCount: 1, ParticipantCount: 1, ParticipantQuota: 10_000})
	holder := clustertest.NewClient(t, started.Companies[0])
	participant := clustertest.NewClient(t, started.Companies[4])
	var registrations, remarks []*nerovav1.Transaction
	for index := range 45 {
		container := clustertest.FormatContainerNumber(index)
		registrations = append(registrations, client.Register(&client.Custody{Container: container}))
		remarks = append(remarks, client.Remark(&client.Custody{Container: container, Remark: "dent"}))
	}
	clustertest.Commit(t, holder, registrations...)
	for _, voter := range started.Companies[:3] {
		clustertest.RunCommand(t, started,
			"governance", "set-limits", "--quota", "66", "--wait", "1m", "--profile", voter.ProfileFile)
	}
	clustertest.Commit(t, participant, client.Register(&client.Custody{Container: clustertest.FormatContainerNumber(99)}))
	clustertest.WaitForDisclosures(t, holder, clustertest.Commit(t, participant, remarks...).Position)
}
