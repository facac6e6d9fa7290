package cli

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/governance"
)

func TestAdmissionsLeaveRoomInTheParticipantTableForVoters(t *testing.T) {
	config := consortiumtest.NewWithVersion(consortium.RuleVersion4, "pbft", 4, 1).Config
	member, _ := consortiumtest.NewMember("newcomer")
	check := func(change governance.Change, freeBytes int) error {
		current := consortiumtest.FillParticipantTable(config, freeBytes)
		change.RowVersions = change.GetRowVersions(current)
		return checkChange(&change, current)
	}
	addParticipant := governance.Change{AddParticipants: []consortium.Member{member}}
	addVoter := governance.Change{Add: []consortium.Member{member}}

	require.NoError(t, check(addParticipant, 2*reservedTableBytes))
	require.ErrorContains(t, check(addParticipant, reservedTableBytes), "the participant table is full")
	require.NoError(t, check(addVoter, reservedTableBytes))
	require.ErrorContains(t, check(addVoter, 0), `"promote" frees`)
	require.NoError(t, check(governance.Change{Promote: []string{"participant1"}}, 0))
}
