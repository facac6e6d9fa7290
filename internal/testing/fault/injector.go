package fault

import (
	"context"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Injector holds the current faults of one node. It is safe for concurrent use.
type Injector struct {
	configFile string
	current    atomic.Pointer[activeState]
}

type activeState struct {
	*State
	conditions map[pki.Identity]transport.Condition
}

// Start loads the faults of the node that configFile configures, and reloads them on ReloadSignal until ctx ends.
func Start(ctx context.Context, configFile string, logger *slog.Logger) (*Injector, error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, ReloadSignal)
	injector := &Injector{configFile: configFile}
	if err := injector.reloadState(); err != nil {
		signal.Stop(signals)
		return nil, err
	}
	go func() {
		defer signal.Stop(signals)
		for {
			starvation := injector.current.Load().Starvation
			var runEnd <-chan time.Time
			if starvation.Pause > 0 {
				runEnd = time.After(starvation.Run)
			}
			select {
			case <-ctx.Done():
				return
			case <-runEnd:
				if err := stopProcess(starvation.Pause); err != nil {
					logger.Error("pausing the process failed", "error", err)
					timing.Sleep(ctx, time.Second)
				}
			case <-signals:
				if err := injector.reloadState(); err != nil {
					logger.Error("reloading injected faults failed", "error", err)
				} else {
					logger.Warn("injected faults changed", "sequence", injector.current.Load().Sequence)
				}
			}
		}
	}()
	return injector, nil
}

func (i *Injector) reloadState() error {
	state, err := ReadState(i.configFile)
	if err != nil {
		return err
	}
	conditions := map[pki.Identity]transport.Condition{}
	for peer, delay := range state.Delays {
		conditions[parsePeer(peer)] = transport.Condition{Delay: delay}
	}
	for peer, bytesPerSecond := range state.Bandwidths {
		conditions[parsePeer(peer)] = transport.Condition{Delay: state.Delays[peer], BytesPerSecond: max(bytesPerSecond, 0)}
	}
	for _, peer := range state.DropsTo {
		condition := conditions[parsePeer(peer)]
		condition.DropsSend = true
		conditions[parsePeer(peer)] = condition
	}
	for _, peer := range state.DropsFrom {
		condition := conditions[parsePeer(peer)]
		condition.DropsReceive = true
		conditions[parsePeer(peer)] = condition
	}
	i.current.Store(&activeState{state, conditions})
	return os.WriteFile(getSiblingPath(i.configFile, appliedFileName), strconv.AppendUint(nil, state.Sequence, 10), 0o600)
}

// GetCondition implements transport.Faults.
func (i *Injector) GetCondition(peer pki.Identity) transport.Condition {
	state := i.current.Load()
	condition := state.conditions[peer]
	condition.Delay += state.RegionDelays[peer.Company]
	return condition
}

// GetByzantine returns the current misbehavior. The caller must not modify its slices.
func (i *Injector) GetByzantine() Byzantine { return i.current.Load().Byzantine }
