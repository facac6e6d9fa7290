package importfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

func TestEmptyTimeOfAVisitListIsNoMove(t *testing.T) {
	const visits = "container,Time Out,Line\nNRVU0000002,2026-07-03 10:30Z,port1\nNRVU0000018,,port1\n"
	for _, request := range []*options{
		{EventType: "GTOT"}, {EventType: "LOAD", To: "port1"}, {To: "port1"}, {Column: []string{"to=Line"}}, {},
	} {
		request.Column = append(request.Column, "event_time=Time Out")
		rows := parseText(t, visits, request).Rows
		require.Empty(t, rows[0].Error)
		require.Contains(t, rows[1].Error, `"Time Out" is empty`)
	}
	require.NotEmpty(t, parseText(t, "container,event_time\nNRVU0000002,", &options{EventType: "GTOT"}).Rows[0].Error)
	for _, text := range []string{"event_type,event_time\nNRVU0000002,GTOT,", "to,event_time\nNRVU0000002,port1,"} {
		require.Empty(t, parseText(t, "container,"+text, &options{}).Rows[0].Error)
	}
}

func TestEmptyTimeOfDayOfAVisitListIsNoMove(t *testing.T) {
	const visits = "container,Date,Time Out,Move\nNRVU0000002,2026-07-03,10:30,\nNRVU0000018,2026-07-03,,GTOT\n"
	for _, request := range []*options{{EventType: "GTOT"}, {To: "port1"}} {
		request.Column, request.Timezone = []string{"event_time=Date", "time_of_day=Time Out"}, "UTC"
		rows := parseText(t, visits, request).Rows
		require.Empty(t, rows[0].Error)
		require.Contains(t, rows[1].Error, `"Time Out" is empty`)
		request.Column = append(request.Column, "event_type=Move")
		require.Empty(t, parseText(t, visits, request).Rows[1].Error)
	}
}

func TestTruckerOfAnArrivalStaysPrivate(t *testing.T) {
	for _, eventType := range []string{"GTIN", "DROP", "DISC", "GTOT"} {
		for _, header := range []string{"Trucker", "Haulier", "Depot"} {
			row := parseText(t, "container,event_type,"+header+"\nNRVU0000002,"+eventType+",Smit",
				&options{Column: []string{"outside_party=" + header}, Pattern: []string{"outside_party=any"}}).Rows[0]
			isShared := eventType == "GTOT" || header == "Depot"
			// The importer's TestTruckerOfAnArrivalIsNotShared checks the ledger for the same rows.
			require.Equal(t, "Smit", row.Shared.OutsideParty, eventType, header)
			require.Equal(t, map[bool][]string{false: {"outside_party"}}[isShared], row.Shared.ClearFields, eventType, header)
			require.Equal(t, !isShared, FindCell(row.PrivateCells, header) == "Smit", eventType, header)
		}
	}
}

func TestOutsidePartyOfAnArrivalIsNotSuggested(t *testing.T) {
	for eventType, isSuggested := range map[string]bool{"GTOT": true, "GTIN": false} {
		text := "container,event_type,Outside Party\nNRVU0000002," + eventType + ",Smit"
		notes := strings.Join(parseText(t, text, &options{}).Layout.Notes, "\n")
		require.Equal(t, isSuggested, strings.Contains(notes, "--column 'outside_party"), notes)
		request := &options{Column: []string{"outside_party=Outside Party"}, Pattern: []string{"outside_party=any"}}
		notes = strings.Join(parseText(t, text, request).Layout.Notes, "\n")
		require.Equal(t, !isSuggested, strings.Contains(notes, "not in the yard"), notes)
	}
}

func TestSuggestedMappingReadsTheTime(t *testing.T) {
	for _, table := range []string{
		"Date Time,Time\nNRVU0000002,2026-07-01 01:05 PM,01:05 PM", "Date Time,Time\nNRVU0000002,202607011305,1305",
		"Date,Time\nNRVU0000002,2026-07-01,13:05", "Date,Time\nNRVU0000002,2026-07-01 00:00:00,13:05",
		"Date,Time\nNRVU0000002,1 Jul 2026,1305", "Date\nNRVU0000002,26-Jul-01 1305",
	} {
		row := parseWithSuggestedFlags(t, "Container No,"+table,
			&options{EventType: "GTOT", Timezone: "UTC", DateOrder: "ymd"}).Rows[0]
		require.Equal(t, "2026-07-01T13:05:00Z", row.Shared.EventTime, "%s: %s", table, row.Error)
	}
}

func TestTimeSlotIsNoOffset(t *testing.T) {
	for slot, isValid := range map[string]bool{
		"22:00-06:00": false, "1000-1100": false, "10:00-11": false, "10:00+02:00": true, "14:00-05:00": true,
	} {
		row := parseText(t, "container,event_time\nNRVU0000002,2026-07-01 "+slot, &options{Timezone: "+02:00"}).Rows[0]
		require.Equal(t, isValid, row.Error == "", "%s: %s", slot, row.Error)
	}
}

func TestRepeatedMappingIsRefused(t *testing.T) {
	const text = "container,A,B\nNRVU0000002,1,2\n"
	for _, request := range []*options{
		{Column: []string{"seal=A", "seal=B"}}, {Pattern: []string{"seal=1", "seal=2"}},
		{Party: []string{"MSK=carrier1", "msk=carrier2"}}, {LocationCode: []string{"A=NLRTM", "a=BEANR"}},
	} {
		_, err := tryParseText(text, request)
		require.ErrorContains(t, err, "takes one value")
		_, err = ParseYardList(request)
		require.ErrorContains(t, err, "takes one value")
	}
	require.Error(t, (&Source{Parties: map[string]string{"MSK": "carrier1", "msk": "carrier2"}}).CheckCodes())
	file := parseText(t, text, &options{Column: []string{"seal=A", "seal=A"}})
	require.Equal(t, []string{"1"}, file.Rows[0].Shared.Seals)
}

func TestUnusedFlagsAreReported(t *testing.T) {
	request := &options{Party: []string{"A=b"}, Pattern: []string{"remark=any"}}
	require.Contains(t, parseText(t, cleanFile, request).Layout.Notes,
		"These flags have no effect on this file: --party, --pattern remark.")
	require.Contains(t, parseText(t, cleanInterchange, &options{DateOrder: "dmy"}).Layout.Notes,
		"These flags have no effect on this file: --date-order.")
	_, err := ParseYardList(&options{File: []byte(cleanFile), Column: []string{"location=booking"}})
	require.ErrorContains(t, err, "only container, seal and load are compared")
}

func TestShortRowOfASeparateTableIsInvalid(t *testing.T) {
	const firstTable = "container,to,seal,booking\nNRVU0000002,port1,004711,BK77000\n"
	for separator, isValid := range map[string]bool{
		"\n": false, ",,,\n": false, "Total,1\n": false, "": true, "\ncontainer,to,seal,booking\n": true,
	} {
		rows := parseText(t, firstTable+separator+"NRVU0000018,port1,BK77001\nNRVU0000023,port1,BK77002\n", &options{}).Rows
		for _, row := range rows[1:] {
			require.Equal(t, isValid, row.Error == "", "%q: %s", separator, row.Error)
		}
	}
	require.Empty(t, parseText(t, firstTable+"\nNRVU0000018,port1,004712,\n", &options{}).Rows[1].Error)
}

func TestDittoMarksHideNoRowOfAnotherWidth(t *testing.T) {
	for header, ending := range map[string]string{"container,trucker,note\n": "\n", "container,trucker\n": ",\n"} {
		text := header + strings.Join([]string{`NRVU0000002,"`, "NRVU0000018,Smit", `NRVU0000023,"`, ""}, ending)
		require.Contains(t, parseText(t, text, &options{Mode: ModeRegister}).Rows[0].Error, "looks like another row")
	}
}

func parseMessageRow(beginning, headerSegments, equipmentSegments string) (*nerovav1.ImportRow, error) {
	text := "UNH+1+" + beginning + "'" + headerSegments + "EQD+CN+CSQU3054383'DTM+7:202607011400:203'" + equipmentSegments
	file, err := tryParseText(text+fmt.Sprintf("UNT+%d+1'", strings.Count(text, "'")+1), &options{Timezone: "UTC"})
	if err != nil {
		return nil, err
	}
	return file.Rows[0], nil
}

func TestMainCarriageByLandIsNoVessel(t *testing.T) {
	for mode, expected := range map[string]string{
		"3": ",,HAU,HAU", "31": ",,HAU,HAU", "2": ",,HAU,HAU", "8": "BX12,T7,,HAU",
	} {
		row, err := parseMessageRow("CODECO'BGM+36", "", "TDT+20+T7+"+mode+"++HAU+++BX12'")
		require.NoError(t, err)
		require.Equal(t, expected,
			strings.Join([]string{row.Shared.Vessel, row.Shared.Voyage, row.Shared.OutsideParty, row.Report.OperatorCode}, ","))
	}
}

func TestContradictingFallbackIsInvalidOnlyIfItIsUsed(t *testing.T) {
	const carriers, ports = "NAD+CA+MSK'NAD+CA+CMA'", "LOC+9+NLRTM'LOC+9+DEHAM'"
	for segments, isValid := range map[[2]string]bool{
		{carriers, ""}: false, {"", carriers}: false, {ports, ""}: false, {"", ports}: false,
		{carriers, "NAD+CF+MSK'"}: true, {carriers, "NAD+CA+MSK'"}: true, {ports, "LOC+165+NLRTM'"}: true,
		{"LOC+11+SGSIN'LOC+11+CNSHA'", ""}: true,
	} {
		row, err := parseMessageRow("COARRI'BGM+46", segments[0], segments[1])
		require.NoError(t, err)
		require.Equal(t, isValid, row.Error == "", "%v: %s", segments, row.Error)
	}
}

func TestTimeOfDayInPlaceOfTheYearIsNoYear(t *testing.T) {
	parseTimes := func(first, second string) []*nerovav1.ImportRow {
		text := "container,event_type,event_time\nNRVU0000002,GTIN," + first + "\nNRVU0000018,GTIN," + second
		return parseText(t, text, &options{Timezone: "UTC"}).Rows
	}
	for first, second := range map[string]string{
		"5 Jan 2015": "11 Jan 1405", "Jan 5 2015": "Jan 16 0030", "05-JAN 2015": "05-JAN 1930",
		"Tue 5 January 2015": "Tue 5 January 2130", "1 Jan 2015": "1 Jan 1405", "05-JAN-2015": "05-JAN-1405",
	} {
		for _, row := range parseTimes(first, second) {
			require.Contains(t, row.Error, "no year, as in line 3", first)
		}
	}
	for _, second := range []string{
		"6 Jan 2015", "6 Jan 2015 1405", "6 Jan 1999", "16 Jan 15 1405", "06-Jan-1900", "Jan  1 1900", "01 Jan 0001",
	} {
		require.Equal(t, "2015-01-05T00:00:00Z", parseTimes("5 Jan 2015", second)[0].Shared.EventTime, second)
	}
}

func TestColumnOfTimesOfDayGivesNoYear(t *testing.T) {
	request := &options{Timezone: "UTC", Column: []string{"time_of_day=Time"}}
	row := parseText(t, "container,event_type,event_time,Time\nNRVU0000002,GTIN,5 Jan,2015", request).Rows[0]
	require.Contains(t, row.Error, "no year")
}

func TestCancellationThatItsTimeIdentifiesNeedsOneTime(t *testing.T) {
	const text = "UNH+1+CODECO'BGM+36+G1+1'EQD+CN+CSQU3054383'DTM+7:202607011400:203'DTM+203:202607011500:203'UNT+6+1'"
	for identity, isValid := range map[string]bool{"document": true, "event": false} {
		row := parseText(t, text, &options{Timezone: "UTC", Identity: identity}).Rows[0]
		require.Equal(t, isValid, row.Error == "", identity)
	}
}

func TestRowWithOnlyAContainerIsNoMovement(t *testing.T) {
	for text, isValid := range map[string]bool{
		"event_type,event_time\nNRVU0000002,,": false, "event_time,booking\nNRVU0000002,,BK1": false,
		"event_type\nNRVU0000002,": false, "event_type,location\nNRVU0000002,,NLRTM": true,
		"outside_party\nNRVU0000002,": true,
	} {
		row := parseText(t, "container,"+text, &options{Pattern: []string{"outside_party=any"}}).Rows[0]
		require.Equal(t, isValid, row.Error == "", "%s: %s", text, row.Error)
	}
}

func TestAttachedContainersAreReported(t *testing.T) {
	const text = "UNH+1+CODECO'BGM+34'DTM+7:202607011400:203'EQD+CN+CSQU3054383'EQA+CH+CHAS1'EQA+CN+NRVU0000002'" +
		"EQA+CN+NRVU0000018'EQA+CN+NRVU0000023'EQD+CN+NRVU0000002'UNT+10+1'"
	file := parseText(t, text, &options{Timezone: "UTC"})
	require.Len(t, file.Rows, 2)
	require.Equal(t, []string{
		`Attached containers (EQA+CN) without their own EQD get no move: 2, the first "NRVU0000018" in segment 7.`,
	}, file.Layout.Notes)
}

func TestCancellationCanRepeatTheContradictionsOfItsOriginal(t *testing.T) {
	for _, segments := range []string{
		"DTM+203:202607011500:203'", "LOC+165+NLRTM'LOC+175+BEANR'", "NAD+CA+MSK'NAD+CA+CMA'",
	} {
		for function, isValid := range map[string]bool{"9": false, "4": false, "1": true} {
			row, err := parseMessageRow("COARRI'BGM+46+L1+"+function, "", segments)
			require.NoError(t, err)
			require.Equal(t, isValid, row.Error == "", "%s in function %s: %s", segments, function, row.Error)
		}
	}
}
