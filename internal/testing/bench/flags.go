package bench

import (
	"errors"
	"fmt"

	"github.com/spf13/pflag"
)

// agedDefaults are a tenth of a year-old consortium's sizes, which suits one machine.
var agedDefaults = map[string]string{"containers": "5000000", "records": "25000000", "request-ids": "2000000"}

// workloadFlag also changes the defaults of other flags.
type workloadFlag struct {
	workload *string
	flags    *pflag.FlagSet
}

func (f workloadFlag) String() string { return *f.workload }

func (f workloadFlag) Type() string { return "string" }

func (f workloadFlag) Set(workload string) (err error) {
	if workload != WorkloadStandard && workload != WorkloadAged {
		return fmt.Errorf("expected %s or %s", WorkloadStandard, WorkloadAged)
	}
	*f.workload = workload
	for name, value := range agedDefaults {
		if workload == WorkloadAged && !f.flags.Changed(name) {
			err = errors.Join(err, f.flags.Lookup(name).Value.Set(value))
		}
	}
	return err
}

// RegisterFlags adds a flag for each parameter of the workload, with its present value as the default.
func (c *Config) RegisterFlags(flags *pflag.FlagSet) {
	flags.Var(workloadFlag{&c.Workload, flags}, "workload",
		"standard, or aged: new keys in a ledger of 5 million containers, 25 million records and 2 million request ids")
	flags.IntVar(&c.RecordCount, "records", c.RecordCount, "records that the aged workload preloads, over all companies")
	flags.IntVar(&c.RequestIDCount, "request-ids", c.RequestIDCount, "preloaded records that are a request of their own")
	flags.BoolVar(&c.HasRandomRequestIDs, "random-request-ids", c.HasRandomRequestIDs,
		"give requests of one transaction a UUIDv4 instead of a UUIDv7")
	flags.DurationVar(&c.Warmup, "warmup", c.Warmup, "time under load before the first window; 10s if a company is faulty")
	flags.DurationVar(&c.Window, "window", c.Window, "length of the windows in which each company's p99 is taken")
	flags.DurationVar(&c.PrivateLimit, "private-limit", c.PrivateLimit, "p99 limit of private writes")
	flags.DurationVar(&c.SharedLimit, "shared-limit", c.SharedLimit, "p99 limit of handoffs")
	flags.DurationVar(&c.ParticipantLimit, "participant-limit", c.ParticipantLimit, "p99 limit of participants' handoffs")
	flags.Float64Var(&c.HandoffFraction, "handoff-fraction", c.HandoffFraction, "fraction of the writes that are handoffs")
	flags.Float64Var(&c.ReadsPerHandoff, "reads-per-handoff", c.ReadsPerHandoff, "custody reads for each handoff")
	flags.Float64Var(&c.LargestShare, "largest-share", c.LargestShare, "the first company's fraction of the traffic")
	flags.Float64Var(&c.SmallestShare, "smallest-share", c.SmallestShare, "the last company's fraction of the traffic")
	flags.IntVar(&c.KeyCount, "keys", c.KeyCount, "record keys of each company")
	flags.Float64Var(&c.KeySkew, "key-skew", c.KeySkew, "Zipf exponent of the keys; 0 is uniform")
	flags.IntVar(&c.ContainerCount, "containers", c.ContainerCount, "containers in all")
	flags.Float64Var(&c.ContainerSkew, "container-skew", c.ContainerSkew, "Zipf exponent of the containers")
	flags.IntVar(&c.ValueBytes, "value-bytes", c.ValueBytes, "mean size of a record's value")
	flags.Float64Var(&c.ConditionalFraction, "conditional-fraction", c.ConditionalFraction,
		"fraction of the writes that name an expected version")
	flags.Float64Var(&c.StaleFraction, "stale-fraction", c.StaleFraction,
		"extra puts with a false condition, as a fraction of the puts")
	flags.Float64Var(&c.RetryFraction, "retry-fraction", c.RetryFraction,
		"fraction of the writes that are sent twice under one request id")
	flags.Float64Var(&c.RaceFraction, "race-fraction", c.RaceFraction, "fraction of the handoffs that race with a rival")
	flags.IntVar(&c.BurstSize, "burst-size", c.BurstSize,
		"extra handoffs that one company sends at once in each --burst-interval")
	flags.DurationVar(&c.BurstInterval, "burst-interval", c.BurstInterval, "time between bursts")
	flags.BoolVar(&c.IsEveryHandoffLate, "late", c.IsEveryHandoffLate,
		"date every handoff 2 to 15 minutes back; use a namespace that no run without this flag has used")
	flags.IntVar(&c.Namespace, "namespace", c.Namespace,
		"selects the keys and containers; concurrent generators need different ones")
	flags.Uint64Var(&c.Seed, "seed", c.Seed, "seed of the workload")
	flags.Lookup("seed").DefValue = "random"
	flags.Lookup("handoff-fraction").DefValue = "1/11"
}
