package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/assembly"
)

const (
	// completeChainsService responds on the mesh with the result of hasCompleteChains, unless that is an error.
	completeChainsService = "complete-chains"
	completeChainsTimeout = 5 * time.Second
)

var errNoCurrentLedger = errors.New("the node has no current ledger")

// hasCompleteChains reports that the node knows of no damaged segment, and has the entries before its snapshot.
func (n *node) hasCompleteChains() (bool, error) {
	if status := n.log.Status(); !status.IsReady || status.IsRestoring {
		return false, errNoCurrentLedger
	}
	skippedSize, _ := assembly.GetSkippedTree(n.replica)
	return n.countDamagedSegments() == 0 && (skippedSize == 0 || n.history.GetChain() != nil), nil
}

func (n *node) serveCompleteChains(_ string, stream net.Conn) {
	if isComplete, err := n.hasCompleteChains(); err == nil &&
		stream.SetDeadline(time.Now().Add(completeChainsTimeout)) == nil {
		_ = binary.Write(stream, binary.BigEndian, isComplete) // A failure means that the caller has gone.
	}
}

// checkRemainingChains refuses the removal of a member that may have the only copy of some entries. If no other node
// responds, as none of release 0.4.0 does, the company log's own check decides.
func (n *node) checkRemainingChains(ctx context.Context, removedName string) error {
	status := n.log.Status()
	if !isMember(status, removedName) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, completeChainsTimeout)
	defer cancel()
	type response struct {
		name       string
		isComplete bool
		err        error
	}
	responses := make(chan response, len(status.Members))
	for _, member := range status.Members {
		go func() {
			received := response{name: member.Name}
			if member.Name == n.Config.Name {
				received.isComplete, received.err = n.hasCompleteChains()
			} else if member.Name != removedName {
				received.isComplete, received.err = n.queryPeer(ctx, member.Name, completeChainsService, nil)
			}
			responses <- received
		}()
	}
	var incompleteNames []string
	for range status.Members {
		switch received := <-responses; {
		case received.name == removedName || received.err != nil:
		case received.isComplete:
			return nil
		default:
			incompleteNames = append(incompleteNames, received.name)
		}
	}
	if len(incompleteNames) == 0 {
		return nil
	}
	slices.Sort(incompleteNames)
	return fmt.Errorf("node %s may have the only intact copy of some entries, because the nodes %q have damaged "+
		"segments or still fetch the entries before their snapshot; let it run until they have finished, or run "+
		`"nerova node remove %[1]s --accept-lost-segments"`, removedName, incompleteNames)
}
