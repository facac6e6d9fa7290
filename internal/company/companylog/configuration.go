package companylog

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
)

// maxNameBytes limits a member's name and its address.
const maxNameBytes = 512

// maxRemovals limits the removals that a configuration lists.
const maxRemovals = 256

// readOnlyFormatVersion starts a configuration that has a read replica.
const readOnlyFormatVersion = 3

// configuration is a membership with node names. It is immutable. Committed
// configurations have consecutive versions, so a node adopts a higher committed
// version from any peer, even ahead of its own log.
type configuration struct {
	version uint64
	members []memberRecord // sorted by name
	// removals has the last removal of each name, oldest first. It stays when the name is added again.
	removals []removal
}

// configurationID tells a committed configuration from an uncommitted one of the same version.
type configurationID struct{ version, digest uint64 }

func (c configuration) computeID() configurationID {
	return configurationID{c.version, xxhash.Sum64(appendConfiguration(nil, c))}
}

type removal struct {
	name string
	// unixSeconds is the time on the leader's wall clock.
	unixSeconds uint64
}

// memberRecord holds a node's replica ids; an unused one is zero. A node whose
// disk was replaced has a silent voterID and a learnerID until they are swapped.
type memberRecord struct {
	Member
	voterID, outgoingID, learnerID local.ReplicaID
	// isLeaving marks a node that the current joint change removes, or has made a learner before its removal.
	isLeaving bool
	// isReadOnly marks a read replica, whose learner is not promoted.
	isReadOnly bool
}

func (m memberRecord) hasReplica(id local.ReplicaID) bool {
	return id != 0 && (id == m.voterID || id == m.outgoingID || id == m.learnerID)
}

func checkMember(member Member) error {
	if member.Name == "" || len(member.Name) > maxNameBytes || len(member.Address) > maxNameBytes {
		return fmt.Errorf("node name has %d bytes and address %d; expected a non-empty name and at most %d bytes each",
			len(member.Name), len(member.Address), maxNameBytes)
	}
	return nil
}

func compareMembers(a, b memberRecord) int { return strings.Compare(a.Name, b.Name) }

// findMember returns the index of the named member, or -1.
func (c configuration) findMember(name string) int {
	return slices.IndexFunc(c.members, func(member memberRecord) bool { return member.Name == name })
}

// findNode returns the name of the node that has replica id, or "".
func (c configuration) findNode(id local.ReplicaID) string {
	for i := range c.members {
		if c.members[i].hasReplica(id) {
			return c.members[i].Name
		}
	}
	return ""
}

func (c configuration) buildMembership() local.Membership {
	var membership local.Membership
	addID := func(ids []local.ReplicaID, id local.ReplicaID) []local.ReplicaID {
		if id == 0 {
			return ids
		}
		position, _ := slices.BinarySearch(ids, id)
		return slices.Insert(ids, position, id)
	}
	for _, member := range c.members {
		membership.Voters = addID(membership.Voters, member.voterID)
		membership.OutgoingVoters = addID(membership.OutgoingVoters, member.outgoingID)
		membership.Learners = addID(membership.Learners, member.learnerID)
	}
	return membership
}

// conflictsWith reports whether two configurations of one version name different
// nodes. Only founders that were given different members can have those, and a
// replica id then means another node to each.
func (c configuration) conflictsWith(other configuration) bool {
	return c.version == other.version &&
		!slices.EqualFunc(c.members, other.members, func(a, b memberRecord) bool { return a.Name == b.Name })
}

func (c configuration) joinNames() string { return strings.Join(c.listNames(), ", ") }

func (c configuration) listNames() []string {
	var names []string
	for _, member := range c.members {
		names = append(names, member.Name)
	}
	return names
}

func (c configuration) listReadReplicas() (names []string) {
	for _, member := range c.members {
		if member.isReadOnly {
			names = append(names, member.Name)
		}
	}
	return names
}

func (c configuration) isReadReplica(name string) bool {
	index := c.findMember(name)
	return index >= 0 && c.members[index].isReadOnly
}

// omitReadReplicas returns a configuration with only the members that vote, or will once they have caught up.
func (c configuration) omitReadReplicas() configuration {
	isReadOnly := func(member memberRecord) bool { return member.isReadOnly }
	if slices.ContainsFunc(c.members, isReadOnly) {
		c.members = slices.DeleteFunc(slices.Clone(c.members), isReadOnly)
	}
	return c
}

// buildSuccessor returns a modifiable copy with the next version.
func (c configuration) buildSuccessor() configuration {
	return configuration{
		version: c.version + 1, members: slices.Clone(c.members), removals: slices.Clone(c.removals),
	}
}

// addMember modifies a result of buildSuccessor.
func (c *configuration) addMember(member memberRecord) {
	c.members = append(c.members, member)
	slices.SortFunc(c.members, compareMembers)
}

// removeMember modifies a result of buildSuccessor.
func (c *configuration) removeMember(name string, wallTime time.Time) {
	c.members = slices.DeleteFunc(c.members, func(member memberRecord) bool { return member.Name == name })
	c.removals = slices.DeleteFunc(c.removals, func(earlier removal) bool { return earlier.name == name })
	c.removals = append(c.removals[max(0, len(c.removals)+1-maxRemovals):], removal{name, uint64(wallTime.Unix())})
}

// enterJoint returns a successor whose voters the caller can change.
func (c configuration) enterJoint() configuration {
	next := c.buildSuccessor()
	for i := range next.members {
		next.members[i].outgoingID = next.members[i].voterID
	}
	return next
}

// leaveJoint keeps a leaving voter as a learner. A node stores that this configuration is committed only with a later
// entry, so the one that removes the learner shows that a majority needs it in no election.
func (c configuration) leaveJoint() configuration {
	next := c.buildSuccessor()
	for i := range next.members {
		member := &next.members[i]
		if member.isLeaving {
			member.learnerID = member.outgoingID
		}
		member.outgoingID = 0
	}
	return next
}

func (c configuration) hasLeavingMember() bool {
	return slices.ContainsFunc(c.members, func(member memberRecord) bool { return member.isLeaving })
}

func (c configuration) removeLeavingMembers(getRemovalTime func(name string) time.Time) configuration {
	next := c.buildSuccessor()
	for _, member := range c.members {
		if member.isLeaving {
			next.removeMember(member.Name, getRemovalTime(member.Name))
		}
	}
	return next
}

// appendConfiguration encodes a configuration, which is also the data of a
// membership entry. Format version 2, or 3 if it has a read replica:
//
//	format version byte, configuration version, list of members, list of removals (not in version 1)
//	removal: name, Unix seconds
//	member: name, address, voter id, outgoing voter id, learner id, is leaving, is read-only (only in version 3)
func appendConfiguration(buffer []byte, c configuration) []byte {
	version := byte(formatVersion)
	if c.listReadReplicas() != nil {
		version = readOnlyFormatVersion
	}
	buffer = codec.AppendUint(append(buffer, version), c.version)
	buffer = codec.AppendList(buffer, c.members, func(buffer []byte, member memberRecord) []byte {
		buffer = codec.AppendString(codec.AppendString(buffer, member.Name), member.Address)
		for _, id := range []local.ReplicaID{member.voterID, member.outgoingID, member.learnerID} {
			buffer = codec.AppendUint(buffer, uint64(id))
		}
		if buffer = codec.AppendBool(buffer, member.isLeaving); version == readOnlyFormatVersion {
			buffer = codec.AppendBool(buffer, member.isReadOnly)
		}
		return buffer
	})
	return codec.AppendList(buffer, c.removals, func(buffer []byte, removed removal) []byte {
		return codec.AppendUint(codec.AppendString(buffer, removed.name), removed.unixSeconds)
	})
}

func readConfiguration(reader *codec.Reader) configuration {
	version := readFormatVersion(reader, "company configuration", readOnlyFormatVersion)
	decoded := configuration{version: reader.ReadUint()}
	decoded.members = codec.ReadList(reader, MaxMembers, func(reader *codec.Reader) memberRecord {
		return memberRecord{
			Member:  Member{Name: reader.ReadString(), Address: reader.ReadString()},
			voterID: readReplicaID(reader), outgoingID: readReplicaID(reader), learnerID: readReplicaID(reader),
			isLeaving: reader.ReadBool(), isReadOnly: version == readOnlyFormatVersion && reader.ReadBool(),
		}
	})
	if version >= 2 {
		decoded.removals = codec.ReadList(reader, maxRemovals, func(reader *codec.Reader) removal {
			return removal{reader.ReadString(), reader.ReadUint()}
		})
	}
	return decoded
}

func readReplicaID(reader *codec.Reader) local.ReplicaID { return local.ReplicaID(reader.ReadUint()) }
