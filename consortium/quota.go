package consortium

import (
	"cmp"
	"fmt"
	"math"
)

// Quotas of RuleVersion2. One unit of cost is one stored byte, or execution of equal weight.
const (
	// StandardCost is the cost of a typical handoff. A quota counts these per second.
	StandardCost = 256
	// DefaultStandardQuota lets one company add at most 2.6 MB/s to every node's disk.
	DefaultStandardQuota = 10_000
	// ControlCostQuota is each company's cost per second for governance, evidence and state commitments.
	ControlCostQuota = 128 << 10
	// DefaultLinkMbitPerSecond fits links between continents.
	DefaultLinkMbitPerSecond = 100
	// DefaultRegistrationLimit exceeds the largest carrier's fleet, and takes 530 MB of each node's memory.
	DefaultRegistrationLimit = 10_000_000
)

// Limits holds the consortium-wide settings of RuleVersion2. A zero field takes its default.
type Limits struct {
	// LinkMbitPerSecond is the rate at which each voter can send to all others together, and receive from them.
	LinkMbitPerSecond int `json:"link_mbit_per_second,omitempty"`
	// Quota applies to each member whose own Quota is 0.
	Quota int `json:"quota,omitempty"`
	// RegistrationLimit applies to each member whose own RegistrationLimit is 0.
	RegistrationLimit int `json:"registration_limit,omitempty"`
}

func (l Limits) validate() error {
	return cmp.Or(checkRange("limits.link_mbit_per_second", l.LinkMbitPerSecond), checkRange("limits.quota", l.Quota),
		checkRange("limits.registration_limit", l.RegistrationLimit))
}

func checkRange(field string, value int) error {
	if value < 0 || value > math.MaxInt32 {
		return fmt.Errorf("%s is %d, expected 0 to %d", field, value, math.MaxInt32)
	}
	return nil
}

// GetLinkBytesPerSecond returns Limits.LinkMbitPerSecond in bytes.
func (c *Config) GetLinkBytesPerSecond() int64 {
	return int64(cmp.Or(c.Limits.LinkMbitPerSecond, DefaultLinkMbitPerSecond)) * 1_000_000 / 8
}

// GetByteQuota returns the bytes of batches per second that the voter member may have ordered. It decides no outcome.
//
// By default, a voter's link carries its own batches to the n - 1 others, and serves one more byte quota to each of the
// f members that faulty origins can leave out. It receives each origin's batches once.
func (c *Config) GetByteQuota(member *Member) int64 {
	copyCount := max(1, len(c.Members)-1+c.FaultCount)
	return cmp.Or(int64(member.ByteQuota), c.GetLinkBytesPerSecond()/int64(copyCount))
}

// GetQuota returns member's quota per second: in transactions under RuleVersion1, and later in StandardCost.
func (c *Config) GetQuota(member *Member) int {
	if !c.HasRuleVersion(RuleVersion2) {
		return member.GetQuota()
	}
	if c.Participants.FindByID(member.ID).IsActive() {
		return cmp.Or(member.Quota, DefaultParticipantQuota)
	}
	return cmp.Or(member.Quota, c.Limits.Quota, DefaultStandardQuota)
}

// GetCostQuota returns the cost per second of the ordinary transactions that member may have ordered.
func (c *Config) GetCostQuota(member *Member) int64 { return int64(c.GetQuota(member)) * StandardCost }

// GetRegistrationLimit returns the number of containers that member may register under RuleVersion2.
func (c *Config) GetRegistrationLimit(member *Member) int {
	if c.Participants.FindByID(member.ID).IsActive() {
		return cmp.Or(member.RegistrationLimit, DefaultParticipantRegistrationLimit)
	}
	return cmp.Or(member.RegistrationLimit, c.Limits.RegistrationLimit, DefaultRegistrationLimit)
}
