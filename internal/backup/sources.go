package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// backupSources is what the nodes have answered before a backup.
type backupSources struct {
	names []string
	// minGeneration is the last generation that is known to exist.
	minGeneration uint64
	// pendingRevocations, unless nil, replaces a damaged list once a current node has supplied the ledger. The nodes that
	// answer a failed backup may have missed a removal.
	pendingRevocations *revocation.List
}

// updateBackupNodes asks the configured peers, and the nodes that the previous backup in directory found, for the
// revocations and the current members. It stores both there, and gives mesh the members. The result's minGeneration
// is at least previousGeneration.
func (s *settings) updateBackupNodes(
	ctx context.Context, mesh *transport.Mesh, directory string, previousGeneration uint64,
) (sources backupSources, err error) {
	nodesFile, configured := filepath.Join(directory, backupNodesFileName), s.Config.GetPeerAddresses()
	addresses := readKnownNodes(nodesFile, configured)
	mesh.SetPeers(addresses)
	answers := revocation.FetchResponses(ctx, mesh, slices.Collect(maps.Keys(addresses)))
	list, listErr := readRevocations(directory)
	minGeneration := max(previousGeneration, s.getLocalGeneration())
	for _, answer := range answers {
		if list = list.Merge(answer.List); !answer.IsSuperseded {
			minGeneration = max(minGeneration, answer.LogGeneration)
		}
	}
	members, superseded := map[string]string{}, map[string]string{}
	for _, answer := range answers {
		if answer.IsSuperseded {
			maps.Copy(superseded, answer.Members)
		} else if answer.LogGeneration == 0 || answer.LogGeneration == minGeneration {
			maps.Copy(members, answer.Members)
		}
	}
	switch {
	case listErr == nil:
		err = revocation.WriteList(s.FS, directory, list)
	case len(members) == 0:
		return sources, fmt.Errorf("no current node has answered, to replace the list of removed nodes: %w", listErr)
	default:
		sources.pendingRevocations = &list
	}
	if len(members) > 0 && err == nil {
		maps.Copy(members, configured)   // A configured address may be the one that is reachable from this machine.
		data, _ := json.Marshal(members) // Strings cannot fail.
		err = durable.WriteBytes(s.FS, nodesFile, data)
	}
	maps.Copy(addresses, members)
	maps.DeleteFunc(addresses, func(name, _ string) bool {
		answer, hasAnswered := answers[name]
		_, isMemberOfSuperseded := superseded[name]
		return answer.IsSuperseded || !hasAnswered && isMemberOfSuperseded
	})
	if len(superseded) > 0 && len(members) == 0 {
		return sources, errors.New("governance has approved another restore of the company than that of the nodes which " +
			"have answered; use the configuration of a restored node")
	}
	mesh.SetPeers(addresses)
	sources.names, sources.minGeneration = slices.Sorted(maps.Keys(addresses)), minGeneration
	return sources, err
}

// getLocalGeneration returns that of the restore in the node's data directory, or 0 if none has run there. A restore
// that has never started, as in a drill, has no write that a backup could lack.
func (s *settings) getLocalGeneration() uint64 {
	if _, err := s.FS.Stat(config.GetUnstartedRestoreFile(s.Config.DataDirectory)); err == nil {
		return 0
	}
	id, _ := config.ReadRestoreID(s.Config.DataDirectory) // The node may run on another machine.
	return id.GetGeneration()
}

// readKnownNodes adds the addresses in nodesFile to configured. It ignores a file without any of those, which is of the
// site before a restore on new nodes.
func readKnownNodes(nodesFile string, configured map[string]string) map[string]string {
	stored := map[string]string{}
	if data, err := os.ReadFile(nodesFile); err == nil {
		_ = json.Unmarshal(data, &stored) // The configured peers remain.
	}
	for name := range configured {
		if _, isStored := stored[name]; isStored {
			maps.Copy(stored, configured)
			return stored
		}
	}
	return maps.Clone(configured)
}
