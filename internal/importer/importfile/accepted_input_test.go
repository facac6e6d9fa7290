package importfile

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUsualOffsetIsNoTimeSlot(t *testing.T) {
	for clock, isValid := range map[string]bool{
		"22:00 -0500": true, "22:00-0500": true, "22:00 -05:00": true, "03:00 -0500": true, "03:00:00-05:00": true,
		"22:00:00-05:00": true, "10:00:00-12:00": false, "22:00-06:00": false, "08:00 -10:00": false,
	} {
		row := parseText(t, "container,event_time\nNRVU0000002,2026-07-01 "+clock, &options{Timezone: "UTC"}).Rows[0]
		require.Equal(t, isValid, row.Error == "", "%s: %s", clock, row.Error)
	}
}

func TestNoteCanStartALineWithAContainerNumber(t *testing.T) {
	const text = "container,booking,note\nNRVU0000002,B1,\"swapped with\nNRVU0000018, see the report\"\n"
	require.Empty(t, parseText(t, text, &options{Mode: ModeRegister}).Rows[0].Error)
}

func TestUnusedContradictionRefusesNoMove(t *testing.T) {
	for _, segments := range [][3]string{
		{"COARRI'BGM+44", "LOC+11+NLRTM'LOC+11+BEANR'", "LOC+11+NLRTM'"},
		{"COARRI'BGM+46", "LOC+9+NLRTM:139:6'LOC+9+RWG:72:ZZZ'", ""},
		{"CODECO'BGM+34", "NAD+CA+MSK'NAD+CA+CMA'", "LOC+165+NLRTM'"},
	} {
		row, err := parseMessageRow(segments[0], segments[1], segments[2])
		require.NoError(t, err)
		require.Empty(t, row.Error, segments)
		require.Equal(t, "NLRTM", row.Shared.Location)
	}
}

func TestRailLoadHasTheOperatorOfItsMainCarriage(t *testing.T) {
	row, err := parseMessageRow("COARRI'BGM+46", "TDT+20+T7+2++MSK'", "")
	require.NoError(t, err)
	require.Equal(t, "MSK", row.Report.OperatorCode)
}

func TestDittoMarkInTheFirstColumnStartsNoSentence(t *testing.T) {
	const text = "note, container, booking, extra\n\", NRVU0000002, B1\n\", NRVU0000018, B2\n"
	require.Contains(t, parseText(t, text, &options{Mode: ModeRegister}).Rows[0].Error, "looks like another row")
}
