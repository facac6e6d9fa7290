package importfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/language"

	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/platform/edifact"
)

var (
	// unassignedRegions are withdrawn or only reserved in ISO 3166-1, though package language takes them for countries.
	unassignedRegions = strings.Fields("AC AN CP CQ CS DG EA EZ FQ IC NT PC SU TA UN YU")
	// placeNamePattern matches a capitalised word with the shape of a UN/LOCODE, such as Genoa.
	placeNamePattern = regexp.MustCompile(`^[A-Z][a-z]{4}$`)
	// facilityCodeLists are the values of data element 1131 that mark a code as a terminal's or a part of one.
	facilityCodeLists = []string{"72", "TER", "BER", "GAT", "STO", "WHA"}
)

// parseLocode normalises a UN/LOCODE. The list of places changes twice a year, so only its country is checked.
func parseLocode(text string) (string, error) {
	code, err := custody.ParseLocation(text)
	if code == "" || strings.HasPrefix(code, "XZ") { // international waters
		return code, err
	}
	region, err := language.ParseRegion(code[:2])
	if err != nil || !region.IsCountry() || region.Canonicalize() != region ||
		slices.Contains(unassignedRegions, code[:2]) {
		return "", fmt.Errorf("location %.32q is not a UN/LOCODE: %s is not an ISO 3166 country", text, code[:2])
	}
	return code, nil
}

// locationCodes maps a sender's own codes, in upper case, to UN/LOCODEs.
type locationCodes map[string]string

// parseLocationCodes normalises the UN/LOCODEs in Source.LocationCodes.
func parseLocationCodes(mappings map[string]string) (codes locationCodes, err error) {
	codes = locationCodes{}
	for ownCode, text := range mappings {
		if codes[ownCode], err = parseLocode(text); ownCode == "" || codes[ownCode] == "" {
			return nil, fmt.Errorf("--location-code is %.80q: %w", ownCode+"="+text,
				cmp.Or(err, errors.New("expected CODE=UN/LOCODE")))
		}
	}
	return codes, nil
}

func (c locationCodes) parseLocation(text string) (string, error) {
	text = cmp.Or(c[strings.ToUpper(text)], text)
	code, err := parseLocode(text)
	if placeNamePattern.MatchString(text) {
		err = fmt.Errorf("location %q is a name, not a UN/LOCODE", text)
	}
	if err != nil {
		return "", fmt.Errorf("%w; name the place with --location-code CODE=UN/LOCODE", err)
	}
	return code, nil
}

// moveLocation is a UN/LOCODE and a facility. Each may be empty. err counts only if a move uses the location.
type moveLocation struct {
	code, facility string
	err            error
}

// readLocation reads a LOC segment, which has a code with its list and agency, and can have a related location.
func (c locationCodes) readLocation(segment edifact.Segment) moveLocation {
	text, related := segment.GetValue(2, 0), cmp.Or(segment.GetValue(3, 0), segment.GetValue(3, 3))
	codeList, agency, name := segment.GetValue(2, 1), segment.GetValue(2, 2), segment.GetValue(2, 3)
	isDeclaredLocode := codeList == "139" || agency == "6"
	if code := c[strings.ToUpper(cmp.Or(text, name))]; code != "" {
		return moveLocation{code: code, facility: cmp.Or(related, text)}
	}
	if text == "" && name != "" {
		return moveLocation{err: fmt.Errorf("the location %.40q has no code; add --location-code NAME=UN/LOCODE", name)}
	}
	_, shapeErr := custody.ParseLocation(text)
	if related == "" && (slices.Contains(facilityCodeLists, codeList) || (shapeErr != nil && !isDeclaredLocode)) {
		return moveLocation{facility: text}
	}
	// A depot appends its own code to the UN/LOCODE. Only the related location tells that from a name such as BREMEN.
	if len(text) > 5 && (related == text[2:] || related == text[5:]) {
		text = text[:5]
	}
	code, err := c.parseLocation(text)
	return moveLocation{code, related, err}
}

// chooseLocation returns where a move happened. A header can have the ports of the vessel's next or previous leg, and
// an equipment group those of the container's whole journey.
func chooseLocation(header, equipment *groupValues) moveLocation {
	if location := cmp.Or(equipment.activityLocation, header.activityLocation); location != (moveLocation{}) {
		if location.code == "" && location.err == nil {
			location.code, location.err = header.activityLocation.code, header.activityLocation.err
		}
		return location
	}
	switch headerCode, ownCode := header.port.code, equipment.port.code; {
	case headerCode == "" || ownCode == "" || headerCode == ownCode:
		location := cmp.Or(header.port, equipment.port)
		location.code, location.facility = cmp.Or(headerCode, ownCode), cmp.Or(location.facility, equipment.port.facility)
		return location
	case header.oppositePort.code == ownCode:
		return equipment.port
	default:
		return moveLocation{err: fmt.Errorf("the message names the port %s, and the container's own LOC names %s; "+
			"add LOC+165 with the port of the move", headerCode, ownCode)}
	}
}
