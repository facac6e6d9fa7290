package custody

import (
	"bytes"
	"slices"
	"strings"

	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/custody/operator"
)

// A record has the rows that its operation has written, unless they hold other containers too. Its *container rows* are
// only for the stakeholders, and come in one of three forms:
//
//   - An image has all that exist, with the registration. It goes to a new stakeholder.
//   - The public image of KindInspect lacks the holds and the rows of the extensions, except that of the operator.
//   - A change has the written ones. An outsider can receive it too, so its table row has, instead of hiddenFlags,
//     whether each of those has changed.

const (
	containerRowPrefixes = TablePrefix + containerPrefix + offerPrefix + offerListPrefix + requestsPrefix + holdsPrefix +
		excessRemarkPrefix + extensionPrefix
	// senderRowPrefixes start the rows on which only the later operations of one company depend.
	senderRowPrefixes = allowancePrefix + returnedPrefix + pendingDisclosurePrefix + lastWritePrefix
	// entryRowPrefixes start the rows of putEntryRow.
	entryRowPrefixes = lateMovementPrefix + withdrawnPrefix + correctedDeparturePrefix + editsPrefix + receivedKeysPrefix

	hiddenFlags = flagHolds | flagExtensionRow
)

func hasAnyPrefix(key []byte, prefixes string) bool { return strings.IndexByte(prefixes, key[0]) >= 0 }

// toggleHiddenFlags returns a copy of the table row in which the hiddenFlags among flags are inverted.
func toggleHiddenFlags(row []byte, flags rowFlags) []byte {
	row = bytes.Clone(row)
	row[flagsOffset] ^= byte(flags & flagHolds)
	if flags.has(flagExtensionRow) {
		row[movementOffset] ^= 0x80
	}
	return row
}

// listRowKeys returns the keys of the container's rows outside the table, other than its registration.
func (c *Container) listRowKeys(state contract.Reader) (public, hidden [][]byte) {
	if c.flags.has(flagOffer) {
		public = append(public,
			appendKey(nil, offerPrefix, c.Number), appendPairKey(nil, offerListPrefix, c.Offer.Receiver, c.Number))
	}
	if c.flags.has(flagRequests) {
		public = append(public, appendPairKey(nil, requestsPrefix, c.Holder, c.Number))
	}
	if c.HasExcessRemarks {
		public = append(public, appendKey(nil, excessRemarkPrefix, c.Number))
	}
	if c.flags.has(flagHolds) {
		hidden = append(hidden, appendKey(nil, holdsPrefix, c.Number))
	}
	for _, key := range extensionRules.ListContainerKeys(extensionReader{state}, c.Number) {
		if _, exists := state.Get(encodeExtensionKey(key)); exists && bytes.Equal(key, operator.EncodeRowKey(c.Number)) {
			public = append(public, encodeExtensionKey(key))
		} else if exists {
			hidden = append(hidden, encodeExtensionKey(key))
		}
	}
	return public, hidden
}

// addContainerRecord adds the rows of the committed operation. after has the view members among the stakeholders.
func (e *execution) addContainerRecord(before *audienceBasis, after []string, hasOutsider bool) {
	audience, isInspection := e.Audience, e.operation.Kind == KindInspect
	hasStakeholder, writesRegistration := len(before.stakeholders)+len(after) > 0, false
	for _, key := range slices.Collect(audience.VisitWrittenKeys) {
		writesRegistration = writesRegistration || key[0] == containerPrefix[0]
		isChange := hasStakeholder && hasAnyPrefix(key, containerRowPrefixes) && key[0] != TablePrefix[0]
		if isChange || e.isRecordRow(key) {
			audience.AddRow(key)
		}
	}
	if isInspection && e.operation.Reference != 0 {
		audience.AddRow(encodeEditsKey(e.container.Number, e.operation.Reference))
	}
	// A change of a member's row can have given it the prefix, or ended its removal.
	mayLackImage := func(name string) bool {
		return !slices.Contains(before.stakeholders, name) ||
			(!hasOutsider && e.Config.Participants.Find(name).Version > before.lastIndex)
	}
	switch {
	case hasStakeholder && writesRegistration, isInspection && slices.Contains(after, e.Origin),
		!isInspection && slices.ContainsFunc(after, mayLackImage):
		e.addImage()
	case isInspection:
		e.addPublicImage()
	case hasStakeholder:
		e.addTableRow(before.flags)
	}
}

// isRecordRow reports whether the record has the written row with key, which is no container row.
func (e *execution) isRecordRow(key []byte) bool {
	switch {
	case hasAnyPrefix(key, entryRowPrefixes): // Only the horizon deletes one.
		_, exists := e.State.Get(key)
		return exists
	case hasAnyPrefix(key, correctionPrefix+correctionListPrefix): // The expiry queue deletes those of any container.
		value, existed := e.Audience.GetPreviousRow(key)
		deleted, _ := decodeCorrection(value)
		return !existed || deleted.Container == e.container.Number
	case hasAnyPrefix(key, keyMarkerPrefix):
		return e.operation.ReaderRole != 0 && e.operation.RemovedSenderID == 0
	case hasAnyPrefix(key, counterPrefix):
		return len(key) > len(counterPrefix)
	}
	return hasAnyPrefix(key, senderRowPrefixes)
}

// addTableRow adds the container's table row, with the hiddenFlags among toggled inverted.
func (e *execution) addTableRow(toggled rowFlags) {
	key := appendTableKey(nil, e.container.tableKey)
	row, _ := e.State.Get(key)
	e.Audience.AddDerivedRow(key, toggleHiddenFlags(row, toggled))
}

func (e *execution) addImage() {
	container := &e.container
	public, hidden := container.listRowKeys(e.State)
	if e.operation.Kind == KindInspect { // Even an absent row tells it from the public image.
		hidden = append(hidden, appendKey(nil, holdsPrefix, container.Number))
	}
	for _, key := range slices.Concat(public, hidden, [][]byte{appendKey(nil, containerPrefix, container.Number)}) {
		e.Audience.AddRow(key)
	}
	e.addTableRow(0)
	for _, hold := range container.Holds {
		if hold.Index != e.Index {
			e.Audience.AddReference(hold.Index)
		}
	}
}

func (e *execution) addPublicImage() {
	container := &e.container
	public, _ := container.listRowKeys(e.State)
	for _, key := range append(public, appendKey(nil, containerPrefix, container.Number)) {
		e.Audience.AddRow(key)
	}
	shown := rowFlags(0)
	shown.set(flagExtensionRow, loadOperator(e.State, container.Number).OpenIndex != 0)
	e.addTableRow(container.flags&hiddenFlags ^ shown)
}
