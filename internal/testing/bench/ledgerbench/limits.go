package ledgerbench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/platform/tuning"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/testing/bench"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// changedLimits lists the values that differ from those of "genesis create" and "company init".
type changedLimits []bench.ChangedLimit

// addLimit ignores a value that is 0, which selects the default.
func (c *changedLimits) addLimit(name string, value, defaultValue int) {
	if cmp.Or(value, defaultValue) != defaultValue {
		*c = append(*c, bench.ChangedLimit{Name: name, Value: fmt.Sprint(value), Default: fmt.Sprint(defaultValue)})
	}
}

func (c *changedLimits) addConsortiumLimits(config *consortium.Config) {
	c.addLimit("link_mbit_per_second", config.Limits.LinkMbitPerSecond, consortium.DefaultLinkMbitPerSecond)
	c.addLimit("quota", config.Limits.Quota, consortium.DefaultStandardQuota)
	c.addLimit("registration_limit", config.Limits.RegistrationLimit, consortium.DefaultRegistrationLimit)
	for _, member := range config.Members {
		plain := member
		plain.Quota, plain.ByteQuota, plain.RegistrationLimit = 0, 0, 0
		c.addLimit("quota of "+member.Name, member.Quota, config.GetQuota(&plain))
		c.addLimit("byte_quota of "+member.Name, member.ByteQuota, int(config.GetByteQuota(&plain)))
		c.addLimit("registration_limit of "+member.Name, member.RegistrationLimit, config.GetRegistrationLimit(&plain))
	}
	var maxQuota, maxRegistrationLimit int
	for _, participant := range config.ListParticipants() {
		maxQuota = max(maxQuota, participant.Quota)
		maxRegistrationLimit = max(maxRegistrationLimit, participant.RegistrationLimit)
	}
	c.addLimit("the largest quota of a participant", maxQuota, consortium.DefaultParticipantQuota)
	c.addLimit("the largest registration_limit of a participant", maxRegistrationLimit,
		consortium.DefaultParticipantRegistrationLimit)
}

// addNodeSettings adds what the sandbox sets on the nodes of the founders.
func (c *changedLimits) addNodeSettings(sandbox *cluster.Cluster) {
	c.addLimit("cache_size in MiB", int(sandbox.Spec.CacheSize>>20), storage.DefaultCacheBytes>>20)
	c.addLimit("min_commit_interval in µs", int(sandbox.Spec.MinCommitInterval/time.Microsecond), 0)
	c.addLimit("timer slack in µs", int(tuning.ColocatedTimerSlack/time.Microsecond), unitTimerSlackMicroseconds)
	threadCount := sandbox.GetThreadCount(sandbox.Companies[0].Nodes[0])
	*c = append(*c, bench.ChangedLimit{Name: "GOMAXPROCS", Value: fmt.Sprint(threadCount), Default: "all processors"})
}

// unitTimerSlackMicroseconds is TimerSlackNSec of the systemd unit.
const unitTimerSlackMicroseconds = 300

// Registering a container costs as much as four handoffs, so the default fleet takes minutes under the default quota.
// A temporary cluster therefore loads over maxSlowLoadCount containers under loadLimits.
const maxSlowLoadCount = 20_000

var loadLimits = consortium.Limits{Quota: 1_000_000, LinkMbitPerSecond: 100_000}

// loadWorkload calls bench.Runner.Load. Afterwards, the consortium has the limits of current.
func (s *Session) loadWorkload(ctx context.Context, current *consortium.Config) (writeCount int, err error) {
	if s.options.Config.ContainerCount <= maxSlowLoadCount {
		return s.runner.Load(ctx)
	}
	if !s.options.OwnsCluster {
		fmt.Fprintf(s.options.Log, "The quota lets each company register about %d new containers a second.\n",
			cmp.Or(current.Limits.Quota, consortium.DefaultStandardQuota)/4)
		return s.runner.Load(ctx)
	}
	raised := loadLimits
	raised.RegistrationLimit = current.Limits.RegistrationLimit
	if err := s.target.setLimits(ctx, raised); err != nil {
		return 0, err
	}
	if writeCount, err = s.runner.Load(ctx); err != nil {
		return writeCount, err
	}
	return writeCount, s.target.setLimits(ctx, current.Limits)
}

func (t *target) setLimits(ctx context.Context, limits consortium.Limits) error {
	config, err := fetchConfig(ctx, t.clients[0][0], 0)
	if err != nil || config.Limits == limits {
		return err
	}
	return t.changeConfig(ctx, config, &governance.Change{Limits: &limits})
}
