package importfile

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
	"google.golang.org/protobuf/proto"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

const cleanFile = "container,to,event_type,event_time,location,seal,booking\n" +
	"CSQU3054383,port1,GTIN,2026-07-01T14:00:00+02:00,NLRTM,007,Müller\n"

type options = nerovav1.ImportRequest

func readEmptySource(string) (*Source, error) { return &Source{}, nil }

func parseRequest(request *options) (*File, error) {
	return Parse(context.Background(), request, readEmptySource, func(int) error { return nil })
}

// tryParseText reads a file that maps no move as a list of registrations.
func tryParseText(text string, request *options) (*File, error) {
	request.File = []byte(text)
	file, err := parseRequest(request)
	if errors.Is(err, errNoMoveMapped) {
		registration := proto.CloneOf(request)
		registration.Mode = ModeRegister
		return parseRequest(registration)
	}
	return file, err
}

func parseText(t *testing.T, text string, request *options) *File {
	t.Helper()
	file, err := tryParseText(text, request)
	require.NoError(t, err, text)
	return file
}

func TestSpellingsOfOneFileGiveTheSameRow(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian,
		unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanFile, ",", "\t"))
	require.NoError(t, err)
	expected := parseText(t, cleanFile, &options{}).Rows[0]
	require.JSONEq(t, `{"container":"CSQU3054383","to":"port1","event_type":"GTIN",
		"event_time":"2026-07-01T14:00:00+02:00","location":"NLRTM","seals":["007"]}`,
		string(apijson.Marshal(expected.Shared)))
	for _, text := range []string{
		utf16,
		"\uFEFF" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		strings.ReplaceAll(cleanFile, "\n", "\r"),
		"sep=;\n" + strings.ReplaceAll(cleanFile, ",", ";"),
		"Container\nGate report, July\n\n" + cleanFile + ",,,\n\n" + strings.SplitAfter(cleanFile, "\n")[0],
		"booking|Seal|LOCATION|Event Time|eventType|To|Container\n" +
			"Müller|=\"007\"|nl rtm|1 Jul 2026 14:00 +0200|gtin| Port1 |csqu 305438-3",
		strings.Replace(cleanFile, "port1,GTIN,", ` "port1" , "GTIN",`, 1),
		strings.Replace(cleanFile, "007", "'007", 1),
	} {
		file := parseText(t, text, &options{})
		require.Len(t, file.Rows, 1, text)
		require.Empty(t, file.Rows[0].Error, text)
		require.Equal(t, apijson.Marshal(expected.Shared), apijson.Marshal(file.Rows[0].Shared), text)
		require.Equal(t, []*nerovav1.ImportCell{{Name: "booking", Value: "Müller"}}, file.Rows[0].PrivateCells, text)
	}
	latin := parseText(t, strings.Replace(cleanFile, "ü", "\xfc", 1), &options{Encoding: "windows-1252"})
	require.Equal(t, expected.PrivateCells, latin.Rows[0].PrivateCells)
}

func TestEachBadRowFailsAlone(t *testing.T) {
	const goodRow = "CSQU3054383,port1,,,\"two\nlines\"\n"
	for row, expected := range map[string]string{
		"CSQU3054383,,,,":                         "to is empty",
		"CSQU3054383":                             "to is empty",
		"CSQU3054383,port1,Acme,,":                "does not match",
		"CSQU3054383,port1,1.23457E+11,,":         "turned into a number",
		"CSQU3054383,port1,,2026-07-01 14:00,":    "--timezone",
		"CSQU3054383,port1,,01/07/2026 14:00Z,":   "--date-order",
		"CSQU3054383,port1,,,Smith, John":         "value in column 6",
		"CSQU3054383,port1,,,\"never closed":      "not closed",
		"CSQU3054383,port1,,,\"a \"quoted\" b\",": "not doubled",
	} {
		file := parseText(t, "container,to,seal,event_time,note\n"+goodRow+row+"\n"+goodRow+
			"CSQU3054383,port1,,,40\" box", &options{})
		require.Len(t, file.Rows, 4, row)
		require.Contains(t, file.Rows[1].Error, expected)
		for index, expectedLine := range []uint32{2, 4, 5, 7} {
			require.Equal(t, expectedLine, file.Rows[index].Line)
			require.Equal(t, index == 1, file.Rows[index].Error != "", row)
		}
	}
	require.Contains(t, parseText(t, "container\nCSQU3054384", &options{}).Rows[0].Error, "expected 3")
}

func TestRowsBetweenStrayQuotesAreReported(t *testing.T) {
	for _, rows := range []string{"NRVU0000002,\"\nNRVU0000018,\"\n", "NRVU0000002,\"high cube\nNRVU0000018,40\"\n"} {
		file := parseText(t, "container,note\n"+rows+
			"NRVU0000023,\"loaded with\nNRVU0000039\nand others, below deck\"\n", &options{})
		require.Len(t, file.Rows, 2)
		require.Contains(t, file.Rows[0].Error, "line 3 looks like another row")
		require.Empty(t, file.Rows[1].Error)
	}
}

func TestJoinedTablesNeedTheSameColumns(t *testing.T) {
	const firstTable = "container,seal,note\nNRVU0000002,1,Container\n\n"
	for _, secondTable := range []string{"container,note,seal\nNRVU0000018,rate 900,2\n",
		"container,seal,note,location\nNRVU0000018,2,,NLRTM\n"} {
		_, err := tryParseText(firstTable+secondTable, &options{})
		require.ErrorContains(t, err, "unrecognized_row: line 4")
	}
	file := parseText(t, firstTable+"Container,Seal,Note\nNRVU0000018,2,\n", &options{})
	require.Len(t, file.Rows, 2)
	require.Empty(t, file.Rows[1].Error)
}

func TestTotalRowIsNotRegisteredAsMarked(t *testing.T) {
	file := parseText(t, "container,weight\nDEPOT-17,900\nTotal,900\nDEPOT-18,900\n", &options{AsMarked: true})
	require.Empty(t, file.Rows[0].Error)
	require.Len(t, file.Rows, 2)
	require.Equal(t, "DEPOT18", file.Rows[1].Shared.Container)
}

func TestOnlyNamedOrMappedColumnsAreShared(t *testing.T) {
	const text = "Box No,Receiver,remark,load\nCSQU3054383,port1,rate 900,full\n"
	file := parseText(t, text, &options{Column: []string{"container=box no"}})
	require.Equal(t, ModeRegister, file.Layout.Mode)
	require.Equal(t, []string{"Receiver", "remark", "load"}, file.Layout.PrivateColumns)
	require.NotContains(t, string(apijson.Marshal(file.Rows[0].Shared)), "rate")

	file = parseText(t, text, &options{Column: []string{"container=Box No", "to=Receiver", "load=load"}})
	require.Equal(t, ModeHandoff, file.Layout.Mode)
	require.Equal(t, "laden", file.Rows[0].Shared.Load)
}

func TestFileErrorsNameTheFix(t *testing.T) {
	for text, expected := range map[string]string{
		"":                      "empty",
		"box,to\nCSQU3054383,a": "--column container=NAME",
		"container,to,To\n":     "both named",
		"container\nM\xfcller":  "--encoding",
		"PK\x03\x04":            "save it as CSV",
	} {
		_, err := tryParseText(text, &options{})
		require.ErrorContains(t, err, expected)
	}
	_, err := tryParseText(cleanFile, &options{Column: []string{"to=Receiver"}})
	require.ErrorContains(t, err, `no column is named "Receiver"`)
}

func TestEverydayHeadersAndValues(t *testing.T) {
	for _, text := range []string{
		"Container No,Move,Date/Time,F/E,Seal No,Type\nCSQU3054383,Gate In,202701051030,F,007,40HC\nTotal,,,1,,\n",
		"Cntr No;Event;Date;Time;Status;Seals;Type\nCSQU3054383;GATE-IN;2027-01-05;10:30;Full;007;40HC\n;Total: 1\n",
		"Unit Nbr,event_type,Time,load,seal,Type\nCSQU3054383,in,5 Jan 2027 10:30,f,007,40HC\nTOTAL,1 container\n",
	} {
		file := parseWithSuggestedFlags(t, text, &options{Timezone: "+01:00"})
		require.Equal(t, ModeMovement, file.Layout.Mode)
		require.Equal(t, []string{"Type"}, file.Layout.PrivateColumns)
		require.Len(t, file.Rows, 1, text)
		require.JSONEq(t, `{"container":"CSQU3054383","event_type":"GTIN","event_time":"2027-01-05T10:30:00+01:00",
			"load":"laden","seals":["007"]}`, string(apijson.Marshal(file.Rows[0].Shared)), file.Rows[0].Error)
	}
	require.Empty(t, parseWithSuggestedFlags(t, "Container No,Move,Date\n", &options{}).Rows)
	mostlyUnknown := parseWithSuggestedFlags(t, "Container No,Move\nA1,Shift\nA2,Shift\nA3,Gate Out\n",
		&options{AsMarked: true})
	require.Equal(t, "GTOT", mostlyUnknown.Rows[2].Shared.EventType)
	file := parseText(t, "shipper,container,location\nTotal Energy,,NLRTM\n", &options{})
	require.Equal(t, "container is empty", file.Rows[0].Error)
}

func TestPrivateColumnsNeedTheUsersDecision(t *testing.T) {
	const text = "container,to,event_type,load,Seal No\nCSQU3054383,port1,DISC,E,007\n"
	_, err := tryParseText(text, &options{})
	require.ErrorContains(t, err, `--column load=load, or keep it private with --private-column load`)
	file := parseText(t, text, &options{PrivateColumn: []string{"load"}})
	require.Equal(t, []string{"load", "Seal No"}, file.Layout.PrivateColumns)
	require.Contains(t, file.Layout.Notes, `To share "Seal No", add --column 'seal=Seal No'.`)
	require.Equal(t, "empty", parseText(t, text, &options{Column: []string{"load=load"}}).Rows[0].Shared.Load)
}

func TestFileWithoutAnEventIsRegisteredOnlyOnRequest(t *testing.T) {
	for _, header := range []string{"Gate Out", "Date", "Ausfahrt", "出场", ""} {
		text := "container," + header + "\nCSQU3054383,2027-01-05\n"
		_, err := parseRequest(&options{File: []byte(text)})
		require.ErrorContains(t, err, "--mode register", header)
		require.Equal(t, ModeMovement, parseText(t, text, &options{EventType: "GTOT"}).Layout.Mode)
		require.Equal(t, ModeRegister, parseText(t, text, &options{Mode: "register"}).Layout.Mode)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(cleanFile))
	f.Add([]byte(cleanInterchange))
	f.Add([]byte("sep=;\ncontainer;to\n\"a\" ;\"b\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := tryParseText(string(data), &options{})
		if err != nil {
			return
		}
		for _, row := range file.Rows {
			require.True(t, row.Shared.Container != "" || row.Error != "")
		}
	})
}

func TestLongHeaderCellIsNotReadAgainForEachRow(t *testing.T) {
	const headerCellBytes, rowCount = 20_000, 1000
	text := "Note" + strings.Repeat(" ", headerCellBytes) + "X,container\n" + strings.Repeat("a,CSQU3054383\n", rowCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.Len(t, parseText(t, text, &options{}).Rows, rowCount)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(headerCellBytes*rowCount))
}

func TestMemoryEstimateCoversWhatRowsRepeat(t *testing.T) {
	const rowCount, headerBytes = 1000, 8000
	value := strings.Repeat("9", headerBytes)
	for _, text := range []string{
		"container,to," + value + "\n" + strings.Repeat("CSQU3054383,a,1\n", rowCount),
		fmt.Sprintf("UNH+1+CODECO'BGM+34'DTM+7:202607011400:203'RFF+BN:%s'%sUNT+%d+1'", value,
			strings.Repeat("EQD+CN+CSQU3054383'", rowCount), rowCount+5),
	} {
		var reservedBytes int
		request := &options{File: []byte(text), Timezone: "UTC"}
		_, err := Parse(t.Context(), request, readEmptySource, func(byteCount int) error {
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
