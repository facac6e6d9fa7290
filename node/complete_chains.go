package node

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/assembly"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// completeChainsService responds on the mesh with the result of checkChains, unless that is an error.
	completeChainsService = "complete-chains"
	completeChainsTimeout = 10 * time.Second
	// chainCheckDuration limits the search for damage that the node does not know of yet.
	chainCheckDuration = 3 * time.Second
)

var errNoCurrentLedger = errors.New("the node has no current ledger")

// chainCondition says which entries a node lacks.
type chainCondition struct {
	HasDamagedSegments bool
	// LacksHistory reports that it still fetches the entries before its snapshot.
	LacksHistory bool
}

func (n *node) checkChains(ctx context.Context) (chainCondition, error) {
	if status := n.log.Status(); !status.IsReady || status.IsRestoring {
		return chainCondition{}, errNoCurrentLedger
	}
	ctx, cancel := context.WithTimeout(ctx, chainCheckDuration)
	defer cancel()
	err := n.stateMachine.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
		catchup.CheckLocalSegments(ctx, opened)
		return nil
	})
	skippedSize, _ := assembly.GetSkippedTree(n.replica)
	return chainCondition{n.countDamagedSegments() > 0, skippedSize > 0 && n.history.GetChain() == nil}, err
}

func (n *node) serveCompleteChains(_ string, stream net.Conn) {
	if condition, err := n.checkChains(n.ctx); err == nil &&
		stream.SetDeadline(time.Now().Add(completeChainsTimeout)) == nil {
		_ = binary.Write(stream, binary.BigEndian, condition) // A failure means that the caller has gone.
	}
}

// fetchChainConditions returns the condition of each of the named nodes that responds. None of release 0.4.0 does.
func (n *node) fetchChainConditions(ctx context.Context, names []string) map[string]chainCondition {
	ctx, cancel := context.WithTimeout(ctx, completeChainsTimeout)
	defer cancel()
	conditions := map[string]chainCondition{}
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, name := range names {
		calls.Go(func() {
			var condition chainCondition
			var err error
			if name == n.Config.Name {
				condition, err = n.checkChains(ctx)
			} else {
				err = n.callPeer(ctx, name, completeChainsService, nil, &condition)
			}
			if err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				conditions[name] = condition
			}
		})
	}
	calls.Wait()
	return conditions
}

// checkRemainingChains refuses the removal of a member that may have the only copy of some entries. Damage on one
// remaining node suffices: it ends within seconds if another has the block, and that one may not know of its own.
func (n *node) checkRemainingChains(ctx context.Context, removedName string) error {
	status := n.log.Status()
	if !isMember(status, removedName) {
		return nil
	}
	var names []string
	for _, member := range status.Members {
		if member.Name != removedName && member.Role != companylog.RoleDown {
			names = append(names, member.Name)
		}
	}
	conditions := n.fetchChainConditions(ctx, names)
	damagedNames := slices.DeleteFunc(slices.Clone(names),
		func(name string) bool { return !conditions[name].HasDamagedSegments })
	hasHistory := func(condition chainCondition) bool { return !condition.LacksHistory }
	var cause string
	switch {
	case len(damagedNames) > 0:
		cause = fmt.Sprintf("the nodes %q have damaged segments", damagedNames)
	case len(conditions) > 0 && !slices.ContainsFunc(slices.Collect(maps.Values(conditions)), hasHistory):
		cause = "the remaining nodes still fetch the entries before their snapshot"
	default:
		return nil
	}
	return fmt.Errorf("node %s may have the only intact copy of some entries, because %s; let it run until that has "+
		`ended, or run "nerova node remove %[1]s --accept-lost-segments"`, removedName, cause)
}
