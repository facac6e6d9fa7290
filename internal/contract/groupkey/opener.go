package groupkey

import (
	"crypto/ecdh"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// keyReloadInterval limits how often a grant that no known key opens makes an Opener load its private keys again.
	keyReloadInterval = time.Second
	// A grant more than distantGrantDistance entries back may be in the archive. An honest sender refers to one only
	// after a long outage, but a dishonest one could do so in every entry, and stall others' feeds. An Opener reads at
	// most distantReadCount such grants of one sender in distantReadInterval.
	distantGrantDistance = 16 * renewalDistance
	distantReadCount     = 512
	distantReadInterval  = 10 * time.Minute
)

// Opener decrypts details for one company. It is safe for concurrent use once its exported fields are set.
type Opener struct {
	Consortium consortium.ID
	Company    string
	// LoadKeys returns all of the company's private encryption keys, retired ones included. It may be nil.
	LoadKeys func() []*ecdh.PrivateKey

	mutex         sync.Mutex
	privateKeys   []*ecdh.PrivateKey
	reloadTime    time.Time
	groups        map[grantID]receivedGroup
	disclosedKeys map[disclosedKeyID]*custody.EntryKey
	// distantReads counts each sender's distant grants that were read since distantReadsStart.
	distantReads      map[string]int
	distantReadsStart time.Time
}

// grantID identifies the grant that an entry of sender refers to.
type grantID struct {
	sender string
	index  uint64
}

type receivedGroup struct {
	readers []string
	// key is nil unless the company could unwrap it.
	key *custody.GroupKey
	// isUnavailable means that the grant is distant and was not read.
	isUnavailable bool
}

// Open tries to decrypt the details of entry, which has an envelope. It sets entry.Access and entry.Operation.Readers,
// and returns the entry's key if the access is custody.AccessDecrypted. It fails only if readEntry does.
func (o *Opener) Open(readEntry contract.EntryFunc, entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	group, err := o.findGroup(readEntry, entry)
	if err != nil {
		return nil, err
	}
	entry.Operation.Readers = group.readers
	if group.key != nil {
		sender := custody.Sender{Consortium: o.Consortium, Company: entry.Origin}
		entryKey := entry.Operation.Envelope.DeriveEntryKey(sender, group.key)
		if entry.Operation.Open(sender, &entryKey) == nil {
			entry.Access = custody.AccessDecrypted
			return &entryKey, nil
		}
	}
	isParty := entry.Origin == o.Company || entry.GetOtherParty() == o.Company
	if group.isUnavailable {
		entry.Access = custody.AccessUnavailable
	} else if isParty || slices.Contains(group.readers, o.Company) {
		entry.Access = custody.AccessUndecryptable
	}
	return nil, nil
}

func (o *Opener) findGroup(readEntry contract.EntryFunc, entry *custody.HistoryEntry) (receivedGroup, error) {
	reference := entry.Operation.Envelope.KeyReference
	id := grantID{entry.Origin, reference.GetGrantIndex(entry.Index)}
	if id.index == 0 {
		return receivedGroup{}, nil
	}
	o.mutex.Lock()
	group, isCached := o.groups[id]
	o.mutex.Unlock()
	if isCached {
		return group, nil
	}
	grant := reference.Grant
	if grant == nil {
		stored, isAvailable, err := o.ReadEarlierEntry(readEntry, entry, id.index)
		if !isAvailable {
			return receivedGroup{isUnavailable: true}, err
		}
		grant = getGrant(id.index, &stored, id.sender)
	}
	for _, wrapped := range decodeGrant(grant) {
		if wrapped.reader == o.Company && !slices.Contains(group.readers, o.Company) {
			group.key = o.unwrapGroupKey(id.sender, wrapped)
		}
		group.readers = append(group.readers, wrapped.reader)
	}
	// A failure is not cached, since an operator may still install the missing private key.
	if group.key != nil || !slices.Contains(group.readers, o.Company) {
		o.cacheGroup(id, group)
	}
	return group, nil
}

// ReadEarlierEntry returns the entry at index, which the sender of referrer has named. A distant one can be unavailable
// without an error.
func (o *Opener) ReadEarlierEntry(
	readEntry contract.EntryFunc, referrer *custody.HistoryEntry, index uint64,
) (entry ledger.Entry, isAvailable bool, err error) {
	isDistant := referrer.Index-index > distantGrantDistance
	if isDistant && !o.admitDistantRead(referrer.Origin) {
		return entry, false, nil
	}
	if entry, err = readEntry(index); err != nil && isDistant {
		return entry, false, nil
	}
	return entry, err == nil, err
}

func (o *Opener) admitDistantRead(sender string) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if time.Since(o.distantReadsStart) >= distantReadInterval {
		o.distantReads, o.distantReadsStart = map[string]int{}, time.Now()
	}
	o.distantReads[sender]++
	return o.distantReads[sender] <= distantReadCount
}

func (o *Opener) cacheGroup(id grantID, group receivedGroup) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.groups = addToCache(o.groups, id, group)
}

// addToCache returns cache with value, or a new map with it if cache is nil or full.
func addToCache[Key comparable, Value any](cache map[Key]Value, key Key, value Value) map[Key]Value {
	if cache == nil || len(cache) == maxGroupCount {
		cache = map[Key]Value{}
	}
	cache[key] = value
	return cache
}

func (o *Opener) unwrapGroupKey(company string, wrapped wrappedKey) *custody.GroupKey {
	info := encodeInfo(groupKeyLabel, custody.Sender{Consortium: o.Consortium, Company: company}, wrapped.reader)
	return (*custody.GroupKey)(o.unwrapKey(info, wrapped.data))
}

func (o *Opener) unwrapKey(info, data []byte) *[32]byte {
	if key := unwrapKey(o.getPrivateKeys(false), info, data); key != nil {
		return key
	}
	return unwrapKey(o.getPrivateKeys(true), info, data)
}

// HasKeys reports whether the node has a private encryption key.
func (o *Opener) HasKeys() bool {
	return len(o.getPrivateKeys(false)) > 0 || len(o.getPrivateKeys(true)) > 0
}

func (o *Opener) getPrivateKeys(mayReload bool) []*ecdh.PrivateKey {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if mayReload && o.LoadKeys != nil && time.Since(o.reloadTime) >= keyReloadInterval {
		loaded := o.LoadKeys()
		if len(loaded) <= len(o.privateKeys) {
			o.reloadTime = time.Now()
		}
		if len(loaded) > 0 {
			o.privateKeys = loaded
		}
	}
	return o.privateKeys
}
