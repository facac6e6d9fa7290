package node

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/durable"
)

// reportLinkRefusals drives generation.Core.CheckLinks.
func (n *node) reportLinkRefusals(now time.Time, progress *replica.Progress) {
	current := progress.Keyring.Config
	links := generation.LinkCounts{
		ConnectionCount: n.link.CountConnections(current), RefusalCount: n.link.CountSupersededRefusals(current),
	}
	defer n.storeMinimumEpoch()
	if !n.generation.CheckLinks(now, progress, links) {
		return
	}
	for _, member := range n.log.Status().Members {
		if member.Name != n.Config.Name {
			n.sendMinimumEpoch(member.Name)
		}
	}
}

func (n *node) sendMinimumEpoch(peer string) {
	n.mesh.Send(peer, channelMinimumEpoch, binary.AppendUvarint(nil, n.generation.GetMinimumEpoch()))
}

func (n *node) receiveMinimumEpoch(_ string, message []byte) {
	if epoch, byteCount := binary.Uvarint(message); byteCount > 0 {
		n.generation.SetMinimumEpoch(epoch)
	}
}

// getMinimumEpochFile returns a path in the log directory, which a restore replaces.
func (n *node) getMinimumEpochFile() string {
	return filepath.Join(config.GetLogDirectory(n.Config.DataDirectory), "minimum-epoch")
}

// loadMinimumEpoch ignores a missing or corrupt file, because the peers and the members repeat a refusal.
func (n *node) loadMinimumEpoch() {
	data, _ := os.ReadFile(n.getMinimumEpochFile())
	_, _ = fmt.Sscan(string(data), &n.storedMinimumEpoch)
	n.generation.SetMinimumEpoch(n.storedMinimumEpoch)
}

// storeMinimumEpoch writes a changed value. The next call repeats a failed write.
func (n *node) storeMinimumEpoch() {
	epoch := n.generation.GetMinimumEpoch()
	if epoch != n.storedMinimumEpoch && durable.WriteBytes(n.FS, n.getMinimumEpochFile(), fmt.Append(nil, epoch)) == nil {
		n.storedMinimumEpoch = epoch
	}
}
