package relay

import (
	"bytes"
	"context"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/contract/groupkey"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage/viewlog"
	memberview "github.com/nerova-freight/ledger/internal/view"
	"github.com/nerova-freight/ledger/internal/view/viewtest"
	"github.com/nerova-freight/ledger/ledger"
)

// manualScheduler runs the timers on the goroutine that advances its time.
type manualScheduler struct {
	timing.Scheduler
	now    time.Time
	timers []*manualTimer
}

type manualTimer struct {
	deadline       time.Time
	isArmed        bool
	handleDeadline func()
}

func (t *manualTimer) Arm(deadline time.Time) {
	if !t.isArmed || deadline.Before(t.deadline) {
		t.isArmed, t.deadline = true, deadline
	}
}

func (t *manualTimer) Disarm() { t.isArmed = false }

func (s *manualScheduler) GetTime() time.Time { return s.now }

func (s *manualScheduler) NewTimer(handleDeadline func()) timing.Timer {
	s.timers = append(s.timers, &manualTimer{handleDeadline: handleDeadline})
	return s.timers[len(s.timers)-1]
}

func (s *manualScheduler) advanceBy(duration time.Duration) {
	for end := s.now.Add(duration); ; {
		next := &manualTimer{deadline: end}
		for _, timer := range s.timers {
			if timer.isArmed && !timer.deadline.After(next.deadline) {
				next = timer
			}
		}
		if s.now = s.now.Add(max(next.deadline.Sub(s.now), 0)); !next.isArmed {
			return
		}
		next.handleDeadline()
	}
}

// viewServer is a Server on a consortium with the view members alice and bob, and the full member carol.
type viewServer struct {
	*viewtest.Consortium
	*Server
	*manualScheduler
	t testing.TB
}

func newViewServer(t testing.TB) *viewServer { return newViewServerOn(t, viewtest.New(t, nil)) }

func newViewServerOn(t testing.TB, voters *viewtest.Consortium) *viewServer {
	s := &viewServer{Consortium: voters, manualScheduler: &manualScheduler{now: time.Unix(1, 0)}, t: t}
	s.Admit(consortium.ScopeView, "alice", "bob")
	s.Admit(consortium.ScopeFull, "carol")
	var keyring *consortium.Keyring
	var keyringSlot uint64
	s.Server = NewServer(Options{
		Context: context.Background(), Chain: s.Consortium, ReadViews: s.ReadViews, Forward: func([]byte) {},
		Scheduler: s.manualScheduler, Logger: slog.New(slog.DiscardHandler),
		GetView: func() View {
			if keyringSlot != s.Certificate.Slot {
				keyring, keyringSlot = must(consortium.NewKeyring(s.Genesis.ID, s.GetConfig())), s.Certificate.Slot
			}
			return View{Keyring: keyring, Certificate: s.Certificate}
		},
	})
	return s
}

func (s *viewServer) commit(batches ...ledger.Batch) {
	s.ExecuteBlock(batches...)
	s.HandleCertificate()
}

// viewClient is one connection, which records all that it receives.
type viewClient struct {
	*viewtest.Member
	server   *viewServer
	session  *Session
	unread   []wire.Message
	received []byte
}

func (s *viewServer) connect(name string) *viewClient {
	client := &viewClient{Member: viewtest.NewMember(name, s.Genesis.Keyring), server: s}
	client.session = s.OpenSession(name, client)
	return client
}

func (c *viewClient) GetQueuedBytes() int { return 0 }

func (c *viewClient) Send(frame []byte) {
	messages, err := wire.DecodeFrame(frame)
	require.NoError(c.server.t, err)
	c.unread, c.received = append(c.unread, messages...), append(c.received, frame...)
}

func (c *viewClient) sendMessage(kind wire.Kind, epoch uint64, body []byte) (delay time.Duration) {
	return c.session.Receive(wire.EncodeFrame([]wire.Message{{Kind: kind, Epoch: epoch, Body: body}}))
}

// exchange returns the answers to a message, after every limit of a rate has recovered.
func (c *viewClient) exchange(kind wire.Kind, epoch uint64, body []byte) []wire.Message {
	c.unread = nil
	c.server.advanceBy(c.sendMessage(kind, epoch, body) + 2*IdleViewInterval)
	return c.unread
}

func (c *viewClient) subscribe() {
	subscription := wire.ViewSubscription{Request: c.GetPosition().GetRequest()}
	c.sendMessage(wire.KindViewSubscription, c.GetKeyring().Config.Epoch, subscription.Encode())
}

// follow accepts deliveries and subscribes again for duration, and returns the deliveries' updates.
func (c *viewClient) follow(duration time.Duration) (updates []memberview.Update) {
	for end := c.server.now.Add(duration); c.server.now.Before(end); {
		c.server.advanceBy(10 * time.Millisecond)
		for len(c.unread) > 0 {
			delivery, err := wire.DecodeViewDelivery(c.unread[0].Body)
			require.NoError(c.server.t, err)
			if c.unread = c.unread[1:]; delivery.Delivery != nil {
				update, err := c.Accept(delivery.Delivery)
				require.NoError(c.server.t, err)
				updates = append(updates, update)
				c.subscribe()
			}
		}
	}
	return updates
}

func (s *viewServer) connectAndCatchUp(name string) *viewClient {
	client := s.connect(name)
	client.subscribe()
	client.follow(time.Minute)
	return client
}

func TestViewMemberGetsOwnBatchesAtOnceAndOtherRecordsOnceASecond(t *testing.T) {
	s := newViewServer(t)
	alice := s.connectAndCatchUp("alice")
	countDeliveries := func(newBatch func() ledger.Batch) (count int) {
		for range 100 {
			s.commit(newBatch())
			count += len(alice.follow(200 * time.Millisecond))
		}
		alice.follow(time.Minute)
		require.Equal(t, s.Certificate.Size, alice.GetPosition().SharedSize)
		return count
	}
	require.Equal(t, 100, countDeliveries(func() ledger.Batch { return s.NewBatch("alice", viewtest.NewWrite("a")) }))
	require.InDelta(t, 20+deliveryBurst, countDeliveries(func() ledger.Batch {
		return s.NewBatch("bob", viewtest.NewWrite("a", "alice"))
	}), 1)
	require.InDelta(t, 20/5, countDeliveries(func() ledger.Batch { return s.NewBatch("bob", viewtest.NewWrite("b")) }), 1)
	require.Empty(t, alice.follow(time.Minute), "an idle chain has no deliveries")
	require.Equal(t, s.FilterChain("alice", alice.ImageIndex), alice.Records)
}

func TestViewMemberCatchesUpOnItsOwnEntriesAcrossEpochsAndARecovery(t *testing.T) {
	s := newViewServer(t)
	alice := s.connectAndCatchUp("alice")
	alice.session.Close()
	for slot := range 100 {
		writes := slices.Repeat([]ledger.Transaction{viewtest.NewWrite("b", "bob")}, 1000)
		for index := 0; index < len(writes); index += 10 {
			writes[index] = viewtest.NewWrite("a", "alice")
		}
		if s.commit(s.NewBatch("company3", writes...)); slot%30 == 10 {
			s.commit(s.NewApprovals(s.NewEpochChange())...)
		} else if slot == 50 {
			s.Recover()
		}
	}
	alice.session, alice.received = s.OpenSession("alice", alice), nil
	alice.subscribe()
	require.Greater(t, len(alice.follow(time.Minute)), 3)
	expected := s.FilterChain("alice", alice.ImageIndex)
	require.Equal(t, expected, alice.Records)
	recordBytes := 0
	for _, record := range expected {
		recordBytes += len(record.Entry)
	}
	require.Less(t, len(alice.received), recordBytes*5/4)
}

func TestCatchUpOnAFewLargeRecordsDoesNotWaitForTheIntervalOfDeliveries(t *testing.T) {
	s := newViewServer(t)
	alice := s.connectAndCatchUp("alice")
	for range 20 {
		note := ledger.Transaction{Contract: viewtest.NoteContractName, Payload: make([]byte, 60_000)}
		s.commit(s.NewBatch("company0", note))
	}
	alice.follow(2 * time.Second)
	require.Equal(t, s.Certificate.Size, alice.GetPosition().SharedSize)
}

// One task sends all live deliveries, so it must not wait for the archive.
func TestArchivedPageIsReadOnlyByAFetch(t *testing.T) {
	s := newViewServer(t)
	alice := s.connectAndCatchUp("alice")
	archiveReadCount := 0
	s.options.ReadViews = func(ctx context.Context, certified ledger.Certificate, read func(*viewlog.Reader) error) error {
		return s.ReadViews(ctx, certified, func(reader *viewlog.Reader) error {
			readRow := reader.ReadRow
			reader.ReadRow = func(key []byte, isLocal bool) ([]byte, bool, error) {
				if isLocal {
					return nil, false, nil
				}
				archiveReadCount++
				require.False(t, s.isDelivering)
				return readRow(key, isLocal)
			}
			return read(reader)
		})
	}
	s.commit(s.NewBatch("company0", slices.Repeat([]ledger.Transaction{viewtest.NewWrite("a", "alice")}, 40)...))
	alice.follow(time.Second)
	require.Len(t, alice.Records, len(s.FilterChain("alice", alice.ImageIndex)))
	require.Equal(t, 1, archiveReadCount)
}

const secret = "secret-container"

// writeSecrets commits entries that only bob may read, between some that name is due.
func (s *viewServer) writeSecrets(name string) {
	for index := range 3 {
		s.commit(s.NewBatch("bob", viewtest.NewWrite(fmt.Sprint(secret, index)), viewtest.NewWrite(viewtest.Reject, secret)),
			s.NewBatch("company3", viewtest.NewWrite("own", name), viewtest.NewWrite(secret, "bob"), viewtest.NewWrite(secret)))
	}
}

// tryEveryRequest sends each kind of message with each index and size of the chain in each of its fields.
func (c *viewClient) tryEveryRequest() {
	size := c.server.Certificate.Size
	for epoch := range c.server.Certificate.Epoch + 1 {
		for first := range size + 1 {
			c.exchange(wire.KindSubscription, epoch, wire.Subscription{ID: first + 1, Start: first, AwaitedNumber: 1}.Encode())
			for _, request := range []memberview.Request{
				{OwnSize: first}, {PublicSize: first}, {NeedsImage: true, ImageIndex: first}, {OwnSize: math.MaxUint64 - first},
			} {
				c.exchange(wire.KindViewSubscription, epoch, wire.ViewSubscription{Request: request}.Encode())
			}
		}
	}
	for first := range size + 1 {
		for second := range size + 1 {
			c.exchange(wire.KindEntryRequest, 0, wire.EntryRequest{Index: first, ReferrerIndex: second}.Encode())
			c.exchange(wire.KindFetchRequest, 0, wire.FetchRequest{Start: first, End: second, TreeSize: second}.Encode())
			c.exchange(wire.KindFetchRequest, 0, wire.FetchRequest{Start: first, End: second, TreeSize: size}.Encode())
		}
	}
	for kind := range 256 {
		for _, body := range [][]byte{nil, wire.Heartbeat{}.Encode(), codec.AppendUint([]byte{1, 2}, size)} {
			c.exchange(wire.Kind(kind), 0, body)
		}
	}
}

func TestNoRequestGivesAViewMemberAnotherMembersEntry(t *testing.T) {
	s := newViewServer(t)
	s.writeSecrets("alice")
	s.commit(s.NewApprovals(s.NewEpochChange())...)
	s.writeSecrets("alice")
	alice, carol := s.connectAndCatchUp("alice"), s.connect("carol")
	alice.tryEveryRequest()
	require.False(t, bytes.Contains(alice.received, []byte(secret)))
	require.True(t, bytes.Contains(alice.received, []byte("own alice")))

	size := s.Certificate.Size
	carol.exchange(wire.KindFetchRequest, 0, wire.FetchRequest{End: size, TreeSize: size}.Encode())
	require.True(t, bytes.Contains(carol.received, []byte(secret)), "the search finds what a full member gets")
}

func TestConvertedMemberGetsTheChainOnlyUpToItsConversion(t *testing.T) {
	s := newViewServer(t)
	s.commit(s.NewBatch("bob", viewtest.NewWrite("earlier")))
	carol := s.connect("carol")
	carol.exchange(wire.KindSubscription, 0, wire.Subscription{ID: math.MaxUint32, Start: s.Certificate.Size}.Encode())
	conversion := governance.Change{Scopes: map[string]consortium.Scope{"carol": consortium.ScopeView}}
	s.ExecuteBlock(s.NewApprovals(conversion)...)
	conversionEnd := s.Certificate.Size
	s.writeSecrets("carol")
	s.commit(s.NewApprovals(governance.Change{Update: []governance.Update{{Name: "carol", Quota: new(7)}}})...)
	carol.tryEveryRequest()
	require.False(t, bytes.Contains(carol.received, []byte(secret)))

	fetch := func(treeSize uint64) [][]byte {
		answers := carol.exchange(wire.KindFetchRequest, 0, wire.FetchRequest{End: treeSize, TreeSize: treeSize}.Encode())
		response, err := wire.DecodeFetchResponse(answers[0].Body)
		require.NoError(t, err)
		return response.Entries
	}
	require.Len(t, fetch(s.Certificate.Size), int(conversionEnd))
	require.Empty(t, fetch(conversionEnd+2), "the proof would have the leaf hash of a chosen entry")
}

func TestRemovedViewMemberGetsItsRecordsUpToItsRemoval(t *testing.T) {
	s := newViewServer(t)
	alice := s.connectAndCatchUp("alice")
	alice.session.Close()
	s.writeSecrets("alice")
	s.commit(s.NewApprovals(governance.Change{Remove: []string{"alice"}})...)
	expected := s.FilterChain("alice", alice.ImageIndex)
	s.commit(s.NewBatch("bob", viewtest.NewWrite(viewtest.PublicPrefix+secret, "alice")))
	alice.session = s.OpenSession("alice", alice)
	alice.subscribe()
	alice.follow(time.Minute)
	require.Equal(t, expected, alice.Records)
	require.Equal(t, consortium.ParticipantRemoved, alice.Table.Find("alice").Status)
	alice.tryEveryRequest()
	require.False(t, bytes.Contains(alice.received, []byte(secret)))
}

func (c *viewClient) fetchEntry(index, referrerIndex uint64) *memberview.CertifiedEntry {
	request := wire.EntryRequest{Index: index, ReferrerIndex: referrerIndex}
	response, err := wire.DecodeEntryResponse(c.exchange(wire.KindEntryRequest, 0, request.Encode())[0].Body)
	require.NoError(c.server.t, err)
	return response.Entry
}

// A later entry can use the key that a rejected one has granted, which only its sender has received.
func TestViewMemberFetchesARejectedEntryOnlyIfItsGrantNamesIt(t *testing.T) {
	s := newViewServerOn(t, viewtest.New(t, custody.Contract{}))
	operation := custody.Operation{Kind: custody.KindRemark, Container: "CSQU3054383"}
	operation.Event.Remark = "dent"
	index := s.Certificate.Size + 1
	request := new(groupkey.Sealer).StartRequest(s.options.GetView().Keyring, "company0", index)
	payload, err := request.AppendSealed(nil, 0, &operation, []string{"company0", "alice"})
	require.NoError(t, err)
	s.commit(s.NewBatch("company0", ledger.Transaction{Contract: custody.Name, Payload: payload}))

	alice := s.connectAndCatchUp("alice")
	entry, err := alice.VerifyEntry(index, alice.fetchEntry(index, 0))
	require.NoError(t, err)
	require.Equal(t, custody.CodeUnknownContainer, entry.Outcome.Code)
	require.Nil(t, s.connect("bob").fetchEntry(index, 0))
}

func TestViewMemberFetchesOnlyTheEntryThatItsRecordReferences(t *testing.T) {
	s := newViewServer(t)
	var indexes []uint64
	for _, member := range []string{"bob", "bob", "alice"} {
		indexes = append(indexes, s.Certificate.Size+1)
		s.commit(s.NewBatch("company0", viewtest.NewWrite("box", member)))
	}
	alice := s.connectAndCatchUp("alice")
	entry, err := alice.VerifyEntry(indexes[1], alice.fetchEntry(indexes[1], indexes[2]))
	require.NoError(t, err)
	require.Equal(t, "box bob", string(entry.Transaction.Payload))
	require.Nil(t, alice.fetchEntry(indexes[0], indexes[2]))
	require.Nil(t, alice.fetchEntry(indexes[0], indexes[1]), "a reference of a referenced entry")
}

// discardingConnection counts the frames that it is sent, and keeps the last.
type discardingConnection struct {
	frameCount, byteCount int
	last                  []byte
}

func (c *discardingConnection) GetQueuedBytes() int { return 0 }

func (c *discardingConnection) Send(frame []byte) {
	c.frameCount, c.byteCount, c.last = c.frameCount+1, c.byteCount+len(frame), frame
}

// BenchmarkViewDeliveries serves all members from one node, at 50 slots a second in which each member sends two batches
// a second and receives two further records. Only the Server's work is timed.
func BenchmarkViewDeliveries(b *testing.B) {
	const slotInterval = 20 * time.Millisecond
	for _, memberCount := range []int{3000, 5000} {
		b.Run(fmt.Sprint(memberCount), func(b *testing.B) {
			s, names := newViewServer(b), make([]string, memberCount)
			for index := range names {
				names[index] = fmt.Sprint("forwarder", index)
			}
			s.Admit(consortium.ScopeView, names...)
			keyring, err := consortium.NewKeyring(s.Genesis.ID, s.GetConfig())
			require.NoError(b, err)
			s.options.GetView = func() View { return View{Keyring: keyring, Certificate: s.Certificate} }
			data, err := s.Voter.Storage.Chain.Get(b.Context(), s.Certificate.Size-1)
			require.NoError(b, err)
			trailer, err := ledger.DecodeEntry(data)
			require.NoError(b, err)
			connections, sessions := make([]discardingConnection, memberCount), make([]*Session, memberCount)
			var elapsed time.Duration
			subscribe := func(index int, ownSize uint64) {
				request := memberview.Request{OwnSize: ownSize, PublicSize: trailer.Trailer.PublicSize}
				frame := wire.EncodeFrame(
					[]wire.Message{{Kind: wire.KindViewSubscription, Body: wire.ViewSubscription{Request: request}.Encode()}})
				startTime := time.Now()
				require.NoError(b, sessions[index].dispatch(View{}, must(wire.DecodeFrame(frame))[0]))
				elapsed += time.Since(startTime)
			}
			for index, name := range names {
				sessions[index] = s.OpenSession(name, &connections[index])
				subscribe(index, 0)
			}
			random := rand.New(rand.NewPCG(1, 2))
			for b.Loop() {
				var batches []ledger.Batch
				numbers := s.Voter.GetPosition().LastBatchNumbers
				for _, index := range random.Perm(memberCount)[:memberCount*2/50] {
					write := viewtest.NewWrite("box", names[random.IntN(memberCount)])
					write.Payload = fmt.Appendf(nil, "%-150s", write.Payload)
					header := ledger.BatchHeader{Origin: names[index], Number: numbers[names[index]] + 1, TransactionCount: 1}
					batches = append(batches, ledger.Batch{BatchHeader: header, Body: ledger.AppendTransaction(nil, write)})
				}
				s.commit(batches...)
				startTime := time.Now()
				s.advanceBy(slotInterval)
				elapsed += time.Since(startTime)
				for index := range connections {
					if frame := connections[index].last; frame != nil {
						connections[index].last = nil
						subscribe(index, must(wire.DecodeViewDelivery(must(wire.DecodeFrame(frame))[0].Body)).Delivery.OwnSize)
					}
				}
			}
			var total discardingConnection
			for _, connection := range connections {
				total.frameCount, total.byteCount = total.frameCount+connection.frameCount, total.byteCount+connection.byteCount
			}
			memberSeconds := (time.Duration(b.N*memberCount) * slotInterval).Seconds()
			b.ReportMetric(float64(elapsed.Microseconds())/float64(total.frameCount), "µs/delivery")
			b.ReportMetric(float64(total.frameCount)/memberSeconds, "deliveries/member/s")
			b.ReportMetric(float64(total.byteCount)/memberSeconds, "B/member/s")
		})
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
