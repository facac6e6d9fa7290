// Package leadership holds what depends on which node leads a company: the measurement of a node's fitness to lead, the
// handover at a stop, the clock of blocks, and the calls by which a follower reaches the leader's agent.
package leadership

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/internal/company/service"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	conditionInterval = 250 * time.Millisecond
	// conditionsPerLoadSample spaces out the measurement of the processors.
	conditionsPerLoadSample, participantConditionsPerLoadSample = 2, 8
	// minAvailableCores is what the scheduler grants a process on processors that others keep busy.
	minAvailableCores = 0.1
	// maxLeaderClientCount bounds the handshakes after the failure of a leader that has attracted clients.
	maxLeaderClientCount = 256
	// loadWeight is the number of samples that the load mostly reflects.
	loadWeight = 4
	// writeRateWeight is the number of samples that the write rate mostly reflects.
	writeRateWeight = 10
)

// MonitorOptions are what a Monitor reads and calls.
type MonitorOptions struct {
	Config  *config.Node
	Service *service.Service
	Log     *companylog.Log
	Mesh    *transport.Mesh
	Link    *transport.Link
	// GetAgent returns nil unless the node leads.
	GetAgent func() *agent.Runner
	// ReachesRelays reports whether a participant's node reaches enough voters.
	ReachesRelays func() bool
	// RecordUtilization takes each sample of the busy fraction of the node's processors.
	RecordUtilization func(float64)
	// CountClients returns the number of the clients' connections.
	CountClients func() int
	IsDiskFull   func() bool
	Logger       *slog.Logger
}

// Monitor measures how fit the node is to lead, and hands the leadership over when the node stops.
type Monitor struct {
	MonitorOptions
	isStopping atomic.Bool
	// connectionChanges holds a value after a change of the mesh's connections.
	connectionChanges chan struct{}
}

// NewMonitor must be called before the mesh runs.
func NewMonitor(options MonitorOptions) *Monitor {
	m := &Monitor{MonitorOptions: options, connectionChanges: make(chan struct{}, 1)}
	m.Mesh.HandleConnectionChange(func(string, bool) {
		select {
		case m.connectionChanges <- struct{}{}:
		default:
		}
	})
	return m
}

// Run tells the company log how fit this node is to lead, until ctx ends.
func (m *Monitor) Run(ctx context.Context) error {
	condition := placement.Condition{IsPreferred: slices.Contains(m.Config.PreferredLeaders, m.Config.Name)}
	var meter tuning.LoadMeter
	var probes largeProbeSchedule
	var submittedCount uint64
	var writeRate, usedFraction float64
	var unlisted unlistedLeaderDetector
	var leaderLinks leaderLinkDetector
	for count := 0; timing.WaitForTick(ctx, conditionInterval); count++ {
		samplePeriod := conditionsPerLoadSample
		if agent.IsParticipant(m.Service.GetConfig(), m.Config.Company) {
			samplePeriod = participantConditionsPerLoadSample
		}
		if count%samplePeriod == 0 {
			load := meter.MeasureLoad()
			m.RecordUtilization(load.Utilization)
			condition.UsedMillicores = uint64(1000 * load.UsedCores)
			availableCores := max(load.AvailableCores, minAvailableCores)
			condition.AvailableMillicores = uint64(1000 * availableCores)
			usedFraction = timing.UpdateAverage(usedFraction, load.UsedCores/availableCores, loadWeight)
			newCount := m.Service.GetSubmittedCount() - submittedCount
			submittedCount += newCount
			sample := float64(newCount) / (time.Duration(samplePeriod) * conditionInterval).Seconds()
			writeRate = timing.UpdateAverage(writeRate, sample, writeRateWeight)
			condition.WriteRate = uint64(writeRate)
		}
		condition.LoadPercent = uint64(100 * max(usedFraction, float64(m.CountClients())/maxLeaderClientCount))
		condition.Defect = m.findDefect()
		m.checkLeaderLinks(&leaderLinks, &condition)
		if m.checkUnlistedLeader(&unlisted) {
			condition.Defect = max(condition.Defect, placement.DefectCutOff)
		}
		m.measureRoutes(&probes, &condition)
		m.Log.SetCondition(condition)
		m.Link.SetLargeProbes(m.Log.AreLargeProbesRequested())
	}
	return nil
}

func (m *Monitor) findDefect() placement.Defect {
	switch {
	case m.isStopping.Load():
		return placement.DefectStopping
	case m.IsDiskFull():
		return placement.DefectDiskFull
	case m.Service.GetProgress().SharedPause != nil:
		return placement.DefectSharedPause
	case !m.reachesQuorumOfCompanies():
		return placement.DefectCutOff
	}
	return placement.DefectNone
}

func (m *Monitor) reachesQuorumOfCompanies() bool {
	members := m.Service.GetConfig()
	if agent.IsParticipant(members, m.Config.Company) {
		return m.ReachesRelays()
	}
	reached := append(m.Link.ListReachableCompanies(), m.Config.Company)
	reached = slices.DeleteFunc(reached, func(name string) bool { return members.GetMember(name) == nil })
	return len(reached) >= members.GetQuorum()
}

// IsConfiguredAlone reads the file of loaded again, so that adding a node to a sole voter needs no restart.
func IsConfiguredAlone(loaded *config.Node) bool {
	current, err := config.Load(loaded.File)
	if err != nil {
		current = loaded
	}
	return len(current.Peers) == 1
}

// ListWarnings says why this node is a poor leader or server, or could not lead after a reboot.
func (m *Monitor) ListWarnings(status companylog.Status) (warnings []string) {
	var voters []string
	for _, member := range status.Members {
		if !member.IsReadOnly {
			voters = append(voters, member.Name)
		}
	}
	isReadReplica := status.HasMember(m.Config.Name) && !slices.Contains(voters, m.Config.Name)
	if isReadReplica {
		return nil
	}
	for _, name := range m.Config.PreferredLeaders {
		if len(voters) > 0 && !slices.Contains(voters, name) {
			warnings = append(warnings, fmt.Sprintf("preferred_leaders of node %s has %q, expected one of the voters %q",
				m.Config.Name, name, voters))
		}
	}
	if status.LeaderDisadvantage != "" {
		warnings = append(warnings, fmt.Sprintf("leader %s %s", m.Config.Name, status.LeaderDisadvantage))
	} else if slices.Contains(m.Log.ListSlowNodes(), m.Config.Name) {
		warnings = append(
			warnings,
			fmt.Sprintf("clients avoid node %s, which is slower than the others or refuses writes",
				m.Config.Name),
		)
	}
	if len(voters) > 0 && (len(voters) == 1) != IsConfiguredAlone(m.Config) {
		warnings = append(
			warnings,
			fmt.Sprintf("the company has %d nodes, but the peers in the configuration of node %s "+
				"say otherwise; correct them before the next reboot", len(voters), m.Config.Name),
		)
	}
	return warnings
}
