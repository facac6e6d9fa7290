package simulation

import (
	"cmp"
	"container/heap"
	"encoding/binary"
	"fmt"
	"hash"
	"hash/fnv"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/local"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/internal/contract/execution"
)

// startTime is the wall time at which every simulation starts.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Options selects one simulation.
type Options struct {
	Seed         uint64
	LocalEngine  local.Factory
	GlobalEngine global.Factory
	// RuleVersion is that of the genesis. 0 means consortium.DefaultRuleVersion.
	RuleVersion int
	// Quota, unless 0, is the consortium.Limits.Quota of the genesis.
	Quota int
	// FragmentBytes, unless 0, makes each longer agent record enter the company log in fragments of that size.
	FragmentBytes int
	// FiltersClockSteps gives each agent the timing.StepFilter that a node has. It is off so that every injected
	// step acts like a restart with a wrong clock, which is the harder case (journal/shared-time.md).
	FiltersClockSteps bool
	// Log, unless nil, receives the faults and every node's log.
	Log io.Writer
}

// world is one simulation.
type world struct {
	Options
	random    *rand.Rand
	logger    *slog.Logger
	genesis   *consortiumtest.Consortium
	contracts execution.Registry
	// companies holds member i at index i, followed by twins and future members.
	companies []*company
	// leavingName names the company that governance will remove, if any.
	leavingName string

	now        time.Duration
	events     eventQueue
	eventCount uint64
	// trace hashes every message with its time.
	trace hash.Hash64
	// isHealed stops the scheduled faults.
	isHealed bool
	// flushPercent is the chance that an apply starts a flush.
	flushPercent int

	network
	clients
	checker
}

// violation is the panic value that ends a simulation with a broken promise.
type violation string

// runWorld calls run on a world with one company for each of nodeCounts. It
// returns a violation, or a panic of the product, as an error.
func runWorld(options Options, faultCount int, nodeCounts []int, run func(*world)) (err error) {
	options.RuleVersion = cmp.Or(options.RuleVersion, consortium.DefaultRuleVersion)
	w := &world{
		Options:      options,
		random:       rand.New(rand.NewPCG(options.Seed, 1)),
		genesis:      getGenesis(options, len(nodeCounts), faultCount),
		trace:        fnv.New64a(),
		network:      network{linkLatency: time.Millisecond},
		checker:      newChecker(),
		flushPercent: 2,
	}
	w.logger = w.newLogger()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("at %s: %s", w.now, cause)
		default:
			err = fmt.Errorf("at %s: panic: %v\n%s", w.now, cause, debug.Stack())
			return // A lock may still be held, so nothing is closed.
		}
		for _, node := range w.listNodes() {
			node.closeProcess()
		}
	}()
	w.contracts, err = execution.NewRegistry(records.Contract{GetHolder: custody.GetHolder}, custody.Contract{},
		governance.Contract{}, evidence.Contract{}, noteContract{})
	w.requireSuccess(err, "register contracts")
	for index, nodeCount := range nodeCounts {
		w.addCompany(w.genesis.Config.Members[index].Name, w.genesis.Keys[index], nodeCount)
	}
	run(w)
	return nil
}

func (w *world) newLogger() *slog.Logger {
	if w.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(w.Log, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, w.now)
			}
			return attribute
		},
	}))
}

// fail ends the simulation with a violation.
func (w *world) fail(format string, arguments ...any) {
	panic(violation(fmt.Sprintf(format, arguments...)))
}

func (w *world) requireSuccess(err error, action string) {
	if err != nil {
		w.fail("%s: %v", action, err)
	}
}

func (w *world) drawChance(percent int) bool { return w.random.IntN(100) < percent }

func (w *world) drawDuration(low, high time.Duration) time.Duration {
	return low + time.Duration(w.random.Int64N(int64(high-low)+1))
}

func drawItem[T any](w *world, items []T) T { return items[w.random.IntN(len(items))] }

func (w *world) recordTrace(data []byte) {
	w.trace.Write(binary.LittleEndian.AppendUint64(nil, uint64(w.now)))
	w.trace.Write(data)
}

type event struct {
	time time.Duration
	// sequence orders the events of one time by their creation.
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface.
type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q *eventQueue) Push(x any)   { *q = append(*q, x.(*event)) }

func (q eventQueue) Less(i, j int) bool {
	return q[i].time < q[j].time || (q[i].time == q[j].time && q[i].sequence < q[j].sequence)
}

func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	heap.Push(&w.events, &event{time: w.now + max(0, delay), sequence: w.eventCount, run: run})
}

// runUntil runs events until isDone holds, and reports whether that happened
// within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for end := w.now + timeout; !isDone(); {
		if len(w.events) == 0 || w.events[0].time > end {
			w.now = end
			return false
		}
		next := heap.Pop(&w.events).(*event)
		w.now = next.time
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

// waitUntil is runUntil for a condition that the promises guarantee.
func (w *world) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	if !w.runUntil(timeout, isDone) {
		w.fail("timeout of %s waiting until %s\n%s", timeout, description, w.describeNodes())
	}
}
