package preparation

import (
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	backlogSampleInterval = time.Second
	// overdueDisclosureAge is the DisclosureBacklog.OldestAge from which the status has a warning.
	overdueDisclosureAge = 5 * time.Second
)

// DisclosureBacklog describes the disclosures that the company has yet to send.
type DisclosureBacklog struct {
	// Count is at most maxDisclosureCount.
	Count int
	// OldestAge is how long this node has seen the oldest one pending.
	OldestAge time.Duration
	// Warning is empty unless that one is overdue.
	Warning string

	oldestPosition  ledger.Position
	firstSampleTime time.Time
	lastQueuedIndex uint64
}

// GetDisclosureBacklog returns the last sample of MonitorDisclosures.
func (p *Preparer) GetDisclosureBacklog() DisclosureBacklog {
	if backlog := p.disclosureBacklog.Load(); backlog != nil {
		return *backlog
	}
	return DisclosureBacklog{}
}

// MonitorDisclosures samples the backlog until Lifetime ends, so that no scrape waits for the shared lane.
func (p *Preparer) MonitorDisclosures() {
	for timing.WaitForTick(p.Lifetime, backlogSampleInterval) {
		if !p.Service.GetProgress().Keyring.Config.HasRuleVersion(consortium.RuleVersion4) {
			continue
		}
		// The last sample stays while the node cannot read the shared state, which the status reports by itself.
		if backlog, err := p.sampleDisclosures(p.Lifetime, p.GetDisclosureBacklog()); err == nil {
			p.disclosureBacklog.Store(&backlog)
		}
	}
}

func (p *Preparer) sampleDisclosures(ctx context.Context, previous DisclosureBacklog) (DisclosureBacklog, error) {
	var backlog DisclosureBacklog
	err := p.Service.Query(ctx, service.Consistency{}, func(query *replica.Query) error {
		backlog.lastQueuedIndex = custody.GetLastQueuedDisclosure(query.GetState(custody.Name), p.Opener.Company)
		if previous.Count == 0 && backlog.lastQueuedIndex == previous.lastQueuedIndex {
			return nil
		}
		scan := query.GetScan(custody.Name)
		pending, _, err := custody.ListPendingDisclosures(scan, p.Opener.Company, "", maxDisclosureCount)
		if err != nil || len(pending) == 0 {
			return err
		}
		oldest, progress := pending[0], query.GetProgress()
		backlog.oldestPosition, backlog.firstSampleTime = progress.GetPosition(contract.Shared, oldest.Index), time.Now()
		if backlog.oldestPosition == previous.oldestPosition {
			backlog.firstSampleTime = previous.firstSampleTime
		}
		backlog.Count, backlog.OldestAge = len(pending), time.Since(backlog.firstSampleTime)
		if backlog.OldestAge < overdueDisclosureAge {
			return nil
		}
		backlog.Warning = fmt.Sprintf("pending disclosures: at least %d, whose recipients cannot read the details; "+
			"that of %s has waited for %s", backlog.Count, backlog.oldestPosition, backlog.OldestAge.Round(time.Second))
		if !p.mayWriteCustody() {
			backlog.Warning += `; they are sent after "nerova governance upgrade-rules"`
		} else if _, err := p.encodePendingDisclosure(custodyquery.NewSource(query, p.Opener), oldest); err != nil {
			backlog.Warning += fmt.Sprintf(", and this node cannot prepare it (%v); check its encryption keys and archive", err)
		}
		return nil
	})
	return backlog, err
}
