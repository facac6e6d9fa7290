package node

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/storage"
)

const (
	// revocationsFileName holds a revocationList, in a node's storage directory and in a backup.
	revocationsFileName = "revocations.json"
	// revocationsService is the mesh service on which a node answers with a revocationAnswer.
	revocationsService       = "revocations"
	revocationsTimeout       = 5 * time.Second
	maxRevocationAnswerBytes = 16 << 20
)

// revocationList is what must outlast the company log, which a restore replaces. Copies can be merged in any order.
// It is immutable.
type revocationList struct {
	// RemovalTimes holds the last removal of each node name.
	RemovalTimes map[string]time.Time `json:"removal_times,omitempty"`
	// RetiredKeys are the signing keys that some node had at its restore.
	RetiredKeys []ed25519.PublicKey `json:"retired_keys,omitempty"`
	// RestoreTime is when the first node was restored as Generation. Both are zero if no restore is known.
	Generation  uint64    `json:"generation,omitempty"`
	RestoreTime time.Time `json:"restore_time,omitzero"`
	// ActiveKey is the last signing key of an epoch that this node could use since the restore. It is not merged.
	ActiveKey ed25519.PublicKey `json:"active_key,omitempty"`
}

type revocationAnswer struct {
	revocationList
	// UsableKeys are the signing keys that the node has and may use.
	UsableKeys []ed25519.PublicKey `json:"usable_keys,omitempty"`
	// Members holds the address of each node in the membership.
	Members map[string]string `json:"members,omitempty"`
	// HasAbandonedEntries is the result of replica.Query.HasAbandonedEntries.
	HasAbandonedEntries bool `json:"has_abandoned_entries,omitempty"`
	// HasCaughtUp is node.hasCaughtUp.
	HasCaughtUp bool `json:"has_caught_up,omitempty"`
}

func (l revocationList) merge(other revocationList) revocationList {
	merged := revocationList{map[string]time.Time{}, slices.Clone(l.RetiredKeys), l.Generation, l.RestoreTime, l.ActiveKey}
	maps.Copy(merged.RemovalTimes, l.RemovalTimes)
	for name, removalTime := range other.RemovalTimes {
		if removalTime.After(merged.RemovalTimes[name]) {
			merged.RemovalTimes[name] = removalTime
		}
	}
	for _, key := range other.RetiredKeys {
		if !containsKey(merged.RetiredKeys, key) {
			merged.RetiredKeys = append(merged.RetiredKeys, key)
		}
	}
	if other.Generation > l.Generation {
		merged.Generation, merged.RestoreTime, merged.ActiveKey = other.Generation, other.RestoreTime, nil
	}
	return merged
}

// hasActiveKey reports whether the node could use an epoch's signing key after the restore as generation.
func (l revocationList) hasActiveKey(generation uint64) bool {
	return l.ActiveKey != nil && l.Generation == generation
}

func (l revocationList) encode() []byte {
	data, _ := json.Marshal(l) // No field can fail.
	return append(data, '\n')
}

func containsKey(keys []ed25519.PublicKey, key ed25519.PublicKey) bool {
	return slices.ContainsFunc(keys, func(listed ed25519.PublicKey) bool { return listed.Equal(key) })
}

// readRevocations returns an empty list if directory has none. That of a discarded ledger is beside it.
func readRevocations(directory string) (list revocationList, err error) {
	if storage.IsDiscarded(vfs.Default, directory) {
		directory = filepath.Join(directory, "..")
	}
	path := filepath.Join(directory, revocationsFileName)
	data, err := os.ReadFile(path)
	if errors.Is(err, os.ErrNotExist) {
		return list, nil
	} else if err != nil {
		return list, err
	}
	if err := json.Unmarshal(data, &list); err != nil {
		return revocationList{}, fmt.Errorf("%s is damaged: %w", path, err)
	}
	return list, nil
}

func (s *settings) writeRevocations(directory string, list revocationList) error {
	if err := durable.CreateDirectory(s.fs, directory); err != nil {
		return err
	}
	return durable.WriteBytes(s.fs, filepath.Join(directory, revocationsFileName), list.encode())
}

func (n *node) serveRevocations(_ string, stream net.Conn) {
	status := n.log.Status()
	answer := revocationAnswer{
		n.getRevocations(status), n.listPublicSigningKeys(), map[string]string{}, false, n.hasCaughtUp.Load(),
	}
	// A node that cannot read its state serves no backup either.
	_ = n.replica.Query(n.ctx, func(query *replica.Query) error {
		answer.HasAbandonedEntries = query.HasAbandonedEntries()
		return nil
	})
	for _, member := range status.Members {
		answer.Members[member.Name] = member.Address
	}
	_ = stream.SetDeadline(time.Now().Add(revocationsTimeout)) // The write reports a closed stream.
	_ = json.NewEncoder(stream).Encode(answer)                 // The peer counts only the answers that arrive.
}

// fetchRevocations asks the named nodes, and returns the answers of those that have answered.
func fetchRevocations(ctx context.Context, mesh *transport.Mesh, names []string) map[string]revocationAnswer {
	ctx, cancel := context.WithTimeout(ctx, revocationsTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	answers := map[string]revocationAnswer{}
	for _, name := range names {
		calls.Go(func() {
			stream, err := mesh.DialStream(ctx, name, revocationsService)
			if err != nil {
				return
			}
			defer stream.Close()
			_ = stream.SetDeadline(deadline) // The read reports a closed stream.
			var answer revocationAnswer
			if json.NewDecoder(io.LimitReader(stream, maxRevocationAnswerBytes)).Decode(&answer) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				answers[name] = answer
			}
		})
	}
	calls.Wait()
	return answers
}

// fetchPeerRevocations is fetchRevocations of the configured peers, for a command that runs no mesh.
func (s *settings) fetchPeerRevocations(ctx context.Context) (map[string]revocationAnswer, error) {
	mesh, err := s.newDialOnlyMesh()
	if err != nil {
		return nil, err
	}
	return fetchRevocations(ctx, mesh, slices.Collect(maps.Keys(s.config.GetPeerAddresses()))), nil
}
