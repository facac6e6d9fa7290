package contract_test

import (
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

func (g *generator) isVersion5() bool { return g.config.HasRuleVersion(consortium.RuleVersion5) }

// setVersion5Fields sets fields that rule version 5 has added, or allows for further kinds.
func (g *generator) setVersion5Fields(operation *custody.Operation) {
	container, _, err := custody.GetContainer(g.custodyState, operation.Container)
	require.NoError(g.t, err)
	operation.IsRejectionExpected = operation.IsRejectionExpected || g.IntN(40) == 0
	operation.DisclosesToInvolved = operation.DisclosesToInvolved || (operation.Kind.TakesEvent() && g.IntN(2) == 0)
	switch operation.Kind {
	case custody.KindMovement:
		operation.GiverID = g.config.GetMemberID(drawFrom(g, "", container.PreviousHolder, g.drawCompany()))
		fallthrough
	case custody.KindHandoff, custody.KindReceive, custody.KindAccept:
		operation.HolderIndex = drawFrom(g, 0, 1, container.HolderIndex)
	case custody.KindCorrect, custody.KindDisclose:
		limit := custody.EditLimit{
			Index: operation.Reference, MaxCorrectionCount: g.Uint64N(3), MaxDisclosureCount: g.Uint64N(3),
		}
		operation.EditLimits = []custody.EditLimit{limit}[:g.IntN(2)]
	default:
	}
}
