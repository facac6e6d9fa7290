package importfile

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/google/shlex"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/api/apijson"
)

var suggestedFlagsPattern = regexp.MustCompile(`(?:, add|skip it with) (--.*)$`)

// parseWithSuggestedFlags requires that text is refused, and parses it again with the flags that the error suggests.
func parseWithSuggestedFlags(t *testing.T, text string, request *options) *File {
	t.Helper()
	_, err := tryParseText(text, request)
	require.Regexp(t, suggestedFlagsPattern, err, text)
	arguments, err := shlex.Split(suggestedFlagsPattern.FindStringSubmatch(err.Error())[1])
	require.NoError(t, err)
	var flags pflag.FlagSet
	flags.StringArrayVar(&request.Column, "column", request.Column, "")
	flags.StringArrayVar(&request.Pattern, "pattern", nil, "")
	flags.StringArrayVar(&request.IgnoreRows, "ignore-rows", nil, "")
	require.NoError(t, flags.Parse(arguments))
	return parseText(t, text, request)
}

func insertBetweenData(row string) string {
	return "container,booking,seal\nNRVU0000002,B1,S1\n" + row + "\nNRVU0000018,B2,S2\n"
}

func TestUnrecognizedRowBetweenDataRefusesTheFile(t *testing.T) {
	for _, row := range []string{
		// These are headers of a second table.
		"Leased,Rate", "TBA,Booking", "VOY41200,Booking", "VOY4120,port1,Booking 77001",
		"Container No,Move,Booking", "Box,2026", "Leased,2026", "箱号,运费", ",Kind,Rate",
		"Container 40ft,Move,Rate", "ISO6346,Receiver,Booking 77001", "Peru2027,port1,Booking", "JAN2027,Rate 202701",
		"20270105,Booking", "Menu 2,Receiver,Booking", "Tank,Art,Total", "Page 2 of 2,Move,Booking",
		"Leased,Booking,Page 2 of 2", `Leased,"Receiver,Booking`, "Pending,Receiver,2026-12-01",
		// These are group lines and moves without a container, which no rule tells from such headers.
		",Export", "Vessel:,ANNA", "Subtotal,Acme", "Reefers", ",kg,kg", "-----,----", "#REF!,#REF!", "illegible,B3,S3",
		",B3,S3", "BOX17,B3,S3", "Owner's (40')",
	} {
		text := insertBetweenData(row)
		_, err := tryParseText(text, &options{})
		require.ErrorContains(t, err, "unrecognized_row: line 3", row)
		file := parseWithSuggestedFlags(t, text, &options{})
		require.Len(t, file.Rows, 2, row)
		require.Contains(t, file.Layout.Notes[0], "Line 3", row)

		rows := parseText(t, insertBetweenData("")+row+"\n", &options{}).Rows
		require.Len(t, rows, 3, row)
		require.Empty(t, rows[1].Error, row)
		require.NotEmpty(t, rows[2].Error, row)
	}
}

func TestLastRowWithoutAContainerNamesTheCause(t *testing.T) {
	require.Contains(t, parseText(t, insertBetweenData("")+",B3,S3\n", &options{}).Rows[2].Error, "container is empty")
}

func TestMisplacedQuoteAfterAQuotedDelimiterFailsAlone(t *testing.T) {
	rows := parseText(t, `customer,container,cargo,seal
"Acme, Inc.",NRVU0000002,Pipes,SL1001
"Acme, Inc.","NRVU0000023","Pipes 12" long","SL1002"
"Acme, Inc.",NRVU0000018,Pipes,SL1003
`, &options{}).Rows
	require.NotEmpty(t, rows[1].Error)
	require.Empty(t, rows[2].Error)
}

func TestTotalsPageNumbersAndRepeatedTitlesAreIgnored(t *testing.T) {
	const title = "Terminal,Delta\nDate,2026-07-01\n"
	for _, row := range []string{
		"Subtotal,,12", ",Total: 1", "Summe,3 units", "Page 1 of 2", ",Page,1", ",,", "CONTAINER,Booking,Seal,",
		"Page 2\n" + title + "container,booking,seal",
	} {
		rows := parseText(t, title+insertBetweenData(row), &options{}).Rows
		require.Len(t, rows, 2, row)
		require.Equal(t, []string{"S2"}, rows[1].Shared.Seals, row)
	}
}

func TestSecondHeaderCannotBeIgnored(t *testing.T) {
	for _, row := range []string{"container,seal,booking", "Booking,Container"} {
		_, err := tryParseText(insertBetweenData(row), &options{IgnoreRows: []string{"."}})
		require.ErrorContains(t, err, "unrecognized_row: line 3 is the header", row)
	}
}

func TestTotalThatCanBeAHeaderIsIgnoredOnlyBelowTheData(t *testing.T) {
	for _, row := range []string{"Total charges,2026", ",Total"} {
		_, err := tryParseText(insertBetweenData(row), &options{})
		require.ErrorContains(t, err, "unrecognized_row: line 3", row)
		require.Len(t, parseText(t, insertBetweenData("")+row+"\nPage 1 of 1\n", &options{}).Rows, 2, row)
	}
}

func TestCSVValuesAreNotInvented(t *testing.T) {
	for cells, expected := range map[string]string{
		"Genoa,": "is a name", "ZZABC,": "ISO 3166", ",2026-07-01 10:00-12:00": "range", ",2026-07-01 02:00-05:00": "range",
		"Paris,": "", "nlrtm,2026-07-01 02:00-04:00": "", ",2026-07-01 14:00-07:00": "", ",2026-07-01T02:00-05:00": "",
	} {
		row := parseText(t, "container,location,event_time\nNRVU0000002,"+cells+"\n",
			&options{Timezone: "America/New_York", LocationCode: []string{"PARIS=FRPAR"}}).Rows[0]
		require.Contains(t, row.Error, expected, cells)
		require.Equal(t, expected == "", row.Error == "", cells)
	}
}

func TestIgnorePatternNeverSkipsAContainer(t *testing.T) {
	require.Len(t, parseText(t, insertBetweenData("Reefers"), &options{IgnoreRows: []string{"."}}).Rows, 2)
	_, err := tryParseText(insertBetweenData("Note,\"\nNRVU0000023,B3,S3\nNote,\""), &options{IgnoreRows: []string{"."}})
	require.ErrorContains(t, err, "line 4 looks like another row")
}

func TestMistypedContainerFailsAlone(t *testing.T) {
	for _, row := range []string{
		"NRVU0000003,B3,S3", "MSCU1OO234O,B3,S3", "mscu12345o7", "MSCU12345", "NRVU 00002,B3", "MSC1234567,B3",
		`NRVU0000023,"B3,S3`, `"Acme, Inc.","NRVU0000023","Pipes 12" long"`,
	} {
		rows := parseText(t, insertBetweenData(row), &options{}).Rows
		require.NotEmpty(t, rows[1].Error, row)
		require.Empty(t, rows[2].Error, row)
	}
}

func TestLaterHeaderWithMoreColumnsDoesNotReplaceTheFirst(t *testing.T) {
	_, err := tryParseText("container,to\nNRVU0000003,port1\n\ncontainer,to,seal\nNRVU0000018,port1,S1\n", &options{})
	require.ErrorContains(t, err, "unrecognized_row: line 4")
}

func TestTitleWithADateIsNoRow(t *testing.T) {
	for _, title := range []string{
		"Yard 2026-07-01", "Week 2026-27", "Peru 2026-07-01", "From 01.07.2026,To 02.07.2026", "Vessel,ANNA,IMO 9321483",
		"GATE-REPORT-W27,Delta", "Report,RPT20260701", "W27,Delta",
	} {
		require.Len(t, parseText(t, title+"\ncontainer,booking\nNRVU0000018,B1\n", &options{}).Rows, 1, title)
	}
}

func TestRowAboveTheHeaderIsInvalid(t *testing.T) {
	for _, row := range []string{"NRVU0000002,GTOT", "NRVU0000003", "BOX17,GTOT", "GTOT;nrvu 000000-2"} {
		file := parseText(t, "Gate report 2026,\n"+row+"\ncontainer,event_type\nNRVU0000018,GTOT\n",
			&options{AsMarked: row == "BOX17,GTOT"})
		require.Len(t, file.Rows, 2, row)
		require.Contains(t, file.Rows[0].Error, "above the header in line 3")
		require.Empty(t, file.Rows[1].Error)
	}
}

func TestLabelsWithDigitsAreNotRegisteredAsMarked(t *testing.T) {
	file := parseText(t, "container\nBOX 17\nSUBTOTAL 1\nBOX18\n2 units\nPrinted 2026-07-01\nTotal 2\nPage 1 of 1\n",
		&options{AsMarked: true})
	require.Len(t, file.Rows, 4)
	for index, row := range file.Rows {
		require.Equal(t, index >= 2, strings.Contains(row.Error, "is not a container number"), row)
	}
	require.Len(t, file.Layout.Notes, 3)
}

func TestFreeTextNeedsAPattern(t *testing.T) {
	const text = "container,Trucker\nNRVU0000002,Jansen\nNRVU0000018,Jansen rate 900\n"
	request := &options{Column: []string{"outside_party=Trucker"}}
	require.Equal(t, "Jansen rate 900", parseWithSuggestedFlags(t, text, request).Rows[1].Shared.OutsideParty)
	request.Pattern = []string{"outside_party=smit|jansen"}
	rows := parseText(t, text, request).Rows
	require.Equal(t, "Jansen", rows[0].Shared.OutsideParty)
	require.Contains(t, rows[1].Error, "does not match")
	for pattern, expected := range map[string]string{
		"to=any": "FIELD one of", "seal=": "0 bytes", "seal=a)|(b": "unexpected )", "seal=(abc){900}": "elements",
	} {
		_, err := tryParseText(text, &options{Pattern: []string{pattern}})
		require.ErrorContains(t, err, expected, pattern)
	}
}

func TestDefaultSealPattern(t *testing.T) {
	for seal, isValid := range map[string]bool{
		"0047": true, "SL-550917": true, "ML-NL123456": true, "ml nl123456": true, "OOLGHK1234": true, "A1;B2": true,
		"Acme": false, "rate 900": false, "EUR 900": false, "Booking 77001": false, "A1;Smit": false,
		"jo@acme.example": false, "1250.50": false, "2026-07-01": false,
	} {
		row := parseText(t, "container,seal\nNRVU0000002,"+seal+"\n", &options{}).Rows[0]
		require.Equal(t, isValid, row.Error == "", seal)
	}
}

// TestPrivateMarkerNeverReachesASharedField joins tables with shuffled columns. A later table has its own header, one
// with other names, or none.
func TestPrivateMarkerNeverReachesASharedField(t *testing.T) {
	const marker = "CONFIDENTIAL"
	var validRowCount int
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		chooseText := func(texts ...string) string { return texts[random.IntN(len(texts))] }
		var lines [][]string
		for tableIndex := range 1 + random.IntN(3) {
			columns := [][2]string{
				{"container", "NRVU0000002"}, {"event_type", "GTIN"}, {"event_time", "2026-07-01T08:00Z"}, {"seal", "S1"},
				{"location", "NLRTM"}, {"Booking", marker + "77"}, {"remark", marker}, {"Seal No", marker + " 9"},
			}
			columns = slices.DeleteFunc(columns, func(column [2]string) bool {
				return column[0] != "container" && random.IntN(2) == 0
			})
			random.Shuffle(len(columns), func(left, right int) { columns[left], columns[right] = columns[right], columns[left] })
			var header, otherHeader, values []string
			for _, column := range columns {
				header, values = append(header, column[0]), append(values, column[1])
				otherHeader = append(otherHeader, chooseText("", "TBA", "Rate", "Total", "2026", "VOY4120", "Page 2"))
			}
			if tableIndex > 0 {
				header = [][]string{header, otherHeader, nil}[random.IntN(3)]
			}
			lines = append(lines, header, values, []string{chooseText("", "", "Total 1", "Page 1 of 2")}, values)
		}
		text, delimiter := "", chooseText(",", ";", "\t", "|")
		for _, cells := range lines {
			text += strings.Join(cells, delimiter) + "\n"
		}
		file, err := tryParseText(text, &options{Mode: ModeMovement})
		if err != nil {
			continue
		}
		for _, row := range file.Rows {
			if row.Error == "" {
				validRowCount++
				require.NotContains(t, string(apijson.Marshal(row.Shared)), marker, fmt.Sprint("seed ", seed, "\n", text))
			}
		}
	}
	require.Greater(t, validRowCount, 2000)
}
