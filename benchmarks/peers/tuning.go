package main

import (
	"cmp"
	"errors"
	"runtime"
	"time"

	"github.com/spf13/pflag"
)

// tuning holds the peers' performance parameters. journal/peers.md has the measurements behind the defaults.
type tuning struct {
	Etcd, SmartBFT layerTuning
	// BackendInterval and BackendLimit bound an etcd backend transaction by age and by number of puts.
	BackendInterval time.Duration
	BackendLimit    int
	// BlockInterval is how long SmartBFT's leader collects requests for a block.
	BlockInterval time.Duration
	GCPercent     int
	// CPUCount is the size of a node's CPU affinity.
	CPUCount int
}

// layerTuning configures the clients and node processes of etcd or of SmartBFT.
type layerTuning struct {
	BatchSize        int
	BatchInterval    time.Duration
	MaxInFlightCount int
	ThreadCount      int
}

const (
	maxBatchSize     = 10_000
	maxInFlightCount = 256
)

func (t *tuning) registerFlags(flags *pflag.FlagSet) {
	t.Etcd.registerFlags(flags, "etcd", layerTuning{BatchSize: 500, MaxInFlightCount: 8, ThreadCount: 8})
	flags.DurationVar(&t.BackendInterval, "etcd-backend-interval", 100*time.Millisecond,
		"maximum time between two commits of etcd's backend")
	flags.IntVar(&t.BackendLimit, "etcd-backend-limit", 10_000, "maximum puts between two commits of etcd's backend")
	t.SmartBFT.registerFlags(flags, "smartbft", layerTuning{BatchSize: 5000, MaxInFlightCount: 4, ThreadCount: 4})
	flags.DurationVar(&t.BlockInterval, "smartbft-block-interval", 0,
		"time for which SmartBFT's leader collects requests for a block; 0 derives it from the rate")
	flags.IntVar(&t.GCPercent, "peer-gc-percent", 300, "GOGC of the etcd and SmartBFT nodes")
	flags.IntVar(&t.CPUCount, "peer-cpus", runtime.NumCPU(), "number of CPUs that an etcd or SmartBFT node may run on")
}

func (l *layerTuning) registerFlags(flags *pflag.FlagSet, layer string, defaults layerTuning) {
	flags.IntVar(&l.BatchSize, layer+"-batch-size", defaults.BatchSize, "maximum operations in a request")
	flags.DurationVar(&l.BatchInterval, layer+"-batch-interval", 0,
		"minimum time between a company's requests, unless they are full; 0 derives it from the rate")
	flags.IntVar(&l.MaxInFlightCount, layer+"-in-flight", defaults.MaxInFlightCount,
		"maximum unanswered requests of a company")
	flags.IntVar(&l.ThreadCount, layer+"-threads", defaults.ThreadCount, "GOMAXPROCS of a node")
}

// The intervals grow with the rate: short ones give the lowest latency while CPU is idle, and long ones the highest
// capacity. They reach their maximum at saturationRate writes a second.
const (
	saturationRate                                   = 180_000
	minEtcdBatchInterval, maxEtcdBatchInterval       = 12 * time.Millisecond, 20 * time.Millisecond
	minCustodyBatchInterval, maxCustodyBatchInterval = 25 * time.Millisecond, 50 * time.Millisecond
	minBlockInterval, maxBlockInterval               = 25 * time.Millisecond, 50 * time.Millisecond
)

// deriveIntervals returns t with each unset interval chosen for rate.
func (t tuning) deriveIntervals(rate float64) tuning {
	fraction := min(rate/saturationRate, 1)
	interpolate := func(low, high time.Duration, fraction float64) time.Duration {
		return low + time.Duration(fraction*float64(high-low))
	}
	t.Etcd.BatchInterval = cmp.Or(t.Etcd.BatchInterval, interpolate(minEtcdBatchInterval, maxEtcdBatchInterval, fraction))
	// Handoffs have the looser latency limit, so SmartBFT leaves the CPU to etcd only near saturation.
	t.SmartBFT.BatchInterval = cmp.Or(t.SmartBFT.BatchInterval,
		interpolate(minCustodyBatchInterval, maxCustodyBatchInterval, fraction*fraction))
	t.BlockInterval = cmp.Or(t.BlockInterval, interpolate(minBlockInterval, maxBlockInterval, fraction*fraction))
	return t
}

func (t *tuning) validate() error {
	return errors.Join(t.Etcd.validate("etcd"), t.SmartBFT.validate("smartbft"),
		checkRange("--etcd-backend-interval", t.BackendInterval, time.Millisecond, time.Minute),
		checkRange("--etcd-backend-limit", t.BackendLimit, 1, 10_000_000),
		checkRange("--smartbft-block-interval", t.BlockInterval, 0, time.Second),
		checkRange("--peer-gc-percent", t.GCPercent, 10, 10_000),
		checkRange("--peer-cpus", t.CPUCount, 1, 1024))
}

func (l *layerTuning) validate(layer string) error {
	return errors.Join(
		checkRange("--"+layer+"-batch-size", l.BatchSize, 1, maxBatchSize),
		checkRange("--"+layer+"-batch-interval", l.BatchInterval, 0, time.Second),
		checkRange("--"+layer+"-in-flight", l.MaxInFlightCount, 1, maxInFlightCount),
		checkRange("--"+layer+"-threads", l.ThreadCount, 1, 1024))
}
