package ledgerbench

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/config"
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

func (c *changedLimits) addConsortiumLimits(current *consortium.Config) {
	c.addLimit("link_mbit_per_second", current.Limits.LinkMbitPerSecond, consortium.DefaultLinkMbitPerSecond)
	c.addLimit("quota", current.Limits.Quota, consortium.DefaultStandardQuota)
	c.addLimit("registration_limit", current.Limits.RegistrationLimit, consortium.DefaultRegistrationLimit)
	for _, member := range current.Members {
		plain := member
		plain.Quota, plain.ByteQuota, plain.RegistrationLimit = 0, 0, 0
		c.addLimit("quota of "+member.Name, member.Quota, current.GetQuota(&plain))
		c.addLimit("byte_quota of "+member.Name, member.ByteQuota, int(current.GetByteQuota(&plain)))
		c.addLimit("registration_limit of "+member.Name, member.RegistrationLimit, current.GetRegistrationLimit(&plain))
	}
	var maxQuota, maxRegistrationLimit int
	for _, participant := range current.ListParticipants() {
		maxQuota = max(maxQuota, participant.Quota)
		maxRegistrationLimit = max(maxRegistrationLimit, participant.RegistrationLimit)
	}
	c.addLimit("the largest quota of a participant", maxQuota, consortium.DefaultParticipantQuota)
	c.addLimit("the largest registration_limit of a participant", maxRegistrationLimit,
		consortium.DefaultParticipantRegistrationLimit)
}

// addNodeSettings adds the settings of the sandbox's first node.
func (c *changedLimits) addNodeSettings(sandbox *cluster.Cluster) error {
	node := sandbox.Companies[0].Nodes[0]
	settings, err := config.Load(node.ConfigFile)
	if err != nil {
		return err
	}
	c.addLimit("cache_size in MiB", int(settings.CacheSize>>20), storage.DefaultCacheBytes>>20)
	c.addLimit("min_commit_interval in µs", int(time.Duration(settings.MinCommitInterval).Microseconds()), 0)
	if settings.Storage.TwoSyncs {
		*c = append(*c, bench.ChangedLimit{Name: "storage.two_syncs", Value: "true", Default: "false"})
	}
	c.addLimit("timer slack in µs", int(tuning.ColocatedTimerSlack/time.Microsecond), unitTimerSlackMicroseconds)
	threadCount := sandbox.GetThreadCount(node)
	*c = append(*c, bench.ChangedLimit{Name: "GOMAXPROCS", Value: fmt.Sprint(threadCount), Default: "all processors"})
	return nil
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
	current, err := fetchConfig(ctx, t.clients[0][0], 0)
	if err != nil || current.Limits == limits {
		return err
	}
	return t.changeConfig(ctx, current, &governance.Change{Limits: &limits})
}
