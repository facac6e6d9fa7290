package node

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/storage"
)

// Both mesh services use JSON. A node of release 0.4.0 closes their streams.
const (
	// localRangesService responds with the node's catchup.LocalRanges.
	localRangesService = "local-ranges"
	// ledgerCheckService takes another node's catchup.LocalRanges, and sends a checkReport each checkReportInterval.
	// Closing the stream cancels the check.
	ledgerCheckService = "ledger-check"

	localRangesTimeout  = 3 * time.Second
	checkReportInterval = time.Second
	// checkTimeout limits the wait for each report, and for the node to apply the committed entries.
	checkTimeout        = 30 * time.Second
	maxLocalRangesBytes = 1 << 20
)

var errNoCurrentLedger = errors.New("the node has no current ledger")

// checkReport is the state of one node's catchup.LedgerCheck.
type checkReport struct {
	CheckedCount, SegmentCount int64
	IsDone                     bool
	// Failure is empty unless the check is done, and has proved nothing.
	Failure string
}

func (n *node) useLedger(ctx context.Context, use func(context.Context, catchup.Ledger) error) error {
	if n.log.Status().IsRestoring {
		return errNoCurrentLedger
	}
	return n.stateMachine.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
		return use(ctx, catchup.Ledger{Storage: opened, History: n.history.GetChain()})
	})
}

func (n *node) listLocalRanges(ctx context.Context) catchup.LocalRanges {
	ranges := catchup.GetFullRanges()
	_ = n.useLedger(ctx, func(_ context.Context, local catchup.Ledger) error { // An error leaves the full ranges.
		ranges = local.ListLocalRanges()
		return nil
	})
	return ranges
}

func (n *node) serveLocalRanges(_ string, stream net.Conn) {
	_ = stream.SetDeadline(time.Now().Add(localRangesTimeout)) // The write reports a closed stream.
	_ = json.NewEncoder(stream).Encode(n.listLocalRanges(n.ctx))
}

// fetchLocalRanges returns the full ranges if the named node does not respond.
func (n *node) fetchLocalRanges(ctx context.Context, name string) (ranges catchup.LocalRanges) {
	if name == n.Config.Name {
		return n.listLocalRanges(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, localRangesTimeout)
	defer cancel()
	stream, err := n.mesh.DialStream(ctx, name, localRangesService)
	if err != nil {
		return catchup.GetFullRanges()
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	if json.NewDecoder(io.LimitReader(stream, maxLocalRangesBytes)).Decode(&ranges) != nil {
		return catchup.GetFullRanges()
	}
	return ranges
}

// checkLedger runs check once the ledger has every committed entry.
func (n *node) checkLedger(ctx context.Context, check *catchup.LedgerCheck, otherRanges catchup.LocalRanges) error {
	readContext, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	if n.log.Status().IsRestoring { // The read would wait for the copy.
		return errNoCurrentLedger
	}
	if _, err := n.log.ReadIndex(readContext); err != nil {
		return fmt.Errorf("the node has not applied the committed entries: %w", err)
	}
	return n.useLedger(ctx, func(ctx context.Context, local catchup.Ledger) error {
		return check.Run(ctx, local, otherRanges)
	})
}

// reportLedgerCheck runs checkLedger, and calls sendReport until the check is done or that call fails.
func (n *node) reportLedgerCheck(
	ctx context.Context, otherRanges catchup.LocalRanges, sendReport func(checkReport) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var check catchup.LedgerCheck
	result := make(chan error, 1)
	go func() { result <- n.checkLedger(ctx, &check, otherRanges) }()
	for {
		var report checkReport
		select {
		case err := <-result:
			if report.IsDone = true; err != nil {
				report.Failure = err.Error()
			}
		case <-time.After(checkReportInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		report.CheckedCount, report.SegmentCount = check.CheckedCount.Load(), check.SegmentCount.Load()
		if err := sendReport(report); err != nil || report.IsDone {
			return err
		}
	}
}

func (n *node) serveLedgerCheck(_ string, stream net.Conn) {
	_ = stream.SetDeadline(time.Now().Add(checkTimeout)) // Reads and writes report a closed stream.
	var otherRanges catchup.LocalRanges
	if json.NewDecoder(io.LimitReader(stream, maxLocalRangesBytes)).Decode(&otherRanges) != nil {
		return
	}
	_ = n.reportLedgerCheck(n.ctx, otherRanges, func(report checkReport) error { // The caller has gone.
		return errors.Join(stream.SetDeadline(time.Now().Add(checkTimeout)), json.NewEncoder(stream).Encode(report))
	})
}

// requestLedgerCheck is reportLedgerCheck on the named node.
func (n *node) requestLedgerCheck(
	ctx context.Context, name string, otherRanges catchup.LocalRanges, onReport func(checkReport),
) error {
	if name == n.Config.Name {
		return n.reportLedgerCheck(ctx, otherRanges, func(report checkReport) error {
			onReport(report)
			return nil
		})
	}
	stream, err := n.mesh.DialStream(ctx, name, ledgerCheckService)
	if err != nil {
		return err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.Close() })()
	_ = json.NewEncoder(stream).Encode(otherRanges) // The read reports a closed stream.
	for decoder := json.NewDecoder(stream); ; {
		_ = stream.SetDeadline(time.Now().Add(checkTimeout))
		var report checkReport
		if err := decoder.Decode(&report); err != nil {
			return fmt.Errorf("the node has stopped, or runs a release before 0.5.0: %w", err)
		}
		if onReport(report); report.IsDone {
			return nil
		}
	}
}
