package consortium

import "fmt"

// WithParticipants returns the configuration with another table. It shares all other fields with c.
func (c *Config) WithParticipants(participants *Participants) *Config {
	if participants == c.Participants {
		return c
	}
	changed := *c
	changed.Participants = participants
	return &changed
}

// WithParticipants returns the keyring of Config.WithParticipants.
func (k *Keyring) WithParticipants(participants *Participants) *Keyring {
	return &Keyring{ID: k.ID, Config: k.Config.WithParticipants(participants), keys: k.keys}
}

// IsVoter reports whether the company called name is one of the n that vote and govern.
func (c *Config) IsVoter(name string) bool { return c.FindMember(name) >= 0 }

// GetParticipant returns the row of the active participant called name, or nil.
func (c *Config) GetParticipant(name string) *Participant {
	if row := c.Participants.Find(name); row.IsActive() {
		return row
	}
	return nil
}

// IsActiveMember reports whether the company called name may hold containers and send transactions.
func (c *Config) IsActiveMember(name string) bool { return c.GetActiveMember(name) != nil }

// GetActiveMember returns the voter or active participant called name, or nil.
func (c *Config) GetActiveMember(name string) *Member {
	if row := c.GetParticipant(name); row != nil {
		return &row.Member
	}
	return c.GetMember(name)
}

// ListParticipants returns the active participants in the order of their IDs.
func (c *Config) ListParticipants() (members []Member) {
	for row := range c.Participants.visitRows {
		if row.IsActive() {
			members = append(members, row.Member)
		}
	}
	return members
}

// VisitActiveMembers yields the voters, and then the active participants.
func (c *Config) VisitActiveMembers(yield func(*Member) bool) {
	for index := range c.Members {
		if !yield(&c.Members[index]) {
			return
		}
	}
	for row := range c.Participants.visitRows {
		if row.IsActive() && !yield(&row.Member) {
			return
		}
	}
}

// checkRegistry returns an error if a participant shares an ID, name, key or prefix with another company. It leaves the
// fields of each row to Participant.Validate, which is too slow for all rows at each change.
func (c *Config) checkRegistry() error {
	if c.Participants == nil {
		return nil
	}
	if !c.HasRuleVersion(RuleVersion4) {
		return fmt.Errorf("version is %d, but participants need rule version 4", c.Version)
	}
	if byteCount, limit := c.Participants.GetEncodedBytes(), c.GetParticipantTableLimit(); byteCount > limit {
		return fmt.Errorf("the participant rows have %d bytes, limit is %d", byteCount, limit)
	}
	for id, name := range c.visitIdentities {
		if c.Participants.Find(name) != c.Participants.FindByID(id) {
			return fmt.Errorf("%s shares its name or its id %d with another participant", name, id)
		}
	}
	for row := range c.Participants.visitRows {
		if row.ID == 0 || c.Participants.rowsByName[row.Name] != row {
			return newIdentityError(row.ID, row.Name)
		}
	}
	members := c.ListAllMembers()
	for _, member := range members {
		if row := c.Participants.Find(member.Name); row != nil && row.Status != ParticipantPromoted {
			return fmt.Errorf("%s is in the configuration, but its participant row is %s", member.Name, row.Status)
		}
	}
	members = append(members, c.ListParticipants()...)
	keyOwners := make(keyOwners, 3*len(members))
	for index := range members {
		if err := keyOwners.addKeys(&members[index]); err != nil {
			return err
		}
	}
	return checkPrefixes(members)
}

func newIdentityError(id MemberID, name string) error {
	return fmt.Errorf("%s has id %d, but each company needs a unique name and a unique id above 0", name, id)
}

// keyOwners maps a public key to the name of its company.
type keyOwners map[string]string

func (o keyOwners) addKeys(member *Member) error {
	for _, key := range member.ListKeys() {
		if owner := o[string(key)]; owner != "" {
			return fmt.Errorf("the key %.8x of %s is also a key of %s", key, member.Name, owner)
		}
		o[string(key)] = member.Name
	}
	return nil
}
