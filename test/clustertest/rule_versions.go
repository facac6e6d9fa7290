package clustertest

import (
	"strconv"
	"testing"

	"github.com/nerova-freight/ledger/consortium"
)

// RunFromRuleVersion runs test as a subtest for each rule version from firstVersion on.
func RunFromRuleVersion(t *testing.T, firstVersion int, test func(t *testing.T, ruleVersion int)) {
	for ruleVersion := firstVersion; ruleVersion <= consortium.LatestRuleVersion; ruleVersion++ {
		t.Run("version"+strconv.Itoa(ruleVersion), func(t *testing.T) { test(t, ruleVersion) })
	}
}

// RunWritableRuleVersions runs test as a subtest for each rule version that allows custody writes.
func RunWritableRuleVersions(t *testing.T, test func(t *testing.T, ruleVersion int)) {
	RunFromRuleVersion(t, consortium.RuleVersion5, test)
}
