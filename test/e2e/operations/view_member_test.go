package operations

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/config"
	"github.com/nerova-freight/ledger/internal/network/peercall"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/snapshot/join"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	"github.com/nerova-freight/ledger/internal/testing/cluster"
	"github.com/nerova-freight/ledger/internal/testing/lightmember"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/internal/view/viewtest"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/clustertest"
)

const viewScopeText = "has the scope view, and this release runs only nodes with the scope full"

func startViewConsortium(t *testing.T, companyCount, nodeCount int) *outage {
	t.Parallel()
	spec := cluster.Spec{CompanyCount: companyCount, NodeCount: nodeCount, RuleVersion: consortium.RuleVersion6}
	return &outage{clustertest.Start(t, spec), t, t.TempDir()}
}

// admitViewMember adds a company whose nodes do not run.
func (o *outage) admitViewMember(name string) *cluster.Company {
	added, err := o.CreateCompany(newTestContext(o.t), name)
	require.NoError(o.t, err)
	o.enactRowChange("add-company", "--participant", "--scope", "view", getMemberFile(added))
	return added
}

// lightMember runs a lightmember.Member, and keeps every delivery that it receives.
type lightMember struct {
	*lightmember.Member
	t    *testing.T
	name string
	stop func()
	// containers are some that the test has given it.
	containers []string

	mutex    sync.Mutex
	view     *viewtest.Member
	received []byte
	// invalidCount counts the deliveries that no honest voter sends.
	invalidCount int
}

func (o *outage) readGenesis() *consortium.Config {
	genesis, err := config.ReadGenesis(o.GetGenesisFile())
	require.NoError(o.t, err)
	return genesis
}

// loadIdentity returns the options with the name and the keys of company.
func (o *outage) loadIdentity(company *cluster.Company) lightmember.Options {
	node, err := config.Load(company.Nodes[0].ConfigFile)
	require.NoError(o.t, err)
	options := lightmember.Options{Name: company.Name, Logger: slog.New(slog.DiscardHandler)}
	options.Credentials, err = node.LoadCredentials(options.Logger)
	require.NoError(o.t, err)
	keys, err := config.ReadSigningKeys(node.Keys.SigningKeyDirectory)
	require.NoError(o.t, err)
	options.SigningKey = keys[0]
	return options
}

// startLightMember starts a member that has no record, and trusts the configuration known.
func (o *outage) startLightMember(company *cluster.Company, known *consortium.Config, voters ...string) *lightMember {
	keyring, err := consortium.NewKeyring(o.readGenesis().ComputeID(), known)
	require.NoError(o.t, err)
	m, options := &lightMember{t: o.t, name: company.Name, view: viewtest.NewMember(company.Name, keyring)},
		o.loadIdentity(company)
	options.Verifier, options.Accept, options.Voters = m.view.Verifier, m.accept, voters
	m.Member = lightmember.New(options)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { m.Run(ctx) })
	m.stop = func() {
		cancel()
		running.Wait()
	}
	o.t.Cleanup(m.stop)
	return m
}

func (m *lightMember) accept(delivery *view.Delivery) (view.Update, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.received = view.AppendDelivery(m.received, delivery)
	update, err := m.view.Accept(delivery)
	if errors.Is(err, view.ErrInvalid) {
		m.invalidCount++
	}
	return update, err
}

// commit sends operations as one batch, and returns their outcomes' codes.
func (m *lightMember) commit(operations ...custody.Operation) (codes []string) {
	m.t.Helper()
	transactions := make([]ledger.Transaction, len(operations))
	for index, operation := range operations {
		payload, err := operation.Encode()
		require.NoError(m.t, err)
		transactions[index] = ledger.Transaction{Contract: custody.Name, Payload: payload}
	}
	entries, err := m.Submit(newTestContext(m.t), transactions...)
	require.NoError(m.t, err)
	for index, entry := range entries {
		require.Equal(m.t, transactions[index], entry.Transaction)
		codes = append(codes, entry.Outcome.Code)
	}
	return codes
}

// registerContainers registers count containers in one batch, and returns the last.
func (m *lightMember) registerContainers(count int) string {
	m.t.Helper()
	operations := make([]custody.Operation, count)
	for index := range operations {
		operations[index] = custody.Operation{Kind: custody.KindRegister, Container: generateContainerNumber("VEWU")}
	}
	require.Equal(m.t, make([]string, count), m.commit(operations...))
	return operations[count-1].Container
}

func readSharedChain(t *testing.T, reader *client.Client) (entries [][]byte) {
	request := &nerovav1.ListEntriesRequest{
		View: nerovav1.View_SHARED, IncludeRaw: true, PageSize: 1000, Linearizable: true,
	}
	for {
		page, err := reader.ListEntries(newTestContext(t), request)
		require.NoError(t, err)
		for _, entry := range page.Entries {
			entries = append(entries, entry.Raw)
		}
		if request.After = page.Cursor; page.AtEnd {
			return entries
		}
	}
}

// requireViewEqualsFilteredLedger compares the member's records, up to a new batch of its own, with the chain of voter.
// It also searches all deliveries for each custody payload that the member is not due.
func (m *lightMember) requireViewEqualsFilteredLedger(voter *cluster.Company) {
	m.t.Helper()
	m.commit()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	name, size, reader := m.name, m.view.GetPosition().SharedSize, clustertest.NewClient(m.t, voter)
	var entries [][]byte
	waitUntil(m.t, voter.Name+" has the member's last record", func() bool {
		entries = readSharedChain(m.t, reader)
		return uint64(len(entries)) >= size
	})
	var expected []view.Record
	foreignCount := 0
	for index, data := range entries[:size] {
		entry, err := ledger.DecodeEntry(data)
		require.NoError(m.t, err)
		record := view.Record{Index: uint64(index), Entry: data}
		record.IsPublic = entry.Kind == ledger.KindConfiguration || entry.Kind == ledger.KindTableChange ||
			entry.ViewPart.IsInLog(ledger.PublicLogID)
		switch {
		case entry.Kind == ledger.KindSlotHeader:
			expected = append(expected, viewtest.ListBatchRecords(name, record.Index, &entry)...)
		case record.IsPublic && record.Index < m.view.ImageIndex:
		case record.IsPublic || entry.Origin == name || entry.ViewPart.IsInLog(m.view.Table.Find(name).ID):
			expected = append(expected, record)
		case entry.Transaction.Contract == custody.Name:
			foreignCount++
			require.False(m.t, bytes.Contains(m.received, entry.Transaction.Payload), "it has received entry %d", index)
		}
	}
	require.Positive(m.t, foreignCount)
	require.Equal(m.t, expected, m.view.Records)
	require.Zero(m.t, m.invalidCount)
}

func TestLightMembersFollowTheirViewsAcrossLeaderChangesARestartAndAnEpoch(t *testing.T) {
	o := startViewConsortium(t, 4, 2)
	var members []*lightMember
	for _, name := range []string{"forwarder1", "forwarder2"} {
		members = append(members, o.startLightMember(o.admitViewMember(name), o.readGenesis()))
	}
	voters, ctx := o.Companies[:4], newTestContext(t)
	o.requireOutput(voters[0], "forwarder1 (participant, view)", "governance", "show")
	foreign, _ := o.registerContainer(voters[0])
	writeEverywhere := func() {
		for _, member := range members {
			given, _ := o.registerContainer(voters[1])
			o.runAs(voters[1], "container", "handoff", given, "--to", member.name, "--remark", "dent")
			require.Equal(t, []string{""}, member.commit(
				custody.Operation{Kind: custody.KindHandoff, Container: given, Company: voters[2].Name}))
			member.containers = append(member.containers, given)

			own := member.registerContainers(20)
			member.containers = append(member.containers, own)
			require.Equal(t, []string{"", "already_registered"}, member.commit(
				custody.Operation{Kind: custody.KindHandoff, Container: own, Company: voters[0].Name},
				custody.Operation{Kind: custody.KindRegister, Container: own}))
		}
	}
	writeEverywhere()

	for _, voter := range voters {
		follower, err := voter.WaitForRole(ctx, "follower")
		require.NoError(t, err)
		clustertest.TransferLeadership(t, o.Cluster, voter.ProfileFile, follower.Name)
	}
	writeEverywhere()

	var nodes []*cluster.Node
	for _, voter := range voters {
		nodes = append(nodes, voter.Nodes...)
	}
	require.NoError(t, o.Stop(ctx, nodes[:4]...)) // These load their flushed logs, and the others execute again.
	require.NoError(t, o.Kill(ctx, nodes[4:]...))
	require.NoError(t, o.StartAndWait(ctx, nodes...))
	writeEverywhere()

	enactChange(t, o.Cluster, voters[:3], "set-limits", "--quota", "9000")
	writeEverywhere()
	for index, member := range members {
		member.requireViewEqualsFilteredLedger(voters[3])
		member.stop()
		for _, container := range member.containers {
			require.True(t, bytes.Contains(member.received, []byte(container)), container)
		}
		for _, container := range append(members[1-index].containers, foreign) {
			require.False(t, bytes.Contains(member.received, []byte(container)), container)
		}
	}
	o.auditCompany(voters[0])
}

func TestVoterThatJoinedFromASnapshotServesAViewAfterARecoveryAndARebuild(t *testing.T) {
	o := startViewConsortium(t, 4, 1)
	forwarder := o.admitViewMember("forwarder1")
	voters := o.Companies[:4]
	member := o.startLightMember(forwarder, o.readGenesis())
	member.registerContainers(100)
	o.registerContainer(voters[0])
	o.recoverWithoutRestores(voters)
	member.registerContainers(1)
	added := admitCompany(t, o.Cluster, voters[:3], "port2")
	joinFromSnapshot(t, o.Cluster, added)
	member.requireViewEqualsFilteredLedger(added)
	o.auditCompany(voters[1])

	waitForHistory(t, added)
	known, err := cluster.FetchConfig(newTestContext(t), clustertest.NewClient(t, added), true)
	require.NoError(t, err)
	member.stop()
	requireSameViewFromNewVoter := func() {
		restarted, expected := o.startLightMember(forwarder, known, added.Name), member.view.Records
		waitUntil(t, "the new voter has delivered the view", func() bool {
			restarted.mutex.Lock()
			defer restarted.mutex.Unlock()
			return len(restarted.view.Records) >= len(expected)
		})
		restarted.stop()
		require.Equal(t, expected, restarted.view.Records[:len(expected)])
	}
	requireSameViewFromNewVoter()

	o.trimLogsAndStop(added)
	clustertest.RemoveStateFiles(t, added.Nodes[0], string([]byte{viewlog.PageKeyspace, viewlog.FilledKeyspace}))
	require.NoError(t, o.StartAndWait(newTestContext(t), added.Nodes...))
	requireSameViewFromNewVoter()
}

// callEveryService sends requests of each kind to each stream service of voter, with the certificate of company. It
// returns all that the voter answers.
func (o *outage) callEveryService(company, voter *cluster.Company) (received []byte) {
	ctx, reader := newTestContext(o.t), clustertest.NewClient(o.t, voter)
	current, err := cluster.FetchConfig(ctx, reader, true)
	require.NoError(o.t, err)
	size := uint64(len(readSharedChain(o.t, reader)))
	identity := o.loadIdentity(company)
	options := transport.Options{
		Credentials: identity.Credentials, Consortium: o.readGenesis().ComputeID(), Logger: identity.Logger,
	}
	stopped, stop := context.WithCancel(ctx)
	stop() // The dialer then keeps no connection.
	dialer, link := transport.NewRelayDialer(stopped, options), transport.NewLink(options)
	dialer.SetVoters(current.Members)
	link.SetMembers(current.Members)
	dialLink := func(ctx context.Context, name, service string) (net.Conn, error) {
		return link.DialStream(ctx, name, "", service)
	}
	for _, dial := range []peercall.DialFunc{dialer.DialStream, dialLink} {
		for kind := range byte(8) {
			if stream, err := dial(ctx, voter.Name, join.Service); err == nil {
				request := codec.AppendUint(append(codec.AppendUint([]byte{kind}, size), 0), size)
				received = append(received, exchangeMessage(o.t, stream, request)...)
			}
		}
		for _, name := range []string{
			"catchup", "executed-slot", "founded", "idle-slot", "intact-state", "page", "probe", "status", "revocations",
			"readiness-can-vote", "readiness-query", "readiness-relay",
		} {
			service := peercall.Service[json.RawMessage, json.RawMessage]{Name: name, MaxBytes: 1 << 20}
			response, err := service.Call(ctx, dial, voter.Name, nil)
			refusal, _ := errors.AsType[peercall.RemoteError](err)
			received = append(append(received, response...), refusal...)
		}
	}
	return received
}

// exchangeMessage sends request after its length, and returns the response, or nothing if the peer closes stream.
func exchangeMessage(t *testing.T, stream net.Conn, request []byte) []byte {
	defer stream.Close()
	require.NoError(t, stream.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = stream.Write(codec.AppendBytes(nil, request))
	reader := bufio.NewReader(stream)
	length, _ := binary.ReadUvarint(reader)
	response, _ := io.ReadAll(io.LimitReader(reader, int64(length)))
	return response
}

func TestConvertedParticipantGetsNoRangeOrSnapshotAndItsNodeSaysWhy(t *testing.T) {
	t.Parallel()
	spec := participantSpec
	spec.RuleVersion = consortium.RuleVersion6
	o := &outage{clustertest.Start(t, spec), t, t.TempDir()}
	carrier, participant := o.Companies[0], o.Companies[4]
	readLastPayload := func() (payload []byte) {
		for _, data := range readSharedChain(t, clustertest.NewClient(t, carrier)) {
			if entry, _ := ledger.DecodeEntry(data); entry.Transaction.Contract == custody.Name {
				payload = entry.Transaction.Payload
			}
		}
		return payload
	}
	o.registerContainer(carrier)
	require.True(t, bytes.Contains(o.callEveryService(participant, carrier), readLastPayload()), "a full member gets it")

	o.enactRowChange("set", participant.Name, "--scope", "view", "--inspect-quota", "50")
	container, position := o.registerContainer(carrier)
	require.Less(t, len(o.callEveryService(participant, carrier)), 200, "it gets only refusals")
	o.waitForStatusText(participant, viewScopeText)
	waitUntil(t, "the node refuses a shared write", func() bool {
		return strings.Contains(tryAs(t, o.Cluster, participant, "agreement", "grant", "*", "--timeout", "1s"), viewScopeText)
	})
	o.runAs(participant, "record", "put", "booking/1", "{}")
	require.NotContains(t, tryAs(t, o.Cluster, participant, "container", "show", container, "--local"), carrier.Name)
	o.requireOutput(carrier, "it needs the scope full first", "governance", "promote", participant.Name)

	o.enactRowChange("set", participant.Name, "--scope", "full")
	waitForPosition(t, participant, position)
	o.registerContainer(participant)
	o.auditCompany(participant)
}

func TestNodeOfANewViewMemberSaysWhyItGetsNoEntries(t *testing.T) {
	o := startViewConsortium(t, 4, 1)
	added := o.admitViewMember("forwarder1")
	node := added.Nodes[0]
	require.NoError(t, o.Start(newTestContext(t), node))
	o.waitForStatusText(added, viewScopeText)

	require.NoError(t, o.Kill(newTestContext(t), node))
	require.NoError(t, os.RemoveAll(node.DataDirectory))
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(node.ConfigFile), "node.bootstrapped")))
	_, err := o.RunCommand(newTestContext(t), listBootstrapArguments(node)...)
	require.ErrorContains(t, err, viewScopeText)
}
