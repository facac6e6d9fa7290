package governance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
)

// forEachReturn calls test for each way in which a removed voter or participant can be added again.
func forEachReturn(
	t *testing.T, test func(chain participantLedger, removed consortium.Member, add func(consortium.Member) Change),
) {
	for _, name := range []string{"company3", "forwarder"} {
		for role, add := range map[string]func(consortium.Member) Change{
			"voter":       func(member consortium.Member) Change { return Change{Add: []consortium.Member{member}} },
			"participant": func(member consortium.Member) Change { return Change{AddParticipants: []consortium.Member{member}} },
		} {
			t.Run(name+" as a "+role, func(t *testing.T) {
				chain := newParticipantLedger(t, "forwarder")
				removed := *chain.Config.GetAnyMember(name)
				chain.enactChange(Change{Remove: []string{name}, FaultCount: new(0)})
				require.Nil(t, chain.Config.GetAnyMember(name))
				test(chain, removed, add)
			})
		}
	}
}

func TestNameOfARemovedCompanyNeedsItsIDUnderRuleVersion4(t *testing.T) {
	forEachReturn(t, func(chain participantLedger, removed consortium.Member, add func(consortium.Member) Change) {
		stranger, heir := newMembers(removed.Name)[0], newMembers("other")[0]
		heir.ID = removed.ID
		chain.requireInvalid(add(stranger), "is the name of a removed company")
		chain.requireInvalid(add(heir), "is not a former member")
		chain.enactChange(add(removed))
		require.Equal(chain.t, removed.ID, chain.Config.GetAnyMember(removed.Name).ID)
	})
}

func TestKeyThatAReturningCompanyReplacedIsNeverReinstatedUnderRuleVersion4(t *testing.T) {
	forEachReturn(t, func(chain participantLedger, removed consortium.Member, add func(consortium.Member) Change) {
		returning, rotated := removed, newMembers("rotated")[0]
		returning.SigningKey, returning.EncryptionKey = rotated.SigningKey, rotated.EncryptionKey
		if change := add(returning); len(change.Add) > 0 {
			// The company is a participant before its readiness, which enactChange cannot sign with the rotated key.
			approveChange(chain.t, chain.Ledger, chain.newProposal(change).Change)
		} else {
			chain.enactChange(change)
		}
		require.Equal(chain.t, rotated.SigningKey, chain.Config.GetAnyMember(removed.Name).SigningKey)
		chain.requireInvalid(Change{Update: []Update{{Name: removed.Name, SigningKey: removed.SigningKey}}}, "replaced")
		chain.requireInvalid(Change{Update: []Update{{Name: removed.Name, EncryptionKey: removed.EncryptionKey}}}, "replaced")
	})
}
