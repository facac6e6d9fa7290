package node

import (
	"encoding/binary"
	"time"

	"github.com/nerova-freight/ledger/internal/company/generation"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// reportLinkRefusals drives generation.Core.CheckLinks.
func (n *node) reportLinkRefusals(now time.Time, progress *replica.Progress) {
	config := progress.Keyring.Config
	links := generation.LinkCounts{
		ConnectionCount: n.link.CountConnections(config), RefusalCount: n.link.CountSupersededRefusals(config),
	}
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
