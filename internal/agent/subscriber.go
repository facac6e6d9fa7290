package agent

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

const (
	// DeliveryInterval is how long a voter may hold back entries for which a participant does not wait. Each delivery
	// costs the participant the signature checks of a certificate, and two commits.
	DeliveryInterval = time.Second
	// pollVoterInterval is the time between two heartbeats of a participant. They go to the connected voters in turn.
	pollVoterInterval = 500 * time.Millisecond
	// subscriptionTimeout repeats a subscription that may have been lost.
	subscriptionTimeout = 3 * DeliveryInterval
	// maxClaimMissCount primaries are tried before the entries are fetched, which flooding participants can slow down.
	maxClaimMissCount = 3
)

// certificateClaim is a certificate that a voter has sent.
type certificateClaim struct {
	ledger.Certificate
	// dueAt is when the primary should have delivered its slot.
	dueAt time.Duration
	// missCount is the number of primaries that have not delivered its slot in time. The first miss verifies the claim.
	missCount int
}

// subscriber gets a participant the certified entries from its primary, and polls the other connected voters to find
// out whether the primary withholds some. The epoch's chainFetcher fetches what no delivery contains.
type subscriber struct {
	*epoch
	relays *relaySelector
	// current is the unanswered subscription at source, which was sent at sentAt. source is nil if there is none.
	current wire.Subscription
	source  *peer
	sentAt  time.Duration

	pollAt time.Duration
	// polledIndex is an index in the order of relays.
	polledIndex int
	// claims is indexed by member.
	claims []certificateClaim
}

// getNextIndex returns the first entry that the weaver lacks, or an earlier start of a slot.
func (s *subscriber) getNextIndex() uint64 { return max(s.fetcher.nextIndex, s.weaver.applied.Size) }

// isCaughtUp reports whether the weaver has all entries that are known to be certified, and expects more in this epoch.
func (s *subscriber) isCaughtUp() bool {
	return s.fetcher.target.Slot == 0 && s.certifier.getHighest().Slot <= s.weaver.decidedSlot && !s.weaver.isEnding
}

// subscribe keeps one subscription open at the primary.
func (s *subscriber) subscribe(awaitedNumber uint64) {
	primary := s.relays.getPrimary()
	if !s.isCaughtUp() || !primary.isConnected {
		s.source = nil
		return
	}
	if s.source != primary || s.current.Start != s.getNextIndex() || s.now >= s.sentAt+subscriptionTimeout {
		s.current, s.source, s.sentAt = wire.Subscription{ID: s.random.Uint64(), Start: s.getNextIndex()}, primary, s.now
	} else if s.current.AwaitedNumber == awaitedNumber {
		return
	}
	// A batch in a slot that is woven but not applied must not cause another delivery.
	if s.weaver.applied.Slot < s.weaver.decidedSlot {
		s.source = nil
		return
	}
	s.current.AwaitedNumber = awaitedNumber
	s.group.send(primary, wire.KindSubscription, s.current.Encode())
}

func (s *subscriber) receiveDelivery(sender *peer, body []byte) error {
	delivery, err := wire.DecodeDelivery(body)
	// On a slow link, each subscription is replaced before its delivery has arrived.
	certificate, start := delivery.Certificate, s.current.Start
	isCurrent := sender == s.source && delivery.ID == s.current.ID
	isLate := len(delivery.Entries) > 0 && delivery.Start == start && start == s.getNextIndex()
	if err != nil || !isCurrent && !isLate || !s.isCaughtUp() {
		return err
	}
	s.source = nil
	if err := certificate.Verify(s.keyring); err != nil {
		return err
	}
	s.certifier.addCertificate(certificate)
	if len(delivery.Entries) == 0 {
		return nil
	}
	if count := uint64(len(delivery.Entries)); start+count != certificate.Size {
		return fmt.Errorf("delivery has %d entries from index %d, expected all up to %d", count, start, certificate.Size)
	}
	if err := chain.VerifyRange(start, delivery.Entries, delivery.Proof, certificate.Size, certificate.Root); err != nil {
		return err
	}
	s.fetcher.fetchProgress = fetchProgress{
		target: certificate, nextIndex: certificate.Size,
		chunks: []*chunk{{start: start, entries: delivery.Entries, proof: delivery.Proof}},
	}
	return nil
}

// pollVoters sends the heartbeats that are due, and checks the primary against the certificates in their responses.
func (s *subscriber) pollVoters() {
	if s.now >= s.pollAt {
		s.pollAt, s.polledIndex = s.now+pollVoterInterval, s.relays.findNextConnected(s.polledIndex)
		s.log.latency.decay()
		s.group.estimateRelayLatency()
		s.relays.order[s.polledIndex].resend.isRequested = true
	}
	s.scheduleStep(s.pollAt)
	for _, voter := range s.group.others {
		if voter.resend.isRequested && voter.isConnected {
			if !voter.report.isKnown && voter == s.source {
				s.source = nil // The subscription has ended with its connection.
			}
			voter.resend.isRequested = false
			heartbeat := wire.Heartbeat{CertifiedSlot: s.certifier.getHighest().Slot}
			binary.LittleEndian.PutUint64(heartbeat.Nonce[:], s.random.Uint64())
			voter.roundTrip.addProbe(s.now, heartbeat.Nonce)
			if s.rollbackCheck != nil {
				s.group.send(voter, wire.KindHeldBatchQuery, nil)
			}
			s.group.send(voter, wire.KindHeartbeat, heartbeat.Encode())
		}
		s.checkClaim(voter)
	}
}

// checkClaim verifies the claim of voter only if the primary has not delivered its slot in time.
func (s *subscriber) checkClaim(voter *peer) {
	claim := &s.claims[voter.index]
	if claim.Slot <= s.certifier.getHighest().Slot ||
		!s.pollDeadline(max(claim.dueAt, s.relays.replacedAt+s.relays.getTimeout()/2)) {
		return
	}
	if claim.missCount++; claim.missCount == 1 {
		if err := claim.Verify(s.keyring); err != nil {
			*claim = certificateClaim{}
			s.group.suspend(voter, err)
			return
		}
	}
	if s.isCaughtUp() {
		s.relays.reportTimeout("it has not delivered a certified slot")
	}
	if claim.missCount == maxClaimMissCount || !s.isCaughtUp() {
		s.certifier.addCertificate(claim.Certificate)
		*claim = certificateClaim{}
	}
}

func (s *subscriber) receiveHeartbeat(sender *peer, message wire.Message) error {
	heartbeat, err := wire.DecodeHeartbeat(message.Body)
	if err == nil {
		sender.report = peerReport{
			Heartbeat: wire.Heartbeat{AppliedSlot: heartbeat.AppliedSlot, CertifiedSlot: heartbeat.CertifiedSlot},
			isKnown:   true, epoch: message.Epoch, receivedAt: s.now, sentAfter: sender.roundTrip.answeredAt,
		}
	}
	return err
}

func (s *subscriber) receiveCertificate(sender *peer, body []byte) error {
	certificate, err := ledger.DecodeCertificate(body)
	switch claim := &s.claims[sender.index]; {
	case err != nil:
		return err
	case certificate.IsRecovery || sender.report.epoch > s.config.Epoch || s.rollbackCheck != nil:
		return s.certifier.receiveCertificate(body)
	case claim.Slot <= s.certifier.getHighest().Slot:
		dueAt := s.now + DeliveryInterval + baseRelayTimeout + s.relays.getExpectedLatency()
		*claim = certificateClaim{Certificate: certificate, dueAt: dueAt}
	}
	return nil
}
