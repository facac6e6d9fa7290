package companylog

import (
	"fmt"
	"log/slog"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
)

// environment is what all parts of a Core share: the options, the time of the current step, and its results.
type environment struct {
	options Options
	logger  *slog.Logger
	monitor *placement.Monitor
	now     time.Time
	// err is the first failure. finishStep clears one that a repair or a new log resolves.
	err    error
	outbox outbox
	// loopback holds the messages that this node sent to itself.
	loopback []message

	// peerRefusal says why the last refused message was refused, at peerRefusalTime.
	peerRefusal     string
	peerRefusalTime time.Time
	// nextWarningTime rate-limits the warnings about refused messages.
	nextWarningTime time.Time
}

func newEnvironment(options Options) *environment {
	e := &environment{options: options, logger: options.Logger, now: options.Now()}
	e.monitor = placement.NewMonitor(options.NodeName, e.now, e.generateNonce())
	return e
}

func (e *environment) beginStep() bool {
	e.now = e.options.Now()
	return e.err == nil
}

func (e *environment) fail(err error) {
	if e.err == nil {
		e.err = err
	}
}

func (e *environment) sendMessage(node string, m message) {
	switch {
	case e.err != nil:
	case node == e.options.NodeName:
		e.loopback = append(e.loopback, m)
	default:
		e.outbox.addMessage(node, m)
	}
}

func (e *environment) recordRefusal(from string, err error) {
	const warningInterval = 10 * time.Second
	e.peerRefusal, e.peerRefusalTime = fmt.Sprintf("node %s is refused: %v", from, err), e.now
	if !e.now.Before(e.nextWarningTime) {
		e.nextWarningTime = e.now.Add(warningInterval)
		e.logger.Warn("refused a company log message", "from", from, "error", err)
	}
}

// generateNonce returns a random value that is valid as a replica id and
// distinct from the small ids that Bootstrap assigns.
func (e *environment) generateNonce() uint64 { return e.options.Random.Uint64()>>2 | 1<<62 }
