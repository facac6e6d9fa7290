package preparation

import (
	"container/list"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// The backlog is the requests that have been deferred or answered as pending. It takes turns with the new requests, and
// pauses, without a slot, for a multiple of its work. It therefore neither stops nor delays a new request
// (journal/preparation-queue.md).
const (
	// sliceTime is how long a worker keeps its slot, and how much work of the backlog precedes a pause.
	sliceTime = 2 * time.Millisecond
	// maxLogDelay is half of the limit for a private write. Past it, the backlog pauses for lateIdleFactor times its work.
	maxLogDelay    = 25 * time.Millisecond
	lateIdleFactor = 3
	// maxBacklogDebt is half of the debt that a proposer orders at once, which leaves the other half to new requests.
	// Past it, the backlog pauses for debtIdleFactor times its work.
	maxBacklogDebt = 500 * time.Millisecond
	debtIdleFactor = 9
	// refusalPause is the least pause after the service has refused a request of the backlog.
	refusalPause = 50 * time.Millisecond
	maxPause     = time.Second
	// maxPromptWorkerCount limits the workers that wait for a busy shared lane together. Each further one starts late.
	maxPromptWorkerCount = 512
	// minRefusedQueueLength new requests may wait for a worker at any delay, so that a few large ones refuse nothing.
	minRefusedQueueLength = 1000
)

// turnRunner is the node for which a workerPool works.
type turnRunner interface {
	acquireSlot() *slot
	// runTurn prepares and submits parked. isRefused asks for another call, after a pause of the whole backlog.
	runTurn(parked *turn, held *slot) (isRefused bool)
	// measureLoad returns how long the oldest write has waited for the company log, and the debt of the company's quota.
	measureLoad() (logDelay, debt time.Duration)
}

// workerPool runs the turns that wait for nothing but a processor. One worker runs for each slot. Another one waits for
// the slot, and so takes over if a read blocks. The zero value is ready, and it is safe for concurrent use.
type workerPool struct {
	mutex sync.Mutex
	// newTurns and backlog hold elements of type readyTurn.
	newTurns, backlog list.List
	isBacklogNext     bool
	// backlogWorkTime is the work since the last check of the load.
	backlogWorkTime time.Duration
	isBacklogPaused bool
	workerCount     int
	hasSpareWorker  bool
}

type readyTurn struct {
	parked    *turn
	readyTime time.Time
}

func (w *workerPool) addTurn(parked *turn, isBacklog bool, runner turnRunner) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if next := (readyTurn{parked, time.Now()}); isBacklog {
		w.backlog.PushBack(next)
	} else {
		w.newTurns.PushBack(next)
	}
	w.startSpareWorker(runner)
}

// checkDelay refuses a new request that would wait for a worker until it is deferred, which takes further work.
func (w *workerPool) checkDelay() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.newTurns.Len() < minRefusedQueueLength {
		return nil
	}
	return admission.ProcessorDelay.CheckDuration(time.Since(w.newTurns.Front().Value.(readyTurn).readyTime))
}

func (w *workerPool) hasRunnableBacklog() bool { return w.backlog.Len() > 0 && !w.isBacklogPaused }

// startSpareWorker is called with the mutex.
func (w *workerPool) startSpareWorker(runner turnRunner) {
	if !w.hasSpareWorker && (w.newTurns.Len() > 0 || w.hasRunnableBacklog()) {
		w.hasSpareWorker = true
		w.workerCount++
		go w.runWorker(runner, w.workerCount > maxPromptWorkerCount)
	}
}

func (w *workerPool) runWorker(runner turnRunner, startsLate bool) {
	timing.GrowStack()
	if startsLate {
		time.Sleep(admission.PreparationShare.Lease)
	}
	held := runner.acquireSlot()
	defer held.Unlock()
	w.mutex.Lock()
	w.hasSpareWorker = false
	for endTime := time.Now().Add(sliceTime); time.Now().Before(endTime); {
		source := &w.newTurns
		if w.hasRunnableBacklog() && (w.isBacklogNext || source.Len() == 0) {
			source = &w.backlog
		}
		if source.Len() == 0 {
			break
		}
		next := source.Remove(source.Front()).(readyTurn)
		w.isBacklogNext = source != &w.backlog
		w.startSpareWorker(runner)
		w.mutex.Unlock()
		w.runTurn(runner, held, next, source == &w.backlog)
		w.mutex.Lock()
	}
	w.workerCount--
	w.startSpareWorker(runner)
	w.mutex.Unlock()
}

func (w *workerPool) runTurn(runner turnRunner, held *slot, next readyTurn, isBacklog bool) {
	startTime := time.Now()
	isRefused := runner.runTurn(next.parked, held)
	if !isBacklog && !isRefused {
		return
	}
	w.mutex.Lock()
	w.backlogWorkTime += time.Since(startTime)
	workTime := w.backlogWorkTime
	if workTime >= sliceTime || isRefused {
		w.backlogWorkTime = 0
	}
	if isRefused {
		w.pauseBacklog(runner, max(refusalPause, debtIdleFactor*workTime))
		w.backlog.PushFront(next)
	}
	w.mutex.Unlock()
	if workTime < sliceTime || isRefused {
		return
	}
	logDelay, debt := runner.measureLoad()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if debt > maxBacklogDebt {
		w.pauseBacklog(runner, debtIdleFactor*workTime)
	} else if logDelay > maxLogDelay {
		w.pauseBacklog(runner, lateIdleFactor*workTime)
	}
}

// pauseBacklog is called with the mutex. It does not extend a pause.
func (w *workerPool) pauseBacklog(runner turnRunner, duration time.Duration) {
	if w.isBacklogPaused {
		return
	}
	w.isBacklogPaused = true
	time.AfterFunc(min(duration, maxPause), func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.isBacklogPaused = false
		w.startSpareWorker(runner)
	})
}
