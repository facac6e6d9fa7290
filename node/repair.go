package node

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
)

// bindStorage records the owner of the ledger that the replica has accepted.
func (n *node) bindStorage() error {
	n.maintenance.bindMutex.Lock()
	defer n.maintenance.bindMutex.Unlock()
	id := n.service.GetProgress().Restore.ID
	return storage.BindIdentity(n.FS, n.GetStorageDirectory(), n.GetStorageOptions().Identity.WithRestoreID(id))
}

// listStorageProblems describes what needs an operator's attention, but does not stop the node.
func (n *node) listStorageProblems() (problems []string) {
	if count := n.countDamagedSegments(); count > 0 {
		problems = append(problems, fmt.Sprintf("damaged segments that await repair: %d", count))
	}
	if err := n.maintenance.client.Err(); err != nil {
		problems = append(problems, "the last copy of the ledger failed: "+err.Error())
	}
	if err := n.maintenance.reviser.Err(); err != nil {
		problems = append(problems, err.Error())
	}
	if err := n.maintenance.getArchiveFailure(); err != nil {
		problems = append(problems, "archiving fails: "+err.Error())
	}
	if fullTime, isUrgent := n.disks.EstimateFullTime(); isUrgent {
		problem := "the disk will be full at about " + fullTime.UTC().Format(time.RFC3339)
		if n.Config.Archive.URL == "" {
			problem += "; enlarge it, or set archive.url"
		}
		problems = append(problems, problem)
	}
	problems = append(problems, n.backup.listProblems()...)
	for _, path := range n.listDivergedLedgers() {
		problems = append(problems, path+" holds a diverged ledger; inspect it, then delete it")
	}
	for index, problem := range problems {
		problems[index] = strings.ToValidUTF8(strings.ReplaceAll(problem, "\n", "; "), "?")
	}
	return problems
}

// proposeSeal implements catchup.Repairer.SealSegment. If no node has a block, the leader lacks it too.
func (n *node) proposeSeal(number uint64) { n.pipeline.ProposeRecord(replica.EncodeSealRecord(number)) }

func (n *node) countDamagedSegments() int {
	return n.maintenance.repairer.GetDamagedCount() + n.history.GetDamagedCount()
}

func (n *node) listDivergedLedgers() []string {
	paths, _ := storage.ListDiverged(n.FS, n.GetStorageDirectory()) // The next flush fails too.
	return paths
}

// storageUsers cancels the background work that keeps the storage open, such as an upload to a hung archive.
type storageUsers struct {
	mutex   sync.Mutex
	cancels map[*context.CancelFunc]bool
	// isSuspended cancels new users at once.
	isSuspended bool
}

// addUser returns the context of a user, and the function that ends it.
func (u *storageUsers) addUser(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isSuspended {
		cancel()
	}
	if u.cancels == nil {
		u.cancels = map[*context.CancelFunc]bool{}
	}
	u.cancels[&cancel] = true
	return ctx, func() {
		cancel()
		u.mutex.Lock()
		defer u.mutex.Unlock()
		delete(u.cancels, &cancel)
	}
}

func (u *storageUsers) setSuspended(isSuspended bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.isSuspended = isSuspended
	for cancel := range u.cancels {
		(*cancel)()
	}
}
