package backup

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// updateBackupNodes asks the configured peers, and the nodes that the previous backup in directory found, for the
// revocations and the current members. It stores both there, and gives mesh the members. It returns the names of the
// sources, and the last generation that is known to exist, which is at least previousGeneration.
func (s *settings) updateBackupNodes(
	ctx context.Context, mesh *transport.Mesh, directory string, previousGeneration uint64,
) (names []string, minGeneration uint64, _ error) {
	nodesFile, configured := filepath.Join(directory, backupNodesFileName), s.Config.GetPeerAddresses()
	addresses := readKnownNodes(nodesFile, configured)
	mesh.SetPeers(addresses)
	answers := revocation.FetchResponses(ctx, mesh, slices.Collect(maps.Keys(addresses)))
	list, _ := revocation.ReadList(directory)                  // The nodes' lists replace a damaged one.
	localID, _ := config.ReadRestoreID(s.Config.DataDirectory) // The node may run on another machine.
	minGeneration = max(previousGeneration, localID.GetGeneration())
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
	err := revocation.WriteList(s.FS, directory, list)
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
		return nil, 0, errors.New("governance has approved another restore of the company than that of the nodes which " +
			"have answered; use the configuration of a restored node")
	}
	mesh.SetPeers(addresses)
	return slices.Sorted(maps.Keys(addresses)), minGeneration, err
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
