package agent_test

import (
	"container/heap"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consensus/global"
	"github.com/nerova-freight/ledger/consensus/global/fastbft"
	"github.com/nerova-freight/ledger/consensus/global/pbft"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/internal/agent"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/consensus/bft"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/state"
	"github.com/nerova-freight/ledger/internal/testing/fault"
	"github.com/nerova-freight/ledger/internal/testing/fault/byzantine"
	"github.com/nerova-freight/ledger/ledger"
)

var (
	engines   = []global.Factory{pbft.Factory, fastbft.Factory}
	wallEpoch = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
)

// testContract commits every payload. One that is a JSON object ends the epoch
// with that configuration.
type testContract struct{}

func (testContract) Name() string          { return "test" }
func (testContract) Scope() contract.Scope { return contract.Shared }

func (testContract) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	if payload[0] != '{' {
		return contract.Outcome{}
	}
	config, err := consortium.ParseConfig(payload)
	if err == nil {
		err = ctx.Host.Reconfigure(config)
	}
	if err != nil {
		return contract.Reject(contract.CodeMalformed, "%v", err)
	}
	return contract.Outcome{}
}

type scheduledCall struct {
	at     time.Duration
	serial int
	call   func()
}

type callQueue []scheduledCall

func (q callQueue) Len() int      { return len(q) }
func (q callQueue) Swap(a, b int) { q[a], q[b] = q[b], q[a] }
func (q *callQueue) Push(x any)   { *q = append(*q, x.(scheduledCall)) }

func (q callQueue) Less(a, b int) bool {
	return q[a].at < q[b].at || q[a].at == q[b].at && q[a].serial < q[b].serial
}

func (q *callQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// network runs real cores, engines and replicas in virtual time. Each company
// is one replica behind a log that commits after a delay.
type network struct {
	t testing.TB
	*consortiumtest.Consortium
	now       time.Duration
	calls     callQueue
	serial    int
	companies []*company
	// delay is the one-way delay between companies.
	delay time.Duration
	// filter, unless nil, reports whether a message is delivered.
	filter  func(from, to int, message wire.Message) bool
	checker checker
}

type company struct {
	*network
	index    int
	name     string
	keys     []ed25519.PrivateKey
	replica  *replica.Replica
	storage  *storage.Storage
	progress replica.Progress
	// certifiedSize is the last Output.CertifiedSize.
	certifiedSize uint64
	// contractName is that of the transactions that the company submits.
	contractName string
	// paddingBytes is added to each payload of makeHandoffs.
	paddingBytes int
	// entryDuration is the time that the shared lane takes for each entry.
	entryDuration time.Duration
	queueing      time.Duration
	// core is nil while the company has no leader.
	core        *agent.Core
	stepAt      time.Duration
	logDelay    time.Duration
	linkDelay   time.Duration
	clockOffset time.Duration
	// stepInterval is the least time from the last step, at steppedAt, to the next.
	stepInterval, steppedAt time.Duration
	wallTimeReadCount       int
	// dropRecord, unless nil, reports whether the log loses an agent's record.
	dropRecord func(record []byte) bool
	behavior   fault.Byzantine
	isFaulty   bool
	isCutOff   bool
	requests   map[replica.RequestKey]*request
	// pending holds the requests that have no certificate yet, oldest first.
	pending []*request
	// latencies holds the completed requests' latencies in order of completion.
	latencies []time.Duration
	evidence  []consortium.Evidence
	links     map[*company]*testLink
	// intake holds the requests that wait for the next batch, at batchAt plus the agent's batchInterval.
	intake                 [][]byte
	batchAt, batchInterval time.Duration
}

type request struct {
	submittedAt time.Duration
	// endIndex is 0 until the request is applied.
	endIndex uint64
}

// runOnEngines runs test in parallel on a network of each engine. With 9
// companies and f = 2, or 4 and 1, both are within their bounds.
func runOnEngines(t *testing.T, companyCount int, test func(t *testing.T, n *network)) {
	runWithConfig(t, companyCount, setLocalLimits, test)
}

// setLocalLimits sets the quotas of a consortium on one local network.
func setLocalLimits(config *consortium.Config) {
	config.Limits = consortium.Limits{LinkMbitPerSecond: 10_000, Quota: consortium.DefaultQuota}
}

// runWithConfig is runOnEngines for the genesis configuration that configure leaves.
func runWithConfig(
	t *testing.T,
	companyCount int,
	configure func(*consortium.Config),
	test func(*testing.T, *network),
) {
	t.Parallel()
	for _, engine := range engines {
		t.Run(engine.Name, func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, newGenesis(engine.Name, companyCount, (companyCount+1)/5, configure))
			test(t, n)
			n.checkChains()
		})
	}
}

func newGenesis(
	engine string, companyCount, faultCount int, configure func(*consortium.Config),
) *consortiumtest.Consortium {
	genesis := consortiumtest.New(engine, companyCount, faultCount)
	configure(genesis.Config)
	genesis.ID = genesis.Config.ComputeID()
	genesis.Keyring.ID = genesis.ID
	for index, key := range genesis.Keys {
		genesis.Signers[index] = consortium.NewSigner(genesis.ID, key)
	}
	return genesis
}

func newNetwork(t testing.TB, genesis *consortiumtest.Consortium) *network {
	genesis.ActivateContract("test", 1)
	n := &network{t: t, Consortium: genesis, now: time.Second, delay: time.Millisecond}
	for index, member := range genesis.Config.Members {
		n.addCompany(member.Name, genesis.Keys[index])
	}
	return n
}

func (n *network) addCompany(name string, key ed25519.PrivateKey) *company {
	c := &company{
		network: n, index: len(n.companies), name: name, keys: []ed25519.PrivateKey{key},
		logDelay: 2 * time.Millisecond, contractName: "test",
		requests: map[replica.RequestKey]*request{}, links: map[*company]*testLink{},
	}
	contracts, err := execution.NewRegistry(testContract{})
	require.NoError(n.t, err)
	secret := ledger.NewSecret([32]byte{byte(c.index)})
	c.replica, err = replica.Open(replica.Options{
		Company: name, Genesis: n.Config, Secret: secret, Contracts: contracts,
		CheckEngine: func(*consortium.Config) error { return nil },
		IsAwaited:   func(replica.RequestKey) bool { return true },
		OpenStorage: func() (opened *storage.Storage, err error) {
			c.storage, err = storage.Open(
				vfs.NewMem(),
				"data",
				storage.Options{Secret: secret, State: state.Options{CacheBytes: 1 << 20, DisableBackgroundWork: true}},
			)
			return c.storage, err
		},
	})
	require.NoError(n.t, err)
	n.t.Cleanup(func() { require.NoError(n.t, c.replica.Close()) })
	n.companies = append(n.companies, c)
	c.startAgent()
	return c
}

func (n *network) schedule(delay time.Duration, call func()) {
	n.serial++
	heap.Push(&n.calls, scheduledCall{n.now + delay, n.serial, call})
}

// runUntil advances time until isDone, and reports whether that was within timeout.
func (n *network) runUntil(timeout time.Duration, isDone func() bool) bool {
	end := n.now + timeout
	for !isDone() {
		if len(n.calls) == 0 || n.calls[0].at > end {
			n.now = end
			return false
		}
		next := heap.Pop(&n.calls).(scheduledCall)
		n.now = next.at
		next.call()
	}
	return true
}

func (n *network) runFor(duration time.Duration) { n.runUntil(duration, func() bool { return false }) }

// runLoad makes each of origins submit one request every interval.
func (n *network) runLoad(duration, interval time.Duration, origins ...int) {
	for end := n.now + duration; n.now < end; n.runFor(interval) {
		for _, origin := range origins {
			n.companies[origin].submit(1)
		}
	}
}

// requireSettled requires that within timeout every running, honest company has
// all its requests certified and the same certified chain.
func (n *network) requireSettled(timeout time.Duration) {
	n.t.Helper()
	if n.runUntil(timeout, n.isSettled) {
		return
	}
	for _, c := range n.listHonest() {
		status := c.core.GetStatus()
		status.Companies = nil
		n.t.Logf("%s has %d pending requests: %+v", c.name, len(c.pending), status)
	}
	n.t.Fatalf("network did not settle within %v", timeout)
}

func (n *network) isSettled() bool {
	honest := n.listHonest()
	return !slices.ContainsFunc(honest, func(c *company) bool {
		return len(c.pending) > 0 || c.progress.Applied != honest[0].progress.Applied ||
			c.progress.Certificate.Slot != c.progress.Executed.Slot
	})
}

// listHonest returns the companies that are honest, running and reachable.
func (n *network) listHonest() []*company {
	return slices.DeleteFunc(
		slices.Clone(n.companies),
		func(c *company) bool { return c.isFaulty || c.core == nil || c.isCutOff },
	)
}

func (n *network) requireView(expected uint64) {
	n.t.Helper()
	for _, c := range n.listHonest() {
		require.Equal(n.t, expected, c.core.GetStatus().View, "view of %s", c.name)
	}
}

// setByzantine makes the companies at indexes accomplices in behavior.
func (n *network) setByzantine(behavior fault.Byzantine, indexes ...int) {
	for _, index := range indexes {
		behavior.Accomplices = append(behavior.Accomplices, n.companies[index].name)
	}
	for _, index := range indexes {
		n.companies[index].behavior, n.companies[index].isFaulty = behavior, true
	}
}

func (n *network) findCompany(name string) *company {
	return n.companies[slices.IndexFunc(n.companies, func(c *company) bool { return c.name == name })]
}

// startAgent replaces the company's agent, as a new leader does.
func (c *company) startAgent() {
	c.serial++
	options := agent.Options{
		ID:      c.ID,
		Company: c.name,
		GetKeys: func(*consortium.Config) []ed25519.PrivateKey { return c.keys },
		Nonce:   uint64(c.serial) << 20,
		Engines: append(slices.Clone(engines), viewPerBlockFactory),
		GetWallTime: func() time.Time {
			c.wallTimeReadCount++
			return wallEpoch.Add(c.now + c.clockOffset)
		},
		Interceptor: byzantine.New(
			func() fault.Byzantine { return c.behavior },
		),
		GetQueueing:   func() time.Duration { return c.queueing },
		GetLinkStatus: func(to string) link.Status { return c.getLink(c.findCompany(to)).GetStatus() },
	}
	if os.Getenv("NEROVA_TEST_LOG") != "" {
		replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, c.now)
			}
			return attribute
		}
		handler := slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{ReplaceAttr: replaceTime})
		options.Logger = slog.New(handler).With("company", c.name)
	}
	c.core, c.stepAt = agent.NewCore(options), -1
	c.scheduleStep(c.now)
	c.updateConnections()
}

// stopAgent kills the company's leader. Records that it has proposed still commit.
func (c *company) stopAgent() {
	c.core = nil
	c.updateConnections()
}

func (c *company) setCutOff(isCutOff bool) {
	c.isCutOff = isCutOff
	c.updateConnections()
}

func (c *company) isLinkedTo(other *company) bool {
	return c.core != nil && other.core != nil && !c.isCutOff && !other.isCutOff
}

func (c *company) updateConnections() {
	for _, other := range c.companies {
		if other != c {
			c.getLink(other).DiscardQueues()
			other.getLink(c).DiscardQueues()
			c.callCore(func(core *agent.Core) { core.SetConnected(c.now, other.name, c.isLinkedTo(other)) })
			other.callCore(func(core *agent.Core) { core.SetConnected(c.now, c.name, c.isLinkedTo(other)) })
		}
	}
}

func (c *company) callCore(call func(*agent.Core)) {
	if c.core != nil {
		call(c.core)
		c.scheduleStep(c.now)
	}
}

func (c *company) scheduleStep(at time.Duration) {
	at = max(at, c.steppedAt+c.stepInterval)
	if c.stepAt >= 0 && c.stepAt <= at {
		return
	}
	c.stepAt = at
	c.schedule(at-c.now, func() {
		if c.core != nil && c.stepAt == c.now {
			c.step()
		}
	})
}

func (c *company) step() {
	core := c.core
	output, err := core.Step(c.now)
	require.NoError(c.t, err)
	if output.Deadline <= c.now {
		c.t.Fatalf("deadline %v of %s is not after %v", output.Deadline, c.name, c.now)
	}
	c.stepAt, c.steppedAt = -1, c.now
	c.scheduleStep(output.Deadline)
	if output.Record != nil && (c.dropRecord == nil || !c.dropRecord(output.Record)) {
		c.appendToLog(replica.AppendAgentRecord(nil, output.Record))
	}
	for _, frame := range output.Frames {
		c.sendFrame(c.findCompany(frame.To), frame.Class, frame.Data)
	}
	c.batchInterval = output.BatchInterval
	for _, read := range output.Reads {
		result, err := agent.ServeRead(c.t.Context(), (*companyChain)(c), read)
		require.NoError(c.t, err)
		c.callCore(func(core *agent.Core) { core.CompleteRead(c.now, result) })
	}
	c.evidence = append(c.evidence, output.Evidence...)
	if output.CertifiedSize > 0 {
		require.LessOrEqual(c.t, output.CertifiedSize, c.progress.Executed.Size)
		c.certifiedSize = output.CertifiedSize
		c.completeRequests()
	}
}

func (c *company) sendFrame(recipient *company, class link.Class, frame []byte) {
	if !c.isFaulty || c.filter != nil {
		messages, err := wire.DecodeFrame(frame)
		require.NoError(c.t, err)
		if !c.isFaulty {
			c.checker.recordSigned(c, messages)
		}
		if c.filter != nil {
			messages = slices.DeleteFunc(
				messages,
				func(message wire.Message) bool { return !c.filter(c.index, recipient.index, message) },
			)
			frame = wire.EncodeFrame(messages)
			if len(messages) == 0 {
				return
			}
		}
	}
	if core := recipient.core; c.isLinkedTo(recipient) {
		c.getLink(recipient).sendFrame(class, len(frame), func() {
			if recipient.core == core && !recipient.isCutOff {
				recipient.callCore(func(core *agent.Core) { core.Receive(c.now, c.name, frame) })
			}
		})
	}
}

// injectMessage delivers a message of this company without its agent.
func (c *company) injectMessage(to int, kind wire.Kind, body []byte) {
	c.sendFrame(c.companies[to], link.Control, wire.EncodeFrame([]wire.Message{{Kind: kind, Body: body}}))
}

// injectProposal sends the others a block of this company in view 0, with its batches, without its agent.
func (c *company) injectProposal(slot uint64, block ledger.Block) {
	proposal := bft.Proposal{Block: wire.NewOutline(c.Config, slot, block).Block}
	proposal.Signature = c.Signers[c.index].Sign(proposal.GetStatement(0))
	c.injectBlock(slot, block, proposal)
}

// injectBlock sends the others block and then message.
func (c *company) injectBlock(slot uint64, block ledger.Block, message bft.Message) {
	outline := wire.NewOutline(c.Config, slot, block)
	c.isFaulty = true
	for to := range c.companies {
		if to == c.index {
			continue
		}
		for _, batch := range block.Batches {
			c.injectMessage(to, wire.KindBatch, ledger.AppendBatch(nil, batch))
		}
		c.injectMessage(to, wire.KindOutline, outline.Encode(c.Config))
		c.injectMessage(to, wire.KindEngine, message.Encode())
	}
}

// signBatch returns a batch of this company with transactionCount distinct payloads of at least payloadBytes.
func (c *company) signBatch(number uint64, transactionCount, payloadBytes int) ledger.Batch {
	batch := ledger.Batch{
		BatchHeader: ledger.BatchHeader{Origin: c.name, Number: number, TransactionCount: transactionCount},
	}
	for index := range transactionCount {
		payload := fmt.Appendf(nil, "%d/%0*d", number, payloadBytes, index)
		batch.Body = ledger.AppendTransaction(batch.Body, ledger.Transaction{Payload: payload})
	}
	batch.Signature = c.Signers[c.index].Sign(batch.ComputeStatement(c.Config))
	return batch
}

func (c *company) appendToLog(records ...[]byte) {
	entry := replica.EncodeLogEntry(replica.Stamp{Time: wallEpoch.Add(c.now), RequestWindow: time.Hour}, records)
	c.schedule(c.logDelay, func() { c.applyEntry(entry) })
}

func (c *company) applyEntry(entry []byte) {
	output, err := c.replica.Apply(c.progress.AppliedIndex+1, entry)
	require.NoError(c.t, err)
	c.deliverOutput(output)
	c.runSharedTask()
}

func (c *company) runSharedTask() {
	task := c.replica.TakeSharedTask()
	if task == nil {
		return
	}
	previousSize := c.storage.Shared.GetSize()
	task.Execute()
	finishTask := func() {
		output, err := c.replica.FinishSharedTask(task)
		require.NoError(c.t, err)
		c.deliverOutput(output)
		c.runSharedTask()
	}
	if c.entryDuration == 0 {
		finishTask()
	} else {
		c.schedule(time.Duration(c.storage.Shared.GetSize()-previousSize)*c.entryDuration, finishTask)
	}
}

// deliverOutput applies markers at once, so that the tests measure only the agent's commits.
func (c *company) deliverOutput(output replica.Output) {
	if len(output.LaneRecords) > 0 {
		defer c.applyEntry(replica.EncodeLogEntry(replica.Stamp{RequestWindow: time.Hour}, output.LaneRecords))
	}
	c.progress = output.Progress
	for _, event := range output.Requests {
		if event.Phase == replica.PhaseApplied {
			c.requests[event.Key].endIndex = event.FirstIndex + uint64(event.Count)
		}
	}
	c.completeRequests()
	for _, event := range output.Agent {
		c.callCore(func(core *agent.Core) { core.HandleEvent(c.now, event) })
	}
}

func (c *company) completeRequests() {
	for len(c.pending) > 0 && c.pending[0].endIndex > 0 &&
		c.pending[0].endIndex <= max(c.progress.Certificate.Size, c.certifiedSize) {
		c.latencies, c.pending = append(c.latencies, c.now-c.pending[0].submittedAt), c.pending[1:]
	}
}

// submit commits a request of transactionCount distinct transactions in the log.
func (c *company) submit(transactionCount int) {
	payloads := make([][]byte, transactionCount)
	for offset := range payloads {
		payloads[offset] = fmt.Appendf(nil, "%s/%d/%d", c.name, len(c.requests), offset)
	}
	c.submitPayloads(payloads...)
}

func (c *company) submitPayloads(payloads ...[]byte) { c.appendToLog(c.createRequest(payloads)) }

func (c *company) createRequest(payloads [][]byte) []byte {
	transactions := make([]ledger.Transaction, len(payloads))
	for index, payload := range payloads {
		transactions[index] = ledger.Transaction{Contract: c.contractName, Payload: payload}
	}
	key := replica.NewRequestKey(fmt.Sprint(len(c.requests)))
	c.requests[key] = &request{submittedAt: c.now}
	c.pending = append(c.pending, c.requests[key])
	record, _ := replica.EncodeRequest(contract.Shared, key, 0, transactions)
	return record
}

// takeMaxLatency returns the highest latency of an honest company's requests
// that completed since the last call.
func (n *network) takeMaxLatency() time.Duration {
	var highest time.Duration
	for _, c := range n.listHonest() {
		highest, c.latencies = slices.Max(append(c.latencies, highest)), nil
	}
	return highest
}

// companyChain implements agent.Chain.
type companyChain company

func (c *companyChain) Read(ctx context.Context, start, end uint64, visit func(uint64, []byte) error) error {
	return c.storage.Shared.Read(ctx, start, end, visit)
}

func (c *companyChain) ProveRange(ctx context.Context, start, end, size uint64) ([]tlog.Hash, error) {
	return c.storage.Shared.ProveRange(ctx, start, end, size)
}

func (c *companyChain) GetEpochCertificate(epoch uint64) (ledger.Certificate, bool) {
	if epoch >= uint64(len(c.progress.EpochCertificates)) {
		return ledger.Certificate{}, false
	}
	return c.progress.EpochCertificates[epoch], true
}
