package e2e_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/test/clustertest"
)

func makeBookedHandoff(container string, receiver *cluster.Company) []*nerovav1.Transaction {
	return []*nerovav1.Transaction{
		client.Handoff(
			&client.Custody{Container: container, To: receiver.Name},
		), client.Put(container, []byte("booked")),
	}
}

func (c *testCluster) hasRecord(company *cluster.Company, key string) bool {
	_, err := c.clients[company].GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: key, Linearizable: true})
	if err != nil {
		require.ErrorIs(c.t, err, client.ErrNotFound)
	}
	return err == nil
}

func TestLinkedWriteTakesEffectExactlyIfItsHandoffCommits(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	giver, receiver, refusing := c.Companies[0], c.Companies[1], c.Companies[2]
	sender := c.clients[giver]
	c.commit(sender, client.Register(&client.Custody{Container: provedContainer}))
	c.commit(c.clients[refusing], client.Revoke(&client.Custody{Company: giver.Name}))
	rejected, err := sender.Submit(c.newContext(), makeBookedHandoff(provedContainer, refusing)...)
	require.NoError(t, err)
	require.Equal(t, "no_agreement", rejected.Results[0].Code)
	require.Equal(t, "transfer_rejected", rejected.Results[1].Code)
	transactions := makeBookedHandoff(provedContainer, receiver)
	_, err = sender.Submit(c.newContext(), transactions[0], client.Increment(&nerovav1.Increment{Key: "count", By: 1}))
	require.ErrorContains(t, err, "followed only by put and delete")

	absent := []*cluster.Node{refusing.Nodes[0], c.Companies[3].Nodes[0]}
	require.NoError(t, c.Kill(c.newContext(), absent...))
	ctx, cancel := context.WithTimeout(c.newContext(), time.Second)
	defer cancel()
	requestID := client.NewRequestID()
	_, err = sender.SubmitWithID(ctx, requestID, transactions...)
	require.Error(t, err)
	require.NoError(t, c.RestartInTurn(c.newContext(), giver.Nodes...))
	require.False(t, c.hasRecord(giver, provedContainer))
	c.commit(sender, client.Put(provedContainer, []byte("written meanwhile")))
	c.startAndWaitUntilVoting(absent...)
	response, err := sender.SubmitWithID(c.newContext(), requestID, transactions...)
	require.NoError(t, err)
	require.Equal(t, nerovav1.Status_COMMITTED, response.Status)
	record, err := sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: provedContainer})
	require.NoError(t, err)
	require.Equal(t, "booked", string(record.Value))
	require.Equal(t, response.Results[1].Version, record.Version)
	require.Contains(t, c.runAs(giver, "request", "get", requestID), response.Results[1].Position)
	entry, err := sender.GetEntry(c.newContext(), &nerovav1.GetEntryRequest{Position: response.Results[1].Position})
	require.NoError(t, err)
	link := entry.Links[len(entry.Links)-1]
	require.Equal(t, nerovav1.RelationTransfer+" "+response.Results[0].Position, link.Relation+" "+link.Position)

	c.runAs(receiver, "container", "handoff", provedContainer, "--to", giver.Name, "--put", "release/7=a=b")
	require.Equal(t, "a=b", c.runAs(receiver, "record", "get", "release/7", "--raw"))
	c.auditNode(giver.Nodes[0])
}

func TestLinkedWritesSurviveTheLossOfTheirLeader(t *testing.T) {
	const containerCount = 200
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 3}, useDefaultConfig)
	giver, receiver := c.Companies[0], c.Companies[1]
	var containers []string
	var registrations []*nerovav1.Transaction
	for serial := range containerCount {
		number := fmt.Sprintf("LNKU%06d", serial)
		containers = append(containers, number+string(custody.ComputeCheckDigit(number)))
		if serial%2 == 0 {
			registrations = append(registrations, client.Register(&client.Custody{Container: containers[serial]}))
		}
	}
	c.commit(c.clients[giver], registrations...)
	ctx, leader := c.newContext(), c.findRole(giver, cluster.RoleLeader)
	errs := make([]error, containerCount)
	var senders sync.WaitGroup
	for serial, container := range containers {
		senders.Go(func() { _, errs[serial] = c.clients[giver].Submit(ctx, makeBookedHandoff(container, receiver)...) })
		time.Sleep(time.Millisecond) // The requests are at different stages when the leader dies.
		if serial == containerCount/2 {
			require.NoError(t, c.Kill(ctx, leader))
		}
	}
	senders.Wait()
	for serial, container := range containers {
		require.NoError(t, errs[serial])
		require.Equal(t, serial%2 == 0, c.hasRecord(giver, container), container)
	}
	c.startAndWaitUntilVoting(leader)
	require.GreaterOrEqual(t, c.auditNode(leader).TransactionCount, uint64(2*containerCount))
}

func TestConditionalLinkedWriteKeepsALaterChange(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 4, NodeCount: 1}, useDefaultConfig)
	sender := c.clients[c.Companies[0]]
	c.commit(sender, client.Register(&client.Custody{Container: provedContainer}))
	transactions := []*nerovav1.Transaction{
		client.Handoff(&client.Custody{Container: provedContainer, To: c.Companies[1].Name}),
		client.PutIfVersion("changed", []byte("linked"), 0), client.PutIfVersion("unchanged", []byte("linked"), 0),
	}
	for _, key := range []string{"kept", "deleted"} {
		version := c.commit(sender, client.Put(key, nil))[0].Version
		deletion := client.Delete(key)
		deletion.GetDelete().ExpectedVersion = &version
		transactions = append(transactions, deletion)
	}
	absent := []*cluster.Node{c.Companies[2].Nodes[0], c.Companies[3].Nodes[0]}
	require.NoError(t, c.Kill(c.newContext(), absent...))
	require.NoError(t, sender.SubmitAsync("linked", transactions, func(*nerovav1.SubmitResponse, error) {}))
	require.Eventually(t, func() bool {
		_, err := sender.GetRequest(c.newContext(), &nerovav1.GetRequestRequest{RequestId: "linked"})
		return err == nil
	}, clustertest.Timeout, 10*time.Millisecond)
	c.commit(sender, client.Put("changed", []byte("written meanwhile")), client.Put("kept", nil))
	require.NoError(t, c.Kill(c.newContext(), c.Companies[0].Nodes...))
	c.startAndWaitUntilVoting(append(absent, c.Companies[0].Nodes...)...)

	response, err := sender.SubmitWithID(c.newContext(), "linked", transactions...)
	require.NoError(t, err)
	require.Equal(t, "transferred", response.Results[0].Action)
	require.Equal(t, "version_mismatch", response.Results[1].Code)
	require.Equal(t, nerovav1.Status_COMMITTED, response.Results[2].Status)
	require.Equal(t, "version_mismatch", response.Results[3].Code)
	require.True(t, c.hasRecord(c.Companies[0], "kept"))
	require.False(t, c.hasRecord(c.Companies[0], "deleted"))
	record, err := sender.GetRecord(c.newContext(), &nerovav1.GetRecordRequest{Key: "changed"})
	require.NoError(t, err)
	require.Equal(t, "written meanwhile", string(record.Value))
}

func TestPutFlagOfAHandoffKeepsALaterChange(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, cluster.Spec{CompanyCount: 2, NodeCount: 1}, useDefaultConfig)
	giver, receiver := c.Companies[0], c.Companies[1]
	sender, ctx := c.clients[giver], c.newContext()
	c.commit(sender, client.Register(&client.Custody{Container: provedContainer}))
	require.NoError(t, c.Kill(ctx, receiver.Nodes...))
	var command sync.WaitGroup
	var commandError error
	command.Go(func() {
		_, commandError = c.RunCommand(ctx, "container", "handoff", provedContainer, "--to", receiver.Name,
			"--put", "booking=linked", "--put-version", "booking=0", "--put", "note=linked", "--put-version", "note=0",
			"--request-id", "linked", "--profile", giver.ProfileFile)
	})
	waitForRequest := func(isReached func(nerovav1.Status) bool) {
		require.Eventually(t, func() bool {
			response, err := sender.GetRequest(ctx, &nerovav1.GetRequestRequest{RequestId: "linked"})
			return err == nil && isReached(response.Status)
		}, clustertest.Timeout, 10*time.Millisecond)
	}
	waitForRequest(func(status nerovav1.Status) bool { return status == nerovav1.Status_PENDING })
	c.commit(sender, client.Put("booking", []byte("written meanwhile")))
	c.startAndWaitUntilVoting(receiver.Nodes...)
	waitForRequest(func(status nerovav1.Status) bool { return status != nerovav1.Status_PENDING })
	command.Wait()

	record, err := sender.GetRecord(ctx, &nerovav1.GetRecordRequest{Key: "booking"})
	require.NoError(t, err)
	require.Equal(t, "written meanwhile", string(record.Value))
	require.True(t, c.hasRecord(giver, "note"))
	require.ErrorContains(t, commandError, "1 of 3 transactions were rejected")
}
