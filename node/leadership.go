package node

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	conditionInterval = 250 * time.Millisecond
	// conditionsPerLoadSample spaces out the measurement of the processors, which reads a file for each thread.
	conditionsPerLoadSample = 2
	// delayPerContention converts tuning.ContentionMeter's ratio to the delay of a write.
	delayPerContention = 20 * time.Millisecond
	// That ratio is also high where each of many wake-ups waits for microseconds. So the delay counts only up to
	// wakeUpsPerWrite times the longest delay of a timer that runs timersPerCondition times in each conditionInterval.
	wakeUpsPerWrite    = 8
	timersPerCondition = 10
	// minSuspensionCount suspensions of the process within one sample count as a delay. A single one is over already.
	minSuspensionCount = 3
	// suspensionsPerWrite counts the one before a write's proposal and the one before its commit.
	suspensionsPerWrite = 2
	// delayPerLoss converts a fraction of lost packets to a delay. A write needs about four packets in turn, and a
	// lost one can cost a retransmission timeout of 200 ms.
	delayPerLoss = 800 * time.Millisecond
	// reconnectIntervalCount covers a dial that times out, and the next one.
	reconnectIntervalCount = int(7 * time.Second / conditionInterval)
	// writeRateWeight is the number of samples that the write rate mostly reflects.
	writeRateWeight = 10
)

// reportCondition tells the company log how fit this node is to lead, until the node stops.
func (n *node) reportCondition() error {
	condition := placement.Condition{IsPreferred: slices.Contains(n.config.PreferredLeaders, n.config.Name)}
	var meter tuning.ContentionMeter
	var stalls stallMonitor
	var outage outageFilter
	var timers timerDelayMeter
	var losses transport.LossMeter
	var submittedCount uint64
	var writeRate float64
	for count := 0; timers.sleepOneInterval(n.ctx); count++ {
		stalls.recordTick(n.logger, time.Now(), conditionInterval)
		if count%conditionsPerLoadSample == 0 {
			condition.ProcessorDelay = timers.takeProcessorDelay(meter.MeasureContention())
			condition.LossDelay = time.Duration(losses.MeasureLoss(n.mesh) * float64(delayPerLoss))
			newCount := n.service.GetSubmittedCount() - submittedCount
			submittedCount += newCount
			sample := float64(newCount) / (conditionsPerLoadSample * conditionInterval).Seconds()
			writeRate = timing.UpdateAverage(writeRate, sample, writeRateWeight)
			condition.WriteRate = uint64(writeRate)
		}
		isCutOff := outage.filterCutOff(!n.reachesQuorumOfCompanies(), n.agent.Load() != nil)
		condition.Defect = n.findDefect(isCutOff)
		n.log.SetCondition(condition)
	}
	return nil
}

// timerDelayMeter records the longest delay of a wake-up.
type timerDelayMeter struct {
	longestDelay time.Duration
	// suspensions holds, for each wake-up, the part of its delay that the process's own work cannot explain. The kernel
	// does not count that as contention if a signal, a freezer or some hypervisors cause it.
	suspensions []time.Duration
}

// sleepOneInterval returns false if ctx has ended.
func (m *timerDelayMeter) sleepOneInterval(ctx context.Context) bool {
	deadline := time.Now()
	for range timersPerCondition {
		deadline = deadline.Add(conditionInterval / timersPerCondition)
		startTime, startProcessorTime := time.Now(), tuning.GetProcessorTime()
		if !timing.Sleep(ctx, time.Until(deadline)) {
			return false
		}
		busyTime := (tuning.GetProcessorTime() - startProcessorTime) / time.Duration(runtime.GOMAXPROCS(0))
		m.suspensions = append(m.suspensions, min(time.Since(deadline), time.Since(startTime))-busyTime)
		m.longestDelay = max(m.longestDelay, time.Since(deadline))
	}
	return true
}

// takeProcessorDelay returns the delay of a write at the given contention, and starts the next measurement.
func (m *timerDelayMeter) takeProcessorDelay(contention float64) time.Duration {
	delay := min(time.Duration(contention*float64(delayPerContention)), wakeUpsPerWrite*m.longestDelay)
	slices.Sort(m.suspensions)
	if index := len(m.suspensions) - minSuspensionCount; index >= 0 {
		delay = max(delay, suspensionsPerWrite*m.suspensions[index])
	}
	*m = timerDelayMeter{suspensions: m.suspensions[:0]}
	return delay
}

// outageFilter keeps a follower cut off for a while after a long outage. The nodes' dials succeed seconds apart then,
// and the first follower to reconnect would otherwise take over from a leader that is about to.
type outageFilter struct {
	// cutOffCount counts the intervals of the current outage, and holdCount those for which it is still reported.
	cutOffCount, holdCount int
}

// filterCutOff is called once in each conditionInterval.
func (f *outageFilter) filterCutOff(isCutOff, isLeader bool) bool {
	if !isCutOff {
		f.cutOffCount, f.holdCount = 0, max(0, f.holdCount-1)
		return f.holdCount > 0 && !isLeader
	}
	f.cutOffCount++
	if f.cutOffCount >= reconnectIntervalCount {
		f.holdCount = reconnectIntervalCount
	}
	return true
}

func (n *node) findDefect(isCutOff bool) placement.Defect {
	switch {
	case n.leadership.isStopping.Load():
		return placement.DefectStopping
	case n.disks.ownError.Load() != nil:
		return placement.DefectDiskFull
	case n.service.GetProgress().SharedPause != nil:
		return placement.DefectSharedPause
	case isCutOff:
		return placement.DefectCutOff
	}
	return placement.DefectNone
}

func (n *node) reachesQuorumOfCompanies() bool {
	members := n.service.GetProgress().Keyring.Config
	reached := append(n.link.ListReachableCompanies(), n.config.Company)
	reached = slices.DeleteFunc(reached, func(name string) bool { return members.GetMember(name) == nil })
	return len(reached) >= members.GetQuorum()
}

// isSingleNodeConfig reads the configuration file again, so that adding a node to a sole voter needs no restart.
func (n *node) isSingleNodeConfig() bool {
	current, err := config.Load(n.config.File)
	if err != nil {
		current = n.config
	}
	return len(current.Peers) == 1
}

// listLeadershipWarnings says why this node is a poor leader or server, or could not lead after a reboot.
func (n *node) listLeadershipWarnings(status companylog.Status) (warnings []string) {
	if status.LeaderProblem != "" {
		warnings = append(warnings, fmt.Sprintf("leader %s %s", n.config.Name, status.LeaderProblem))
	} else if slices.Contains(n.log.ListSlowNodes(), n.config.Name) {
		warnings = append(
			warnings,
			fmt.Sprintf("clients avoid node %s, which is slower than the others or refuses writes",
				n.config.Name),
		)
	}
	if len(status.Members) > 0 && (len(status.Members) == 1) != n.isSingleNodeConfig() {
		warnings = append(
			warnings,
			fmt.Sprintf("the company has %d nodes, but the peers in the configuration of node %s "+
				"say otherwise; correct them before the next reboot", len(status.Members), n.config.Name),
		)
	}
	return warnings
}
