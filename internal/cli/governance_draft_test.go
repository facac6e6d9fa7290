package cli_test

import (
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

var proposalIDPattern = regexp.MustCompile(`Proposal ([0-9a-f]+) by`)

func TestDraftRuleVersionStartsOnlyOnRequest(t *testing.T) {
	if consortium.CurrentDraft == 0 {
		t.Skip("this release has no draft rule version")
	}
	companies := clustertest.Start(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}).Companies
	first, second := companyCLI{companies[0].ProfileFile}, companyCLI{companies[1].ProfileFile}
	upgrade := "governance upgrade-rules --rule-version " + strconv.Itoa(consortium.LatestRuleVersion)
	first.requireFailure(t, "active already", "governance upgrade-rules")
	first.requireFailure(t, "is a draft", upgrade)
	position := first.requireJSON(t, upgrade+" --allow-draft").Position

	shown := second.requireSuccess(t, "governance show --minimum-position", position)
	proposalID := proposalIDPattern.FindStringSubmatch(shown)[1]
	second.requireFailure(t, "is a draft", "governance approve", proposalID)
	second.requireSuccess(t, "governance approve --allow-draft --wait 1m", proposalID)
	require.Contains(t, second.requireSuccess(t, "governance show"), "This is draft")
}
