package configfile

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// ReloadInterval is the longest time for which Get returns a value without loading it again.
	ReloadInterval = time.Second
	// LoadTimeout is the duration from which a load counts as stalled.
	LoadTimeout = 10 * time.Second
)

// Reloader caches the result of a load function. It is safe for concurrent use.
type Reloader[T any] struct {
	load    func() (*T, error)
	logger  *slog.Logger
	current atomic.Pointer[snapshot[T]]

	isInBackground, isStalled atomic.Bool

	loadMutex sync.Mutex
	lastError string
}

type snapshot[T any] struct {
	value    *T
	loadTime time.Time
}

// NewReloader calls load once and fails if that fails. A later failure is logged, and the previous value stays in use.
func NewReloader[T any](load func() (*T, error), logger *slog.Logger) (*Reloader[T], error) {
	value, err := load()
	if err != nil {
		return nil, err
	}
	v := &Reloader[T]{load: load, logger: logger}
	v.current.Store(&snapshot[T]{value, time.Now()})
	return v, nil
}

// StartReloading loads the value in the background until ctx ends. From then on, Get never loads or waits.
func (v *Reloader[T]) StartReloading(ctx context.Context) {
	v.isInBackground.Store(true)
	go func() {
		for isRunning := true; isRunning; isRunning = timing.WaitForTick(ctx, ReloadInterval/2) {
			loaded := make(chan *T, 1)
			go func() { loaded <- v.Refresh() }()
			select {
			case <-loaded:
			case <-time.After(LoadTimeout):
				v.logger.Error("the reload of a file has stalled", "timeout", LoadTimeout)
				v.isStalled.Store(true)
				<-loaded
				v.isStalled.Store(false)
			}
		}
	}()
}

// IsStalled reports whether a background load has been running for LoadTimeout.
func (v *Reloader[T]) IsStalled() bool { return v.isStalled.Load() }

// Get returns the value as loaded at most ReloadInterval ago, or before the running background load.
func (v *Reloader[T]) Get() *T {
	if current := v.current.Load(); v.isInBackground.Load() || time.Since(current.loadTime) < ReloadInterval {
		return current.value
	}
	v.loadMutex.Lock()
	defer v.loadMutex.Unlock()
	if current := v.current.Load(); time.Since(current.loadTime) < ReloadInterval {
		return current.value
	}
	return v.loadLocked()
}

// Refresh is Get with a new load.
func (v *Reloader[T]) Refresh() *T {
	v.loadMutex.Lock()
	defer v.loadMutex.Unlock()
	return v.loadLocked()
}

func (v *Reloader[T]) loadLocked() *T {
	value, err := v.load()
	if err == nil {
		v.lastError = ""
	} else {
		if err.Error() != v.lastError {
			v.logger.Error("reload failed; the previous contents stay in use", "error", err)
		}
		value, v.lastError = v.current.Load().value, err.Error()
	}
	v.current.Store(&snapshot[T]{value, time.Now()})
	return value
}
