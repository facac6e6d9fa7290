package groupkey

import (
	"bytes"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// maxGroupCount bounds the keys that a Sealer or an Opener remembers. Past it, either forgets them all.
	maxGroupCount = 16_384
	// renewalDistance is the number of shared entries after which one request carries a grant again, so that the
	// readers of new entries never need the archive.
	renewalDistance = 1 << 18
)

// KeyLease is how long a node may encrypt for the keys that it has confirmed as current. A company waits longer than
// that before it declares itself ready for a new encryption key, so no such lease outlasts the old key.
const KeyLease = 2 * time.Second

// Sealer encrypts the details that one node sends. Its keys are only in memory, and it replaces them in each epoch,
// and when the participant row of a reader changes. The zero value is ready, and it is safe for concurrent use.
type Sealer struct {
	mutex sync.Mutex
	epoch uint64
	// groups is indexed by the result of appendGroupName.
	groups map[string]*sendingGroup
}

type sendingGroup struct {
	key   custody.GroupKey
	grant []byte
	// grantIndex is a certified entry that holds grant, or 0 until one is known.
	grantIndex atomic.Uint64
	// carriedSize is the size of the shared chain when a request last carried grant.
	carriedSize atomic.Uint64
}

// Request seals the operations of one request, whose entries are consecutive on the shared chain.
type Request struct {
	// IsDryRun means that the payloads will not be sent, so their grants renew none.
	IsDryRun bool

	sealer     *Sealer
	config     *consortium.Config
	sender     custody.Sender
	sharedSize uint64
	// grantOffsets holds, for each group whose grant the request carries, the index of that transaction.
	grantOffsets map[*sendingGroup]int
}

// StartRequest returns a Request of company in the epoch of keyring, while the shared chain has sharedSize entries.
func (s *Sealer) StartRequest(keyring *consortium.Keyring, company string, sharedSize uint64) *Request {
	sender := custody.Sender{Consortium: keyring.ID, Company: company}
	return &Request{sealer: s, config: keyring.Config, sender: sender, sharedSize: sharedSize}
}

func (r *Request) getGroup(readers []string) (*sendingGroup, error) {
	slices.Sort(readers)
	readers = slices.Compact(readers)
	name, sealer := appendGroupName(make([]byte, 0, 128), r.config, readers), r.sealer
	sealer.mutex.Lock()
	defer sealer.mutex.Unlock()
	if sealer.groups == nil || sealer.epoch != r.config.Epoch || len(sealer.groups) == maxGroupCount {
		sealer.groups, sealer.epoch = map[string]*sendingGroup{}, r.config.Epoch
	}
	if group := sealer.groups[string(name)]; group != nil {
		return group, nil
	}
	group := &sendingGroup{}
	rand.Read(group.key[:])
	grant, err := encodeGrant(r.config, r.sender, readers, &group.key)
	if err != nil {
		return nil, err
	}
	group.grant = grant
	sealer.groups[string(name)] = group
	return group, nil
}

// appendGroupName appends the name of each of readers, with the version of its participant row or 0.
func appendGroupName(buffer []byte, config *consortium.Config, readers []string) []byte {
	for _, reader := range readers {
		var version uint64
		if row := config.Participants.Find(reader); row != nil {
			version = row.Version
		}
		buffer = codec.AppendUint(codec.AppendString(buffer, reader), version)
	}
	return buffer
}

// AppendSealed appends the payload of operation, which is the request's transaction at offset, with its details
// encrypted for readers. It reorders readers.
func (r *Request) AppendSealed(
	buffer []byte, offset int, operation *custody.Operation, readers []string,
) ([]byte, error) {
	group, err := r.getGroup(readers)
	if err != nil {
		return nil, err
	}
	return operation.AppendSealed(buffer, r.sender, &group.key, r.locateGrant(group, offset))
}

// locateGrant returns where readers of the transaction at offset find the grant of group. A request never waits for
// the publication of a key: until the grant is known to be on the chain, each request carries it once.
func (r *Request) locateGrant(group *sendingGroup, offset int) custody.KeyReference {
	if grantOffset, isCarried := r.grantOffsets[group]; isCarried {
		return custody.KeyReference{KeyDistance: uint64(offset - grantOffset)}
	}
	// While another request renews the grant, the old one serves only if it stays far from being distant.
	if index := group.grantIndex.Load(); index != 0 && r.sharedSize < index+distantEntryDistance/2 &&
		r.sharedSize < group.carriedSize.Load()+renewalDistance {
		return custody.KeyReference{KeyIndex: index}
	}
	if r.grantOffsets == nil {
		r.grantOffsets = map[*sendingGroup]int{}
	}
	r.grantOffsets[group] = offset
	if !r.IsDryRun {
		group.carriedSize.Store(r.sharedSize)
	}
	return custody.KeyReference{Grant: group.grant}
}

// CarriesGrants reports whether the request needs a call of ConfirmGrants.
func (r *Request) CarriesGrants() bool { return len(r.grantOffsets) > 0 }

// ConfirmGrants lets later requests refer to the grants in this one, whose certified entries start at firstIndex. It
// reads those entries, because they have other keys if another node received the same request first.
func (r *Request) ConfirmGrants(readEntry contract.EntryFunc, firstIndex uint64) {
	for group, offset := range r.grantOffsets {
		if group.grantIndex.Load() >= r.sharedSize {
			continue // A concurrent request has confirmed it.
		}
		index := firstIndex + uint64(offset)
		entry, err := readEntry(index)
		if err == nil && bytes.Equal(getGrant(index, &entry, r.sender.Company), group.grant) {
			group.grantIndex.Store(index)
		}
	}
}

// getGrant returns the grant in the entry at index, or nil if that is no custody entry of company.
func getGrant(index uint64, entry *ledger.Entry, company string) []byte {
	if entry.Origin != company {
		return nil
	}
	decoded, _ := custody.DecodeEntry(index, entry) // A malformed entry has no grant.
	return decoded.Operation.Envelope.Grant
}
