package importfile

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/api/apijson"
)

const cleanInterchange = `UNB+UNOC:3+DELTA+LINE+260701:1600+77'
UNH+1+COARRI:D:95B:UN:ITG12'
BGM+44+D501+9'
TDT+20+042W+1++LIN:172+++9811000:146::ALBATROS'
LOC+11+NLRTM:139:6+DLT:TER'
NAD+CA+LIN'
EQD+CN+CSQU3054383+45G1:102:5++3+5'
RFF+BN:BK?+1'
DTM+203:202607011405:203'
SEL+007+CA'
FTX+DAR+++Tür?'s hinge?: bent??'
DAM+1+DT:::dent+L:::left side'
CNT+16:1'
UNT+13+1'
UNH+2+CODECO:D:95B:UN'
BGM+36'
EQD+CN+NRVU0000002+22G1+++4'
DTM+7:202607011500?+02:303'
LOC+165+NLRTM+GATE4'
FTX+DAR+++OK'
TDT+1++3++:::Jansen+++BX12'
CNT+16:1'
UNT+9+2'
UNZ+2+77'
`

func formatRows(t *testing.T, text string) (rows []string) {
	for _, row := range parseText(t, text,
		&options{Timezone: "Europe/Amsterdam", Party: []string{"lin=carrier1"}}).Rows {
		require.Empty(t, row.Error, text)
		row.Line, row.Segment = 0, 0
		row.Text = nil
		rows = append(rows, string(apijson.Marshal(row)))
	}
	return rows
}

func TestMessagesBecomeRows(t *testing.T) {
	rows := parseText(t, cleanInterchange, &options{Timezone: "+01:00", Party: []string{"lin=carrier1"}}).Rows
	require.Len(t, rows, 2)
	require.JSONEq(t, `{"container":"CSQU3054383","company":"carrier1","event_type":"DISC","load":"laden",
		"event_time":"2026-07-01T14:05:00+01:00","location":"NLRTM","facility":"DLT","vessel":"9811000","voyage":"042W",
		"seals":["007"],"remark":"Damage: Tür's hinge: bent?; dent left side"}`,
		string(apijson.Marshal(rows[0].Shared)))
	require.JSONEq(t, `{"name":"booking","value":"BK+1"}`, string(apijson.Marshal(rows[0].PrivateCells[0])))
	require.Equal(t, "202607011600", rows[0].Report.IssueTime)
	require.JSONEq(t, `{"container":"NRVU0000002","event_type":"GTOT","event_time":"2026-07-01T15:00:00+02:00",
		"load":"empty","location":"NLRTM","facility":"GATE4","outside_party":"Jansen"}`,
		string(apijson.Marshal(rows[1].Shared)))
	require.EqualValues(t, 17, rows[1].Segment)
}

func TestSpellingsOfOneInterchangeGiveTheSameRows(t *testing.T) {
	oneLine := strings.ReplaceAll(cleanInterchange, "\n", "")
	replaceDelimiters := func(component, element, terminator string) string {
		return strings.NewReplacer("?+", "+", "?:", ":", "?'", "'", "??", "?", ":", component, "+", element,
			"'", terminator).Replace(cleanInterchange)
	}
	texts := []string{
		oneLine, "UNA:+.? '" + oneLine, "\uFEFF\r\n" + strings.ReplaceAll(cleanInterchange, "\n", " \r\n") + "\x1a",
		strings.Replace(cleanInterchange, "ü", "\xfc", 1),
		"UNA|*.\\ ~\n" + replaceDelimiters("|", "*", "~"), replaceDelimiters("\x1f", "\x1d", "\x1c"),
		strings.NewReplacer("UNH+1", "UNG+COARRI+A+B+260701:1600+5'UNH+1", "UNZ+2", "UNE+2+5'UNZ+1").Replace(oneLine),
		strings.NewReplacer("BGM+44", "BGM+98", "UNT+13", "UNT+000013", "+260701:", "+20260701:").Replace(oneLine),
	}
	for width := 60; width <= 80; width++ {
		texts = append(texts, regexp.MustCompile(fmt.Sprintf(".{%d}", width)).ReplaceAllString(oneLine, "$0\r\n"))
	}
	for _, text := range texts {
		require.Equal(t, formatRows(t, cleanInterchange), formatRows(t, text), text)
	}
	require.Len(t, formatRows(t, texts[4]+cleanInterchange), 4)
}

func TestDamagedMessageIsRefusedBySegment(t *testing.T) {
	for _, test := range [][3]string{
		{"SEL+007+CA'\n", "", `segment 13 "UNT": the control count is "13", expected 12`},
		{"SEL+007+CA'", "SEL+007+CA", `segment 13 "UNT"`},
		{"UNT+13+1'", "UNT+13+9'", `segment 14 "UNT": the control reference is "9"`},
		{"UNT+13+1'", "", `segment 13 "CNT": the message ends here, without UNT`},
		{"SEL+007", "S#L+007", `segment 10 "S#L": the tag`},
		{"SEL+007", "EQX+007", `segment 10 "EQX": COARRI has no such segment`},
		{"SEL+007", "SEL+0\x007", `segment 10 "SEL": it contains a control character`},
		{"202607011405", "202613011405", `segment 9 "DTM": "202613011405" is not a time of format 203`},
		{"202607011405:203", "202607011405+02:303", `segment 9 "DTM": it has a second data element`},
		{"++3+5'", "++3+X'", `segment 7 "EQD": the full/empty indicator`},
		{"BGM+44", "BGM+34", `segment 3 "BGM": the document name is "34"`},
		{"D501+9", "D501+13", `segment 3 "BGM": the message function is "13"`},
		{"COARRI", "BAPLIE", `segment 2 "UNH": the message type is "BAPLIE"`},
	} {
		rows := parseText(t, strings.Replace(cleanInterchange, test[0], test[1], 1), &options{Timezone: "UTC"}).Rows
		require.Len(t, rows, 2, test)
		require.Contains(t, rows[0].Error, test[2])
		require.Equal(t, "CSQU3054383", rows[0].Shared.Container)
		require.Empty(t, rows[1].Error, test)
	}
}

func TestEveryTruncationIsReported(t *testing.T) {
	for length := range len(strings.TrimSpace(cleanInterchange)) {
		if file, err := tryParseText(cleanInterchange[:length], &options{Timezone: "UTC"}); err == nil {
			require.NotEmpty(t, file.Rows[len(file.Rows)-1].Error, cleanInterchange[:length])
		}
	}
}

func TestUnusableMoveFailsAlone(t *testing.T) {
	const text = "UNH+1+CODECO'BGM+34'EQD+CN+CSQU3054384'DTM+7:202607011500UTC:303'" +
		"EQD+CN+CSQU3054383'DTM+7:202607011500CST:303'EQD+CN+CSQU3054383'EQD+CH+CHASSIS9'" +
		"EQD+CN+CSQU3054383'DTM+7:202607011500-0530:205'UNT+11+1'"
	file := parseText(t, text, &options{})
	require.Len(t, file.Rows, 4)
	for index, expected := range []string{"expected 3", "--timezone", "no DTM+7"} {
		require.Contains(t, file.Rows[index].Error, expected)
	}
	require.Equal(t, "2026-07-01T15:00:00-05:30", file.Rows[3].Shared.EventTime)
	require.Len(t, file.Layout.Notes, 1)
}

func TestInterchangeWithTestIndicatorAllowsOnlyADryRun(t *testing.T) {
	text := strings.Replace(cleanInterchange, "+77'", "+77++++++1'", 1)
	require.Contains(t, parseText(t, text, &options{}).Rows[1].Error, "test indicator")
	require.Empty(t, parseText(t, text, &options{DryRun: true}).Rows[1].Error)
}
