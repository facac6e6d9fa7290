package ledgerbench

import (
	"context"
	"fmt"
	"maps"
	"slices"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
)

// ReservePrefixes implements bench.PrefixReserver with one governance change.
func (t *target) ReservePrefixes(ctx context.Context, ownerByPrefix map[string]int) error {
	config, err := fetchConfig(ctx, t.clients[0][0], 0)
	if err != nil {
		return err
	}
	prefixesByName := map[string][]string{}
	for _, prefix := range slices.Sorted(maps.Keys(ownerByPrefix)) {
		if owner := custody.FindPrefixOwner(config, prefix); owner != "" {
			ownerByPrefix[prefix] = t.findCompany(owner)
		} else {
			name := t.names[ownerByPrefix[prefix]]
			prefixesByName[name] = append(prefixesByName[name], prefix)
		}
	}
	var change governance.Change
	for _, member := range config.Members {
		if added := prefixesByName[member.Name]; added != nil {
			change.Update = append(change.Update,
				governance.Update{Name: member.Name, Prefixes: new(slices.Concat(member.Prefixes, added))})
		}
	}
	if change.Update == nil {
		return nil
	}
	return t.changeConfig(ctx, config, &change)
}

// changeConfig has the voters approve change to config, and waits until each company has the next epoch.
func (t *target) changeConfig(ctx context.Context, config *consortium.Config, change *governance.Change) error {
	var voters []*client.Client
	for company, clients := range t.clients {
		if config.IsVoter(t.names[company]) {
			voters = append(voters, clients[0])
		}
	}
	if err := cluster.ApproveChange(ctx, voters, config.Epoch, change); err != nil {
		return fmt.Errorf("the change needs the admin profiles of %d companies: %w", config.GetQuorum(), err)
	}
	for company, clients := range t.clients {
		if _, err := fetchConfig(ctx, clients[0], config.Epoch+1); err != nil {
			return fmt.Errorf("wait for epoch %d at %s: %w", config.Epoch+1, t.names[company], err)
		}
	}
	return nil
}

// fetchConfig returns the consortium's configuration once its epoch is at least minimumEpoch.
func fetchConfig(ctx context.Context, reader *client.Client, minimumEpoch uint64) (*consortium.Config, error) {
	ctx, cancel := context.WithTimeout(ctx, epochTimeout)
	defer cancel()
	for ; ; timing.Sleep(ctx, pollInterval) {
		message, err := reader.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{Linearizable: minimumEpoch == 0})
		if err != nil {
			return nil, err
		}
		if config, err := consortium.ParseConfig(message.GetConfig()); err != nil || config.Epoch >= minimumEpoch {
			return config, err
		}
	}
}
