package custody

import (
	"encoding/binary"
	"time"

	"github.com/nerova-freight/ledger/consortium"
)

// The state's keys start with one of these bytes. An index in a key has 8 big-endian bytes.
const (
	// containerPrefix + number: the whole container under rule version 1, and later its registration.
	containerPrefix = "c"
	// offerListPrefix + receiver + 0 + number: present while the container has an offer to the receiver.
	offerListPrefix = "o"
	// agreementPrefix + receiver + 0 + giver: whether the receiver accepts the giver's handoffs.
	agreementPrefix = "a"
	// correctionPrefix + the proposal's index: a Correction.
	correctionPrefix = "x"
	// annulmentPrefix + number: an annulment.
	annulmentPrefix = "n"

	// The remaining keys belong to rule version 2.

	// TablePrefix + the first TableKeyBytes of a row: that row of the container table, which nodes keep in memory.
	TablePrefix = "t"
	// offerPrefix + number: the container's Offer.
	offerPrefix = "f"
	// requestsPrefix + holder + 0 + number: the container's Requests.
	requestsPrefix = "q"
	// holdsPrefix + number: the container's Holds.
	holdsPrefix = "h"
	// reportAgreementPrefix + giver + 0 + receiver: whether the giver accepts the receiver's reports.
	reportAgreementPrefix = "r"
	// allowancePrefix + company + 0 + number: an allowance.
	allowancePrefix = "w"
	// correctionListPrefix + company + 0 + Expiry in 8 big-endian bytes + the proposal's index: a copy of a Correction
	// for each of its two parties.
	correctionListPrefix = "y"
	// excessRemarkPrefix + number: the container's ExcessRemarkIndex.
	excessRemarkPrefix = "e"
	// lateMovementPrefix + the transfer's index + the event time in 8 big-endian bytes + the event type: present if
	// that late movement has committed.
	lateMovementPrefix = "l"
	// withdrawnPrefix + index: present if that entry was retracted or reversed.
	withdrawnPrefix = "d"
	// memberPrefix + a member's ID in 2 big-endian bytes: its name. The state is thus readable with no configuration.
	memberPrefix = "m"
	// counterPrefix + company: the number of rows that it registered. With no company, the number of all rows.
	counterPrefix = "k"

	// correctedDeparturePrefix + index: present, from rule version 3 on, if a correction may have made that movement no
	// departure.
	correctedDeparturePrefix = "u"
	// liveReportsPrefix + number: the container's liveReports, from rule version 3 on.
	liveReportsPrefix = "p"
	// returnedPrefix + company + 0 + number: from rule version 3 on, the indexes of the company's last transfers of the
	// container that it took back within one request's length.
	returnedPrefix = "b"
	// expiryQueuePrefix + a sequence number: from rule version 3 on, the index of a proposed correction. With no
	// number, the first sequence number in use and the next one.
	expiryQueuePrefix = "v"

	// pendingDisclosurePrefix + sender + 0 + index + the ReaderRole byte: from rule version 4 on, a PendingDisclosure.
	pendingDisclosurePrefix = "j"
	// receivedKeysPrefix + recipient + 0 + index + number: from rule version 4 on, the ReceivedKey of each discloser.
	receivedKeysPrefix = "g"
	// disclosureBitmapPrefix + recipient + 0 + index / bitmapEntryCount: from rule version 4 on, a disclosureBitmap.
	// With no recipient, the union of all those, which rule version 6 does not use.
	disclosureBitmapPrefix = "i"
	// lastWritePrefix + company + 0 + reportAgreementPrefix or pendingDisclosurePrefix: from rule version 4 on, the last
	// entry that stored such a row of the company. Nodes search for those rows only after it has changed.
	lastWritePrefix = "z"

	// editsPrefix + index + number: from rule version 5 on, the entryEdits of an entry that was corrected or disclosed.
	editsPrefix = "E"

	// extensionPrefix + any bytes: from rule version 6 on, the state of the extensions.
	extensionPrefix = "X"
	// keyMarkerPrefix + recipient + 0 + a ReaderRole byte + the start of a number: from rule version 6 on, present if only
	// the histories of such containers have some of the recipient's keys.
	keyMarkerPrefix = "G"
	// Package horizon has the keys that start with H and Q, and package lookup those with L.

	// checkedHoldersKey: from rule version 6 on, a bitmap of the member IDs with extension.Context.ChecksOrigin.
	checkedHoldersKey = "C"
)

// Each value outside the container table starts with its format, which is the rule version that introduced it.
const (
	rowFormat1 = 1
	rowFormat2 = 2
)

// markerRow is the value of a key that matters only by its presence.
var markerRow = []byte{rowFormat2}

// Container is the current state of one container.
type Container struct {
	Number string
	// Holder is empty if the claim was annulled.
	Holder string
	// Version is 1 after the first registration, and grows by 1 with each change of the holder or the offer, and each
	// movement. Remarks, holds, requests and corrections leave it alone, so a third company cannot fail a handoff's
	// ExpectedVersion. From rule version 4 on, it jumps after an offline recovery.
	Version uint64
	// LastIndex is the latest entry of the container's history.
	LastIndex uint64
	// HolderIndex is the entry that last changed Holder: a registration, a transfer or an annulment.
	HolderIndex uint64
	// SkipIndex is the latest entry that made Version a multiple of SkipDistance under rule version 2, or 0.
	SkipIndex uint64
	// ExcessRemarkIndex is the latest remark beyond its sender's RemarkAllowance, if HasExcessRemarks.
	ExcessRemarkIndex uint64
	HasExcessRemarks  bool
	// TransferIndex is the entry that moved custody from PreviousHolder to Holder; 0 if there is none to reverse.
	// After an annulment, PreviousHolder is the company that held the container.
	TransferIndex  uint64
	PreviousHolder string
	AsMarked       bool
	// OutsideParty is stored under rule version 1 only, and ignores corrections. Use HistoryReader.GetOutsideParty.
	OutsideParty string
	// Offer is the latest unanswered offer, which may have expired.
	Offer Offer
	// Requests are the unanswered reports of receivers since HolderIndex, which may have expired.
	Requests []Offer
	Holds    []Hold

	// tableKey is the key of the container's row, if isInTable.
	tableKey  uint64
	isInTable bool
	flags     rowFlags
	// movementIndex is the entry whose event names the outside party, unless flagAmended is set. It is a movement
	// exactly if it is greater than HolderIndex.
	movementIndex uint64
	// earliestSecond is the earliest event time of the holder's moves, and latestSecond the time of the latest move
	// whose time is known, both in Unix seconds.
	earliestSecond, latestSecond uint32
}

// GetGiver returns the company that handed the container to Holder, or "" after a registration or a reversal.
func (c *Container) GetGiver() string {
	if c.TransferIndex == 0 {
		return ""
	}
	return c.PreviousHolder
}

// IsAfterReversal reports whether HolderIndex is a reversal under rule version 2 or later. The holder's custody then
// began at an earlier entry that the row does not name.
func (c *Container) IsAfterReversal() bool {
	return c.TransferIndex == 0 && c.PreviousHolder != "" && c.Holder != ""
}

// Offer is a transfer that awaits its other party: a handoff that awaits Receiver, or a request of Receiver that
// awaits the holder. The zero value means none.
type Offer struct {
	// Index is the offer's entry on the shared chain.
	Index    uint64
	Receiver string
	// Expiry is the last commit time that can accept it, in Unix milliseconds; see GetExpiry.
	Expiry int64

	event publicEvent
	// hasExplicitExpiry is Output.HasExplicitExpiry of the entry at Index.
	hasExplicitExpiry bool
}

// explicitLifetime is the lifetime argument of correctExpiry for an expiry that derives from no commit time.
const explicitLifetime time.Duration = 0

func getOfferLifetime(hasExplicitExpiry bool) time.Duration {
	if hasExplicitExpiry {
		return explicitLifetime
	}
	return DefaultOfferLifetime
}

// IsOpen reports whether the offer exists and has not expired.
func (o Offer) IsOpen(clock Clock) bool {
	return o.Index != 0 && !clock.hasPassed(o.Index, o.Expiry, getOfferLifetime(o.hasExplicitExpiry))
}

// GetExpiry returns Expiry, or the earlier expiry that a correction of the shared time has set.
func (o Offer) GetExpiry(clock Clock) int64 {
	expiry, _ := clock.correctExpiry(o.Index, o.Expiry, getOfferLifetime(o.hasExplicitExpiry))
	return expiry
}

// NeedsProof reports whether the offer is of rule version 1, which did not store its event. From rule version 3 on, an
// acceptance under a hold shows that event by an Operation.Proof of the offer.
func (o Offer) NeedsProof() bool { return o.event.isUnknown }

// Clock is a commit time, with the configuration that records the earlier corrections of the shared time.
type Clock struct {
	Config *consortium.Config
	// Time is in Unix milliseconds.
	Time int64
	// EpochSizes holds the size of the shared chain at the end of each ended epoch. Only views have it. It may be nil
	// unless Config has time corrections.
	EpochSizes []uint64
}

// GetLastCorrectedIndex returns the last entry before correction took effect. Under rule version 2, correction.Index
// can precede other entries of its slot.
func (c Clock) GetLastCorrectedIndex(correction consortium.TimeCorrection) uint64 {
	if endedEpoch := correction.Epoch - 1; endedEpoch < uint64(len(c.EpochSizes)) {
		return c.EpochSizes[endedEpoch] - 1
	}
	return correction.Index
}

// findOmittingCorrection returns the time correction whose slot has the entry at index after the correction's Index.
func (c Clock) findOmittingCorrection(index uint64) (correction consortium.TimeCorrection, found bool) {
	for _, correction := range c.Config.TimeCorrections {
		if correction.Index < index && index <= c.GetLastCorrectedIndex(correction) {
			return correction, true
		}
	}
	return correction, false
}

// getCorrectedTime is Config.GetCorrectedTime for views, which correct the whole slot under every rule version.
func (c Clock) getCorrectedTime(index uint64, unixMilli int64) int64 {
	if correction, found := c.findOmittingCorrection(index); found {
		index = correction.Index
	}
	return c.Config.GetCorrectedTime(index, unixMilli)
}

// hasPassed reports whether the shared time has exceeded the corrected expiry since the entry at createdIndex.
func (c Clock) hasPassed(createdIndex uint64, expiry int64, lifetime time.Duration) bool {
	_, isExpired := c.correctExpiry(createdIndex, expiry, lifetime)
	return isExpired
}

// correctExpiry is Config.CorrectExpiry. Before rule version 3, a time correction shortens no expiry.
func (c Clock) correctExpiry(createdIndex uint64, expiry int64, lifetime time.Duration) (_ int64, isExpired bool) {
	if !c.Config.HasRuleVersion(consortium.RuleVersion3) {
		return expiry, c.Config.HasExpired(createdIndex, expiry+1, c.Time)
	}
	return c.Config.CorrectExpiry(createdIndex, expiry, lifetime.Milliseconds(), c.Time)
}

func appendKey(buffer []byte, prefix, suffix string) []byte {
	return append(append(buffer, prefix...), suffix...)
}

func appendPairKey(buffer []byte, prefix, company, suffix string) []byte {
	return append(append(appendKey(buffer, prefix, company), 0), suffix...)
}

func encodeIndexKey(prefix string, index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(prefix), index)
}

func appendMemberKey(buffer []byte, id consortium.MemberID) []byte {
	return binary.BigEndian.AppendUint16(append(buffer, memberPrefix...), uint16(id))
}

func appendTableKey(buffer []byte, tableKey uint64) []byte {
	return appendBigEndian(append(buffer, TablePrefix...), tableKey, TableKeyBytes)
}

// appendBigEndian appends the lowest byteCount bytes of value.
func appendBigEndian(buffer []byte, value uint64, byteCount int) []byte {
	return binary.BigEndian.AppendUint64(buffer, value<<(64-8*byteCount))[:len(buffer)+byteCount]
}

func decodeBigEndian(data []byte) (value uint64) {
	for _, next := range data {
		value = value<<8 | uint64(next)
	}
	return value
}
