package companylog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consensus/local"
)

// membershipTracker follows the configurations in the log, and decides which nodes form a quorum.
type membershipTracker struct {
	*environment
	stored *storedLog

	// Membership is derived from the saved configuration.
	local.Membership
	// uncommittedConfigurations lists the membership entries above the commit index.
	uncommittedConfigurations []configurationEntry
	// conflicting is the last received configuration that conflictsWith this node's, from conflictingNode.
	conflicting     configuration
	conflictingNode string
}

type configurationEntry struct {
	index         uint64
	configuration configuration
}

// loadSavedConfiguration derives Membership from the saved configuration.
func (m *membershipTracker) loadSavedConfiguration() {
	m.Membership = m.stored.saved.configuration.buildMembership()
	m.monitor.SetNodes(m.stored.saved.configuration.listNames())
}

// recordEntries is called with the entries that replace the end of the log.
func (m *membershipTracker) recordEntries(entries []local.Entry) {
	m.uncommittedConfigurations = slices.DeleteFunc(m.uncommittedConfigurations,
		func(entry configurationEntry) bool { return entry.index >= entries[0].Index })
	for _, entry := range entries {
		if entry.Kind == local.EntryMembership {
			m.recordConfigurationEntry(entry.Index, entry.Data)
		}
	}
}

func (m *membershipTracker) recordConfigurationEntry(index uint64, data []byte) {
	reader := codec.NewReader(data)
	decoded := readConfiguration(reader)
	if err := reader.Finish(); err != nil {
		m.fail(fmt.Errorf("decode the membership entry at index %d: %w", index, err))
	}
	m.uncommittedConfigurations = append(m.uncommittedConfigurations, configurationEntry{index, decoded})
}

func (m *membershipTracker) loadUncommittedConfigurations() {
	for next, end := m.stored.commitIndex+1, m.stored.log.GetLastIndex()+1; next < end && m.err == nil; {
		entries, _ := m.stored.readEntries(next, end, maxBatchBytes) // an error sets m.err
		for _, entry := range entries {
			if entry.Kind == local.EntryMembership {
				m.recordConfigurationEntry(entry.Index, entry.Data)
			}
			next++
		}
	}
}

// hasRecoveryQuorum reports whether some nodes can speak for the company: a
// majority with trusted disks or, which tolerates one stale disk, a majority plus one.
func (m *membershipTracker) hasRecoveryQuorum(getResponse func(local.ReplicaID) (hasResponded, isTrusted bool)) bool {
	return m.HasQuorum(func(id local.ReplicaID) bool {
		hasResponded, isTrusted := getResponse(id)
		return hasResponded && isTrusted
	}) || m.HasQuorumWithMargin(1, func(id local.ReplicaID) bool {
		hasResponded, _ := getResponse(id)
		return hasResponded
	}) && (!m.isSoleVoter() || m.options.IsSingleNodeConfig())
}

// isSoleVoter reports whether no other voter can show that this node's membership is outdated.
func (m *membershipTracker) isSoleVoter() bool {
	return m.HasQuorum(func(id local.ReplicaID) bool { return id == m.stored.saved.replicaID })
}

// isFullVoter reports whether id counts in every quorum. Until the joint change that
// promotes a learner has ended, the company tolerates no more failures than without it.
func (m *membershipTracker) isFullVoter(id local.ReplicaID) bool {
	return m.IsVoter(id) && (!m.IsJoint() || slices.Contains(m.OutgoingVoters, id))
}

// recordConflict reports whether the configuration of node from conflicts with this node's.
func (m *membershipTracker) recordConflict(from string, received configuration) bool {
	if !m.stored.saved.configuration.conflictsWith(received) {
		return false
	}
	m.conflictingNode, m.conflicting = from, received
	m.recordRefusal(from, errors.New(m.describeConflict()))
	return true
}

func (m *membershipTracker) describeConflict() string {
	return fmt.Sprintf(
		"this node was bootstrapped or restored with the peers %s, and node %s with %s; they must be equal",
		m.stored.saved.configuration.joinNames(),
		m.conflictingNode,
		m.conflicting.joinNames(),
	)
}

// hasConflict reports whether the last recorded conflict still holds.
func (m *membershipTracker) hasConflict() bool {
	return m.stored.saved.configuration.conflictsWith(m.conflicting)
}
