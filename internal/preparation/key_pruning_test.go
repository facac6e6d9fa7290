package preparation_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/disclosureindex"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// countPrunedKeys returns the number of rows that company has deleted.
func (s *scenario) countPrunedKeys(company string) (keyCount int) {
	for request := (&nerovav1.ListEntriesRequest{View: nerovav1.View_SHARED, PageSize: 1000}); ; {
		page, err := s.clients[company].ListEntries(s.t.Context(), request)
		require.NoError(s.t, err)
		for _, entry := range page.Entries {
			operation, err := custody.DecodeOperation(entry.GetTransaction().GetCall().GetPayload())
			if err == nil && entry.Origin == company && entry.Result.Status == nerovav1.Status_COMMITTED {
				keyCount += len(operation.PrunedKeys)
			}
		}
		if request.After = page.Cursor; len(page.Entries) < int(request.PageSize) {
			return keyCount
		}
	}
}

func (s *scenario) upgradeToVersion6() {
	for _, voter := range s.Companies[:3] {
		clustertest.RunCommand(s.t, s.Cluster, "governance", "upgrade-rules", "--allow-draft", "--rule-version", "6",
			"--wait", "1m", "--profile", voter.ProfileFile)
	}
}

func TestDisclosuresStayReadableAfterTheUpgradeDeletesTheirRows(t *testing.T) {
	t.Parallel()
	s := startConsortium(t, consortium.RuleVersion5)(t)
	s.startAtPort()
	s.setPrefix(rival, true)
	movement, hold := s.commit(port, newMovement("GTIN", 0)), s.commit(customs, client.Hold(&client.Custody{Remark: "x"}))
	disclosed := s.commit(port, newMovement("INSP", 0))
	s.commit(port, newDisclosure(disclosed, customs))
	s.upgradeToVersion6()
	require.Eventually(t, func() bool { return s.countPrunedKeys(rival) == 3 && s.countPrunedKeys(port) == 1 },
		clustertest.Timeout, 50*time.Millisecond)
	remarks := make([]*nerovav1.Transaction, custody.RemarkAllowance+1)
	for index := range remarks {
		remarks[index] = client.Remark(&client.Custody{Remark: "dent"})
	}
	excessRemark := s.commit(carrier, remarks...)
	requireAllReaders := func() {
		s.requireReaders(movement, port, carrier, rival)
		s.requireReaders(hold, customs, port, rival)
		s.requireReaders(disclosed, port, carrier, rival, customs)
		s.requireReaders(excessRemark, carrier, port, rival)
	}
	requireAllReaders()

	// The former owner still reads a correction, and a lost index is rebuilt.
	s.setPrefix(rival, false)
	s.requireReaders(s.commit(port, newSealCorrection(disclosed.Position)), port, carrier, rival, customs)
	node := s.getCompany(rival).Nodes[0]
	require.NoError(t, s.Stop(t.Context(), node))
	clustertest.RemoveStateFiles(t, node, string(disclosureindex.Keyspace))
	require.NoError(t, s.StartAndWait(t.Context(), node))
	requireAllReaders()
}

func TestDisclosureStaysReadableAfterTheEditHorizon(t *testing.T) {
	t.Parallel()
	started := clustertest.Start(t,
		cluster.Spec{CompanyCount: 4, NodeCount: 1, RuleVersion: consortium.RuleVersion6, EditHorizonSeconds: 1})
	s := &scenario{started, t, map[string]*client.Client{}, clustertest.FormatContainerNumber(1)}
	for _, company := range started.Companies {
		s.clients[company.Name] = clustertest.NewClient(t, company)
	}
	s.startAtPort()
	movement := s.commit(port, newMovement("GTIN", 0))
	s.commit(port, newDisclosure(movement, customs))
	require.Eventually(t, func() bool {
		s.commit(port, client.Retract(&client.Custody{Reference: s.commit(port, newMovement("INSP", 0)).Position}))
		return s.submit(port, newSealCorrection(movement.Position))[0].Code == custody.CodeNotCorrectable
	}, clustertest.Timeout, 400*time.Millisecond)
	s.requireReaders(movement, port, carrier, customs)
	s.commit(customs, newDisclosure(movement, rival))
	s.requireReaders(movement, companies...)
}
