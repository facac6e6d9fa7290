package companylog

import (
	"fmt"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/internal/codec"
)

// maxNameBytes limits a member's name and its address.
const maxNameBytes = 512

// configuration is a membership with node names. It is immutable. Committed
// configurations have consecutive versions, so a node adopts a higher committed
// version from any peer, even ahead of its own log.
type configuration struct {
	version uint64
	members []memberRecord // sorted by name
}

// memberRecord holds a node's replica ids; an unused one is zero. A node whose
// disk was replaced has a silent voterID and a learnerID until they are swapped.
type memberRecord struct {
	Member
	voterID, outgoingID, learnerID local.ReplicaID
	// isLeaving marks a node that the current joint change removes.
	isLeaving bool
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

func (c configuration) joinNames() string {
	var names []string
	for _, member := range c.members {
		names = append(names, member.Name)
	}
	return strings.Join(names, ", ")
}

// buildSuccessor returns a modifiable copy with the next version.
func (c configuration) buildSuccessor() configuration {
	return configuration{version: c.version + 1, members: slices.Clone(c.members)}
}

// enterJoint returns a successor whose voters the caller can change.
func (c configuration) enterJoint() configuration {
	next := c.buildSuccessor()
	for i := range next.members {
		next.members[i].outgoingID = next.members[i].voterID
	}
	return next
}

func (c configuration) leaveJoint() configuration {
	next := c.buildSuccessor()
	next.members = slices.DeleteFunc(next.members, func(member memberRecord) bool { return member.isLeaving })
	for i := range next.members {
		next.members[i].outgoingID = 0
	}
	return next
}

// appendConfiguration encodes a configuration, which is also the data of a
// membership entry. Format version 1:
//
//	format version byte, configuration version, list of members
//	member: name, address, voter id, outgoing voter id, learner id, is leaving
func appendConfiguration(buffer []byte, c configuration) []byte {
	buffer = codec.AppendUint(append(buffer, formatVersion), c.version)
	return codec.AppendList(buffer, c.members, func(buffer []byte, member memberRecord) []byte {
		buffer = codec.AppendString(codec.AppendString(buffer, member.Name), member.Address)
		for _, id := range []local.ReplicaID{member.voterID, member.outgoingID, member.learnerID} {
			buffer = codec.AppendUint(buffer, uint64(id))
		}
		return codec.AppendBool(buffer, member.isLeaving)
	})
}

func readConfiguration(reader *codec.Reader) configuration {
	reader.ReadVersion("company configuration", formatVersion)
	decoded := configuration{version: reader.ReadUint()}
	decoded.members = codec.ReadList(reader, MaxMembers, func(reader *codec.Reader) memberRecord {
		return memberRecord{
			Member:  Member{Name: reader.ReadString(), Address: reader.ReadString()},
			voterID: readReplicaID(reader), outgoingID: readReplicaID(reader), learnerID: readReplicaID(reader),
			isLeaving: reader.ReadBool(),
		}
	})
	return decoded
}

func readReplicaID(reader *codec.Reader) local.ReplicaID { return local.ReplicaID(reader.ReadUint()) }
