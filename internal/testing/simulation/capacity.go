package simulation

import (
	"cmp"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/network/link/linktest"
)

// capacity limits the links between companies, the agents' processors and the logs' disks. The zero value is unlimited.
// Unlike a fault, it stays when the world heals, so progress is required under it.
type capacity struct {
	// linkBytesPerSecond applies to each direction of each link.
	linkBytesPerSecond int
	// An agent is busy for stepCost after each step, and for frameCost and byteCost for each frame and byte in it.
	stepCost, frameCost, byteCost time.Duration
	// logByteCost is the time for which each byte of a log entry occupies a node's disk.
	logByteCost time.Duration
}

// occupyDisk queues entries for the disk of p, and returns the time until it has written all queued entries.
func (p *process) occupyDisk(entries []companylog.Entry) time.Duration {
	p.diskIdleAt = max(p.diskIdleAt, p.world.now)
	for _, entry := range entries {
		p.diskIdleAt += time.Duration(len(entry.Data)) * p.world.logByteCost
	}
	return p.diskIdleAt - p.world.now
}

// occupyMesh queues a message from sender, and returns the time until it has been transmitted.
func (n *node) occupyMesh(sender *node, byteCount int) time.Duration {
	now := n.world.now
	if n.meshBytesPerSecond == 0 {
		return max(0, n.meshIdleTimes[sender]-now)
	}
	if n.meshIdleTimes == nil {
		n.meshIdleTimes = map[*node]time.Duration{}
	}
	duration := time.Duration(byteCount) * time.Second / time.Duration(n.meshBytesPerSecond)
	n.meshIdleTimes[sender] = max(n.meshIdleTimes[sender], now) + duration
	return n.meshIdleTimes[sender] - now
}

// agentLoad holds the queues in front of one agent's links and processor.
type agentLoad struct {
	links map[string]*linktest.Model
	// inputCost is the processing time of the frames that wait for the next step, which starts at idleAt or later.
	inputCost, idleAt time.Duration
}

func (a *agentRunner) getLink(company string) *linktest.Model {
	if a.links == nil {
		a.links = map[string]*linktest.Model{}
	}
	w := a.world
	if a.links[company] == nil {
		a.links[company] = &linktest.Model{
			GetDelay: func() time.Duration { return w.linkLatency + a.routeDelay },
			GetTime:  func() time.Duration { return w.now },
			Schedule: w.schedule,
		}
	}
	a.links[company].BytesPerSecond = cmp.Or(a.routeBytesPerSecond, w.linkBytesPerSecond)
	return a.links[company]
}

func (a *agentRunner) receiveFrame(company string, frame []byte) {
	a.inputCost += a.world.frameCost + time.Duration(len(frame))*a.world.byteCost
	a.addInput(func(now time.Duration) { a.core.Receive(now, company, frame) })
}

// acquireProcessor reports whether a step can run now. Otherwise it schedules one for when the processor is idle.
func (a *agentRunner) acquireProcessor() bool {
	if a.world.now < a.idleAt {
		a.stepTimer.arm(a.process, a.idleAt, a.runStep)
		return false
	}
	a.idleAt, a.inputCost = a.world.now+a.world.stepCost+a.inputCost, 0
	return true
}
