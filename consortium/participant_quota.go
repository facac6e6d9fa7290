package consortium

import (
	"slices"
	"time"
)

// Quotas of a participant. Limits does not apply to it; its own Quota and RegistrationLimit do.
const (
	// ParticipantBatchQuota is the number of its batches that execution takes per second.
	ParticipantBatchQuota = 10
	// DefaultParticipantQuota is in StandardCost per second.
	DefaultParticipantQuota = 100
	// DefaultParticipantRegistrationLimit lets 1,000 participants take as much memory as one voter.
	DefaultParticipantRegistrationLimit = 10_000
	// ParticipantBurst is the time of each quota that a participant may use at once, before one further batch.
	ParticipantBurst = 2 * time.Second

	// attachmentQuotaSeconds is the most that one batch of a participant takes from its relay's cost quota. A voter may
	// use one second in advance, so its own batches then wait for at most another.
	attachmentQuotaSeconds = 2

	millisecondsPerSecond = 1000
)

// MaxAttachmentTime is the most that one batch takes from its relay's cost quota from rule version 5 on, even if it is
// from before a demotion.
const MaxAttachmentTime = attachmentQuotaSeconds * time.Second

// GetAttachmentCostQuota returns the cost per second at which the voter relay pays for participants' batches. From rule
// version 5 on, a lowered quota does not apply to them, because they are charged to their own quotas too.
func (c *Config) GetAttachmentCostQuota(relay *Member) int64 {
	if c.HasRuleVersion(RuleVersion5) {
		return max(c.GetCostQuota(relay), DefaultStandardQuota*StandardCost)
	}
	return c.GetCostQuota(relay)
}

// GetAttachmentCostLimit returns the highest cost of a participant's batch that the voter relay attaches.
func (c *Config) GetAttachmentCostLimit(relay *Member) int64 {
	return attachmentQuotaSeconds * c.GetAttachmentCostQuota(relay)
}

// GetRelayQuota returns the lowest quota with which a voter attaches a participant's batch of cost.
func GetRelayQuota(cost int64) int64 { return (cost-1)/(attachmentQuotaSeconds*StandardCost) + 1 }

// GetParticipantCostLimit returns the highest cost of a participant's batch that f + 1 voters attach. From rule version
// 5 on, they do so under any later quota.
func (c *Config) GetParticipantCostLimit() int64 {
	if c.HasRuleVersion(RuleVersion5) {
		return attachmentQuotaSeconds * DefaultStandardQuota * StandardCost
	}
	limits := make([]int64, len(c.Members))
	for index := range c.Members {
		limits[index] = c.GetAttachmentCostLimit(&c.Members[index])
	}
	slices.Sort(limits)
	return limits[len(limits)-1-c.FaultCount]
}

// QuotaDebt is the state of a participant's two token buckets. The zero value has full buckets.
type QuotaDebt struct {
	// Time is that of the last Repay, in milliseconds.
	Time int64
	// Batches and Cost are in thousandths, so that a millisecond repays a whole number of each.
	Batches, Cost int64
}

// Repay subtracts what the quotas have covered until now, in milliseconds. costQuota is Config.GetCostQuota.
func (d *QuotaDebt) Repay(now, costQuota int64) {
	elapsed := max(now-d.Time, 0)
	d.Time = now
	d.Batches = max(d.Batches-min(elapsed, d.Batches)*ParticipantBatchQuota, 0)
	d.Cost = max(d.Cost-min(elapsed, d.Cost/costQuota+1)*costQuota, 0) // The minimum prevents an overflow.
}

// AllowsBatch reports whether the participant may have one more batch, of any cost.
func (d *QuotaDebt) AllowsBatch(costQuota int64) bool {
	burst := ParticipantBurst.Milliseconds()
	return d.Batches <= burst*ParticipantBatchQuota && d.Cost <= burst*costQuota
}

// Charge adds batchCount batches and cost to the debt. Charging a sum equals charging its parts.
func (d *QuotaDebt) Charge(batchCount, cost int64) {
	d.Batches += batchCount * millisecondsPerSecond
	d.Cost += cost * millisecondsPerSecond
}
