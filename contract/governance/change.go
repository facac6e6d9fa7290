package governance

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/consortium"
)

// Change is the difference between one configuration and the next. Remove, Update and Promote also name participants.
type Change struct {
	// Add appends voting members, each as its public member file describes it. A member that has the name of a former
	// one must also have its ID, which states that it is the same company. Any other has no ID.
	Add    []consortium.Member `json:"add,omitempty"`
	Remove []string            `json:"remove,omitempty"`
	Update []Update            `json:"update,omitempty"`
	// FaultCount, unless nil, replaces f.
	FaultCount *int `json:"fault_count,omitempty"`

	// The remaining fields need rule version 2, or RuleVersion to start it.
	RuleVersion int `json:"rule_version,omitempty"`
	// RuleParameters is for a RuleVersion above 2, whose rules define it. Rule version 2 only stores it.
	RuleParameters []byte `json:"rule_parameters,omitempty"`
	// FormerMembers names the companies that were removed under rule version 1, which kept no list of them.
	FormerMembers []string `json:"former_members,omitempty"`
	// AddNonVoting is like Add, for members that catch up before they count toward n. Rule version 4 refuses it.
	AddNonVoting []consortium.Member `json:"add_non_voting,omitempty"`
	// Promote makes non-voting members and participants vote.
	Promote []string `json:"promote,omitempty"`
	// Limits, unless nil, replaces the consortium-wide limits.
	Limits *consortium.Limits `json:"limits,omitempty"`
	// Contracts sets the versions of custom shared contracts; 0 deactivates one.
	Contracts map[string]int `json:"contracts,omitempty"`
	// SharedTime, unless 0, sets the shared time back to these Unix milliseconds.
	SharedTime int64 `json:"shared_time,omitempty"`

	// The remaining fields need rule version 4. AddParticipants is like Add, for members without a vote.
	AddParticipants []consortium.Member `json:"add_participants,omitempty"`
	// Demote makes voters participants.
	Demote []string `json:"demote,omitempty"`
	// RowVersions holds the expected Version of each participant row that the change names; see GetRowVersions. Without
	// it, a minority could complete the approvals of a change long after a later one has superseded it.
	RowVersions map[string]uint64 `json:"row_versions,omitempty"`
	// GlobalEngine, unless empty, names the built-in engine of the next epoch.
	GlobalEngine string `json:"global_engine,omitempty"`

	// Scopes sets the scopes of participants, including those that the change adds or demotes, which otherwise get
	// consortium.ScopeFull. It needs rule version 6.
	Scopes map[string]consortium.Scope `json:"scopes,omitempty"`
	// InspectQuotas likewise sets consortium.Participant.InspectQuota.
	InspectQuotas map[string]int `json:"inspect_quotas,omitempty"`
}

// Update replaces the fields of the member called Name that are not nil or
// empty. It cannot change standing agreements: only their receiver can.
type Update struct {
	Name           string            `json:"name"`
	SigningKey     ed25519.PublicKey `json:"signing_key,omitempty"`
	CACertificates string            `json:"ca_certificates,omitempty"`
	Addresses      []string          `json:"addresses,omitempty"`
	Roles          *[]string         `json:"roles,omitempty"`
	Prefixes       *[]string         `json:"prefixes,omitempty"`
	Quota          *int              `json:"quota,omitempty"`

	// The remaining fields need rule version 2.
	EncryptionKey     []byte            `json:"encryption_key,omitempty"`
	RecoveryKey       ed25519.PublicKey `json:"recovery_key,omitempty"`
	ByteQuota         *int              `json:"byte_quota,omitempty"`
	RegistrationLimit *int              `json:"registration_limit,omitempty"`
	// RestoreID needs rule version 4. A new SigningKey without it leaves the member with none.
	RestoreID consortium.RestoreID `json:"restore_id,omitempty"`
	// KeyEndorsements are those of the member file. They serve Change.CheckEndorsements, and are not encoded.
	KeyEndorsements [][]byte `json:"key_endorsements,omitempty"`
}

// hasVersion2Fields reports whether the change has a field that rule version 1 lacks.
func (c *Change) hasVersion2Fields() bool {
	return c.RuleVersion != 0 || c.Limits != nil || c.SharedTime != 0 ||
		len(c.FormerMembers)+len(c.AddNonVoting)+len(c.Promote)+len(c.Contracts) > 0 ||
		slices.ContainsFunc(c.Add, consortium.Member.HasVersion2Fields) ||
		slices.ContainsFunc(c.Update, func(u Update) bool {
			return len(u.EncryptionKey)+len(u.RecoveryKey) > 0 || u.ByteQuota != nil || u.RegistrationLimit != nil
		})
}

// CheckRuleVersion returns an error if the change needs a later rule version than that of current.
func (c *Change) CheckRuleVersion(current *consortium.Config) error {
	if c.hasRestoreID() && !current.HasRuleVersion(consortium.RuleVersion4) {
		return fmt.Errorf("restore_id needs rule version 4, but epoch %d runs version %d", current.Epoch, current.Version)
	}
	if c.hasParticipantFields() && !current.HasRuleVersion(consortium.RuleVersion4) {
		return fmt.Errorf("participants need rule version 4, but epoch %d runs version %d", current.Epoch, current.Version)
	}
	if c.hasViewFields() && !current.HasRuleVersion(consortium.RuleVersion6) {
		return fmt.Errorf("a scope or an inspect quota needs rule version 6, but epoch %d runs version %d",
			current.Epoch, current.Version)
	}
	if c.GlobalEngine != "" && !current.HasRuleVersion(consortium.RuleVersion4) {
		return fmt.Errorf("global_engine needs rule version 4, but epoch %d runs version %d", current.Epoch, current.Version)
	}
	if len(c.AddNonVoting) > 0 && current.HasRuleVersion(consortium.RuleVersion4) {
		return errors.New("from rule version 4 on, participants replace non-voting members; add it as a participant")
	}
	if c.getFormat() == extendedFormat && !current.HasRuleVersion(consortium.RuleVersion2) {
		return fmt.Errorf("the change needs rule version 2, but epoch %d runs version 1", current.Epoch)
	}
	return nil
}

// BuildConfig returns the configuration that follows current under the change.
// It does not validate the result, and leaves SharedTime and the versions of changed rows to the enactment.
func (c *Change) BuildConfig(current *consortium.Config) (*consortium.Config, error) {
	next, err := c.buildConfigAt(current, 0)
	if err != nil {
		return nil, err
	}
	return next, completeUpgrade(current, next, 0)
}

// buildConfigAt is BuildConfig for the enactment by the shared entry at index, without completeUpgrade.
func (c *Change) buildConfigAt(current *consortium.Config, index uint64) (*consortium.Config, error) {
	if len(c.ListCompanies()) == 0 && c.FaultCount == nil && c.GlobalEngine == "" && !c.hasVersion2Fields() {
		return nil, errors.New("change is empty")
	}
	if err := c.CheckRowVersions(current); err != nil {
		return nil, err
	}
	next := current.Clone()
	if !c.KeepsEpoch(current) {
		next.Epoch++
	}
	if c.RuleVersion != 0 {
		if c.RuleVersion <= current.Version {
			return nil, fmt.Errorf("rule_version is %d, but version %d is active already", c.RuleVersion,
				current.Version)
		}
		next.SetRuleVersion(c.RuleVersion)
	}
	for _, name := range c.FormerMembers {
		next.FormerMembers = append(next.FormerMembers, consortium.FormerMember{ID: next.GetNextMemberID(), Name: name})
	}
	rest, err := c.changeParticipants(next, index)
	if err != nil {
		return nil, err
	}
	if err := rest.changeMembers(current, next); err != nil {
		return nil, err
	}
	if err := c.changeGlobalEngine(next); err != nil {
		return nil, err
	}
	replaceOptional(&next.FaultCount, c.FaultCount)
	replaceOptional(&next.Limits, c.Limits)
	if len(c.Contracts) > 0 {
		next.Contracts = map[string]int{}
		maps.Copy(next.Contracts, current.Contracts)
		maps.Copy(next.Contracts, c.Contracts)
		maps.DeleteFunc(next.Contracts, func(_ string, version int) bool { return version == 0 })
	}
	return next, nil
}

func (c *Change) changeMembers(current, next *consortium.Config) error {
	for _, name := range c.Remove {
		member, found := takeAnyMember(next, name)
		if !found {
			return fmt.Errorf("remove: %+.40q is not a member", name)
		}
		if next.HasRuleVersion(consortium.RuleVersion2) {
			next.FormerMembers = append(next.FormerMembers, consortium.FormerMember{ID: member.ID, Name: name})
		}
	}
	for index := range c.Update {
		member := next.GetAnyMember(c.Update[index].Name)
		if member == nil {
			return fmt.Errorf("update: %+.40q is not a member", c.Update[index].Name)
		}
		c.Update[index].applyTo(member)
	}
	for _, name := range c.Promote {
		member, found := takeMember(&next.NonVotingMembers, name)
		if !found && current.HasRuleVersion(consortium.RuleVersion4) {
			return fmt.Errorf("promote: %+.40q is not a participant", name)
		} else if !found {
			return fmt.Errorf("promote: %+.40q is not a non-voting member", name)
		}
		next.Members = append(next.Members, member)
	}
	if err := addMembers(current, next, &next.Members, c.Add); err != nil {
		return err
	}
	return addMembers(current, next, &next.NonVotingMembers, c.AddNonVoting)
}

// takeAnyMember removes the voting or non-voting member called name from config, and returns it.
func takeAnyMember(config *consortium.Config, name string) (consortium.Member, bool) {
	if member, found := takeMember(&config.Members, name); found {
		return member, true
	}
	return takeMember(&config.NonVotingMembers, name)
}

// takeMember removes the member called name from members, and returns it.
func takeMember(members *[]consortium.Member, name string) (consortium.Member, bool) {
	index := slices.IndexFunc(*members, func(member consortium.Member) bool { return member.Name == name })
	if index < 0 {
		return consortium.Member{}, false
	}
	member := (*members)[index]
	*members = slices.Delete(*members, index, index+1)
	return member, true
}

// addMembers appends added to members, which is one of the lists of next.
func addMembers(current, next *consortium.Config, members *[]consortium.Member, added []consortium.Member) error {
	for _, member := range added {
		if current.GetAnyMember(member.Name) != nil {
			return fmt.Errorf("add: %s is a member already", member.Name)
		}
		if next.HasRuleVersion(consortium.RuleVersion2) {
			if err := assignMemberID(next, &member); err != nil {
				return err
			}
		}
		member.RestoreID = 0 // It is not encoded. The signing key names the restore of a returning company.
		*members = append(*members, member)
	}
	return nil
}

// assignMemberID gives a new company the next ID, and takes a returning one from the former members of next.
func assignMemberID(next *consortium.Config, member *consortium.Member) error {
	index := slices.IndexFunc(next.FormerMembers, func(former consortium.FormerMember) bool {
		return former.Name == member.Name
	})
	if index < 0 {
		err := checkFormerID(member, 0)
		member.ID = next.GetNextMemberID()
		return err
	}
	err := checkFormerID(member, next.FormerMembers[index].ID)
	next.FormerMembers = slices.Delete(next.FormerMembers, index, index+1)
	return err
}

// checkFormerID returns an error unless an added member has formerID, the ID that its name once had, or 0.
func checkFormerID(member *consortium.Member, formerID consortium.MemberID) error {
	switch {
	case member.ID == formerID:
		return nil
	case formerID == 0:
		return fmt.Errorf("add: %+.40q has id %d, but is not a former member", member.Name, member.ID)
	}
	return fmt.Errorf("add: %s is the name of a removed company, whose containers it would receive; choose another "+
		"name, or state with id %d that it is the same company", member.Name, formerID)
}

func (u *Update) applyTo(member *consortium.Member) {
	member.CACertificates = cmp.Or(u.CACertificates, member.CACertificates)
	if u.RestoreID != 0 || len(u.SigningKey) > 0 && !u.SigningKey.Equal(member.SigningKey) {
		member.RestoreID = u.RestoreID
	}
	replaceList(&member.SigningKey, u.SigningKey)
	replaceList(&member.EncryptionKey, u.EncryptionKey)
	replaceList(&member.RecoveryKey, u.RecoveryKey)
	replaceList(&member.Addresses, u.Addresses)
	replaceOptional(&member.Roles, u.Roles)
	replaceOptional(&member.Prefixes, u.Prefixes)
	replaceOptional(&member.Quota, u.Quota)
	replaceOptional(&member.ByteQuota, u.ByteQuota)
	replaceOptional(&member.RegistrationLimit, u.RegistrationLimit)
}

func replaceList[List ~[]T, T any](target *List, replacement List) {
	if len(replacement) > 0 {
		*target = replacement
	}
}

func replaceOptional[T any](target, replacement *T) {
	if replacement != nil {
		*target = *replacement
	}
}
