package consortiumtest

import (
	"fmt"
	"strings"

	"github.com/nerova-freight/ledger/consortium"
)

// NewParticipants returns a table of the active participants participant1 to participantN, where N is count. Each is
// NewMember of its name, with an ID after those of config.
func NewParticipants(config *consortium.Config, count int) *consortium.Participants {
	rows := make([]consortium.Participant, count)
	for index := range rows {
		member, _ := NewMember(fmt.Sprintf("participant%d", index+1))
		member.ID = config.GetNextMemberID() + consortium.MemberID(index)
		rows[index] = consortium.Participant{Member: member, Status: consortium.ParticipantActive, Version: 1}
	}
	return config.Participants.Update(rows)
}

// FillParticipantTable returns config with an active participant1 and a removed participant2, whose rows leave
// freeBytes of Config.GetMaxParticipantTableBytes.
func FillParticipantTable(config *consortium.Config, freeBytes int) *consortium.Config {
	table := NewParticipants(config, 2)
	row := *table.Find("participant2")
	row.Status = consortium.ParticipantRemoved
	table = table.Update([]consortium.Participant{row})
	row.CACertificates += strings.Repeat(" ", config.GetMaxParticipantTableBytes()-freeBytes-len(table.Encode()))
	return config.WithParticipants(table.Update([]consortium.Participant{row}))
}

// SetViewScope returns table, in which the rows called names have consortium.ScopeView.
func SetViewScope(table *consortium.Participants, names ...string) *consortium.Participants {
	rows := make([]consortium.Participant, len(names))
	for index, name := range names {
		rows[index] = *table.Find(name)
		rows[index].Scope = consortium.ScopeView
	}
	return table.Update(rows)
}
