package governance

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

// participantHost is the part of the executor's contract.Host that only this contract uses.
type participantHost interface {
	// GetNextParticipants returns the table of the next slot, as the earlier transactions of this slot have left it.
	GetNextParticipants() *consortium.Participants
	// SetNextParticipants replaces that table, if the transaction commits.
	SetNextParticipants(*consortium.Participants)
}

// withNextParticipants returns a copy of ctx whose Config has the rows that earlier transactions of the slot changed.
func withNextParticipants(ctx *contract.Context) *contract.Context {
	changed := *ctx
	changed.Config = ctx.Config.WithParticipants(ctx.Host.(participantHost).GetNextParticipants())
	return &changed
}

func (c *Change) hasParticipantFields() bool {
	return len(c.AddParticipants)+len(c.Demote)+len(c.RowVersions) > 0
}

// appendParticipantFields appends what participantFormat adds to restoreFormat.
func appendParticipantFields(buffer []byte, change *Change) []byte {
	buffer = appendStrings(codec.AppendList(buffer, change.AddParticipants, appendMember), change.Demote)
	return codec.AppendMap(buffer, change.RowVersions, codec.AppendUint)
}

func readParticipantFields(reader *codec.Reader, change *Change) {
	change.AddParticipants, change.Demote = codec.ReadList(reader, maxListLength, readMember), readStrings(reader)
	if versions := codec.ReadMap(reader, (*codec.Reader).ReadUint); len(versions) > 0 {
		change.RowVersions = versions
	}
}

// ListCompanies returns the name of each company that the change adds, removes or alters.
func (c *Change) ListCompanies() []string {
	names := slices.Concat(c.Remove, c.Promote, c.Demote, slices.Sorted(maps.Keys(c.Scopes)),
		slices.Sorted(maps.Keys(c.InspectQuotas)))
	for _, member := range slices.Concat(c.Add, c.AddNonVoting, c.AddParticipants) {
		names = append(names, member.Name)
	}
	for _, update := range c.Update {
		names = append(names, update.Name)
	}
	return names
}

// GetRowVersions returns the RowVersions with which the change applies to the participants of current.
func (c *Change) GetRowVersions(current *consortium.Config) (versions map[string]uint64) {
	for _, name := range c.ListCompanies() {
		if row := current.Participants.Find(name); row != nil {
			if versions == nil {
				versions = map[string]uint64{}
			}
			versions[name] = row.Version
		}
	}
	return versions
}

// CheckRowVersions returns an error if another change of a participant has superseded this one.
func (c *Change) CheckRowVersions(current *consortium.Config) error {
	versions := c.GetRowVersions(current)
	for _, name := range slices.Concat(c.ListCompanies(), slices.Sorted(maps.Keys(c.RowVersions))) {
		if versions[name] != c.RowVersions[name] {
			return fmt.Errorf("the participant row of %+.40q has version %d, but row_versions expects %d; "+
				"propose the change again", name, versions[name], c.RowVersions[name])
		}
	}
	return nil
}

// KeepsEpoch reports whether the change concerns only participants, so that its enactment starts no epoch.
func (c *Change) KeepsEpoch(current *consortium.Config) bool {
	isInConfig := func(name string) bool {
		return current.GetAnyMember(name) != nil && current.GetParticipant(name) == nil
	}
	return current.HasRuleVersion(consortium.RuleVersion4) && !slices.ContainsFunc(c.ListCompanies(), isInConfig) &&
		len(c.Add)+len(c.AddNonVoting)+len(c.Promote)+len(c.FormerMembers)+len(c.Contracts) == 0 &&
		c.FaultCount == nil && c.Limits == nil && c.RuleVersion == 0 && c.SharedTime == 0 && c.GlobalEngine == ""
}

// changeParticipants applies to next all that concerns participants, and returns the rest of the change. It sets the
// Version of each changed row to version.
func (c *Change) changeParticipants(next *consortium.Config, version uint64) (rest Change, err error) {
	editor := rowEditor{config: next, rows: map[string]*consortium.Participant{}, nextID: next.GetNextMemberID()}
	rest = *c
	rest.Remove, rest.Update = nil, nil
	for _, name := range c.Demote {
		if err := editor.demoteMember(name); err != nil {
			return Change{}, err
		}
	}
	for _, name := range c.Remove {
		if row := editor.editActiveRow(name); row != nil {
			row.Status = consortium.ParticipantRemoved
		} else {
			rest.Remove = append(rest.Remove, name)
		}
	}
	for _, update := range c.Update {
		if row := editor.editActiveRow(update.Name); row != nil {
			update.applyTo(&row.Member)
		} else {
			rest.Update = append(rest.Update, update)
		}
	}
	for _, name := range c.Promote {
		if row := editor.editActiveRow(name); row.HasViewScope() {
			return Change{}, fmt.Errorf("promote: %s has the scope view; it needs the scope full first, to catch up", name)
		} else if row != nil {
			// The rest of the change promotes it like a new voter that has caught up.
			next.NonVotingMembers = append(next.NonVotingMembers, row.Member)
			editor.moveToConfig(row.ID, name)
		}
	}
	for _, member := range c.Add {
		if row := next.Participants.Find(member.Name); row != nil && row.Status == consortium.ParticipantRemoved {
			// The rest of the change adds it like a removed voter.
			editor.moveToConfig(row.ID, row.Name)
			next.FormerMembers = append(next.FormerMembers, consortium.FormerMember{ID: row.ID, Name: row.Name})
		}
	}
	for _, member := range c.AddParticipants {
		if err := editor.addParticipant(member); err != nil {
			return Change{}, err
		}
	}
	if err := editor.setScopes(c, version); err != nil {
		return Change{}, err
	}
	return rest, editor.storeRows(version)
}

// rowEditor collects the participant rows that one change sets.
type rowEditor struct {
	// config keeps the previous table until storeRows.
	config *consortium.Config
	rows   map[string]*consortium.Participant
	nextID consortium.MemberID
}

// editActiveRow returns the writable row of the active participant called name, or nil.
func (e *rowEditor) editActiveRow(name string) *consortium.Participant {
	if stored := e.config.GetParticipant(name); stored != nil && e.rows[name] == nil {
		e.rows[name] = new(*stored)
	}
	if row := e.rows[name]; row.IsActive() {
		return row
	}
	return nil
}

// demoteMember also lists the member among the former ones, which may fetch the end of their last epoch from voters.
func (e *rowEditor) demoteMember(name string) error {
	member, found := takeAnyMember(e.config, name)
	if !found {
		return fmt.Errorf("demote: %+.40q is not a voter", name)
	}
	e.config.FormerMembers = append(e.config.FormerMembers, consortium.FormerMember{ID: member.ID, Name: name})
	e.rows[name] = &consortium.Participant{Member: member, Status: consortium.ParticipantActive}
	return nil
}

// moveToConfig marks a row as promoted, and drops the company from the former members.
func (e *rowEditor) moveToConfig(id consortium.MemberID, name string) {
	e.config.FormerMembers = slices.DeleteFunc(e.config.FormerMembers,
		func(former consortium.FormerMember) bool { return former.ID == id })
	e.rows[name] = &consortium.Participant{
		Member: consortium.Member{ID: id, Name: name}, Status: consortium.ParticipantPromoted,
	}
}

func (e *rowEditor) addParticipant(member consortium.Member) error {
	if e.rows[member.Name] != nil || e.config.GetAnyMember(member.Name) != nil {
		return fmt.Errorf("add: %+.40q is a member already, or appears twice", member.Name)
	}
	if err := checkFormerID(&member, e.config.GetMemberID(member.Name)); err != nil {
		return err
	}
	if member.ID == 0 {
		if e.nextID == 0 {
			return errors.New("add: all member ids are used")
		}
		member.ID = e.nextID
		e.nextID++
	}
	member.RestoreID = 0 // As in addMembers.
	e.rows[member.Name] = &consortium.Participant{Member: member, Status: consortium.ParticipantActive}
	return nil
}

// storeRows validates the fields of each changed row, and gives config the table with them.
func (e *rowEditor) storeRows(version uint64) error {
	var changed []consortium.Participant
	for _, name := range slices.Sorted(maps.Keys(e.rows)) {
		row := e.rows[name]
		if err := row.Validate(); err != nil {
			return err
		}
		row.Version = version
		changed = append(changed, *row)
	}
	e.config.Participants = e.config.Participants.Update(changed)
	return nil
}

// convertNonVotingMembers makes a participant of each non-voting member of next, if that starts rule version 4. It
// follows the checks of the upgrade, whose outcomes belong to version 3.
func convertNonVotingMembers(current, next *consortium.Config, version uint64) error {
	if current.HasRuleVersion(consortium.RuleVersion4) || !next.HasRuleVersion(consortium.RuleVersion4) {
		return nil
	}
	var conversion Change
	for _, member := range next.NonVotingMembers {
		conversion.Demote = append(conversion.Demote, member.Name)
	}
	_, err := conversion.changeParticipants(next, version)
	return err
}

// listMembersToCompare returns the members of config, without the participants whose rows other shares.
func listMembersToCompare(config, other *consortium.Config) []consortium.Member {
	members := config.ListAllMembers()
	for _, row := range config.Participants.ListChangedRows(other.Participants) {
		if row.IsActive() {
			members = append(members, row.Member)
		}
	}
	return members
}
