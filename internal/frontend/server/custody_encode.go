package server

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/custody/extension"
	"github.com/nerova-freight/ledger/internal/platform/timetext"
	"github.com/nerova-freight/ledger/ledger"
)

// The API's names of custody's enumerations, by value.
var (
	loadNames       = []string{custody.LoadUnknown: "", custody.LoadLaden: "laden", custody.LoadEmpty: "empty"}
	holdScopeNames  = []string{custody.HoldDeparture: "departure", custody.HoldAll: "all"}
	visibilityNames = []string{
		custody.VisibilityInvolved: "involved", custody.VisibilityParties: "parties",
		custody.VisibilityPublic: "public",
	}
)

// custodyKinds maps the names of Transaction's custody fields, which are the contract's own names.
var custodyKinds = func() map[string]custody.Kind {
	kinds := map[string]custody.Kind{}
	for kind := custody.KindRegister; kind <= custody.KindDisclose; kind++ {
		kinds[kind.String()] = kind
	}
	return kinds
}()

// takesFieldTo reports whether the API has the Company of operation in the field "to".
func takesFieldTo(operation *custody.Operation) bool {
	return operation.Kind == custody.KindHandoff || operation.Kind == custody.KindDisclose ||
		operation.Subtype == extension.SubtypeAssignOperator
}

// checkOperatorFields refuses the fields that the operation on the operator with subtype does not take. The payload
// format allows more for every subtype.
func checkOperatorFields(name string, subtype uint8, arguments *nerovav1.CustodyOperation) (err error) {
	if arguments.Container == "" {
		return fmt.Errorf(`%s requires the field "container"`, name)
	}
	allowed := []protoreflect.Name{"container", "to", "expected_version", "deadline"}
	if subtype == extension.SubtypeAcceptOperator {
		allowed = append(allowed, "company")
	}
	arguments.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, _ protoreflect.Value) bool {
		if !slices.Contains(allowed, field.Name()) {
			err = fmt.Errorf("%s does not take the field %q", name, field.Name())
		}
		return err == nil
	})
	return err
}

// appendCustody appends the payload of the operation whose field in a Transaction is called name.
func appendCustody(buffer []byte, name string, arguments *nerovav1.CustodyOperation) ([]byte, error) {
	operation := custody.Operation{
		Kind: custodyKinds[name], Container: arguments.Container, ExpectedVersion: arguments.GetExpectedVersion(),
		Company:  normalizeCompanyName(cmp.Or(arguments.To, arguments.Company)),
		AsMarked: arguments.AsMarked, Reverse: arguments.Reverse, HoldSite: normalizeCompanyName(arguments.HoldSite),
		IsImmediate: arguments.Immediate, ReceiverReports: arguments.ReceiverReports,
	}
	if operation.Kind == 0 {
		operation.Kind, operation.Subtype = custody.KindExtension, extension.FindSubtype(name)
		if err := checkOperatorFields(name, operation.Subtype, arguments); err != nil {
			return nil, err
		}
	}
	switch {
	case takesFieldTo(&operation) && (arguments.To == "" || arguments.Company != ""):
		return nil, fmt.Errorf(`%s names its receiver in the field "to"`, name)
	case !takesFieldTo(&operation) && arguments.To != "":
		return nil, fmt.Errorf(`%s does not take the field "to"`, name)
	case arguments.IncludeSuperseded && operation.Kind != custody.KindDisclose:
		return nil, fmt.Errorf(`%s does not take the field "include_superseded"`, name)
	case arguments.HoldSite != "" && operation.HoldSite == "":
		return nil, errors.New("hold_site is blank; omit it for a hold at every holder")
	case arguments.ExpectedVersion != nil && *arguments.ExpectedVersion == 0:
		return nil, errors.New("expected_version is 0, but a container's first version is 1; omit it for no condition")
	}
	for _, reader := range arguments.Readers {
		operation.Readers = append(operation.Readers, normalizeCompanyName(reader))
	}
	var errs [7]error
	operation.Event, errs[0] = parseEvent(arguments)
	operation.Deadline, errs[1] = parseTimestamp("deadline", arguments.Deadline)
	operation.OfferExpiry, errs[2] = parseTimestamp("offer_expiry", arguments.OfferExpiry)
	var reference ledger.Position
	reference, errs[3] = parseReference(arguments.Reference)
	operation.Reference, operation.RecoveryID = reference.Index, reference.GetRecoveryID()
	operation.HoldScope, errs[4] = parseName[custody.HoldScope]("hold_scope", arguments.HoldScope, holdScopeNames)
	operation.Visibility, errs[5] = parseName[custody.Visibility]("visibility", arguments.Visibility, visibilityNames)
	operation.ClearedFields, errs[6] = custody.ParseFields(arguments.ClearFields)
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	if arguments.IncludeSuperseded {
		operation.IncludeSuperseded()
	}
	return operation.Append(buffer)
}

// parseName returns the index of text in names, ignoring case. Empty text gives 0.
func parseName[Value ~uint8](field, text string, names []string) (Value, error) {
	index := slices.Index(names, cmp.Or(strings.ToLower(text), names[0]))
	if index < 0 {
		expected := strings.TrimPrefix(strings.Join(names, " or "), " or ")
		return 0, fmt.Errorf("%s is %.40q, expected %s", field, text, expected)
	}
	return Value(index), nil
}

func parseEvent(arguments *nerovav1.CustodyOperation) (custody.Event, error) {
	load, err := parseName[custody.LoadStatus]("load", arguments.Load, loadNames)
	event := custody.Event{
		Type: arguments.EventType, Location: arguments.Location, Load: load, Seals: arguments.Seals,
		Remark: arguments.Remark, OutsideParty: arguments.OutsideParty,
		Vessel: arguments.Vessel, Voyage: arguments.Voyage, Facility: arguments.Facility,
	}
	if err != nil || arguments.EventTime == "" {
		return event, err
	}
	parsed, err := timetext.ParseWithOffset(arguments.EventTime)
	if err != nil || parsed.UnixMilli() <= 0 {
		return event, fmt.Errorf("event_time %.80q is not an RFC 3339 time after 1970 with an offset, such as "+
			"2026-07-01T14:00:00+02:00", arguments.EventTime)
	}
	event.Time = custody.NewEventTime(parsed)
	return event, nil
}

// parseTimestamp returns Unix milliseconds, or 0 for nil.
func parseTimestamp(field string, timestamp *timestamppb.Timestamp) (int64, error) {
	if timestamp == nil {
		return 0, nil
	}
	if !timestamp.IsValid() || timestamp.Seconds <= 0 {
		return 0, fmt.Errorf("%s is outside the years 1970 to 9999", field)
	}
	return timestamp.AsTime().UnixMilli(), nil
}

func parseReference(text string) (position ledger.Position, err error) {
	if text == "" {
		return position, nil
	}
	position, err = ledger.ParsePosition(text)
	if err != nil || !position.IsShared() || position.Index == 0 {
		return position, fmt.Errorf("reference %.80q is not the position of a shared transaction, such as shared:12", text)
	}
	return position, nil
}
