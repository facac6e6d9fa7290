package membership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/network/peercall"
)

const (
	checkReportInterval = time.Second
	// checkTimeout limits the wait for each report, and for the node to apply the committed entries.
	checkTimeout        = 30 * time.Second
	maxLocalRangesBytes = 1 << 20
)

var (
	localRangesService = peercall.Service[peercall.None, catchup.LocalRanges]{
		Name: "local-ranges", Timeout: 3 * time.Second, MaxBytes: maxLocalRangesBytes,
	}
	// ledgerCheckService takes another node's ranges, and reports its progress each checkReportInterval.
	ledgerCheckService = peercall.Service[catchup.LocalRanges, checkReport]{
		Name: "ledger-check", Timeout: checkTimeout, MaxBytes: maxLocalRangesBytes,
	}
)

var errNoCurrentLedger = errors.New("the node has no current ledger")

// checkReport is the state of one node's catchup.LedgerCheck.
type checkReport struct {
	CheckedCount, SegmentCount int64
	IsDone                     bool
	// Failure is empty unless the check is done, and has proved nothing.
	Failure string
}

func (r *Removals) useCurrentLedger(ctx context.Context, use func(context.Context, catchup.Ledger) error) error {
	if r.Log.Status().IsRestoring {
		return errNoCurrentLedger
	}
	return r.UseLedger(ctx, use)
}

func (r *Removals) listLocalRanges(ctx context.Context) catchup.LocalRanges {
	ranges := catchup.GetFullRanges()
	_ = r.useCurrentLedger(ctx, func(_ context.Context, local catchup.Ledger) error { // An error leaves the full ranges.
		ranges = local.ListLocalRanges()
		return nil
	})
	return ranges
}

// checkLedger runs check once the ledger has every committed entry.
func (r *Removals) checkLedger(ctx context.Context, check *catchup.LedgerCheck, otherRanges catchup.LocalRanges) error {
	readContext, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if r.Log.Status().IsRestoring { // The read would wait for the copy.
		return errNoCurrentLedger
	}
	if _, err := r.Log.ReadIndex(readContext); err != nil {
		return fmt.Errorf("the node has not applied the committed entries: %w", err)
	}
	return r.useCurrentLedger(ctx, func(ctx context.Context, local catchup.Ledger) error {
		return check.Run(ctx, local, otherRanges)
	})
}

// fetchLocalRanges returns the full ranges if the named node does not respond.
func (r *Removals) fetchLocalRanges(ctx context.Context, name string) catchup.LocalRanges {
	if name == r.NodeName {
		return r.listLocalRanges(ctx)
	}
	ranges, err := localRangesService.Call(ctx, r.Mesh, name, peercall.None{})
	if err != nil {
		return catchup.GetFullRanges()
	}
	return ranges
}

// reportLedgerCheck runs checkLedger, and calls sendProgress until it returns the last report.
func (r *Removals) reportLedgerCheck(
	ctx context.Context, _ string, otherRanges catchup.LocalRanges, sendProgress func(checkReport),
) (checkReport, error) {
	var check catchup.LedgerCheck
	result := make(chan error, 1)
	go func() { result <- r.checkLedger(ctx, &check, otherRanges) }()
	for {
		var report checkReport
		select {
		case err := <-result:
			if report.IsDone = true; err != nil {
				report.Failure = err.Error()
			}
		case <-time.After(checkReportInterval):
		case <-ctx.Done():
			return report, ctx.Err()
		}
		if report.CheckedCount, report.SegmentCount = check.CheckedCount.Load(), check.SegmentCount.Load(); report.IsDone {
			return report, nil
		}
		sendProgress(report)
	}
}

// requestLedgerCheck is reportLedgerCheck on the named node.
func (r *Removals) requestLedgerCheck(
	ctx context.Context, name string, otherRanges catchup.LocalRanges, onProgress func(checkReport),
) (checkReport, error) {
	if name == r.NodeName {
		return r.reportLedgerCheck(ctx, name, otherRanges, onProgress)
	}
	return ledgerCheckService.CallWithProgress(ctx, r.Mesh, name, otherRanges, onProgress)
}
