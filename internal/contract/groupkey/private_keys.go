package groupkey

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/ledger"
)

// keyReloadInterval is the minimum time between two loads of the private keys for one cause.
const keyReloadInterval = time.Second

// keySet is an immutable set of private keys.
type keySet struct {
	keys   []*ecdh.PrivateKey
	digest ledger.Hash
}

// keyLoader holds the keys that have been loaded. It only adds keys, so a digest never returns.
type keyLoader struct {
	mutex   sync.Mutex
	current keySet
	// checkTime is the last periodic load, and failureTime the last load after a failed decryption that found no key.
	checkTime, failureTime time.Time
}

// GetKeyDigest identifies the private keys with which later calls decrypt, unless one of them loads a further key. A
// cached result must have the digest from before its computation.
func (o *Opener) GetKeyDigest() ledger.Hash { return o.getKeys().digest }

// HasKeys reports whether the node has a private encryption key.
func (o *Opener) HasKeys() bool { return len(o.getKeys().keys) > 0 || len(o.reloadKeys().keys) > 0 }

// getKeys returns the keys as they were at most keyReloadInterval ago.
func (o *Opener) getKeys() keySet {
	o.loader.mutex.Lock()
	defer o.loader.mutex.Unlock()
	if time.Since(o.loader.checkTime) >= keyReloadInterval {
		o.loader.checkTime = time.Now()
		o.addLoadedKeys()
	}
	return o.loader.current
}

// reloadKeys returns the keys after a failed decryption.
func (o *Opener) reloadKeys() keySet {
	o.loader.mutex.Lock()
	defer o.loader.mutex.Unlock()
	if time.Since(o.loader.failureTime) >= keyReloadInterval && !o.addLoadedKeys() {
		o.loader.failureTime = time.Now()
	}
	return o.loader.current
}

// addLoadedKeys reports whether LoadKeys has a new key. The caller holds the loader's mutex.
func (o *Opener) addLoadedKeys() bool {
	if o.LoadKeys == nil {
		return false
	}
	keys := slices.Concat(o.loader.current.keys, o.LoadKeys())
	compareKeys := func(a, b *ecdh.PrivateKey) int { return bytes.Compare(a.PublicKey().Bytes(), b.PublicKey().Bytes()) }
	slices.SortFunc(keys, compareKeys)
	keys = slices.CompactFunc(keys, func(a, b *ecdh.PrivateKey) bool { return compareKeys(a, b) == 0 })
	if len(keys) == len(o.loader.current.keys) {
		return false
	}
	// The label makes a node rebuild the container index of release 0.4.0, whose digest can be ahead of its rows.
	digested := []byte("nerova key set v1")
	for _, key := range keys {
		digested = append(digested, key.PublicKey().Bytes()...)
	}
	o.loader.current = keySet{keys, sha256.Sum256(digested)}
	return true
}

// unwrapResult is the outcome of unwrapping one key.
type unwrapResult struct {
	// key is nil if none of the private keys with keyDigest opens it.
	key       *[32]byte
	keyDigest ledger.Hash
}

func (o *Opener) unwrapKey(info, data []byte) unwrapResult {
	tried := o.getKeys()
	key := unwrapKey(tried.keys, info, data)
	if key == nil {
		if reloaded := o.reloadKeys(); reloaded.digest != tried.digest {
			return unwrapResult{unwrapKey(reloaded.keys, info, data), reloaded.digest}
		}
	}
	return unwrapResult{key, tried.digest}
}

// isResultCurrent reports whether unwrapKey would return result again.
func (o *Opener) isResultCurrent(result unwrapResult) bool {
	return result.key != nil || result.keyDigest == o.reloadKeys().digest
}
