package ledgerbench

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/ledger"
)

// A company in one of these modes keeps to the protocol, and sends legal transactions as fast as its quota allows.
const (
	// modeFleet registers scattered container numbers.
	modeFleet = "fleet"
	// modeCostlyWrites sends the transactions that cost the other companies most for their size.
	modeCostlyWrites = "costly-writes"
	// modeLargeWrites sends long remarks, in requests of nearly the largest size.
	modeLargeWrites = "large-writes"
)

// LoadModes lists the values of Options.ByzantineModes that a client carries out, instead of a node.
var LoadModes = []string{modeFleet, modeCostlyWrites, modeLargeWrites}

const (
	hostileWorkerCount      = 16
	hostileTransactionCount = 500
	hostileRetryInterval    = 50 * time.Millisecond
	heldContainerCount      = 10_000
	// largeTransactionCount leaves each remark 256 bytes for its other fields and its encryption.
	largeTransactionCount = ledger.MaxBatchBytes / (custody.MaxRemarkBytes + 256)
	largeWorkerCount      = 3
	// numberCount is the number of container numbers with one first letter.
	numberCount = 26 * 26 * 1_000_000
)

// IsLoadMode reports whether mode is one of LoadModes.
func IsLoadMode(mode string) bool { return slices.Contains(LoadModes, mode) }

// hostileLoad is the closed-loop load of one company in one of LoadModes.
type hostileLoad struct {
	sender *client.Client
	mode   string
	// drawContainer returns one of the honest companies' containers.
	drawContainer  func() string
	committedCount atomic.Int64
	rejectedCount  atomic.Int64
}

func (h *hostileLoad) sendRequests(ctx context.Context, transactionCount int) {
	transactions := make([]*nerovav1.Transaction, transactionCount)
	for ctx.Err() == nil {
		for index := range transactions {
			transactions[index] = h.drawTransaction()
		}
		response, err := h.sender.Submit(ctx, transactions...)
		if err != nil {
			timing.Sleep(ctx, hostileRetryInterval)
		}
		for _, result := range response.GetResults() {
			switch result.Status {
			case nerovav1.Status_COMMITTED:
				h.committedCount.Add(1)
			case nerovav1.Status_REJECTED:
				h.rejectedCount.Add(1)
			}
		}
	}
}

func (h *hostileLoad) drawTransaction() *nerovav1.Transaction {
	if h.mode == modeFleet {
		return client.Register(&client.Custody{Container: formatNumber(rand.IntN(numberCount))})
	}
	if h.mode == modeLargeWrites {
		return client.Remark(&client.Custody{Container: h.drawContainer(), Remark: drawLetters(custody.MaxRemarkBytes)})
	}
	heldContainer := formatNumber(rand.IntN(heldContainerCount))
	switch percentile := rand.IntN(100); {
	case percentile < 5:
		return client.Register(&client.Custody{Container: heldContainer})
	case percentile < 7:
		// It is rejected unless the sender is a customs company.
		return client.Hold(&client.Custody{Container: heldContainer, Remark: drawLetters(custody.MaxRemarkBytes)})
	case percentile < 20:
		return client.Register(&client.Custody{Container: drawLetters(custody.MaxMarkingLength), AsMarked: true})
	case percentile < 60:
		return client.Remark(&client.Custody{Container: heldContainer, Remark: "x"})
	default:
		return client.Remark(&client.Custody{Container: h.drawContainer(), Remark: "x"})
	}
}

// formatNumber returns a valid container number that starts with W, which the honest workload never uses.
func formatNumber(serial int) string {
	owner := serial / 1_000_000
	number := fmt.Sprintf("W%c%cU%06d", 'A'+owner/26, 'A'+owner%26, serial%1_000_000)
	return number + string(custody.ComputeCheckDigit(number))
}

func drawLetters(length int) string {
	letters := make([]byte, length)
	for index := range letters {
		letters[index] = 'A' + rand.N[byte](26)
	}
	return string(letters)
}

// startHostileLoad runs company's load in mode until stop is called.
func (s *Session) startHostileLoad(ctx context.Context, company, mode string) (stop func()) {
	load := &hostileLoad{
		sender: s.target.clients[s.target.indexByName[company]][0], mode: mode, drawContainer: s.runner.DrawContainer,
	}
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workerCount, transactionCount := hostileWorkerCount, hostileTransactionCount
	if mode == modeLargeWrites {
		workerCount, transactionCount = largeWorkerCount, largeTransactionCount
	}
	for range workerCount {
		workers.Go(func() { load.sendRequests(ctx, transactionCount) })
	}
	startTime := time.Now()
	return func() {
		cancel()
		workers.Wait()
		fmt.Fprintf(s.options.Log, "%s (%s): %d transactions committed and %d rejected in %.1f s.\n",
			company, mode, load.committedCount.Load(), load.rejectedCount.Load(), time.Since(startTime).Seconds())
	}
}
