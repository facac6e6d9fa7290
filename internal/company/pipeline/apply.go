package pipeline

import (
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/platform/stage"
)

// PrepareEntries implements companylog.Options.OnAppend.
func (p *Pipeline) PrepareEntries(entries []companylog.Entry) { p.preparer.addEntries(entries) }

// Apply implements companylog.StateMachine.
func (p *Pipeline) Apply(entries []companylog.Entry) error {
	startTime := p.options.Scheduler.GetTime()
	p.PrepareEntries(entries[1:])
	for index := range entries {
		var proposed stage.Entry
		if len(entries[index].Data) > 0 {
			proposed = p.intake.HandleApplied()
		}
		err := p.applyEntry(&entries[index], proposed)
		p.intake.FinishApply()
		if err != nil {
			return err
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flusher.busyTime += p.options.Scheduler.GetTime().Sub(startTime)
	demand, _ := p.replica.GetFlushDemand()
	return p.flushIfDueLocked(demand)
}

func (p *Pipeline) applyEntry(entry *companylog.Entry, proposed stage.Entry) (err error) {
	prepared := p.preparer.takeEntry(*entry)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var output replica.Output
	if prepared != nil {
		output, err = p.replica.ApplyPrepared(entry.Index, prepared)
	} else {
		output, err = p.replica.Apply(entry.Index, entry.Data)
	}
	entry.StateDigest = p.replica.GetStateDigest()
	if err == nil {
		p.trackOutput(proposed, &output)
		p.deliverOutputLocked(*entry, output)
	}
	return err
}

// finishStepLocked takes the results of a call of the replica that applies no log entry, and returns err.
func (p *Pipeline) finishStepLocked(output replica.Output, err error) error {
	if err == nil {
		p.trackOutput(stage.Entry{}, &output)
		p.deliverOutputLocked(companylog.Entry{}, output)
	}
	return err
}

// deliverOutputLocked passes each output of the replica to the other stages.
func (p *Pipeline) deliverOutputLocked(entry companylog.Entry, output replica.Output) {
	if p.options.ObserveOutput != nil {
		p.options.ObserveOutput(entry, output)
	}
	if p.replica.HasSharedWork() {
		p.options.WakeSharedLane()
	}
	p.passEventsToAgentLocked(output)
	if len(output.LaneRecords) > 0 {
		p.intake.AddLaneRecords(output.LaneRecords)
	}
	p.service.HandleApplied(output)
}

// GetAppliedIndex implements companylog.StateMachine.
func (p *Pipeline) GetAppliedIndex() uint64 { return p.service.GetProgress().AppliedIndex }

// GetStateDigest implements companylog.StateMachine.
func (p *Pipeline) GetStateDigest() uint64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.replica.GetStateDigest()
}

// GetDurableIndex implements companylog.StateMachine.
func (p *Pipeline) GetDurableIndex() uint64 { return p.replica.GetDurableIndex() }

// ReloadReplica closes the replica, calls install, and opens the replica again. The shared lane must be suspended and
// have no task.
func (p *Pipeline) ReloadReplica(install func() error) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if err := p.waitForFlushLocked(); err != nil {
		return err
	}
	if err := p.replica.Reload(install); err != nil {
		return err
	}
	return p.service.HandleReload()
}
