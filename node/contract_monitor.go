package node

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// hangTimeout is how long one call of a contract may take before it counts as hung.
	hangTimeout      = 2 * time.Second
	panicLogInterval = 10 * time.Second
)

// contractMonitor follows the custom contracts of one lane. It implements execution.Observer.
type contractMonitor struct {
	logger   *slog.Logger
	panicLog rate.Sometimes
	// guard is nil for the log lane.
	guard *crashGuard

	mutex sync.Mutex
	// running is the contract that is being called, or "".
	running string
	// observedTime is when that call started. On the shared lane it is zero until checkProgress sees the call, so
	// that a suspension of the process does not pause the lane.
	observedTime time.Time
	isAbandoned  bool
}

func newContractMonitor(logger *slog.Logger) *contractMonitor {
	return &contractMonitor{logger: logger, panicLog: rate.Sometimes{Interval: panicLogInterval}}
}

func (c *contractMonitor) EnterContract(name string) {
	c.guard.enterContract(name)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.running, c.observedTime = name, time.Time{}
	if c.guard == nil {
		c.observedTime = time.Now()
	}
}

func (c *contractMonitor) LeaveContract() {
	c.mutex.Lock()
	c.running = ""
	isAbandoned := c.isAbandoned
	c.mutex.Unlock()
	if isAbandoned {
		select {} // The lane's storage is closed.
	}
}

// HandlePanic logs the type of value but not its text, which may quote private contents.
func (c *contractMonitor) HandlePanic(name string, value any) {
	c.panicLog.Do(func() {
		c.logger.Error("a contract panicked, so its transaction is rejected",
			"contract", name, "type", fmt.Sprintf("%T", value), "stack", string(debug.Stack()))
	})
}

// abandon keeps the goroutine of a hung call from continuing if the call ever returns.
func (c *contractMonitor) abandon() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isAbandoned = true
}

// checkProgress returns an error that names the contract once it has seen the same call for hangTimeout.
func (c *contractMonitor) checkProgress() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.running == "" {
		return nil
	}
	if c.observedTime.IsZero() {
		c.observedTime = time.Now()
	}
	if time.Since(c.observedTime) < hangTimeout {
		return nil
	}
	return fmt.Errorf("a call of the contract %s has not returned for over %s", c.running, hangTimeout)
}
