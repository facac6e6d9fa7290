package node

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/companylog/placement"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
)

const (
	conditionInterval = 250 * time.Millisecond
	// conditionsPerLoadSample spaces out the measurement of the processors, which reads a file for each thread.
	conditionsPerLoadSample = 2
	// delayPerContention converts tuning.ContentionMeter's ratio to the delay of a write.
	delayPerContention = 20 * time.Millisecond
	// writeRateWeight is the number of samples that the write rate mostly reflects.
	writeRateWeight = 10
)

// reportCondition tells the company log how fit this node is to lead, until the node stops.
func (n *node) reportCondition() error {
	condition := placement.Condition{IsPreferred: slices.Contains(n.config.PreferredLeaders, n.config.Name)}
	var meter tuning.ContentionMeter
	var submittedCount uint64
	var writeRate float64
	for count := 0; timing.Sleep(n.ctx, conditionInterval); count++ {
		if count%conditionsPerLoadSample == 0 {
			condition.ProcessorDelay = time.Duration(meter.MeasureContention() * float64(delayPerContention))
			newCount := n.service.GetSubmittedCount() - submittedCount
			submittedCount += newCount
			sample := float64(newCount) / (conditionsPerLoadSample * conditionInterval).Seconds()
			writeRate = timing.UpdateAverage(writeRate, sample, writeRateWeight)
			condition.WriteRate = uint64(writeRate)
		}
		condition.Defect = n.findDefect()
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
	reached := append(n.link.ListReachableCompanies(), n.config.Company)
	reached = slices.DeleteFunc(reached, func(name string) bool { return members.GetMember(name) == nil })
	return len(reached) >= members.GetQuorum()
}

// isConfiguredAlone reads the configuration file again, so that adding a node to a sole voter needs no restart.
func (n *node) isConfiguredAlone() bool {
	current, err := config.Load(n.config.File)
	if err != nil {
		current = n.config
	}
	return len(current.Peers) == 1
}
