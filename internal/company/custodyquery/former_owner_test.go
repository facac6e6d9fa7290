package custodyquery_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func TestFormerOwnerGetsTheDeletionsOfItsRows(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	carrier, rival, port, customs := newClient(0), newClient(1), newClient(2), newClient(3)
	setPrefixes := func(company, prefixes string) {
		for _, voter := range started.Companies[:3] {
			clustertest.RunCommand(t, started, "--profile", voter.ProfileFile, "governance", "set", company,
				"--prefixes", prefixes)
		}
	}
	annul := func(number string) {
		for _, voter := range []*client.Client{rival, port, customs} {
			clustertest.Commit(t, voter, client.Annul(&client.Custody{Container: number}))
		}
	}
	// check changes the owner between a hold and a remark, and their deletions. It returns what each owner gets of those.
	check := func(number string, changeOwner func()) map[string][]string {
		clustertest.Commit(t, customs, client.Hold(&client.Custody{Container: number}))
		remark := clustertest.Commit(t, customs, client.Remark(&client.Custody{Container: number, Remark: "X-ray"}))
		changeOwner()
		clustertest.Commit(t, customs, client.Release(&client.Custody{Container: number}))
		last := clustertest.Commit(t, customs, client.Retract(&client.Custody{Container: number, Reference: remark.Position}))
		changes := map[string][]string{}
		for _, owner := range []string{"carrier1", "carrier2", "customs1"} {
			page, err := customs.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{
				View: nerovav1.View_EVENTS, Owner: owner, Container: number, Action: []string{"released", "retracted"},
				MinimumPosition: last.Position,
			})
			require.NoError(t, err)
			for _, entry := range page.Entries {
				changes[owner] = append(changes[owner], fmt.Sprint(entry.Change.Table, " ", entry.Change.Deleted))
			}
		}
		return changes
	}
	first, second := clustertest.FormatContainerNumber(1), clustertest.FormatContainerNumber(2)
	clustertest.Commit(t, carrier, client.Register(&client.Custody{Container: first}),
		client.Register(&client.Custody{Container: second}))
	deletions := []string{"holds true", "events true"}
	require.Equal(t, map[string][]string{"carrier1": deletions}, check(first, func() {
		annul(first)
		clustertest.Commit(t, port, client.Register(&client.Custody{Container: first}))
	}))

	setPrefixes("carrier2", "TSTU")
	require.Equal(t, map[string][]string{"carrier1": deletions, "carrier2": deletions}, check(second, func() {
		setPrefixes("carrier2", "OTHU")
		setPrefixes("port1", "TSTU")
	}))

	// One annulment deletes the rows of several owners' times.
	setPrefixes("port1", "")
	setPrefixes("customs1", "TSTU")
	movement := clustertest.Commit(t, carrier, client.Movement(&client.Custody{Container: second}))
	setPrefixes("customs1", "")
	clustertest.Commit(t, carrier, client.Movement(&client.Custody{Container: second}))
	annul(second)
	page, err := customs.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{
		View: nerovav1.View_EVENTS, Owner: "customs1", Action: []string{"annulled"}, Linearizable: true,
	})
	require.NoError(t, err)
	require.True(t, slices.ContainsFunc(page.Entries, func(entry *nerovav1.Entry) bool {
		return entry.Change.Key == movement.Position && entry.Change.Deleted
	}))
}

func TestFormerRegistrantGetsARetractionThatPrecedesTheAnnulment(t *testing.T) {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1})
	newClient := func(index int) *client.Client { return clustertest.NewClient(t, started.Companies[index]) }
	carrier, port, fields := newClient(0), newClient(2), &client.Custody{Container: clustertest.FormatContainerNumber(1)}
	clustertest.Commit(t, carrier, client.Register(fields))
	movement := clustertest.Commit(t, carrier, client.Movement(fields))
	retraction := &client.Custody{Container: fields.Container, Reference: movement.Position}
	clustertest.Commit(t, carrier, client.Retract(retraction))
	for _, voter := range []*client.Client{newClient(1), newClient(3), port} {
		clustertest.Commit(t, voter, client.Annul(fields))
	}
	clustertest.Commit(t, port, client.Register(fields))
	page, err := port.ListEntries(t.Context(), &nerovav1.ListEntriesRequest{
		View: nerovav1.View_EVENTS, Owner: "carrier1", Action: []string{"retracted"}, Linearizable: true,
	})
	require.NoError(t, err)
	require.Len(t, page.Entries, 1)
	require.Equal(t, movement.Position, page.Entries[0].Change.Key)
}

// prefixChanges is a consortium with a participant, and one container of carrier1.
type prefixChanges struct {
	*cluster.Cluster
	t       *testing.T
	carrier *client.Client
	number  string
}

func startPrefixChanges(t *testing.T) *prefixChanges {
	started := clustertest.Start(t, cluster.Spec{CompanyCount: 4, NodeCount: 1, ParticipantCount: 1})
	p := &prefixChanges{started, t, clustertest.NewClient(t, started.Companies[0]), clustertest.FormatContainerNumber(1)}
	clustertest.Commit(t, p.carrier, client.Register(&client.Custody{Container: p.number}))
	return p
}

func (p *prefixChanges) setTerms(company string, arguments ...string) {
	for _, voter := range []*cluster.Company{p.Companies[1], p.Companies[2], p.Companies[0]} {
		clustertest.RunCommand(p.t, p.Cluster,
			append([]string{"--profile", voter.ProfileFile, "governance", "set", company}, arguments...)...)
	}
}

// commitRetractedMovement returns the position of the movement.
func (p *prefixChanges) commitRetractedMovement() string {
	movement := clustertest.Commit(p.t, p.carrier, client.Movement(&client.Custody{Container: p.number}))
	clustertest.Commit(p.t, p.carrier, client.Retract(&client.Custody{Container: p.number, Reference: movement.Position}))
	return movement.Position
}

// listChangedKeys returns the keys of the events that the entries with action change in the feed of owner.
func (p *prefixChanges) listChangedKeys(owner, action string) (keys []string) {
	page, err := p.carrier.ListEntries(p.t.Context(), &nerovav1.ListEntriesRequest{
		View: nerovav1.View_EVENTS, Owner: owner, Action: []string{action}, Linearizable: true,
	})
	require.NoError(p.t, err)
	for _, entry := range page.Entries {
		if entry.Change.Table == "events" {
			keys = append(keys, entry.Change.Key)
		}
	}
	return keys
}

func TestCopyThatLosesItsPrefixBetweenAnOldEventAndItsRetractionGetsBoth(t *testing.T) {
	p := startPrefixChanges(t)
	expected := []string{p.commitRetractedMovement()}
	owners := []string{"carrier2", "participant1"}
	for _, owner := range owners {
		p.setTerms(owner, "--prefixes", "TSTU")
		require.Equal(t, expected, p.listChangedKeys(owner, "moved"))
		p.setTerms(owner, "--prefixes", "")
		require.Equal(t, expected, p.listChangedKeys(owner, "retracted"), owner)
	}
	p.commitRetractedMovement()
	for _, owner := range owners {
		require.Equal(t, expected, p.listChangedKeys(owner, "retracted"), "%s never had the second movement", owner)
	}
	require.Empty(t, p.listChangedKeys("port1", "retracted"))
}

func TestParticipantGetsTheDeletionsOfALostPrefixAfterAnotherChangeOfItsRow(t *testing.T) {
	p := startPrefixChanges(t)
	p.setTerms("participant1", "--prefixes", "TSTU")
	expected := []string{p.commitRetractedMovement()}
	require.Equal(t, expected, p.listChangedKeys("participant1", "moved"))
	p.setTerms("participant1", "--prefixes", "")
	p.commitRetractedMovement()
	p.setTerms("participant1", "--prefixes", "OTHU")
	p.setTerms("participant1", "--quota", "50")
	require.Equal(t, expected, p.listChangedKeys("participant1", "retracted"))
}
