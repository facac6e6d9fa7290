package importfile

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// requireLastRowRejected checks that text has a valid first row, and that its last row stores nothing, even if that
// is repeated or followed by a row without other cells.
func requireLastRowRejected(t *testing.T, text string) {
	t.Helper()
	lines := strings.Split(strings.TrimSpace(text), "\n")
	rows := parseText(t, text+lines[len(lines)-1]+"\nNRVU0000039\n", &options{Timezone: "UTC"}).Rows
	require.Empty(t, rows[0].Error, text)
	for _, row := range rows[len(rows)-3:] {
		require.Contains(t, row.Error, "may be the header of another table", text)
		require.Equal(t, &nerovav1.CustodyOperation{Container: row.Shared.Container}, row.Shared, text)
		require.Empty(t, row.PrivateCells, text)
	}
}

func TestSecondTableIsFoundWhateverItsRows(t *testing.T) {
	const firstTable = "container,event_type,seal\nNRVU0000002,GTIN,S1\n"
	for _, secondTable := range []string{
		"container,event_type,booking\nNRVU0000019,GTOT,B1\n",
		"container,event_type,booking\nsee below\n",
		"Container No,Move,Booking\n,GTOT,B1\n",
		"Booking,Container\nB1,NRVU0000019\n",
	} {
		_, err := tryParseText(firstTable+secondTable+"NRVU0000023,GTOT,B2\n", &options{})
		require.ErrorContains(t, err, "headers of tables with different columns", secondTable)
	}
	for _, secondTable := range []string{
		"Box,event_type,booking\n",
		"\nKiste,Art,Buchung\n",
		"\nTanks\nTank,Art,Contract\n",
		"Tanks\nTank,Art,Contract\n",
		"\nTanks 2026\n\nTank,Art,Contract\nin euros\n",
		"\nTank,Art,Total\n",
		"\nTank,Art,Rate 2026\n",
		"\nContainer 40ft,Move,Rate\n",
		"\nCONTAINER (ISO 6346),KIND,RATE\n",
		"\nTank20,Move,Rate\n",
		"\n,Kind,Rate\n",
		"Box,Kind,Rate\n",
		"Rates,July\nBox,Kind,Rate\n",
		"\nBox,Empty,Full\n",
	} {
		requireLastRowRejected(t, firstTable+secondTable+"NRVU0000023,GTOT,B2\n")
	}
	_, err := tryParseText("container,event_type\nNRVU0000019,GTIN\nNRVU0000023,GTIN\n\n"+firstTable, &options{})
	require.ErrorContains(t, err, "lines 1 and 5 are headers")
	for _, badRow := range []string{"\nTBA,GTIN,", "unknown,Gate In,none", "NRVU0000019,GTIN,Container", "\nTotal,all"} {
		rows := parseText(t, firstTable+badRow+"\nNRVU0000023,GTOT,S2\n", &options{}).Rows
		require.Len(t, rows, 3, badRow)
		require.Empty(t, rows[2].Error, badRow)
	}
}

func TestLabelRowsAreNoSecondTable(t *testing.T) {
	const header, pageTitle = "container,event_type,seal\n", "Terminal,Delta\nDate,2026-07-01\n"
	for _, labels := range []string{
		"\n" + pageTitle + header, "\nVessel,MSC ANNA\n", "\nCustomer,Acme,\n", "Terminal,Delta\nPrinted by,John\n",
	} {
		for _, rows := range []string{labels + "NRVU0000018,GTOT,S2\n", "NRVU0000018,GTOT,S2\n" + labels} {
			file := parseText(t, pageTitle+header+"NRVU0000002,GTOT,S1\n"+rows, &options{})
			isLabel := func(row *nerovav1.ImportRow) bool { return row.Error != "" || row.Shared.EventType != "GTOT" }
			require.Len(t, slices.DeleteFunc(file.Rows, isLabel), 2, rows)
		}
	}
}

func TestTextRowFailsAlone(t *testing.T) {
	for _, rows := range []string{
		"---------,----\nNRVU0000002,17", "NRVU0000002,17\n#REF!,#N/A", "NRVU0000002,17\nVOID,VOID",
		"NRVU0000002,S9\nillegible,AB77", "NRVU0000002,S9\n,123456", "NRVU0000002,none\nillegible,none",
		"NRVU0000002,S9\nNRVU 00002,broken", "NRVU0000002,S9\nSubtotal,12", "NRVU0000002,S9\nReefers",
		"NRVU0000002,S9\nillegible,broken",
	} {
		file := parseText(t, "container,seal\n"+rows+"\nNRVU0000018,S10\n", &options{})
		require.Len(t, file.Rows, 3, rows)
		require.Len(t, slices.DeleteFunc(file.Rows, func(row *nerovav1.ImportRow) bool { return row.Error != "" }), 2, rows)
	}
}

func TestHeaderAboveAnotherFormatIsNoLabel(t *testing.T) {
	for _, seal := range []string{"S1", "123456", ""} {
		for _, table := range []string{"Box,Rate\nNRVU0000018,900,EUR\n", "Load,Rate\nNRVU0000018,900\n"} {
			requireLastRowRejected(t, "container,seal,booking\nNRVU0000002,"+seal+",B1\n\n"+table)
		}
	}
}

// TestTextRowBetweenNumbersFailsAlone has a placeholder, which no header has as the name of its container column.
func TestTextRowBetweenNumbersFailsAlone(t *testing.T) {
	rows := parseText(t, "container,seal\nNRVU0000002,101\nillegible,broken\nNRVU0000018,102\n", &options{}).Rows
	require.Empty(t, rows[0].Error)
	require.Empty(t, rows[2].Error)
}

// TestGroupLineInTheSealColumnFailsAlone has a row that looks like the header ",Rate" above a rate.
func TestGroupLineInTheSealColumnFailsAlone(t *testing.T) {
	rows := parseText(t, "container,seal\nNRVU0000002,101\n,Export\nNRVU0000018,102\n", &options{}).Rows
	require.Empty(t, rows[0].Error)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, rows[2].Error) })
}

// TestHeaderWithoutANameAboveTheSealsIsDetected has a header that looks like the group line "Vessel,ANNA".
func TestHeaderWithoutANameAboveTheSealsIsDetected(t *testing.T) {
	rows := parseText(t, "container,booking,seal\nNRVU0000002,B1,S1\nLeased,Rate\nNRVU0000018,900,EUR\n", &options{}).Rows
	require.Empty(t, rows[0].Error)
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotEmpty(t, rows[2].Error) })
}

func TestRowWithoutAContainerFailsAloneIfItHasAMovesValue(t *testing.T) {
	for _, test := range [][3]string{
		{"to,seal", "port1,S1", "carrier2,S2"}, {"to,seal", "maersk,S1", "maersk,S2"},
		{"event_type,seal", "GTOT,S1", "Gate In,S2"}, {"location,seal", "NLRTM,S1", "NLRTM,none"},
		{"location", "NLRTM", "DEHAM"}, {"event_time,seal", "2026-07-01 08:00,S1", "2 Jul 2026 09:00,broken"},
		{"customer,seal", "Acme,S1", "Smit,S2"},
	} {
		for _, container := range []string{"", "illegible", "\nBAD"} {
			text := fmt.Sprintf("container,%s\nNRVU0000002,%s\n%s,%s\nNRVU0000018,%[2]s\n",
				test[0], test[1], container, test[2])
			require.Empty(t, parseText(t, text, &options{Timezone: "UTC"}).Rows[2].Error, text)
		}
	}
	const markings = "container,owner\nTank20,Acme\nBOX 17,Smit\nTank21,Ng\n"
	for _, row := range parseText(t, markings, &options{AsMarked: true}).Rows {
		require.Empty(t, row.Error)
	}
}

func TestRepeatedHeaderEndsAPossibleTable(t *testing.T) {
	const header = "container,seal\n"
	rows := parseText(t, header+"Box,Rate\nNRVU0000002,900\nNRVU0000018,950\n"+header+"NRVU0000023,102\n", &options{}).Rows
	require.Contains(t, rows[1].Error, "line 2 may be the header")
	require.Contains(t, rows[2].Error, "line 2 may be the header")
	require.Empty(t, rows[3].Error)
}

// TestHeaderWithoutANameIsDetected has headers that equal a row with the seal 2026, and a group line.
func TestHeaderWithoutANameIsDetected(t *testing.T) {
	for _, text := range []string{
		"container,seal\nNRVU0000002,1017\nBox,2026\nNRVU0000018,9000\n",
		"container,booking,seal\nNRVU0000002,B1,S1\nBox,Rate\nNRVU0000018,900,EUR\n",
	} {
		rows := parseText(t, text, &options{}).Rows
		require.NotEmpty(t, rows[2].Error)
	}
}

// TestHeaderThatReadsLikeAMoveIsDetected has a header that equals a row with an unreadable container and the seal 2026.
func TestHeaderThatReadsLikeAMoveIsDetected(t *testing.T) {
	requireLastRowRejected(t, "container,seal\nNRVU0000002,1017\nLeased,2026\nNRVU0000018,9000\n")
}

func TestHeaderWithAPageNumberIsDetected(t *testing.T) {
	for _, header := range []string{
		"Reefer No,Move,Date,Booking,Page 2 of 2", "Leased,Move,Date,Booking,Page 2 of 2", "Page 2 of 2,Move,Date,Booking",
	} {
		requireLastRowRejected(t, "Container No,Move,Date,Seal No\nNRVU0000002,Gate Out,2026-07-01 08:00,SL1001\n\n"+
			header+"\nNRVU0000018,Gate Out,2026-07-01 08:00,BK77001\n")
	}
}

func TestGroupLineWithOneEmptyCellFailsAlone(t *testing.T) {
	rows := parseText(t, "Container No,Move,Date,Seal No,Weight\nNRVU0000002,Gate Out,2026-07-01 08:00,SL1001,2200\n"+
		"Vessel,ANNA,Voyage,412,\nNRVU0000018,Gate Out,2026-07-01 09:00,SL1002,2300\n", &options{Timezone: "UTC"}).Rows
	require.Empty(t, rows[0].Error)
	require.Empty(t, rows[len(rows)-1].Error)
}

// TestUnmarkedHeaderIsDetected has headers that look like a row with a mistyped container, or like a title.
func TestUnmarkedHeaderIsDetected(t *testing.T) {
	for _, text := range []string{
		"container,seal\nNRVU0000002,S1\nBox,Customer\nNRVU0000018,Acme\n",
		"container,event_type,seal\nNRVU0000002,GTOT,S1\nBox,Kind,Rate 2026\nNRVU0000018,GTOT,900\n",
		"container,seal\nNRVU0000002,101\n\nLoad,Rate\nNRVU0000018,900\n",
		"container,seal\nNRVU0000002,101\nBox,Rate\nNRVU0000018,102\n",
		"container,seal\nNRVU0000002,S1\nBox,20ft\nNRVU0000018,900\n",
		"container,seal\nNRVU0000002,S1\nBOX,RATE_2026\nNRVU0000018,900\n",
		"container,seal\nNRVU0000002,S1\nBox,Rate2026\nNRVU0000018,900\n",
		"container,seal\nNRVU0000002,S1\n箱号,运费\nNRVU0000018,900\n",
		"container,location,seal\nNRVU0000002,NLRTM,S1\nBOX,PLACE,RATE\nNRVU0000018,NLRTM,900\n",
		"container,event_time,note\nNRVU0000002,2026-07-01,\nBox,Due\nNRVU0000018,2026-07-09,late\n",
		"container,event_type\nNRVU0000002,GTIN\nBox,Planned\nNRVU0000018,GTOT\n",
		"container,customer\nNRVU0000002,Acme\nLeased,Rate\nNRVU0000018,900\n",
	} {
		requireLastRowRejected(t, text)
	}
}

func TestPlaceholderRowFailsAlone(t *testing.T) {
	for _, test := range [][2]string{
		{"\n", "\nTBA,Smit"}, {"\n", "TBA,Terminal"}, {"\n", "\nfollows,Acme"}, {"\r\r\n", "follows,Smit"},
	} {
		lines := []string{"container,customer", "NRVU0000002,Acme", test[1], "NRVU0000018,Acme", ""}
		rows := parseText(t, strings.Join(lines, test[0]), &options{}).Rows
		require.Len(t, rows, 3, test)
		require.NotEmpty(t, rows[1].Error, test)
	}
}

func TestTitleWithADateIsNoRow(t *testing.T) {
	for _, title := range []string{
		"Yard 2026-07-01", "Week 2026-27", "Peru 2026-07-01", "From 01.07.2026,To 02.07.2026", "Vessel,ANNA,IMO 9321483",
		"GATE-REPORT-W27,Delta", "Report,RPT20260701",
	} {
		require.Len(t, parseText(t, title+"\ncontainer,booking\nNRVU0000018,B1\n", &options{}).Rows, 1, title)
	}
}

func TestRowAboveTheHeaderIsInvalid(t *testing.T) {
	for _, row := range []string{"NRVU0000002,GTOT", "NRVU0000003", "BOX17,GTOT", "GTOT;nrvu 000000-2"} {
		file := parseText(t, "Gate report 2026,\n"+row+"\ncontainer,event_type\nNRVU0000018,GTOT\n", &options{})
		require.Len(t, file.Rows, 2, row)
		require.Contains(t, file.Rows[0].Error, "above the header in line 3")
		require.Empty(t, file.Rows[1].Error)
	}
}

func TestLabelsWithDigitsAreNotRegisteredAsMarked(t *testing.T) {
	file := parseText(t, "container\nBOX 17\nSUBTOTAL 1\n2 units\nPrinted 2026-07-01\nBOX18\nTotal 2\nPage 1 of 1\n",
		&options{AsMarked: true})
	require.Len(t, file.Rows, 5)
	for index, row := range file.Rows {
		require.Equal(t, index%4 != 0, strings.Contains(row.Error, "may be a label"), row)
	}
	require.Len(t, file.Layout.Notes, 2)
}

func TestMessagesWithoutTheirInterchangeHeaderAreInvalid(t *testing.T) {
	live := strings.TrimSpace(cleanInterchange)
	test := strings.NewReplacer("+77'\nUNH", "+77++++++1'\nUNH",
		"CSQU3054383", "NRVU0000018", "NRVU0000002", "NRVU0000018").Replace(cleanInterchange)
	texts := []string{"x" + test, strings.Replace(test, "UNB", "UN8", 1), strings.Replace(test, "++1'", "++1", 1)}
	for length := range len(live) {
		texts = append(texts, live[:length]+"\n"+test)
	}
	for _, text := range texts {
		for _, row := range parseText(t, live+text, &options{Timezone: "UTC"}).Rows {
			require.True(t, row.Error != "" || row.Shared.Container != "NRVU0000018", text)
		}
	}
}

func TestZoneAbbreviationMustAgreeWithTheTimezone(t *testing.T) {
	for _, test := range [][3]string{
		{"JST", "Asia/Tokyo", "+09:00"}, {"JST", "+09:00", "+09:00"}, {"SGT", "Asia/Singapore", "+08:00"},
		{"CEST", "Europe/Amsterdam", "+02:00"}, {"CET", "+01:00", "+01:00"}, {"LT", "Europe/Amsterdam", "+02:00"},
		{"JST", "Europe/Amsterdam"}, {"JST", "+02:00"}, {"JST", "UTC"}, {"CET", "Europe/Amsterdam"},
	} {
		text := strings.Replace(cleanInterchange, "1405:203", "1405"+test[0]+":303", 1)
		if row := parseText(t, text, &options{Timezone: test[1]}).Rows[0]; test[2] == "" {
			require.Contains(t, row.Error, "has the zone "+test[0], test)
		} else {
			require.Equal(t, "2026-07-01T14:05:00"+test[2], row.Shared.EventTime, test)
		}
	}
}

func TestIssueTimesKeepTheirOffsetsAndSeconds(t *testing.T) {
	parseTime := func(value string) IssueTime {
		text := "UNH+1+CODECO'BGM+34'DTM+137:20261025" + value + "'EQD+CN+CSQU3054383'UNT+5+1'"
		report := parseText(t, text, &options{Timezone: "America/Chicago"}).Rows[0].Report
		return ParseIssueTime(report.IssueTime, time.UTC)
	}
	for _, pair := range [][2]string{
		{"0250?+02:303", "0210?+01:303"}, {"0250CEST:303", "0210CET:303"}, {"025010:204", "025020:204"},
		{"0250?+0200:205", "0110UTC:303"}, {"0150CDT:303", "0110CST:303"}, {"0500:203", "0600?+08:303"},
	} {
		require.Equal(t, -1, parseTime(pair[0]).Compare(parseTime(pair[1])), pair)
	}
	require.Zero(t, parseTime("0250:203").Compare(parseTime("025030?+02:304")))
}

func TestPortsOfHeaderAndContainerMustAgree(t *testing.T) {
	parseMove := func(headerSegment string) (location, cause string) {
		text := "UNH+1+COARRI'BGM+44'LOC+11+DEHAM'" + headerSegment +
			"'EQD+CN+CSQU3054383'DTM+7:202607011400:203'LOC+11+NLRTM'UNT+8+1'"
		row := parseText(t, text, &options{Timezone: "UTC"}).Rows[0]
		return row.Shared.Location, row.Error
	}
	for segment, expected := range map[string]string{"LOC+9+NLRTM": "NLRTM", "LOC+165+BEANR": "BEANR", "LOC+9+CNSHA": ""} {
		location, cause := parseMove(segment)
		require.Equal(t, expected, location)
		require.Equal(t, expected == "", strings.Contains(cause, "add LOC+165"), cause)
	}
}

func TestEquipmentCountIsChecked(t *testing.T) {
	for count, isValid := range []bool{false, true, true, true, false} {
		text := fmt.Sprintf("UNH+1+CODECO'BGM+34'DTM+7:202607011400:203'EQD+CN+CSQU3054383'EQD+CN+NRVU0000002'"+
			"EQD+CH+CHASSIS9'CNT+16:%d'UNT+8+1'", count)
		require.Equal(t, isValid, parseText(t, text, &options{Timezone: "UTC"}).Rows[0].Error == "", count)
	}
}

func TestCodesOfDirectory00BGiveTheSameRows(t *testing.T) {
	text := strings.NewReplacer("95B", "00B", "BGM+44", "BGM+119", "BGM+36", "BGM+111", "LOC+165", "LOC+175").
		Replace(cleanInterchange)
	require.Equal(t, formatRows(t, cleanInterchange), formatRows(t, text))
	require.Contains(t, formatRows(t, strings.Replace(text, "BGM+111", "BGM+109", 1))[1], "GTIN")
}

func TestMemoryEstimateCoversWhatRowsRepeat(t *testing.T) {
	const rowCount, headerBytes = 1000, 8000
	value := strings.Repeat("9", headerBytes)
	for _, text := range []string{
		"container," + value + "\n" + strings.Repeat("CSQU3054383,1\n", rowCount),
		fmt.Sprintf("UNH+1+CODECO'BGM+34'DTM+7:202607011400:203'RFF+BN:%s'%sUNT+%d+1'", value,
			strings.Repeat("EQD+CN+CSQU3054383'", rowCount), rowCount+5),
	} {
		var reservedBytes int
		_, err := ParseWithBudget(&options{File: []byte(text), Timezone: "UTC"}, func(byteCount int) error {
			reservedBytes = byteCount
			return nil
		})
		require.NoError(t, err)
		require.Greater(t, reservedBytes, rowCount*headerBytes)
	}
	_, err := tryParseText(cleanFile, &options{To: value})
	require.ErrorContains(t, err, "more than 256 bytes")
}

func TestRepeatedPrivateColumnOptionAllocatesLittle(t *testing.T) {
	const columnCount = 300
	text := "container" + strings.Repeat(",X", columnCount) + "\nCSQU3054383\n"
	request := &options{PrivateColumn: strings.Fields(strings.Repeat("x ", columnCount))}
	require.Less(t, testing.AllocsPerRun(1, func() { parseText(t, text, request) }), float64(columnCount*columnCount))
}

func TestHeaderWithCodedNamesIsDetected(t *testing.T) {
	for _, names := range []string{"Move,Date,REF1,REF2", "Move,Date,2026,2027", "Kind,Due,Q1,Q2"} {
		requireLastRowRejected(t, "Container No,Move,Date,Seal No,Weight\nNRVU0000002,GTOT,2026-07-01 08:00,SL1001,2200\n"+
			"Leased,"+names+"\nNRVU0000018,GTOT,2026-07-01 08:00,BK77001,900\n")
	}
}

func TestHeaderWithACodeOrATimeIsDetected(t *testing.T) {
	for _, label := range []string{"ISO 6346", "JAN 2027", "VOY 412W", "Menu 2"} {
		requireLastRowRejected(t, "container,to,seal\nNRVU0000002,port1,SL1001\n\n"+label+
			",Receiver,Booking\nNRVU0000018,port1,BK77001\n")
	}
	for _, names := range []string{",Type,2026-12-11", ",Type,2026-12-11 08:00", "Box,Type,2026-12-11 08:00"} {
		requireLastRowRejected(t, "Container No,Move,Date,Seal No\nNRVU0000002,GTOT,2026-07-01 08:00,SL1001\n"+
			names+",Booking\nNRVU0000018,GTOT,2026-07-01 08:00,BK77001\n")
	}
}

// getErrorBelowRow puts row between two valid rows that have cells, and returns the error of the second.
func getErrorBelowRow(t *testing.T, header, cells, row string) string {
	text := header + "\nNRVU0000002," + cells + "\n" + row + "\nNRVU0000018," + cells + "\n"
	rows := parseText(t, text, &options{Timezone: "UTC"}).Rows
	require.Empty(t, rows[0].Error, text)
	return rows[len(rows)-1].Error
}

func TestBadMoveWithAWordInASharedColumnFailsAlone(t *testing.T) {
	for _, test := range [][3]string{
		{"container,to,seal", "port1,ML NL123455", "MSCU1234,port1,ML NL123456"},
		{"container,seal", "S1", "MSCU 12,broken"},
	} {
		require.Empty(t, getErrorBelowRow(t, test[0], test[1], test[2]), test)
	}
}

func TestPlaceholderWithAWordInTheSealColumnFailsAlone(t *testing.T) {
	for _, test := range [][3]string{
		{"to", "port1", "carrier2"}, {"to", "maersk", "maersk"}, {"event_type", "GTOT", "Gate In"},
		{"location", "NLRTM", "NLRTM"},
	} {
		for _, container := range []string{"illegible", "\nBAD"} {
			require.Empty(t, getErrorBelowRow(t, "container,"+test[0]+",seal", test[1]+",S1", container+","+test[2]+",broken"))
		}
	}
}

// TestLabelWithAWordInTheSealColumnFailsAlone has rows that are no headers, but read like one.
func TestLabelWithAWordInTheSealColumnFailsAlone(t *testing.T) {
	for _, test := range [][3]string{
		{"container,seal", "S1", ",broken"}, {"container,seal", "S1", "Subtotal,Acme"},
		{"container,seal", "S1", "Container,2\nTEU,4"}, {"container,seal", "SL1001", "Vessel:,ANNA"},
		{"container,seal,booking", "S1,B1", "Vessel,ANNA"},
		{"container,to,seal", "port1,ML 1001", "MSC 2034 567,port1,ML 1002"},
		{"container,to,seal", "port1,SL1001", "unknown,maersk,SL1002"},
		{"container,event_time,seal", "2026-07-01,S1", ",2026-07-01,broken"},
		{"container,event_time,seal", "2026-07-01,ML 1001", "not legible,2026-07-01,ML 1002"},
		{"container,event_type,seal", "GTOT,S1", "Equipment,Reefers"}, {"container,event_type,seal", "GTOT,S1", "Unit,kg"},
		{"container,to,seal", "port1,S1", ",carrier2,broken"}, {"container,to,seal", "port1,S1", "MSC1234,port1,broken"},
		{"container,to,seal", "maersk,S1", ",maersk,broken"},
		{"container,event_type,seal", "GTOT,S1", ",Gate In,broken"},
		{"container,location,seal", "NLRTM,S1", ",NLRTM,broken"},
		{"container,event_type,event_time,seal", "GTOT,2026-07-01 08:00,S1", ",Bobtail,2026-07-01 09:00,broken"},
		{"container,event_type,event_time,seal", "GTOT,2026-07-01 08:00,S1", "Chassis,Bobtail,2026-07-01 09:00,broken"},
	} {
		t.Run(test[2], func(t *testing.T) {
			nextError := getErrorBelowRow(t, test[0], test[1], test[2])
			require.Contains(t, nextError, "may be the header of another table")
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, nextError) })
		})
	}
}

func TestHeaderWithADateOrAPlaceholderIsDetected(t *testing.T) {
	for _, test := range []struct {
		header, values string
		secondHeaders  []string
	}{
		{"container,seal", "BK77001", []string{
			"05 JAN 2027,Booking", "05/01/27,Booking", "JAN2027,Booking", "Pending,Booking", "20270105,Booking",
		}},
		{"container,to,seal", "port1,BK77001", []string{
			"05 JAN 2027,Receiver,Booking", "2027-01-05,to,Booking", "20270105,Receiver,Booking",
			"Pending,Receiver,Booking", "ISO6346,Receiver,Booking 77001",
		}},
		{"container,event_time,seal", "2026-07-01 08:00,BK77001", []string{
			"Leased,2026-12-01,Booking", "Box,2026-12-01 08:00,Booking",
		}},
		{"container,to,event_time,seal", "port1,2026-07-01 08:00,BK77001", []string{
			"Box,Receiver,2026-12-01,Booking", "Leased,Receiver,2026-12-01 08:00,Booking",
		}},
	} {
		for _, secondHeader := range test.secondHeaders {
			t.Run(secondHeader, func(t *testing.T) {
				require.Contains(t, getErrorBelowRow(t, test.header, test.values, secondHeader), "may be the header")
			})
		}
	}
}

func TestMistypedContainerFailsAlone(t *testing.T) {
	for _, container := range []string{"mscu1234", "MSC1234", "MSCZ1234", "MSCU1OO234O", "mscu12345o7", "MSCU12345"} {
		for _, values := range []string{",port1,ML NL123456", ",port2,ML NL123456", ",port1,broken"} {
			if container+values == "MSC1234,port1,broken" {
				continue // See TestLabelWithAWordInTheSealColumnFailsAlone.
			}
			t.Run(container+values, func(t *testing.T) {
				require.Empty(t, getErrorBelowRow(t, "container,to,seal", "port1,ML NL1234", container+values))
			})
		}
	}
	for _, row := range []string{"MSCU12345,maersk,broken", "TBA,maersk,ML NL123456", "MSCU1234,maersk,broken"} {
		require.Empty(t, getErrorBelowRow(t, "container,to,seal", "port1,S1", row), row)
	}
}

func TestHeaderWithAnUnclosedQuoteIsDetected(t *testing.T) {
	const header, values = "container,to,seal", "port1,BK77001"
	require.Contains(t, getErrorBelowRow(t, header, values, `Leased,"Receiver,Booking`), "may be the header")
	require.Empty(t, getErrorBelowRow(t, header, values, `NRVU0000023,"port1,broken`))
}
