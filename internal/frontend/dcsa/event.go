package dcsa

import (
	"strings"
	"time"

	"github.com/google/uuid"

	"github.com/nerova-freight/ledger/contract/custody"
)

// event is the standard's equipmentEvent. It has no seals, because the standard requires each seal's
// type, which the ledger does not record.
type event struct {
	EventID string `json:"eventID"`
	// OriginalEventID extends the standard. It is the first EventID of a corrected event.
	OriginalEventID        string        `json:"originalEventID,omitempty"`
	EventCreatedDateTime   string        `json:"eventCreatedDateTime"`
	EventType              string        `json:"eventType"`
	EventClassifierCode    string        `json:"eventClassifierCode"`
	EventDateTime          string        `json:"eventDateTime"`
	EquipmentEventTypeCode string        `json:"equipmentEventTypeCode"`
	EquipmentReference     string        `json:"equipmentReference"`
	EmptyIndicatorCode     string        `json:"emptyIndicatorCode"`
	EventLocation          location      `json:"eventLocation,omitzero"`
	TransportCall          transportCall `json:"transportCall,omitzero"`
}

type location struct {
	UNLocationCode string `json:"UNLocationCode,omitempty"`
	FacilityCode   string `json:"facilityCode,omitempty"`
	LocationName   string `json:"locationName,omitempty"`
}

type transportCall struct {
	TransportCallID     string `json:"transportCallID"`
	ModeOfTransport     string `json:"modeOfTransport"`
	CarrierVoyageNumber string `json:"carrierVoyageNumber,omitempty"`
	ExportVoyageNumber  string `json:"exportVoyageNumber,omitempty"`
	ImportVoyageNumber  string `json:"importVoyageNumber,omitempty"`
	UNLocationCode      string `json:"UNLocationCode,omitempty"`
	FacilityCode        string `json:"facilityCode,omitempty"`
	Vessel              vessel `json:"vessel,omitzero"`
	// VesselName extends the standard, whose vessel requires an IMO number.
	VesselName string `json:"vesselName,omitempty"`
}

type vessel struct {
	VesselIMONumber string `json:"vesselIMONumber"`
}

const eventTypeEquipment = "EQUIPMENT"

// The standard's limits, which the ledger's values can exceed.
const (
	maxReferenceLength    = 15
	maxFacilityCodeLength = 6
	maxVoyageLength       = 50
)

// deriveID returns an identifier that every member of the consortium derives alike from name.
func deriveID(consortiumID, name string) string {
	return uuid.NewSHA1(uuid.NameSpaceURL, []byte("nerova:"+consortiumID+"/"+name)).String()
}

// newEvent returns the event of record as it stands now, without its identifiers and its time of creation.
func newEvent(consortiumID string, record *custody.Record) *event {
	source := &record.Event
	built := &event{
		EventType: eventTypeEquipment, EventClassifierCode: "ACT", EquipmentEventTypeCode: source.Type,
		EquipmentReference: record.Operation.Container, EventLocation: location{UNLocationCode: source.Location},
		EmptyIndicatorCode: [...]string{custody.LoadLaden: "LADEN", custody.LoadEmpty: "EMPTY"}[source.Load],
	}
	if !source.Time.IsZero() {
		built.EventDateTime = source.Time.ToTime().Format(time.RFC3339Nano)
	}
	if len(source.Facility) <= maxFacilityCodeLength {
		built.EventLocation.FacilityCode = source.Facility
	} else {
		built.EventLocation.LocationName = source.Facility
	}
	if source.Vessel != "" || source.Voyage != "" {
		built.TransportCall = newTransportCall(consortiumID, source, built.EventLocation)
	}
	return built
}

func newTransportCall(consortiumID string, source *custody.Event, eventLocation location) transportCall {
	name := strings.Join([]string{source.Vessel, source.Voyage, source.Location, source.Facility}, "\n")
	call := transportCall{
		TransportCallID: deriveID(consortiumID, name), ModeOfTransport: "VESSEL",
		UNLocationCode: eventLocation.UNLocationCode, FacilityCode: eventLocation.FacilityCode,
	}
	if number, isNumber := custody.ParseIMONumber(source.Vessel); isNumber {
		call.Vessel.VesselIMONumber = number
	} else {
		call.VesselName = source.Vessel
	}
	if len(source.Voyage) <= maxVoyageLength {
		call.CarrierVoyageNumber = source.Voyage
	}
	switch source.Type {
	case "LOAD":
		call.ExportVoyageNumber = call.CarrierVoyageNumber
	case "DISC":
		call.ImportVoyageNumber = call.CarrierVoyageNumber
	}
	return call
}

// isConformant reports whether the entry gave every value that the standard requires.
func (e *event) isConformant() bool {
	return e.EventDateTime != "" && e.EmptyIndicatorCode != "" && len(e.EquipmentReference) <= maxReferenceLength
}
