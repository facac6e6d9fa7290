package service

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

// noticeTimeout is how long after its last shared request a follower is told of certificates.
const noticeTimeout = 5 * time.Second

// noticeReceiver is a follower whose clients may wait for a certificate. The leader tells it of each one at once, so
// that it answers as early as the leader does. A lost notice only delays the answer until the certificate's commit.
type noticeReceiver struct {
	name       string
	expiryTime time.Time
}

// HandleForwarded reports that the node called peer has sent message, of a Dispatch, to this node.
func (c *Core) HandleForwarded(now time.Time, peer string, message []byte) {
	if replica.IsSharedRecord(message) {
		c.noticeReceivers = slices.DeleteFunc(
			c.noticeReceivers,
			func(known noticeReceiver) bool { return known.name == peer },
		)
		c.noticeReceivers = append(c.noticeReceivers, noticeReceiver{peer, now.Add(noticeTimeout)})
	}
}

// ListNoticeReceivers returns the nodes whose HandleCertified the leader's driver also calls.
func (c *Core) ListNoticeReceivers(now time.Time) (names []string) {
	for _, receiver := range c.noticeReceivers {
		if receiver.expiryTime.After(now) && c.Leader == c.nodeName {
			names = append(names, receiver.name)
		}
	}
	return names
}
