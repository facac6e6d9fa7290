package pipeline

import (
	"github.com/nerova-freight/ledger/internal/agent/agentlog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// GetStages returns the tracker of the node's writes, which is nil without Options.StageObserver.
func (p *Pipeline) GetStages() *stage.Tracker { return p.stages }

// trackOutput passes the leader's stages that output ends to the tracker. proposed describes the log entry of output.
func (p *Pipeline) trackOutput(proposed stage.Entry, output *replica.Output) {
	if p.stages == nil || !p.service.IsLeader() {
		return
	}
	progress := &output.Progress
	var createdNumber uint64
	for _, event := range output.Agent {
		switch event := event.(type) {
		case agentlog.BatchCreated:
			createdNumber = event.Batch.Number
		case agentlog.SlotApplied:
			for _, header := range event.Batches {
				if header.Origin == progress.Company {
					p.stages.HandleExecution(event.Checkpoint.Slot, header.Number, event.Checkpoint.Size)
				}
			}
		}
	}
	p.stages.HandleEntry(proposed, createdNumber)
	p.stages.HandleProgress(stage.Progress{
		WovenSlot: progress.WovenSlot, CertifiedSize: progress.Certificate.Size, MarkedSize: progress.Applied.Size,
	})
}

// finishTraces sends the leader's stages to the nodes that have answered, and exports the complete traces.
func (p *Pipeline) finishTraces() {
	for node, reports := range p.stages.TakeReports() {
		p.sendMessage(node, append([]byte{messageStageReports}, reports...))
	}
	p.stages.Tick()
}
