// Package lightmember is a view member without a node: it signs batches, and verifies the deliveries of real voters. It
// stores nothing, so it serves only tests and benchmarks.
package lightmember

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/network/link"
	"github.com/nerova-freight/ledger/internal/network/pki"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// The member moves to the next voter after relayTimeout without a connection or the record of its batch, after
	// idleTimeout without a delivery, and refusalDelay after a disconnect, a refusal or an invalid delivery.
	relayTimeout = 2 * time.Second
	idleTimeout  = 12 * time.Second
	refusalDelay = 100 * time.Millisecond
	// relayTimeout doubles with each move, up to maxBackoffExponent times, until the member has no pending batch and a
	// valid delivery. Otherwise the handshakes of thousands of members would keep the voters overloaded.
	maxBackoffExponent = 4
)

// Options configure a Member. Its functions are called by Run.
type Options struct {
	Name        string
	Credentials *pki.Credentials
	SigningKey  ed25519.PrivateKey
	Verifier    *view.Verifier
	// Accept must call that of Verifier. It lets the caller see each delivery.
	Accept func(*view.Delivery) (view.Update, error)
	// Voters, unless empty, are the only ones that the member uses.
	Voters []string
	Logger *slog.Logger
}

// event is a frame of voter, or else the start or the end of the connection to it.
type event struct {
	voter        string
	frame        []byte
	isDisconnect bool
}

// submission is a batch that awaits the entries of its transactions, of which the first has firstIndex.
type submission struct {
	transactions []ledger.Transaction
	encoded      []byte
	firstIndex   uint64
	entries      []ledger.Entry
	result       chan []ledger.Entry
}

// Member follows its view through one voter at a time.
type Member struct {
	options     Options
	events      chan event
	submissions chan *submission

	// The remaining fields belong to Run.
	dialer     *transport.RelayDialer
	voterIndex int
	// moveCount counts the changes of the voter since the last progress.
	moveCount int
	timer     *time.Timer
	// lastBatchNumber is that of the last batch record. isCurrent reports that a delivery has been complete.
	lastBatchNumber uint64
	isCurrent       bool
	pending         *submission
	subscriptionID  uint64
}

// New returns a Member that Run connects.
func New(options Options) *Member {
	return &Member{
		options: options, events: make(chan event, 64), submissions: make(chan *submission),
		voterIndex: rand.IntN(consortium.MaxMemberCount),
	}
}

// Submit sends transactions as one batch, and returns their verified entries. Batches are sent one at a time.
func (m *Member) Submit(ctx context.Context, transactions ...ledger.Transaction) ([]ledger.Entry, error) {
	added := &submission{transactions: transactions, result: make(chan []ledger.Entry, 1)}
	select {
	case m.submissions <- added:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case entries := <-added.result:
		return entries, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// eventQueue implements transport.LinkHandler. It drops what does not fit, like a network.
type eventQueue chan<- event

func (q eventQueue) HandleConnect(voter string)    { q.add(event{voter: voter}) }
func (q eventQueue) HandleDisconnect(voter string) { q.add(event{voter: voter, isDisconnect: true}) }

func (q eventQueue) HandleMessage(voter string, _ link.Class, frame []byte) {
	q.add(event{voter: voter, frame: frame})
}

func (q eventQueue) add(added event) {
	select {
	case q <- added:
	default:
	}
}

// Run follows the view until ctx ends.
func (m *Member) Run(ctx context.Context) {
	m.dialer = transport.NewRelayDialer(ctx, transport.Options{
		Credentials: m.options.Credentials, Consortium: m.options.Verifier.GetKeyring().ID, Logger: m.options.Logger,
	})
	m.dialer.SetHandler(eventQueue(m.events))
	m.timer = time.NewTimer(0)
	defer m.timer.Stop()
	for {
		submissions := m.submissions
		if m.pending != nil || !m.isCurrent {
			submissions = nil
		}
		select {
		case <-ctx.Done():
			return
		case <-m.timer.C:
			m.selectNextVoter()
		case m.pending = <-submissions:
			m.signPending()
			m.sendPending()
		case received := <-m.events:
			if received.voter == m.getVoter() {
				m.handleEvent(received)
			}
		}
	}
}

func (m *Member) getConfig() *consortium.Config { return m.options.Verifier.GetKeyring().Config }

func (m *Member) getVoter() string {
	if voters := m.options.Voters; len(voters) > 0 {
		return voters[m.voterIndex%len(voters)]
	}
	voters := m.getConfig().Members
	return voters[m.voterIndex%len(voters)].Name
}

func (m *Member) selectNextVoter() {
	m.voterIndex++
	m.moveCount++
	m.dialer.SelectVoters([]string{m.getVoter()})
	m.dialer.SetVoters(m.getConfig().Members)
	m.repeatRequests() // The only voter keeps its connection.
	m.restartRelayTimeout()
}

func (m *Member) restartRelayTimeout() {
	timeout := relayTimeout << min(max(m.moveCount-1, 0), maxBackoffExponent)
	m.timer.Reset(timeout + rand.N(timeout/2))
}

func (m *Member) repeatRequests() {
	if m.subscribe(); m.pending != nil {
		m.sendPending()
	}
}

func (m *Member) send(kind wire.Kind, body []byte) {
	m.dialer.Send(m.getVoter(), wire.EncodeFrame([]wire.Message{{Kind: kind, Epoch: m.getConfig().Epoch, Body: body}}))
}

func (m *Member) signPending() {
	var batch ledger.Batch
	batch.Origin, batch.Number, batch.TransactionCount = m.options.Name, m.lastBatchNumber+1, len(m.pending.transactions)
	for _, transaction := range m.pending.transactions {
		batch.Body = ledger.AppendTransaction(batch.Body, transaction)
	}
	batch.Anchor = sha256.Sum256(batch.Body)
	signer := consortium.NewSigner(m.options.Verifier.GetKeyring().ID, m.options.SigningKey)
	batch.Signature = signer.Sign(batch.ComputeStatement(m.getConfig()))
	m.pending.encoded = ledger.AppendBatch(nil, batch)
}

func (m *Member) sendPending() {
	m.send(wire.KindBatch, m.pending.encoded)
	m.restartRelayTimeout()
}

func (m *Member) subscribe() {
	m.subscriptionID++
	m.send(wire.KindViewSubscription,
		wire.ViewSubscription{ID: m.subscriptionID, Request: m.options.Verifier.GetPosition().GetRequest()}.Encode())
	if m.pending == nil {
		m.timer.Reset(idleTimeout)
	}
}

func (m *Member) handleEvent(received event) {
	if received.isDisconnect {
		m.timer.Reset(refusalDelay)
		return
	}
	if received.frame == nil {
		m.repeatRequests()
		return
	}
	messages, _ := wire.DecodeFrame(received.frame) // An invalid frame has no messages, and so leads to a timeout.
	for _, message := range messages {
		if message.Kind != wire.KindViewDelivery {
			continue
		}
		delivery, err := wire.DecodeViewDelivery(message.Body)
		if err == nil && delivery.ID != m.subscriptionID {
			continue
		}
		if err == nil && delivery.Delivery != nil {
			err = m.acceptDelivery(delivery.Delivery)
		}
		if err != nil || delivery.Delivery == nil {
			m.options.Logger.Debug("a voter has sent no valid delivery", "voter", m.getVoter(), "error", err)
			m.timer.Reset(refusalDelay)
			return
		}
		m.subscribe()
	}
}

func (m *Member) acceptDelivery(delivery *view.Delivery) error {
	update, err := m.options.Accept(delivery)
	if err != nil {
		return err
	}
	m.isCurrent = m.isCurrent || update.IsComplete
	for _, record := range update.Records {
		entry, err := ledger.DecodeEntry(record.Entry)
		if err != nil {
			return err
		}
		if entry.Kind == ledger.KindBatchRecord {
			m.lastBatchNumber = entry.Batches[0].Number
		}
		if m.pending != nil {
			m.advancePending(record.Index, entry)
		}
	}
	if m.pending == nil {
		m.moveCount = 0
	}
	return nil
}

func (m *Member) advancePending(index uint64, entry ledger.Entry) {
	pending := m.pending
	if entry.Kind == ledger.KindBatchRecord {
		pending.firstIndex = entry.SharedStart
	} else if pending.firstIndex != 0 && index >= pending.firstIndex {
		pending.entries = append(pending.entries, entry)
	}
	if pending.firstIndex != 0 && len(pending.entries) == len(pending.transactions) {
		pending.result <- pending.entries
		m.pending = nil
	}
}
