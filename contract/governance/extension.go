package governance

import (
	"bytes"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
)

// upgradeMarker starts the signing key of the Update that carries an upgrade from rule version 1.
const upgradeMarker = "\x00nerova upgrade from rule version 1\x00"

// getFormat returns the lowest format that holds the change.
func (c *Change) getFormat() byte {
	if c.hasViewFields() {
		return scopeFormat
	}
	if c.GlobalEngine != "" {
		return engineFormat
	}
	if c.hasParticipantFields() {
		return participantFormat
	}
	if c.hasRestoreID() {
		return restoreFormat
	}
	if c.hasVersion2Fields() && !c.isUpgradeFromVersion1() {
		return extendedFormat
	}
	return baseFormat
}

func (c *Change) isUpgradeFromVersion1() bool {
	return c.RuleVersion == consortium.RuleVersion2 && len(c.Update) > 0 && len(c.Update[0].SigningKey) > 0
}

// appendChange appends change in the format of getFormat.
//
// An upgrade is proposed under rule version 1, where every payload must keep the outcome that release 0.1.0 gave it.
// Its extension therefore travels as the signing key of an additional first Update, which the second one overwrites.
// That is a valid change of rule version 1, and the extension has no effect until n - f companies have approved it.
func appendChange(buffer []byte, change *Change) []byte {
	if format := change.getFormat(); format >= restoreFormat {
		buffer = appendRestoreIDs(appendExtension(appendBaseChange(buffer, change), change), change)
		if format >= participantFormat {
			buffer = appendParticipantFields(buffer, change)
		}
		if format >= engineFormat {
			buffer = codec.AppendString(buffer, change.GlobalEngine)
		}
		if format >= scopeFormat {
			buffer = appendScopes(buffer, change)
		}
		return buffer
	}
	if change.isUpgradeFromVersion1() {
		wrapped := *change
		carrier := Update{Name: change.Update[0].Name, SigningKey: appendExtension([]byte(upgradeMarker), change)}
		wrapped.Update = append([]Update{carrier}, change.Update...)
		return appendBaseChange(buffer, &wrapped)
	}
	buffer = appendBaseChange(buffer, change)
	if change.hasVersion2Fields() {
		buffer = appendExtension(buffer, change)
	}
	return buffer
}

// readChange reads what appendChange wrote in format. A malformed upgrade stays an ordinary change.
func readChange(reader *codec.Reader, format byte) Change {
	change := readBaseChange(reader)
	if format >= extendedFormat {
		readExtension(reader, &change)
		if format >= restoreFormat {
			readRestoreIDs(reader, &change)
		}
		if format >= participantFormat {
			readParticipantFields(reader, &change)
		}
		if format >= engineFormat {
			change.GlobalEngine = readString(reader)
		}
		if format >= scopeFormat {
			readScopes(reader, &change)
		}
		if expected := change.getFormat(); expected != format {
			reader.Fail("change has format %d, expected %d", format, expected)
		}
	} else if upgrade, isUpgrade := unwrapUpgrade(change); isUpgrade {
		return upgrade
	}
	return change
}

func unwrapUpgrade(change Change) (Change, bool) {
	if len(change.Update) < 2 {
		return Change{}, false
	}
	extension, hasMarker := bytes.CutPrefix(change.Update[0].SigningKey, []byte(upgradeMarker))
	if !hasMarker {
		return Change{}, false
	}
	upgrade := change
	upgrade.Add, upgrade.Update = slices.Clone(change.Add), slices.Clone(change.Update[1:])
	reader := codec.NewReader(extension)
	readExtension(reader, &upgrade)
	return upgrade, reader.Finish() == nil && bytes.Equal(appendChange(nil, &upgrade), appendBaseChange(nil, &change))
}

// convertToVersion1 returns what release 0.1.0 decodes from a change in baseFormat.
func (c *Change) convertToVersion1() Change {
	return readBaseChange(codec.NewReader(appendChange(nil, c)))
}

// appendExtension appends the fields that rule version 2 added: those of each member in Add, those of each Update,
// and those of Change, in their order. Contracts are sorted by name.
func appendExtension(buffer []byte, change *Change) []byte {
	for _, member := range change.Add {
		buffer = appendMemberExtension(buffer, member)
	}
	for _, update := range change.Update {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, update.EncryptionKey), update.RecoveryKey)
		buffer = appendOptional(appendOptional(buffer, update.ByteQuota, appendInt), update.RegistrationLimit,
			appendInt)
	}
	buffer = appendStrings(appendInt(buffer, change.RuleVersion), change.FormerMembers)
	buffer = codec.AppendList(buffer, change.AddNonVoting, appendMember)
	buffer = appendOptional(appendStrings(buffer, change.Promote), change.Limits, appendLimits)
	buffer = codec.AppendCount(buffer, len(change.Contracts))
	for _, name := range slices.Sorted(maps.Keys(change.Contracts)) {
		buffer = appendInt(codec.AppendString(buffer, name), change.Contracts[name])
	}
	buffer = codec.AppendInt(buffer, change.SharedTime)
	if change.RuleVersion > consortium.RuleVersion2 {
		buffer = codec.AppendBytes(buffer, change.RuleParameters)
	}
	return buffer
}

func readExtension(reader *codec.Reader, change *Change) {
	for index := range change.Add {
		readMemberExtension(reader, &change.Add[index])
	}
	for index := range change.Update {
		update := &change.Update[index]
		update.EncryptionKey, update.RecoveryKey = readKey(reader), readKey(reader)
		update.ByteQuota, update.RegistrationLimit = readOptional(reader, readInt), readOptional(reader, readInt)
	}
	change.RuleVersion = readInt(reader)
	change.FormerMembers = codec.ReadList(reader, consortium.MaxMemberCount, readString)
	change.AddNonVoting = codec.ReadList(reader, consortium.MaxMemberCount, readMember)
	change.Promote, change.Limits = readStrings(reader), readOptional(reader, readLimits)
	change.Contracts, change.SharedTime = readContracts(reader), reader.ReadInt()
	if change.RuleVersion > consortium.RuleVersion2 {
		change.RuleParameters = bytes.Clone(reader.ReadBytes())
	}
}

func appendMember(buffer []byte, member consortium.Member) []byte {
	return appendMemberExtension(appendBaseMember(buffer, member), member)
}

func readMember(reader *codec.Reader) consortium.Member {
	member := readBaseMember(reader)
	readMemberExtension(reader, &member)
	return member
}

func appendMemberExtension(buffer []byte, member consortium.Member) []byte {
	buffer = codec.AppendBytes(codec.AppendUint(buffer, uint64(member.ID)), member.EncryptionKey)
	return appendInt(appendInt(codec.AppendBytes(buffer, member.RecoveryKey), member.ByteQuota),
		member.RegistrationLimit)
}

func readMemberExtension(reader *codec.Reader, member *consortium.Member) {
	member.ID = consortium.MemberID(reader.ReadSize(int(^consortium.MemberID(0))))
	member.EncryptionKey, member.RecoveryKey = readKey(reader), readKey(reader)
	member.ByteQuota, member.RegistrationLimit = readInt(reader), readInt(reader)
}

func appendLimits(buffer []byte, limits consortium.Limits) []byte {
	return appendInt(appendInt(appendInt(buffer, limits.LinkMbitPerSecond), limits.Quota), limits.RegistrationLimit)
}

func readLimits(reader *codec.Reader) consortium.Limits {
	return consortium.Limits{
		LinkMbitPerSecond: readInt(reader), Quota: readInt(reader), RegistrationLimit: readInt(reader),
	}
}

func readContracts(reader *codec.Reader) map[string]int {
	count := reader.ReadCount(consortium.MaxContractCount)
	if count == 0 {
		return nil
	}
	versions, previousName := map[string]int{}, ""
	for range count {
		name := readString(reader)
		if name <= previousName {
			reader.Fail("contract names are empty, repeated or unsorted")
		}
		versions[name], previousName = readInt(reader), name
	}
	return versions
}
