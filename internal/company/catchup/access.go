package catchup

import (
	"fmt"
	"net"
)

// Access is a transfer of ledger data that a node has granted or refused.
type Access struct {
	// Peer is the name in the client's certificate. It and RemoteAddress are zero for the node's own archive requests.
	Peer                string
	RemoteAddress       net.Addr
	Operation, Resource string
	IsGranted           bool
	// IsRecurring is accesslog.Entry.IsRecurring.
	IsRecurring bool
}

// describeAccess returns an empty operation for a request that copies no data.
func (r *request) describeAccess() (operation, resource string) {
	switch r.kind {
	case requestSnapshot:
		return "CopyLedger", ""
	case requestStateFile, requestFragments:
		return "CopyState", ""
	case requestSegment, requestDiscardedSegment, requestHistorySegment, requestDiscardedHistorySegment:
		return "CopySegment", fmt.Sprintf("%s/%d", r.segment.chainID, r.segment.number)
	default:
		return "", ""
	}
}

func (s *session) reportAccess(isGranted bool) {
	if s.logAccess != nil && s.access.Operation != "" {
		s.access.IsGranted = isGranted
		s.logAccess(s.access)
	}
}
