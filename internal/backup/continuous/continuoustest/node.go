// Package continuoustest gives a continuous.Uploader a company log in memory.
package continuoustest

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/wal"
)

// Node implements continuous.Log and catchup.Source. It is safe for concurrent use.
type Node struct {
	replica *replica.Replica

	mutex     sync.Mutex
	status    companylog.Status
	entries   []companylog.Entry
	trimIndex uint64
}

// NewNode returns a leader with an empty log.
func NewNode(opened *replica.Replica) *Node {
	return &Node{replica: opened, status: companylog.Status{Role: companylog.RoleLeader, Leader: "self", Term: 1}}
}

// SetRole starts a term in which leader leads.
func (n *Node) SetRole(role companylog.Role, leader string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.status = companylog.Status{Role: role, Leader: leader, Term: n.status.Term + 1}
}

// CommitEntry appends data to the log, and applies it.
func (n *Node) CommitEntry(data []byte) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	var last companylog.Entry
	if len(n.entries) > 0 {
		last = n.entries[len(n.entries)-1]
	}
	digest := xxhash.Sum64(binary.BigEndian.AppendUint64(slices.Clip(data), last.Digest))
	n.entries = append(n.entries, companylog.Entry{Index: last.Index + 1, Data: data, Digest: digest})
	if _, err := n.replica.Apply(last.Index+1, data); err != nil {
		return err
	}
	return n.replica.DrainSharedLane()
}

// TrimLog trims every entry.
func (n *Node) TrimLog() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.trimIndex = uint64(len(n.entries))
}

// Status implements continuous.Log.
func (n *Node) Status() companylog.Status {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.status
}

// GetCommittedRange implements continuous.Log.
func (n *Node) GetCommittedRange() (trimIndex, lastIndex uint64) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.trimIndex, uint64(len(n.entries))
}

// GetCommittedDigest implements continuous.Log.
func (n *Node) GetCommittedDigest(index uint64) uint64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if index == 0 || index < n.trimIndex || index > uint64(len(n.entries)) {
		return 0
	}
	return n.entries[index-1].Digest
}

// ReadCommitted implements continuous.Log.
func (n *Node) ReadCommitted(start, end, _ uint64) ([]companylog.Entry, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if start <= n.trimIndex {
		return nil, wal.ErrCompacted
	}
	return slices.Clone(n.entries[start-1 : end-1]), nil
}

// CreateSnapshot implements catchup.Source.
func (n *Node) CreateSnapshot(context.Context, uint64, bool) (snapshot *storage.Snapshot, err error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if err := n.replica.BeginFlush()(); err != nil {
		return nil, err
	}
	err = n.replica.UseStorage(func(opened *storage.Storage) error {
		snapshot, err = opened.CreateSnapshot()
		return err
	})
	return snapshot, err
}

// UseStorage implements catchup.Source.
func (n *Node) UseStorage(ctx context.Context, use storage.UseFunc) error {
	return n.replica.UseStorage(func(opened *storage.Storage) error { return use(ctx, opened) })
}
