package groupkey

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// disclosedKeyID identifies a key that the company has received for the entry at index.
type disclosedKeyID struct {
	custody.ReceivedKey
	index uint64
}

// encodeDisclosureInfo returns HPKE's info parameter for the key of the entry at index.
func encodeDisclosureInfo(discloser custody.Sender, recipient string, index uint64) []byte {
	return codec.AppendUint(encodeInfo("nerova entry key v1", discloser, recipient), index)
}

// WrapEntryKey returns key, which opens the entry at index, as discloser sends it to the member recipient.
func WrapEntryKey(
	keyring *consortium.Keyring, discloser, recipient string, index uint64, key *custody.EntryKey,
) (custody.DisclosedKey, error) {
	info := encodeDisclosureInfo(custody.Sender{Consortium: keyring.ID, Company: discloser}, recipient, index)
	data, err := wrapKey(keyring.Config, recipient, info, key[:])
	disclosed := custody.DisclosedKey{Index: index}
	copy(disclosed.Wrapped[:], data)
	return disclosed, err
}

// OpenDisclosed decrypts the details of entry with the first of keys that opens them, and returns that key or nil. Any
// member can send a wrong key, so one makes the access custody.AccessUndecryptable only if it is from the entry's
// sender, or if the node cannot unwrap it, since another node of the company may.
func (o *Opener) OpenDisclosed(entry *custody.HistoryEntry, keys []custody.ReceivedKey) *custody.EntryKey {
	sender := custody.Sender{Consortium: o.Consortium, Company: entry.Origin}
	for _, received := range keys {
		key := o.unwrapEntryKey(disclosedKeyID{received, entry.Index})
		if key != nil && entry.Operation.Open(sender, key) == nil {
			entry.Access, entry.DisclosedBy = custody.AccessDecrypted, received.DisclosureIndex
			return key
		}
		if key == nil || received.Discloser == entry.Origin {
			entry.Access = max(entry.Access, custody.AccessUndecryptable)
		}
	}
	return nil
}

func (o *Opener) unwrapEntryKey(id disclosedKeyID) *custody.EntryKey {
	o.mutex.Lock()
	result, isCached := o.disclosedKeys[id]
	o.mutex.Unlock()
	if !isCached || !o.isResultCurrent(result) {
		discloser := custody.Sender{Consortium: o.Consortium, Company: id.Discloser}
		result = o.unwrapKey(encodeDisclosureInfo(discloser, o.Company, id.index), id.Wrapped[:])
		o.mutex.Lock()
		defer o.mutex.Unlock()
		o.disclosedKeys = addToCache(o.disclosedKeys, id, result)
	}
	return (*custody.EntryKey)(result.key)
}
