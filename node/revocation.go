package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
)

// checkRevocation implements transport.Options.CheckRevocation.
func (n *node) checkRevocation(name string, issueTime time.Time, isStream bool) error {
	return checkRemoval(n.log.Status(), name, issueTime, isStream)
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
	isNamed := func(member companylog.MemberStatus) bool { return member.Name == name }
	if isStream && !slices.ContainsFunc(status.Members, isNamed) {
		return fmt.Errorf("node %s was removed at %s, and has not been added again", name, timeText)
	}
	return nil
}
