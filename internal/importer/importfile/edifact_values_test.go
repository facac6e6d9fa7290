package importfile

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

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

func TestBothQualifiersOfATimeOrALocationMustAgree(t *testing.T) {
	const stated, equipment = "DTM+7:202607051000:203'LOC+165+NLRTM'", "EQD+CN+CSQU3054383'"
	for segment, isContradiction := range map[string]bool{
		"DTM+203:202607031000:203": true, "DTM+203:202607051001:203": true, "DTM+203:20260704:102": true,
		"DTM+203:202607051000:203": false, "DTM+203:20260705100030:204": false, "DTM+203:20260705:102": false,
		"DTM+203:202607050800UTC:303": false, "DTM+203:202607051000UTC:303": true,
		"LOC+175+DEHAM": true, "LOC+175+NLRTM+DLT": false, "LOC+175+DLT:TER": false,
	} {
		for _, beginning := range []string{"CODECO'BGM+36'", "COARRI'BGM+44'"} {
			parseError := func(body string) string {
				text := fmt.Sprintf("UNH+1+%s%sUNT+%d+1'", beginning, body, strings.Count(body, "'")+3)
				return parseText(t, text, &options{Timezone: "Europe/Amsterdam"}).Rows[0].Error
			}
			both := stated + segment + "'"
			for _, body := range []string{equipment + both, both + equipment} {
				if isContradiction {
					require.Contains(t, parseError(body), "contradicts", body)
				} else {
					require.Empty(t, parseError(body), body)
				}
			}
			require.Empty(t, parseError(both+equipment+stated), "the move uses neither value of the header")
		}
	}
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

// parseGateIn reads a message with further segments before and after its EQD.
func parseGateIn(t *testing.T, headerSegments, equipmentSegments string, locationCodes ...string) *nerovav1.ImportRow {
	text := "UNH+1+CODECO'BGM+34'" + headerSegments + "EQD+CN+CSQU3054383'DTM+7:202607011400:203'" + equipmentSegments
	text += fmt.Sprintf("UNT+%d+1'", strings.Count(text, "'")+1)
	return parseText(t, text, &options{Timezone: "UTC", LocationCode: locationCodes}).Rows[0]
}

func TestLocationIsNeitherDroppedNorInvented(t *testing.T) {
	for text, expected := range map[string][2]string{
		"VNSGNAB:139:6+SGNAB:TER:ZZZ": {"VNSGN", "SGNAB"}, "NLRTM01+01": {"NLRTM", "01"}, "DELTA:TER:ZZZ": {"", "DELTA"},
		"DEPOT7": {"", "DEPOT7"}, "nl rtm:139:6": {"NLRTM", ""}, "XZAAD": {"XZAAD", ""}, "NLRTM+:::DLT": {"NLRTM", "DLT"},
		"Yard9+GATE4": {"BEANR", "GATE4"}, "YARD9:139:6": {"BEANR", "YARD9"},
	} {
		row := parseGateIn(t, "", "LOC+165+"+text+"'", "yard9=BEANR")
		require.Empty(t, row.Error, text)
		require.Equal(t, expected, [2]string{row.Shared.Location, row.Shared.Facility}, text)
	}
	for _, text := range []string{"BREMEN:139:6", "DEPOT7+GATE4", "ZZABC", "UKFXT:139:6", "NLRT:139:6", ":::Rotterdam"} {
		require.Contains(t, parseGateIn(t, "", "LOC+165+"+text+"'").Error, "--location-code", text)
	}
	require.Equal(t, "NLRTM", parseGateIn(t, "LOC+165+NLRTM'", "LOC+165+DEPOT7'").Shared.Location)
	require.Empty(t, parseGateIn(t, "LOC+9+ZZZZZ:139:6'", "LOC+165+NLRTM'").Error)
}

func TestEveryAssignedCountryIsAccepted(t *testing.T) {
	var countries []string
	for index := range 26 * 26 {
		country := string([]byte{'A' + byte(index/26), 'A' + byte(index%26)})
		if _, err := parseLocode(country + "AAA"); err == nil && country != "XK" && country != "XZ" {
			countries = append(countries, country)
		}
	}
	require.Len(t, countries, 249)
}

func TestSecondValueOfAFieldIsNotDropped(t *testing.T) {
	for _, segments := range []string{"DTM+7:202607011500:203'", "LOC+165+NLRTM'LOC+165+BEANR'", "NAD+CF+A'NAD+CF+B'"} {
		require.Contains(t, parseGateIn(t, "", segments).Error, "contradicts", segments)
	}
	require.Empty(t, parseGateIn(t, "", "DTM+7:202607011400:203'").Error)
	require.Contains(t, parseGateIn(t, "SEL+123'", "").Error, "precedes the first EQD")
}

func TestVoyageOfAnotherVesselIsNotUsed(t *testing.T) {
	const header = "TDT+20++1+++++9811000'"
	require.Empty(t, parseGateIn(t, header, "TDT+20+042W+1+++++9321483'").Shared.Voyage)
	require.Equal(t, "042W", parseGateIn(t, header, "TDT+20+042W'").Shared.Voyage)
}
