package simulation

import (
	"fmt"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/ledger"
)

const noteContractName = "note"

// noteContract is a custom private contract, whose effects the nodes must compare before an anchor covers them.
type noteContract struct{}

func (noteContract) Name() string          { return noteContractName }
func (noteContract) Scope() contract.Scope { return contract.Private }

func (noteContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	ctx.State.Put([]byte("last"), payload)
	return contract.Outcome{}
}

func (w *world) newNote() ledger.Transaction {
	w.idCount++
	return ledger.Transaction{Contract: noteContractName, Payload: fmt.Append(nil, privateMarker, uniqueMarker, w.idCount)}
}

// anchorChecker holds, for each batch number, the last log index before the batch at which a process ran noteContract.
type anchorChecker struct {
	lastNoteIndex uint64
	noteIndexes   map[uint64]uint64
}

func (c *anchorChecker) recordBatches(output replica.Output) {
	if output.RanCustomContract {
		c.lastNoteIndex = output.Progress.AppliedIndex
	}
	for _, event := range output.Agent {
		if created, isBatch := event.(agentlog.BatchCreated); isBatch {
			c.noteIndexes[created.Batch.Number] = c.lastNoteIndex
		}
	}
}

// checkAnchor checks an event that reaches the agent of p.
func (p *process) checkAnchor(event agentlog.Event) {
	if created, isBatch := event.(agentlog.BatchCreated); isBatch {
		if index := p.anchors.noteIndexes[created.Batch.Number]; index > p.log.GetConfirmedIndex() {
			p.world.fail("P14: %s anchors log index %d before the other nodes have confirmed it", p.name, index)
		}
	}
}
