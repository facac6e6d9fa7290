package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// restoreNoticeTimeout ends the search for the record of a restore, which an earlier release did not write.
const restoreNoticeTimeout = time.Minute

// loadRevocations must be called before the mesh runs. The company log and the other nodes replace an unreadable list.
func (n *node) loadRevocations() {
	stored, err := revocation.ReadList(n.GetStorageDirectory())
	if err != nil {
		n.Logger.Error("the list of revocations is unreadable", "error", err)
	}
	n.revocations.Store(&stored)
	n.mesh.HandleStream(revocation.Service, n.serveRevocations)
}

// getRevocations returns the node's list with the removals in status.
func (n *node) getRevocations(status companylog.Status) revocation.List {
	return n.revocations.Load().Merge(revocation.List{RemovalTimes: status.RemovalTimes})
}

// maintainRevocations stores the log's removals beside the ledger, from which a restore may start. In a restored
// company it also merges the list of each other node once, since only the first had the backup.
func (n *node) maintainRevocations() error {
	startTime := time.Now()
	stored, isMerged := n.revocations.Load().Encode(), map[string]bool{n.Config.Name: true}
	for interval := time.Duration(0); timing.WaitForTick(n.ctx, interval); interval = supervisionInterval {
		status := n.log.Status()
		list := n.getRevocations(status)
		var names []string
		for _, member := range status.Members {
			if status.Generation > 1 && !isMerged[member.Name] {
				names = append(names, member.Name)
			}
		}
		for name, answer := range revocation.FetchResponses(n.ctx, n.mesh, names) {
			// The first node may be gone, so one that does not know of the restore yet is asked again.
			list = list.Merge(answer.List)
			isMerged[name] = list.Generation >= status.Generation || time.Since(startTime) > restoreNoticeTimeout
		}
		list = lowerRestoreTime(list, n.service.GetProgress(), time.Now())
		n.revocations.Store(&list)
		// A failed write, as on a full disk, is repeated.
		if encoded := list.Encode(); !bytes.Equal(encoded, stored) &&
			revocation.WriteList(n.FS, n.GetStorageDirectory(), list) == nil {
			stored = encoded
		}
	}
	return nil
}

// lowerRestoreTime dates the restore of list once it is approved. The shared time then follows the restore even if the
// company's own clocks are slow, provided that another company votes.
func lowerRestoreTime(list revocation.List, progress *replica.Progress, now time.Time) revocation.List {
	restore, config := progress.Restore, progress.Keyring.Config
	hasOtherVoter := len(config.Members) > 1 || !config.IsVoter(progress.Company)
	if restore.ID.GetGeneration() != list.Generation || !restore.IsApprovedIn(config.Epoch) || !hasOtherVoter {
		return list
	}
	bound := time.UnixMilli(max(now.UnixMilli(), progress.SharedTime)).UTC()
	return list.Merge(revocation.List{Generation: list.Generation, RestoreTime: bound})
}

// checkRevocation implements transport.Options.CheckRevocation.
func (n *node) checkRevocation(name string, issueTime time.Time, isStream bool) error {
	if !isStream { // A backup's stream can have an older certificate of the same name.
		n.certificateTimes.Store(name, issueTime)
	}
	status := n.log.Status()
	list := n.getRevocations(status)
	status.RemovalTimes = list.RemovalTimes
	if err := checkRemoval(status, name, issueTime, isStream); err != nil {
		return err
	}
	if _, isPeer := n.Config.GetPeerAddresses()[name]; isPeer {
		return nil
	}
	return checkRestoreRemoval(status, list.RestoreTime, name, issueTime, isStream)
}

// getLastCertificateTime returns the latest issue time of this node's certificate, and of those that its peers have
// presented.
func (n *node) getLastCertificateTime() time.Time {
	lastTime := n.mesh.GetCertificateTime()
	for _, issueTime := range n.certificateTimes.Range {
		lastTime = slices.MaxFunc([]time.Time{lastTime, issueTime.(time.Time)}, time.Time.Compare)
	}
	return lastTime
}

// checkRemoval refuses, for good, the certificates that a node had when it was removed. A later certificate may
// exchange messages, because the node may have been added again without this one knowing yet. It may open a stream,
// which can copy the ledger, only as a member.
func checkRemoval(status companylog.Status, name string, issueTime time.Time, isStream bool) error {
	removalTime, wasRemoved := status.RemovalTimes[name]
	if !wasRemoved {
		return nil
	}
	timeText := removalTime.UTC().Format(time.RFC3339)
	if issueTime.Before(removalTime) {
		return fmt.Errorf("node %s was removed at %s, which revoked its certificate; "+
			"to add it again, first run nerova company renew", name, timeText)
	}
	if isStream && !isMember(status, name) {
		return fmt.Errorf("node %s was removed at %s, and has not been added again", name, timeText)
	}
	return nil
}

// checkRestoreRemoval refuses a certificate from before a restore until its node is a member, because that node may
// have been removed after the backup. If restoreTime is not known, it refuses the streams of every non-member.
// Unless a member that this node knows leads, its membership may be stale, so it refuses only streams.
func checkRestoreRemoval(
	status companylog.Status, restoreTime time.Time, name string, issueTime time.Time, isStream bool,
) error {
	isOlder := issueTime.Before(restoreTime.Truncate(time.Second)) || restoreTime.IsZero() && isStream
	if status.Generation > 1 && isOlder && !isMember(status, name) && (isStream || isMember(status, status.Leader)) {
		return fmt.Errorf("node %s is no member since the company's restore; add it with nerova node add", name)
	}
	return nil
}

func isMember(status companylog.Status, name string) bool {
	return slices.ContainsFunc(status.Members, func(member companylog.MemberStatus) bool { return member.Name == name })
}

func (n *node) serveRevocations(_ string, stream net.Conn) {
	status := n.log.Status()
	answer := revocation.Response{
		List: n.getRevocations(status), Members: map[string]string{}, LogGeneration: status.Generation,
		IsSuperseded: n.generation.GetStatus().State == generation.StateSuperseded,
	}
	for _, member := range status.Members {
		answer.Members[member.Name] = member.Address
	}
	_ = stream.SetDeadline(time.Now().Add(revocation.Timeout)) // The write reports a closed stream.
	_ = json.NewEncoder(stream).Encode(answer)                 // The peer counts only the answers that arrive.
}
