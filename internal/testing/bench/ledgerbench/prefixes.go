package ledgerbench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/platform/timing"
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
	if err := t.approveChange(ctx, config.Epoch, &change); err != nil {
		return fmt.Errorf("the change needs the admin profiles of %d companies: %w", config.GetQuorum(), err)
	}
	for company, clients := range t.clients {
		if _, err := fetchConfig(ctx, clients[0], config.Epoch+1); err != nil {
			return fmt.Errorf("wait for epoch %d at %s: %w", config.Epoch+1, t.names[company], err)
		}
	}
	return nil
}

// approveChange proposes change from every company, and returns an error unless a quorum has approved it.
func (t *target) approveChange(ctx context.Context, epoch uint64, change *governance.Change) error {
	encoded, err := json.Marshal(change)
	if err != nil {
		return err
	}
	var isApproved atomic.Bool
	var running sync.WaitGroup
	errs := make([]error, len(t.clients))
	for company, clients := range t.clients {
		running.Go(func() {
			operation := &nerovav1.Transaction_Propose{Propose: &nerovav1.GovernanceOperation{Epoch: epoch, Change: encoded}}
			response, err := clients[0].Submit(ctx, &nerovav1.Transaction{Operation: operation})
			if err != nil {
				errs[company] = fmt.Errorf("%s: %w", t.names[company], err)
				return
			}
			switch result := response.Results[0]; {
			case result.Action == nerovav1.ActionEnacted || result.Action == nerovav1.ActionApproved:
				isApproved.Store(true)
			case result.Status != nerovav1.Status_COMMITTED:
				errs[company] = fmt.Errorf("%s: %s", t.names[company], result.Reason)
			}
		})
	}
	running.Wait()
	if isApproved.Load() {
		return nil
	}
	return cmp.Or(cmp.Or(errs...), errors.New("too few companies have approved it"))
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
