package dcsa

import (
	"cmp"
	"context"
	"strings"

	"github.com/google/uuid"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// event is the standard's equipmentEvent. It has no seals, because the standard requires each seal's
// type, which the ledger does not record.
type event struct {
	EventID                string    `json:"eventID"`
	EventCreatedDateTime   string    `json:"eventCreatedDateTime"`
	EventType              string    `json:"eventType"`
	EventClassifierCode    string    `json:"eventClassifierCode"`
	EventDateTime          string    `json:"eventDateTime"`
	EquipmentEventTypeCode string    `json:"equipmentEventTypeCode"`
	EquipmentReference     string    `json:"equipmentReference"`
	EmptyIndicatorCode     string    `json:"emptyIndicatorCode"`
	EventLocation          *location `json:"eventLocation,omitempty"`
}

type location struct {
	UNLocationCode string `json:"UNLocationCode"`
}

const (
	eventTypeEquipment = "EQUIPMENT"
	eventCodeInspected = "INSP"
	// maxReferenceLength is the standard's limit, which a container that is registered as marked can exceed.
	maxReferenceLength = 15
)

// isConformant reports whether the entry gave every value that the standard requires.
func (e *event) isConformant() bool {
	return e.EventDateTime != "" && e.EmptyIndicatorCode != "" && len(e.EquipmentReference) <= maxReferenceLength
}

func (e *event) getLocationCode() string {
	if e.EventLocation == nil {
		return ""
	}
	return e.EventLocation.UNLocationCode
}

// occurrence is what the ledger records about one physical event. Any field but position can be empty.
type occurrence struct {
	// position is that of the entry from which the event's id is derived.
	position                            string
	eventCode, time, load, locationCode string
}

func readOccurrence(entry *nerovav1.Entry) occurrence {
	_, arguments := entry.Transaction.GetCustody()
	return occurrence{entry.Position, arguments.GetEventType(), arguments.GetEventTime(), arguments.GetLoad(), arguments.GetLocation()}
}

// fillFrom returns o with its empty fields taken from earlier.
func (o occurrence) fillFrom(earlier occurrence) occurrence {
	return occurrence{
		o.position, cmp.Or(o.eventCode, earlier.eventCode), cmp.Or(o.time, earlier.time),
		cmp.Or(o.load, earlier.load), cmp.Or(o.locationCode, earlier.locationCode),
	}
}

// buildEvents returns the equipment events that entry records. An offer and a proposed correction become
// events only when they are agreed to.
func (s *scan) buildEvents(ctx context.Context, entry *nerovav1.Entry) (events []*event, err error) {
	occurrences, err := s.listOccurrences(ctx, entry)
	for _, source := range occurrences {
		if source.eventCode == "" {
			continue
		}
		_, arguments := entry.Transaction.GetCustody()
		built := &event{
			// Every member derives the same id for an entry.
			EventID:                uuid.NewSHA1(uuid.NameSpaceURL, []byte("nerova:"+s.consortiumID+"/"+source.position)).String(),
			EventCreatedDateTime:   apijson.FormatTime(entry.Time),
			EventType:              eventTypeEquipment,
			EventClassifierCode:    "ACT",
			EventDateTime:          source.time,
			EquipmentEventTypeCode: source.eventCode,
			EquipmentReference:     arguments.Container,
			EmptyIndicatorCode:     strings.ToUpper(source.load),
		}
		if source.locationCode != "" {
			built.EventLocation = &location{UNLocationCode: source.locationCode}
		}
		events = append(events, built)
	}
	return events, err
}

func (s *scan) listOccurrences(ctx context.Context, entry *nerovav1.Entry) ([]occurrence, error) {
	own := readOccurrence(entry)
	switch entry.Result.GetAction() {
	case custody.ActionRegistered.String(), custody.ActionTransferred.String(), custody.ActionMoved.String():
		return []occurrence{own}, nil
	case custody.ActionRemarked.String():
		// Any member can remark, and an event does not show who sent it.
		if entry.Origin == entry.Result.Holder || own.eventCode == eventCodeInspected {
			return []occurrence{own}, nil
		}
	case custody.ActionAccepted.String():
		offer, err := s.readEntry(ctx, entry.FindLink(nerovav1.RelationReference))
		if err != nil {
			return nil, err
		}
		// A gate-out and a gate-in are two events, and neither has the time or location of the other.
		offered := readOccurrence(offer)
		if own.eventCode != "" && offered.eventCode != "" && own.eventCode != offered.eventCode {
			return []occurrence{offered, own}, nil
		}
		return []occurrence{own.fillFrom(offered)}, nil
	case custody.ActionReversed.String():
		proposal, err := s.readProposal(ctx, entry)
		if err != nil {
			return nil, err
		}
		return []occurrence{own.fillFrom(readOccurrence(proposal))}, nil
	case custody.ActionCorrected.String():
		return s.listCorrectedOccurrences(ctx, entry)
	}
	return nil, nil
}

// readEntry reads an entry outside the scanned range, and counts it toward the page's limit.
func (s *scan) readEntry(ctx context.Context, position string) (*nerovav1.Entry, error) {
	s.linkedEntryCount++
	return s.ledger.GetEntry(ctx, &nerovav1.GetEntryRequest{Position: position})
}
