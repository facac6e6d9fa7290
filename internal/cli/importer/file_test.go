package importer

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/nerova-freight/ledger/internal/api/apijson"
)

const cleanFile = "container,to,event_type,event_time,location,seal,booking\n" +
	"CSQU3054383,port1,GTIN,2026-07-01T14:00:00+02:00,NLRTM,007,Müller\n"

func parseText(t *testing.T, text string, options ParseOptions) *File {
	t.Helper()
	file, err := Parse(strings.NewReader(text), options)
	require.NoError(t, err, text)
	return file
}

func TestSpellingsOfOneFileGiveTheSameRow(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(cleanFile, ",", "\t"))
	require.NoError(t, err)
	expected := parseText(t, cleanFile, ParseOptions{}).Rows[0]
	require.JSONEq(t, `{"container":"CSQU3054383","to":"port1","event_type":"GTIN","event_time":"2026-07-01T14:00:00+02:00",
		"location":"NLRTM","seals":["007"]}`, string(apijson.Marshal(expected.Arguments)))
	for _, text := range []string{
		utf16,
		"\uFEFF" + strings.ReplaceAll(cleanFile, "\n", "\r\n"),
		strings.ReplaceAll(cleanFile, "\n", "\r"),
		"sep=;\n" + strings.ReplaceAll(cleanFile, ",", ";"),
		"Container\nGate report, July\n\n" + cleanFile + ",,,\n\n" + strings.SplitAfter(cleanFile, "\n")[0],
		"booking|Seal|LOCATION|Event Time|eventType|To|Container\nMüller|=\"007\"|nl rtm|1 Jul 2026 14:00 +0200|gtin| Port1 |csqu 305438-3",
		strings.Replace(cleanFile, "port1,GTIN,", ` "port1" , "GTIN",`, 1),
		strings.Replace(cleanFile, "007", "'007", 1),
	} {
		file := parseText(t, text, ParseOptions{})
		require.Len(t, file.Rows, 1, text)
		require.NoError(t, file.Rows[0].Err, text)
		require.Equal(t, apijson.Marshal(expected.Arguments), apijson.Marshal(file.Rows[0].Arguments), text)
		require.Equal(t, map[string]string{"booking": "Müller"}, file.Rows[0].PrivateCells, text)
		require.Equal(t, expected.identity, file.Rows[0].identity, text)
	}
	latin := parseText(t, strings.Replace(cleanFile, "ü", "\xfc", 1), ParseOptions{Encoding: "windows-1252"})
	require.Equal(t, expected.PrivateCells, latin.Rows[0].PrivateCells)
}

func TestEachBadRowFailsAlone(t *testing.T) {
	const goodRow = "CSQU3054383,port1,,,\"two\nlines\"\n"
	for row, expected := range map[string]string{
		"CSQU3054383,,,,":                         "to is empty",
		"CSQU3054383":                             "to is empty",
		",port1,,,":                               "container is empty",
		"CSQU3054383,port1,1.23457E+11,,":         "turned into a number",
		"CSQU3054383,port1,,2026-07-01 14:00,":    "--timezone",
		"CSQU3054383,port1,,01/07/2026 14:00Z,":   "--date-order",
		"CSQU3054383,port1,,,Smith, John":         "value in column 6",
		"CSQU3054383,port1,,,\"never closed":      "not closed",
		"CSQU3054383,port1,,,\"a \"quoted\" b\",": "not doubled",
	} {
		file := parseText(t, "container,to,seal,event_time,note\n"+goodRow+row+"\n"+goodRow+"CSQU3054383,port1,,,40\" box", ParseOptions{})
		require.Len(t, file.Rows, 4, row)
		require.ErrorContains(t, file.Rows[1].Err, expected)
		for index, expectedLine := range []int{2, 4, 5, 7} {
			require.Equal(t, expectedLine, file.Rows[index].Line)
			require.Equal(t, index == 1, file.Rows[index].Err != nil, row)
		}
	}
	require.ErrorContains(t, parseText(t, "container\nCSQU3054384", ParseOptions{}).Rows[0].Err, "expected 3")
}

func TestRowsBetweenStrayQuotesAreReported(t *testing.T) {
	for _, rows := range []string{"NRVU0000002,\"\nNRVU0000018,\"\n", "NRVU0000002,\"high cube\nNRVU0000018,40\"\n"} {
		file := parseText(t, "container,note\n"+rows+"NRVU0000023,\"loaded with\nNRVU0000039\nand others, below deck\"\n", ParseOptions{})
		require.Len(t, file.Rows, 2)
		require.ErrorContains(t, file.Rows[0].Err, "line 3 looks like another row")
		require.NoError(t, file.Rows[1].Err)
	}
}

func TestJoinedTablesNeedTheSameColumns(t *testing.T) {
	const firstTable = "container,seal,note\nNRVU0000002,1,Container\n\n"
	for _, secondTable := range []string{"container,note,seal\nNRVU0000018,rate 900,2\n", "container,seal,note,location\nNRVU0000018,2,,NLRTM\n"} {
		_, err := Parse(strings.NewReader(firstTable+secondTable), ParseOptions{})
		require.ErrorContains(t, err, "lines 1 and 4 are headers of tables with different columns")
	}
	file := parseText(t, firstTable+"Container,Seal,Note\nNRVU0000018,2,\n", ParseOptions{})
	require.Len(t, file.Rows, 2)
	require.NoError(t, file.Rows[1].Err)
}

func TestTotalRowIsNotRegisteredAsMarked(t *testing.T) {
	file := parseText(t, "container,weight\nDEPOT-17,900\nTotal,900\n", ParseOptions{AsMarked: true})
	require.NoError(t, file.Rows[0].Err)
	require.ErrorContains(t, file.Rows[1].Err, `"Total" has no digit`)
}

func TestOnlyNamedOrMappedColumnsAreShared(t *testing.T) {
	const text = "Box No,Receiver,remark,load\nCSQU3054383,port1,rate 900,full\n"
	file := parseText(t, text, ParseOptions{ColumnNames: map[Field]string{FieldContainer: "box no"}})
	require.Equal(t, ModeRegister, file.Mode)
	require.Equal(t, []string{"Receiver", "remark", "load"}, file.PrivateColumns)
	require.NotContains(t, string(apijson.Marshal(file.Rows[0].Arguments)), "rate")

	file = parseText(t, text, ParseOptions{ColumnNames: map[Field]string{FieldContainer: "Box No", FieldTo: "Receiver", FieldLoad: "load"}})
	require.Equal(t, ModeHandoff, file.Mode)
	require.Equal(t, "laden", file.Rows[0].Arguments.Load)
}

func TestFileErrorsNameTheFix(t *testing.T) {
	for text, expected := range map[string]string{
		"":                      "empty",
		"box,to\nCSQU3054383,a": "--column container=NAME",
		"container,to,To\n":     "both named",
		"container\nM\xfcller":  "--encoding",
		"PK\x03\x04":            "save it as CSV",
	} {
		_, err := Parse(strings.NewReader(text), ParseOptions{})
		require.ErrorContains(t, err, expected)
	}
	_, err := Parse(strings.NewReader(cleanFile), ParseOptions{ColumnNames: map[Field]string{FieldTo: "Receiver"}})
	require.ErrorContains(t, err, `no column is named "Receiver"`)
}

func TestIdentityTellsARecurringMoveFromARepeatedRow(t *testing.T) {
	getIdentity := func(row, batch string) string {
		return parseText(t, "container,to,event_time,booking\nCSQU3054383,port1,"+row, ParseOptions{Batch: batch}).Rows[0].identity
	}
	require.Equal(t, getIdentity("2026-07-01T12:00Z,A", ""), getIdentity("2026-07-01T14:00+02:00,B", ""))
	require.NotEqual(t, getIdentity("2026-07-01T12:00Z,A", ""), getIdentity("2026-08-01T12:00Z,A", ""))
	require.Equal(t, getIdentity(",A", ""), getIdentity(",B", ""))
	require.NotEqual(t, getIdentity(",A", ""), getIdentity(",A", "august"))
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(cleanFile))
	f.Add([]byte("sep=;\ncontainer;to\n\"a\" ;\"b\n"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := Parse(bytes.NewReader(data), ParseOptions{})
		if err != nil {
			return
		}
		for _, row := range file.Rows {
			require.Equal(t, row.Err == nil, row.identity != "")
		}
	})
}
