package agent_test

import (
	"testing"
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

func TestFetchedBlockKeepsItsOwnTimeUnderRuleVersion3(t *testing.T) {
	configure := func(config *consortium.Config) { config.SetRuleVersion(consortium.RuleVersion3) }
	runWithConfig(t, 4, configure, func(_ *testing.T, n *network) {
		n.runLoad(200*time.Millisecond, 100*time.Millisecond, 1)
		n.companies[3].setCutOff(true)
		n.companies[0].clockOffset = -5 * time.Second
		n.runLoad(4*time.Second, 20*time.Millisecond, 1)
		n.companies[3].setCutOff(false)
		n.requireSettled(5 * time.Second)
	})
}
