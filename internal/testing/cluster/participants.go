package cluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/founding"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// MaxParticipantCount limits Spec.ParticipantCount.
const MaxParticipantCount = 1000

// ListParticipantNames returns the names of the companies that start as participants.
func (s *Spec) ListParticipantNames() (names []string) {
	for index := range s.ParticipantCount {
		names = append(names, fmt.Sprint("participant", index+1))
	}
	return names
}

// ListParticipants returns the companies that started as participants.
func (c *Cluster) ListParticipants() []*Company {
	return c.Companies[c.Spec.CompanyCount:][:c.Spec.ParticipantCount]
}

// ListFounders returns the companies in the genesis file.
func (c *Cluster) ListFounders() []*Company { return c.Companies[:c.Spec.CompanyCount] }

// admitParticipants has the founders admit each participant that has no row, and waits until each knows its own.
func (c *Cluster) admitParticipants(ctx context.Context) error {
	if c.Spec.ParticipantCount == 0 {
		return nil
	}
	var voters []*client.Client
	for _, company := range c.ListFounders() {
		voter, err := client.New(company.Profile, client.Options{})
		if err != nil {
			return err
		}
		defer voter.Close()
		voters = append(voters, voter)
	}
	current, err := FetchConfig(ctx, voters[0], false)
	if err != nil {
		return err
	}
	missing := slices.DeleteFunc(slices.Clone(c.ListParticipants()), func(company *Company) bool {
		return current.Participants.Find(company.Name) != nil
	})
	members := make([]consortium.Member, len(missing))
	for index, company := range missing {
		if members[index], err = founding.ReadMember(company.Files.GetPath(founding.MemberFileName)); err != nil {
			return err
		}
	}
	for _, change := range governance.NewAdmissions(current, members) {
		if err := ApproveChange(ctx, voters, current.Epoch, &change); err != nil {
			return fmt.Errorf("admit the participants: %w", err)
		}
	}
	return runForEach(missing, func(company *Company) error { return company.waitForAdmission(ctx) })
}

func (c *Company) waitForAdmission(ctx context.Context) error {
	reader, err := client.New(c.Profile, client.Options{})
	if err != nil {
		return err
	}
	defer reader.Close()
	for ; ; timing.Sleep(ctx, readyPollInterval) {
		config, err := FetchConfig(ctx, reader, false)
		if err != nil {
			return fmt.Errorf("wait until %s has applied its admission: %w", c.Name, err)
		}
		if config.Participants.Find(c.Name) != nil {
			return nil
		}
	}
}

// FetchConfig returns the current configuration with its participant rows.
func FetchConfig(ctx context.Context, reader *client.Client, isLinearizable bool) (*consortium.Config, error) {
	message, err := reader.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{Linearizable: isLinearizable})
	if err != nil {
		return nil, err
	}
	return client.ParseConfiguration(message)
}

// ApproveChange proposes change from each of voters, and returns an error unless a quorum has approved it.
func ApproveChange(ctx context.Context, voters []*client.Client, epoch uint64, change *governance.Change) error {
	encoded, err := json.Marshal(change)
	if err != nil {
		return err
	}
	named := governance.ListPrivileges(change.ListAddedMembers())
	var isApproved atomic.Bool
	var running sync.WaitGroup
	errs := make([]error, len(voters))
	for index, voter := range voters {
		running.Go(func() {
			operation := &nerovav1.Transaction_Propose{Propose: &nerovav1.GovernanceOperation{
				Epoch: epoch, Change: encoded, Roles: named.Roles, Prefixes: named.Prefixes, Limits: named.Limits,
			}}
			response, err := voter.Submit(ctx, &nerovav1.Transaction{Operation: operation})
			if err != nil {
				errs[index] = fmt.Errorf("%s: %w", voter.GetCompany(), err)
				return
			}
			switch result := response.Results[0]; {
			case result.Action == nerovav1.ActionEnacted || result.Action == nerovav1.ActionApproved:
				isApproved.Store(true)
			case result.Status != nerovav1.Status_COMMITTED:
				errs[index] = fmt.Errorf("%s: %s", voter.GetCompany(), result.Reason)
			}
		})
	}
	running.Wait()
	if isApproved.Load() {
		return nil
	}
	return cmp.Or(cmp.Or(errs...), errors.New("too few companies have approved it"))
}
