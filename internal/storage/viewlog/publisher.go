package viewlog

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxUnappliedBytes of changes wait for their certificate: about a second at 8,000 handoffs a second.
	maxUnappliedBytes = 16 << 20
	// slotChangeOverheadBytes is charged for each slotChange, and elementBytes for each of its heads and nodes.
	slotChangeOverheadBytes = 256
	elementBytes            = 48
)

// ErrUnavailable means that the node cannot serve a request now, although another node can.
var ErrUnavailable = errors.New("the node lacks the view logs for this request")

// publishedHead is the head with id after a slot.
type publishedHead struct {
	id consortium.MemberID
	// size and batchEnd are those of the head, and row is its immutable encoding.
	size, batchEnd uint64
	row            []byte
}

// slotChange holds the heads and the nodes of the memberTree that one slot has changed.
type slotChange struct {
	slot      uint64
	heads     []publishedHead
	nodes     []treeNode
	byteCount int
}

// Publisher holds the heads at a certified slot, while execution is ahead of it. Its zero value has none, and a nil one
// ignores all changes. It is safe for concurrent use.
type Publisher struct {
	mutex sync.Mutex
	// heads is indexed by ID, and is at the end of slot. certificate is that slot's, unless it has an earlier one.
	heads       []publishedHead
	slot        uint64
	certificate ledger.Certificate
	tree        memberTree
	// unapplied holds the later slots, which have unappliedBytes.
	unapplied      []slotChange
	unappliedBytes int
	// trailer is the last one that a Reader has proved.
	trailer atomic.Pointer[view.CertifiedEntry]
}

// reset replaces all heads by those of change.
func (p *Publisher) reset(change slotChange) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.heads, p.certificate, p.tree = nil, ledger.Certificate{}, nil
	p.unapplied, p.unappliedBytes = nil, 0
	p.applyChange(change)
}

func (p *Publisher) publish(change slotChange) {
	if p == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.unapplied, p.unappliedBytes = append(p.unapplied, change), p.unappliedBytes+change.byteCount
	for p.unappliedBytes > maxUnappliedBytes {
		p.applyNextChange()
	}
}

func (p *Publisher) applyNextChange() {
	next := p.unapplied[0]
	p.unapplied[0] = slotChange{}
	p.unapplied, p.unappliedBytes = p.unapplied[1:], p.unappliedBytes-next.byteCount
	p.applyChange(next)
}

func (p *Publisher) applyChange(change slotChange) {
	p.slot = change.slot
	for _, changed := range change.heads {
		if missingCount := int(changed.id) + 1 - len(p.heads); missingCount > 0 {
			p.heads = append(p.heads, make([]publishedHead, missingCount)...)
		}
		p.heads[changed.id] = changed
	}
	for index := range change.nodes {
		p.tree.setNode(&change.nodes[index])
	}
}

// advanceLocked moves the heads to certificate, unless they are at a later one. It fails unless the heads are then
// those of p.certificate, and include id.
func (p *Publisher) advanceLocked(certificate *ledger.Certificate, id consortium.MemberID) error {
	for len(p.unapplied) > 0 && p.unapplied[0].slot <= certificate.Slot {
		p.applyNextChange()
	}
	if p.slot == certificate.Slot {
		p.certificate = *certificate
	}
	if p.certificate.Slot != p.slot || p.slot < certificate.Slot || p.certificate.IsRecovery ||
		int(id) >= len(p.heads) || len(p.heads[id].row) == 0 {
		return ErrUnavailable
	}
	return nil
}

// Backlog describes what a member lacks.
type Backlog struct {
	// RecordCount counts the records of both logs.
	RecordCount uint64
	// BatchEnd is at least the size of the member's log after its last batch record.
	BatchEnd uint64
}

func (p *Publisher) getBacklog(
	certificate *ledger.Certificate, id consortium.MemberID, request view.Request,
) (Backlog, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.advanceLocked(certificate, id); err != nil {
		return Backlog{}, err
	}
	ownSize, publicSize := p.heads[id].size, p.heads[ledger.PublicLogID].size
	if ownSize < request.OwnSize || publicSize < request.PublicSize || p.certificate.Size < request.SharedSize {
		return Backlog{}, ErrUnavailable
	}
	return Backlog{ownSize - request.OwnSize + publicSize - request.PublicSize, p.heads[id].batchEnd}, nil
}

// certifiedHeads is a copy of what one delivery needs.
type certifiedHeads struct {
	certificate ledger.Certificate
	own, public head
	memberProof []view.Hash
}

func (p *Publisher) copyHeads(certificate *ledger.Certificate, id consortium.MemberID) (certifiedHeads, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.advanceLocked(certificate, id); err != nil {
		return certifiedHeads{}, err
	}
	own, ownErr := decodeHead(p.heads[id].row)
	public, publicErr := decodeHead(p.heads[ledger.PublicLogID].row)
	return certifiedHeads{p.certificate, own, public, p.tree.proveLeaf(int(id))}, errors.Join(ownErr, publicErr)
}
