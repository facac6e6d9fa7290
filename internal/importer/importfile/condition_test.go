package importfile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
)

// parseGateOut returns the shared values of a gate-out with further segments.
func parseGateOut(t *testing.T, segments string) *nerovav1.CustodyOperation {
	text := fmt.Sprintf("UNH+1+CODECO'BGM+36'EQD+CN+CSQU3054383'DTM+7:202607011400:203'%s'UNT+%d+1'",
		segments, strings.Count(segments, "'")+6)
	row := parseText(t, text, &options{Timezone: "UTC"}).Rows[0]
	require.Empty(t, row.Error, segments)
	return row.Shared
}

func TestRemarkAssertsOnlyAStatedDamage(t *testing.T) {
	for segments, expected := range map[string]string{
		"FTX+DAR++OK::184":              "",
		"FTX+DAR++OK+ok.":               "",
		"FTX+DAR++OK::184'FTX+DAR+++FG": "Condition: OK; FG",
		"FTX+DAR+++FG'FTX+DAR+++OK":     "Condition: FG; OK",
		"FTX+DAR++OK+FG":                "Condition: OK; FG",
		"FTX+DAR+++FG:OK":               "Condition: FG OK",
		"FTX+DAR+++OK, grade A":         "Condition: OK, grade A",
		"FTX+DAR++AV::184":              "Condition: AV",
		"FTX+DAR++OK'DAM+1+DT":          "Condition: OK; DT",
		"FTX+DAR++DA'DAM+1+DT":          "Damage: DA; DT",
		"FTX+DAR++DA+hook broken":       "Damage: hook broken",
		"FTX+DAR+++floor not OK":        "Damage: floor not OK",
	} {
		require.Equal(t, expected, parseGateOut(t, segments).Remark, segments)
	}
}

func TestOnlyItsModeMakesATransportAVesselOrAnOutsideParty(t *testing.T) {
	for segment, expected := range map[string]string{
		"TDT+20+V1+1++LINE+++NAME":     "V1 NAME ",
		"TDT+20+V1+8++LINE+++NAME":     "V1 NAME ",
		"TDT+20+V1+++LINE+++NAME":      "V1 NAME ",
		"TDT+20+V1+3++LINE+++NAME":     "  LINE",
		"TDT+20+V1+TRUCK++LINE+++NAME": "  ",
		"TDT+20+V1+9++LINE+++NAME":     "  ",
		"TDT+30+V1+3++LINE+++NAME":     "  LINE",
		"TDT+30+V1+1++LINE+++NAME":     "  ",
	} {
		shared := parseGateOut(t, segment)
		require.Equal(t, expected, shared.Voyage+" "+shared.Vessel+" "+shared.OutsideParty, segment)
	}
}
