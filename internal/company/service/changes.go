package service

import (
	"context"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
)

// changeSignal wakes all goroutines that wait for the next change. It allocates nothing while none waits.
type changeSignal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

func (c *changeSignal) notifyWaiters() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channel != nil {
		close(c.channel)
		c.channel = nil
	}
}

func (c *changeSignal) getChannel() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.channel == nil {
		c.channel = make(chan struct{})
	}
	return c.channel
}

func (s *Service) publishProgress(progress *replica.Progress) {
	previous := s.progress.Swap(progress)
	s.changed.notifyWaiters()
	if previous == nil || previous.Keyring != progress.Keyring {
		s.keyringChanged.notifyWaiters()
	}
}

// GetConfig returns the consortium's configuration in GetProgress.
func (s *Service) GetConfig() *consortium.Config { return s.GetProgress().Keyring.Config }

// WaitForKeyringChange returns true once the progress has another keyring than known, or after timeout unless that is
// 0. It returns false when ctx ends. Other log entries do not wake the caller.
func (s *Service) WaitForKeyringChange(ctx context.Context, known *consortium.Keyring, timeout time.Duration) bool {
	var expired <-chan time.Time
	if timeout > 0 {
		expired = time.After(timeout)
	}
	if changed := s.keyringChanged.getChannel(); s.GetProgress().Keyring == known {
		select {
		case <-changed:
		case <-expired:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// WaitForReplica is WaitForProgress for a node that need not be available. It fails only when ctx ends.
func (s *Service) WaitForReplica(
	ctx context.Context, isReached func(*replica.Progress) bool,
) (*replica.Progress, error) {
	return s.waitForProgress(ctx, isReached, func() error { return nil })
}
