package groupkey

import (
	"crypto/ecdh"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// Opener decrypts details for one company. It is safe for concurrent use once its exported fields are set.
type Opener struct {
	Consortium consortium.ID
	Company    string
	// LoadKeys returns all of the company's private encryption keys, retired ones included. It may be nil.
	LoadKeys func() []*ecdh.PrivateKey

	loader keyLoader

	mutex         sync.Mutex
	groups        map[grantID]receivedGroup
	disclosedKeys map[disclosedKeyID]unwrapResult
	// distantReads counts the distant entries that were read since distantReadsStart.
	distantReads      map[distantReader]int
	distantReadsStart time.Time
}

// grantID identifies the grant that an entry of sender refers to.
type grantID struct {
	sender string
	index  uint64
}

type receivedGroup struct {
	readers []string
	// unwrapResult is zero unless namesCompany.
	namesCompany bool
	unwrapResult
	// isUnavailable means that the grant is distant and was not read.
	isUnavailable bool
}

// Open tries to decrypt the details of entry, which has an envelope. It sets entry.Access and entry.Operation.Readers,
// and returns the entry's key if the access is custody.AccessDecrypted. It fails only if a read of chain does.
func (o *Opener) Open(chain Chain, entry *custody.HistoryEntry) (*custody.EntryKey, error) {
	group, err := o.findGroup(chain, entry)
	if err != nil {
		return nil, err
	}
	entry.Operation.Readers = group.readers
	if group.key != nil {
		sender := custody.Sender{Consortium: o.Consortium, Company: entry.Origin}
		entryKey := entry.Operation.Envelope.DeriveEntryKey(sender, (*custody.GroupKey)(group.key))
		if entry.Operation.Open(sender, &entryKey) == nil {
			entry.Access = custody.AccessDecrypted
			return &entryKey, nil
		}
	}
	isParty := entry.Origin == o.Company || entry.GetOtherParty() == o.Company
	if group.isUnavailable {
		entry.Access = custody.AccessUnavailable
	} else if isParty || group.namesCompany {
		entry.Access = custody.AccessUndecryptable
	}
	return nil, nil
}

func (o *Opener) findGroup(chain Chain, entry *custody.HistoryEntry) (receivedGroup, error) {
	reference := entry.Operation.Envelope.KeyReference
	id := grantID{entry.Origin, reference.GetGrantIndex(entry.Index)}
	if id.index == 0 {
		return receivedGroup{}, nil
	}
	o.mutex.Lock()
	group, isCached := o.groups[id]
	o.mutex.Unlock()
	if isCached && (!group.namesCompany || o.isResultCurrent(group.unwrapResult)) {
		return group, nil
	}
	grant := reference.Grant
	if grant == nil {
		stored, isAvailable, err := o.ReadEarlierEntry(chain, entry, id.index)
		if !isAvailable {
			return receivedGroup{isUnavailable: true}, err
		}
		grant = getGrant(id.index, &stored, id.sender)
	}
	group = receivedGroup{}
	for _, wrapped := range decodeGrant(grant) {
		if wrapped.reader == o.Company && !group.namesCompany {
			info := encodeInfo(groupKeyLabel, custody.Sender{Consortium: o.Consortium, Company: id.sender}, o.Company)
			group.namesCompany, group.unwrapResult = true, o.unwrapKey(info, wrapped.data)
		}
		group.readers = append(group.readers, wrapped.reader)
	}
	o.cacheGroup(id, group)
	return group, nil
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
