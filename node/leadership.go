package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/company/companylog"
	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	conditionInterval = 250 * time.Millisecond
	// conditionsPerLoadSample spaces out the measurement of the processors, which reads a file for each thread.
	conditionsPerLoadSample, participantConditionsPerLoadSample = 2, 8
	// delayPerContention converts tuning.ContentionMeter's ratio to the delay of a write.
	delayPerContention = 20 * time.Millisecond
	// writeRateWeight is the number of samples that the write rate mostly reflects.
	writeRateWeight = 10
)

// reportCondition tells the company log how fit this node is to lead, until the node stops.
func (n *node) reportCondition() error {
	condition := placement.Condition{IsPreferred: slices.Contains(n.Config.PreferredLeaders, n.Config.Name)}
	var meter tuning.ContentionMeter
	var submittedCount uint64
	var writeRate float64
	var unlisted unlistedLeaderDetector
	var leaderLinks leaderLinkDetector
	for count := 0; timing.WaitForTick(n.ctx, conditionInterval); count++ {
		samplePeriod := conditionsPerLoadSample
		if agent.IsParticipant(n.getConsortiumConfig(), n.Config.Company) {
			samplePeriod = participantConditionsPerLoadSample
		}
		if count%samplePeriod == 0 {
			contention, utilization := meter.MeasureLoad()
			n.pipeline.RecordUtilization(utilization)
			condition.ProcessorDelay = time.Duration(contention * float64(delayPerContention))
			newCount := n.service.GetSubmittedCount() - submittedCount
			submittedCount += newCount
			sample := float64(newCount) / (time.Duration(samplePeriod) * conditionInterval).Seconds()
			writeRate = timing.UpdateAverage(writeRate, sample, writeRateWeight)
			condition.WriteRate = uint64(writeRate)
		}
		condition.Defect = n.findDefect()
		n.checkLeaderLinks(&leaderLinks, &condition)
		if n.checkUnlistedLeader(&unlisted) {
			condition.Defect = max(condition.Defect, placement.DefectCutOff)
		}
		n.log.SetCondition(condition)
	}
	return nil
}

func (n *node) findDefect() placement.Defect {
	switch {
	case n.leadership.isStopping.Load():
		return placement.DefectStopping
	case n.disks.ownError.Load() != nil:
		return placement.DefectDiskFull
	case n.service.GetProgress().SharedPause != nil:
		return placement.DefectSharedPause
	case !n.reachesQuorumOfCompanies():
		return placement.DefectCutOff
	}
	return placement.DefectNone
}

func (n *node) reachesQuorumOfCompanies() bool {
	members := n.service.GetProgress().Keyring.Config
	reached := append(n.link.ListReachableCompanies(), n.Config.Company)
	if agent.IsParticipant(members, n.Config.Company) {
		reached = n.participation.dialer.ListConnectedVoters()
	}
	reached = slices.DeleteFunc(reached, func(name string) bool { return members.GetMember(name) == nil })
	return len(reached) >= members.GetQuorum()
}

// isConfiguredAlone reads the configuration file again, so that adding a node to a sole voter needs no restart.
func (n *node) isConfiguredAlone() bool {
	current, err := config.Load(n.Config.File)
	if err != nil {
		current = n.Config
	}
	return len(current.Peers) == 1
}

// listLeadershipWarnings says why this node is a poor leader or server, or could not lead after a reboot.
func (n *node) listLeadershipWarnings(status companylog.Status) (warnings []string) {
	var voters []string
	for _, member := range status.Members {
		if !member.IsReadOnly {
			voters = append(voters, member.Name)
		}
	}
	isReadReplica := isMember(status, n.Config.Name) && !slices.Contains(voters, n.Config.Name)
	if isReadReplica {
		return nil
	}
	for _, name := range n.Config.PreferredLeaders {
		if len(voters) > 0 && !slices.Contains(voters, name) {
			warnings = append(warnings, fmt.Sprintf("preferred_leaders of node %s has %q, expected one of the voters %q",
				n.Config.Name, name, voters))
		}
	}
	if status.LeaderDisadvantage != "" {
		warnings = append(warnings, fmt.Sprintf("leader %s %s", n.Config.Name, status.LeaderDisadvantage))
	} else if slices.Contains(n.log.ListSlowNodes(), n.Config.Name) {
		warnings = append(
			warnings,
			fmt.Sprintf("clients avoid node %s, which is slower than the others or refuses writes",
				n.Config.Name),
		)
	}
	if len(voters) > 0 && (len(voters) == 1) != n.isConfiguredAlone() {
		warnings = append(
			warnings,
			fmt.Sprintf("the company has %d nodes, but the peers in the configuration of node %s "+
				"say otherwise; correct them before the next reboot", len(voters), n.Config.Name),
		)
	}
	return warnings
}
