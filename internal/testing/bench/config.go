package bench

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/google/uuid"
)

// Limits of a Config.
const (
	MaxRate           = 100_000_000
	MaxKeyCount       = 100_000_000
	MaxContainerCount = ownerCodesPerNamespace * serialCount
	MaxNamespace      = 30
	MaxValueBytes     = 1 << 20
	maxCompanyCount   = 1100
	maxWindowCount    = 10_000
)

// Values of Config.Workload.
const (
	// WorkloadStandard overwrites a fixed set of keys, and picks containers by popularity.
	WorkloadStandard = "standard"
	// WorkloadAged creates scattered keys in a preloaded ledger, and picks half of its containers uniformly.
	WorkloadAged = "aged"
)

// Config describes a workload, apart from its rate and duration.
type Config struct {
	// Companies names every company that the Target can send for.
	Companies []string `json:"companies"`
	// Participants names those of Companies that do not vote.
	Participants []string `json:"participants,omitempty"`
	// FaultyCompanies neither send nor receive. Runner.Load takes their containers away.
	FaultyCompanies []string `json:"faulty_companies,omitempty"`
	Seed            uint64   `json:"seed"`
	// Namespace selects the keys and container numbers. Generators that run at
	// the same time need different ones.
	Namespace int `json:"namespace"`

	Workload string `json:"workload"`
	// RecordCount is the number of records that the aged mix preloads, over all companies.
	// RequestIDCount of them are each a request of their own.
	RecordCount    int `json:"record_count"`
	RequestIDCount int `json:"request_id_count"`
	// HasRandomRequestIDs selects UUIDv4 instead of UUIDv7 for requests of one transaction.
	HasRandomRequestIDs bool `json:"random_request_ids"`

	// IsEveryHandoffLate gives each container the report delay that a quarter have in the aged mix.
	IsEveryHandoffLate bool `json:"late"`

	// HandoffFraction is the fraction of the writes that are handoffs.
	HandoffFraction float64 `json:"handoff_fraction"`
	ReadsPerHandoff float64 `json:"reads_per_handoff"`
	// LargestShare and SmallestShare are the traffic fractions of the first and
	// the last sender. Where the number of senders rules them out, only their ratio is kept.
	LargestShare  float64 `json:"largest_share"`
	SmallestShare float64 `json:"smallest_share"`
	// KeyCount is the number of record keys of each company; in the aged mix, of its recent keys.
	KeyCount       int     `json:"key_count"`
	KeySkew        float64 `json:"key_skew"`
	ContainerCount int     `json:"container_count"`
	ContainerSkew  float64 `json:"container_skew"`
	// ValueBytes is the mean size of a record's value.
	ValueBytes int `json:"value_bytes"`

	// ConditionalFraction of the writes name an expected version.
	ConditionalFraction float64 `json:"conditional_fraction"`
	// The following come on top of the rate. StaleFraction of the puts are joined
	// by one with a false condition, RetryFraction of the writes are sent twice
	// under one request id, and RaceFraction of the handoffs have a rival.
	StaleFraction float64 `json:"stale_fraction"`
	RetryFraction float64 `json:"retry_fraction"`
	RaceFraction  float64 `json:"race_fraction"`
	// BurstSize handoffs of one company are sent at once in each BurstInterval.
	BurstSize     int           `json:"burst_size"`
	BurstInterval time.Duration `json:"burst_interval_ns"`

	// Each fault of Runner.StartFault lasts FaultDuration, and the next one starts FaultInterval after it did.
	FaultDuration time.Duration `json:"fault_duration_ns"`
	FaultInterval time.Duration `json:"fault_interval_ns"`

	// Warmup is the time under load before the first window.
	Warmup time.Duration `json:"warmup_ns"`
	Window time.Duration `json:"window_ns"`
	// PrivateLimit and SharedLimit bound the p99 of each company in each window.
	PrivateLimit time.Duration `json:"private_limit_ns"`
	SharedLimit  time.Duration `json:"shared_limit_ns"`
	// ParticipantLimit replaces SharedLimit for the participants.
	ParticipantLimit time.Duration `json:"participant_limit_ns"`
}

// NewConfig returns the standard mix with a random seed.
func NewConfig() Config {
	return Config{
		Workload:        WorkloadStandard,
		Seed:            rand.Uint64N(1 << 53), // JSON numbers hold 53 bits exactly.
		HandoffFraction: 1.0 / 11, ReadsPerHandoff: 1, LargestShare: 0.25, SmallestShare: 0.03,
		KeyCount: 1_000_000, KeySkew: 0.99, ContainerCount: 1_000_000, ContainerSkew: 0.99, ValueBytes: 200,
		ConditionalFraction: 0.1, StaleFraction: 0.005, RetryFraction: 0.002, RaceFraction: 0.01,
		BurstInterval: 10 * time.Second, FaultDuration: 5 * time.Second, FaultInterval: 15 * time.Second,
		Warmup: 2 * time.Second, Window: 10 * time.Second, PrivateLimit: 50 * time.Millisecond,
		SharedLimit: 250 * time.Millisecond, ParticipantLimit: 350 * time.Millisecond,
	}
}

// NewRequestID returns a new id of the kind that the workload uses.
func (c *Config) NewRequestID() string {
	if c.HasRandomRequestIDs {
		return uuid.NewString()
	}
	return uuid.Must(uuid.NewV7()).String()
}

func (c *Config) isAged() bool { return c.Workload == WorkloadAged }

// hasLateHandoffs also means that event times have milliseconds, since a late handoff must follow the previous one.
func (c *Config) hasLateHandoffs() bool { return c.isAged() || c.IsEveryHandoffLate }

// listSenders returns the indexes of the companies that are not faulty.
func (c *Config) listSenders() (senders []int) {
	for index, name := range c.Companies {
		if !slices.Contains(c.FaultyCompanies, name) {
			senders = append(senders, index)
		}
	}
	return senders
}

// hasSharedTraffic reports whether the workload needs containers.
func (c *Config) hasSharedTraffic() bool { return c.HandoffFraction > 0 || c.BurstSize > 0 }

func checkRange[Number int | float64 | time.Duration](name string, value, minimum, maximum Number) error {
	if value >= minimum && value <= maximum {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %v to %v", name, value, minimum, maximum)
}

// Validate returns an error that names each invalid field.
func (c *Config) Validate() error {
	for _, name := range c.FaultyCompanies {
		if !slices.Contains(c.Companies, name) {
			return fmt.Errorf("faulty company %q is not one of %v", name, c.Companies)
		}
	}
	minSenderCount := 1
	if c.hasSharedTraffic() {
		minSenderCount = 2
	}
	return errors.Join(
		checkRange("number of companies", len(c.Companies), 1, maxCompanyCount),
		checkRange("number of honest companies", len(c.listSenders()), minSenderCount, maxCompanyCount),
		checkRange("namespace", c.Namespace, 0, MaxNamespace),
		checkRange("handoff fraction", c.HandoffFraction, 0, 1),
		checkRange("reads per handoff", c.ReadsPerHandoff, 0, 1000),
		checkRange("largest share", c.LargestShare, 0.0001, 1),
		checkRange("smallest share", c.SmallestShare, 0.0001, c.LargestShare),
		checkRange("record count", c.RecordCount, 0, math.MaxInt32),
		checkRange("request id count", c.RequestIDCount, 0, math.MaxInt32),
		checkRange("key count", c.KeyCount, 1, MaxKeyCount),
		checkRange("key skew", c.KeySkew, 0, 10),
		checkRange("container count", c.ContainerCount, len(c.Companies), MaxContainerCount),
		checkRange("container skew", c.ContainerSkew, 0, 10),
		checkRange("value bytes", c.ValueBytes, 1, MaxValueBytes),
		checkRange("conditional fraction", c.ConditionalFraction, 0, 1),
		checkRange("stale fraction", c.StaleFraction, 0, 1),
		checkRange("retry fraction", c.RetryFraction, 0, 1),
		checkRange("race fraction", c.RaceFraction, 0, 1),
		checkRange("burst size", c.BurstSize, 0, c.ContainerCount),
		checkRange("burst interval", c.BurstInterval, time.Millisecond, math.MaxInt64),
		checkRange("warmup", c.Warmup, 0, 24*time.Hour),
		checkRange("window", c.Window, time.Millisecond, 24*time.Hour),
	)
}

// CheckLoad returns an error unless a run of the workload can have rate and duration.
func (c *Config) CheckLoad(rate float64, duration time.Duration) error {
	return errors.Join(checkRange("rate", rate, 0.001, MaxRate),
		checkRange("duration", duration, time.Millisecond, maxWindowCount*c.Window))
}

// CheckFaults returns an error unless a run of duration has time for a fault and the recovery from it.
func (c *Config) CheckFaults(duration time.Duration) error {
	return errors.Join(checkRange("fault interval", c.FaultInterval, 2*time.Second, duration),
		checkRange("fault duration", c.FaultDuration, time.Millisecond, c.FaultInterval-time.Second))
}
