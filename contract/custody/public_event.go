package custody

import (
	"cmp"

	"github.com/nerova-freight/ledger/codec"
)

// publicEvent is what the rules know of an Event. An offer, a request and a proposed correction keep it for the
// checks that apply when they are answered.
type publicEvent struct {
	eventType string
	// time is in Unix milliseconds, or 0.
	time            int64
	hasOutsideParty bool
	// isUnknown marks an event that was proposed under rule version 1, which did not store these fields.
	isUnknown bool
	// isComparable marks an offer or a request of rule version 3 for which hasComparableReport was true.
	isComparable bool
}

// Values of the last byte of an encoded publicEvent, besides 0.
const (
	unknownEventTag = iota + 1
	comparableEventTag
)

func (o *Operation) getPublicEvent() publicEvent {
	event := publicEvent{eventType: o.Event.Type, hasOutsideParty: o.HasOutsideParty()}
	if !o.Event.Time.IsZero() {
		event.time = max(o.Event.Time.UnixMilli, 1)
	}
	return event
}

// isDeparture reports whether the event states, or may state, that the container leaves.
func (e publicEvent) isDeparture() bool {
	return e.isUnknown || e.hasOutsideParty || isDepartureType(e.eventType)
}

// isArrival reports whether the event states that the container arrives at a member.
func (e publicEvent) isArrival() bool { return isArrivalType(e.eventType) && !e.isDeparture() }

// completeWith returns the event of a transfer that e accepts, and that was offered or requested with proposed.
func (e publicEvent) completeWith(proposed publicEvent) publicEvent {
	e.time = cmp.Or(e.time, proposed.time)
	e.isUnknown = proposed.isUnknown
	if !areSeparateEvents(proposed.eventType, e.eventType) {
		e.eventType = cmp.Or(e.eventType, proposed.eventType)
		e.hasOutsideParty = e.hasOutsideParty || proposed.hasOutsideParty
	}
	return e
}

// appendPublicEvent appends the fields in order. The last two exclude each other, and share a byte.
func appendPublicEvent(buffer []byte, event publicEvent) []byte {
	buffer = codec.AppendInt(codec.AppendString(buffer, event.eventType), event.time)
	buffer = codec.AppendBool(buffer, event.hasOutsideParty)
	if event.isComparable {
		return append(buffer, comparableEventTag)
	}
	return codec.AppendBool(buffer, event.isUnknown)
}

func readPublicEvent(reader *codec.Reader) publicEvent {
	event := publicEvent{eventType: readText(reader), time: reader.ReadInt(), hasOutsideParty: reader.ReadBool()}
	tag := reader.ReadUint8()
	if tag > comparableEventTag {
		reader.Fail("event has tag %d, expected at most %d", tag, comparableEventTag)
	}
	event.isUnknown, event.isComparable = tag == unknownEventTag, tag == comparableEventTag
	return event
}
