package governance

import (
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// FormatUpgradeMarker returns the name with which an upgrade from rule version 1 also approves ruleVersion. It goes
// into Change.FormerMembers, the one part of the configuration that rule version 2 keeps without any effect.
func FormatUpgradeMarker(ruleVersion int) string {
	return fmt.Sprint("upgrade-to-rule-version-", ruleVersion)
}

// FindApprovedUpgrade returns the change that a marker in current approves, and that each member then proposes.
func FindApprovedUpgrade(current *consortium.Config) (change Change, found bool) {
	for version := consortium.LatestRuleVersion; version > current.Version; version-- {
		isMarker := func(former consortium.FormerMember) bool { return former.Name == FormatUpgradeMarker(version) }
		if slices.ContainsFunc(current.FormerMembers, isMarker) {
			return Change{RuleVersion: version}, true
		}
	}
	return Change{}, false
}
