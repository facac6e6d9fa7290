// Package revocation stores and exchanges a company's removed nodes and retired signing keys.
package revocation

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

// FileName holds a List, in a node's storage directory and in a backup.
const FileName = "revocations.json"

// Service is served on the mesh.
var Service = peercall.Service[peercall.None, Response]{Name: "revocations", MaxBytes: 16 << 20}

// List is what must outlast the company log, which a restore replaces. Copies can be merged in any order.
// It is immutable.
type List struct {
	// RemovalTimes holds the last removal of each node name.
	RemovalTimes map[string]time.Time `json:"removal_times,omitempty"`
	// RetiredKeys are the signing keys that some node had at a restore that drew no ID.
	RetiredKeys []ed25519.PublicKey `json:"retired_keys,omitempty"`
	// RestoreTime is not before the first node was restored as Generation. Both are zero if no restore is known.
	Generation  uint64    `json:"generation,omitempty"`
	RestoreTime time.Time `json:"restore_time,omitzero"`
}

// Response is what a node sends on Service.
type Response struct {
	List
	// Members holds the address of each node in the membership.
	Members map[string]string `json:"members,omitempty"`
	// LogGeneration is that of the node's log. It is 0 if the node has no data.
	LogGeneration uint64 `json:"log_generation,omitempty"`
	// IsSuperseded reports that governance has approved another restore of the company.
	IsSuperseded bool `json:"superseded,omitempty"`
}

// Merge returns the union of both lists.
func (l List) Merge(other List) List {
	merged := List{map[string]time.Time{}, slices.Clone(l.RetiredKeys), l.Generation, l.RestoreTime}
	maps.Copy(merged.RemovalTimes, l.RemovalTimes)
	for name, removalTime := range other.RemovalTimes {
		if removalTime.After(merged.RemovalTimes[name]) {
			merged.RemovalTimes[name] = removalTime
		}
	}
	for _, key := range other.RetiredKeys {
		if !ContainsKey(merged.RetiredKeys, key) {
			merged.RetiredKeys = append(merged.RetiredKeys, key)
		}
	}
	// Each RestoreTime of a generation is an upper bound.
	if other.Generation > l.Generation || other.Generation == l.Generation && other.RestoreTime.Before(l.RestoreTime) {
		merged.Generation, merged.RestoreTime = other.Generation, other.RestoreTime
	}
	return merged
}

// An encoded List is a JSON object whose first member is the CRC-32 of the bytes after it. Earlier releases wrote none.
const (
	checksumPrefix = `{"checksum":"`
	checksumFormat = checksumPrefix + `%08x"`
	checksumBytes  = len(checksumPrefix) + len(`01234567"`)
)

// Encode returns the contents of FileName.
func (l List) Encode() []byte {
	members, _ := json.Marshal(l) // No field can fail.
	if members[0] = ','; len(members) == len("{}") {
		members = members[1:]
	}
	members = append(members, '\n')
	return append(fmt.Appendf(nil, checksumFormat, crc32.ChecksumIEEE(members)), members...)
}

// DecodeList is the inverse of Encode.
func DecodeList(data []byte) (list List, _ error) {
	if bytes.HasPrefix(data, []byte(checksumPrefix)) {
		members := data[min(checksumBytes, len(data)):]
		if !bytes.HasPrefix(data, fmt.Appendf(nil, checksumFormat, crc32.ChecksumIEEE(members))) {
			return list, errors.New("its checksum does not match")
		}
	}
	if err := json.Unmarshal(data, &list); err != nil {
		return List{}, err
	}
	return list, nil
}

// ContainsKey reports whether key is among keys.
func ContainsKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(listed ed25519.PublicKey) bool { return listed.Equal(key) })
}

// ReadList returns an empty list if directory has none. That of a discarded ledger is beside it.
func ReadList(directory string) (list List, err error) {
	if storage.IsDiscarded(vfs.Default, directory) {
		directory = filepath.Join(directory, "..")
	}
	path := filepath.Join(directory, FileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return list, nil
	} else if err != nil {
		return list, err
	}
	if list, err = DecodeList(data); err != nil {
		return List{}, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return list, nil
}

// WriteList stores list in directory, which it creates if necessary.
func WriteList(fs vfs.FS, directory string, list List) error {
	if err := durable.CreateDirectory(fs, directory); err != nil {
		return err
	}
	return durable.WriteBytes(fs, filepath.Join(directory, FileName), list.Encode())
}

// FetchResponses asks the named nodes, and returns the answers of those that have answered.
func FetchResponses(ctx context.Context, mesh peercall.Dialer, names []string) map[string]Response {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	answers := map[string]Response{}
	for _, name := range names {
		calls.Go(func() {
			if answer, err := Service.Call(ctx, mesh, name, peercall.None{}); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[name] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// ListPublicKeys returns the public key of each of keys.
func ListPublicKeys(keys []ed25519.PrivateKey) (publicKeys []ed25519.PublicKey) {
	for _, key := range keys {
		publicKeys = append(publicKeys, key.Public().(ed25519.PublicKey))
	}
	return publicKeys
}
