package membership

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
func (g *Generation) reportLinkRefusals(now time.Time, progress *replica.Progress) {
	current := progress.Keyring.Config
	links := generation.LinkCounts{
		ConnectionCount: g.Link.CountConnections(current), RefusalCount: g.Link.CountSupersededRefusals(current),
	}
	defer g.storeMinimumEpoch()
	if !g.core.CheckLinks(now, progress, links) {
		return
	}
	for _, member := range g.Log.Status().Members {
		if member.Name != g.Config.Name {
			g.sendMinimumEpoch(member.Name)
		}
	}
}

func (g *Generation) sendMinimumEpoch(peer string) {
	g.Mesh.Send(peer, g.MinimumEpochChannel, binary.AppendUvarint(nil, g.core.GetMinimumEpoch()))
}

func (g *Generation) receiveMinimumEpoch(_ string, message []byte) {
	if epoch, byteCount := binary.Uvarint(message); byteCount > 0 {
		g.core.SetMinimumEpoch(epoch)
	}
}

// getMinimumEpochFile returns a path in the log directory, which a restore replaces.
func (g *Generation) getMinimumEpochFile() string {
	return filepath.Join(config.GetLogDirectory(g.Config.DataDirectory), "minimum-epoch")
}

// loadMinimumEpoch ignores a missing or corrupt file, because the peers and the members repeat a refusal.
func (g *Generation) loadMinimumEpoch() {
	data, _ := os.ReadFile(g.getMinimumEpochFile())
	_, _ = fmt.Sscan(string(data), &g.storedMinimumEpoch)
	g.core.SetMinimumEpoch(g.storedMinimumEpoch)
}

// storeMinimumEpoch writes a changed value. The next call repeats a failed write.
func (g *Generation) storeMinimumEpoch() {
	epoch := g.core.GetMinimumEpoch()
	if epoch != g.storedMinimumEpoch && durable.WriteBytes(g.FS, g.getMinimumEpochFile(), fmt.Append(nil, epoch)) == nil {
		g.storedMinimumEpoch = epoch
	}
}
