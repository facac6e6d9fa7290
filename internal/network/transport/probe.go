package transport

import (
	"context"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// probeService echoes single bytes.
	probeService  = "probe"
	probeInterval = 500 * time.Millisecond
	// probeTimeout is how long an answer counts, and how long the next one is awaited.
	probeTimeout = 3 * probeInterval
)

// prober finds out which companies this node can reach, whether it leads or not. It keeps a stream to any one node
// of each.
type prober struct {
	link *Link

	mutex sync.Mutex
	// ctx is nil until start.
	ctx           context.Context
	stopFunctions map[string]context.CancelFunc
	answerTimes   map[string]time.Time
}

func (p *prober) start(ctx context.Context) {
	p.mutex.Lock()
	p.ctx = ctx
	p.mutex.Unlock()
	p.followMembers()
}

// followMembers starts and stops probing, so that exactly the link's other members are probed.
func (p *prober) followMembers() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx == nil {
		return
	}
	members := *p.link.members.Load()
	for company, stop := range p.stopFunctions {
		if _, isMember := members[company]; !isMember {
			stop()
			delete(p.stopFunctions, company)
		}
	}
	for company := range members {
		if p.stopFunctions[company] == nil && company != p.link.endpoint.getOwnName() {
			ctx, stop := context.WithCancel(p.ctx)
			p.stopFunctions[company] = stop
			go p.probeCompany(ctx, company)
		}
	}
}

func (p *prober) listReachableCompanies() []string {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.answerTimes, func(_ string, answer time.Time) bool { return time.Since(answer) > probeTimeout })
	return slices.Sorted(maps.Keys(p.answerTimes))
}

func (p *prober) probeCompany(ctx context.Context, company string) {
	for delay := time.Duration(0); waitToRedial(ctx, delay); delay = increaseRedialDelay(delay) {
		dialTime := time.Now()
		probe, err := p.link.DialStream(ctx, company, "", probeService)
		if err != nil {
			continue
		}
		timeout := max(probeTimeout, time.Since(dialTime)) // A slow path must not cause one handshake after another.
		keepOpen := context.AfterFunc(ctx, func() { _ = probe.Close() })
		for sendTime := time.Now(); exchangeProbe(probe, timeout) == nil; sendTime = time.Now() {
			p.mutex.Lock()
			p.answerTimes[company] = time.Now()
			p.mutex.Unlock()
			delay = 0
			timing.Sleep(ctx, probeInterval-time.Since(sendTime))
		}
		keepOpen()
		_ = probe.Close()
	}
}

func exchangeProbe(probe net.Conn, timeout time.Duration) error {
	var data [1]byte
	if err := probe.SetDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	if _, err := probe.Write(data[:]); err != nil {
		return err
	}
	_, err := io.ReadFull(probe, data[:])
	return err
}

// serveProbe answers at most twice as often as a correct peer asks.
func serveProbe(_ string, probe net.Conn) {
	var data [1]byte
	for probe.SetDeadline(time.Now().Add(idleTimeout)) == nil {
		if _, err := io.ReadFull(probe, data[:]); err != nil {
			return
		}
		if _, err := probe.Write(data[:]); err != nil {
			return
		}
		timing.Sleep(probe.(*stream).ctx, probeInterval/2)
	}
}
