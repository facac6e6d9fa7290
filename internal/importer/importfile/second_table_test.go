package importfile

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	firstNumber  = "NRVU0000002"
	secondNumber = "NRVU0000018"
)

// generatedColumn is a header and the values from which its cells are chosen.
type generatedColumn struct {
	name   string
	values []string
}

type tableGenerator struct{ *rand.Rand }

func (g tableGenerator) chooseText(texts ...string) string { return texts[g.IntN(len(texts))] }

// generateColumns returns four or more columns in any order, and the index of the container's. One may be unnamed, and
// the Move column may be missing.
func (g tableGenerator) generateColumns() (columns []generatedColumn, containerIndex int) {
	columns = []generatedColumn{
		{"event_time", []string{"2026-07-01 08:00", "2026-07-02 09:30"}}, {"location", []string{"NLRTM", "DEHAM"}},
		{"Weight", []string{"21000", "3900"}}, {"Customer", []string{"Acme", "Smit", "Ng Trading"}},
		{"Booking", []string{"BK77", "BK901"}},
	}
	shuffle := func() {
		g.Shuffle(len(columns), func(left, right int) { columns[left], columns[right] = columns[right], columns[left] })
	}
	shuffle()
	seals := [][]string{{"S1", "AB77"}, {"101", "123456"}, {"ML-NL123456", "ML-NL654321"}}[g.IntN(3)]
	columns = append(columns[:1+g.IntN(len(columns))], generatedColumn{"container", []string{firstNumber}},
		generatedColumn{"event_type", []string{"GTOT", "Gate In", "Discharge"}}, generatedColumn{"seal", seals})
	if g.IntN(3) == 0 {
		columns = slices.DeleteFunc(columns, func(column generatedColumn) bool {
			return column.name == "event_type" || column.name == "event_time"
		})
		columns = append(columns, generatedColumn{"ISO", []string{"22G1", "45R1"}}, generatedColumn{"Tare", []string{"2200"}})
	}
	if g.IntN(3) == 0 {
		columns = append(columns, generatedColumn{"", [][]string{{"0", "1"}, {"kg"}}[g.IntN(2)]})
	}
	shuffle()
	return columns, slices.IndexFunc(columns, func(column generatedColumn) bool { return column.name == "container" })
}

// generateTable returns the header of columns and rowCount rows.
func (g tableGenerator) generateTable(columns []generatedColumn, rowCount int) [][]string {
	rows := make([][]string, 1+rowCount)
	for _, column := range columns {
		rows[0] = append(rows[0], column.name)
		for index := range rowCount {
			rows[1+index] = append(rows[1+index], g.chooseText(column.values...))
		}
	}
	return rows
}

// generateLabel returns a row of columns that is neither a header nor a move of firstNumber.
func (g tableGenerator) generateLabel(columns []generatedColumn, containerIndex int) []string {
	cells := make([]string, len(columns))
	switch g.IntN(6) {
	case 0:
		cells[g.IntN(len(cells))] = g.chooseText("Maersk", "Page 1 of 2", "Remark: door dented", "ML-NL123456", "Reefers")
	case 1:
		cells[g.IntN(2)], cells[len(cells)-1] = g.chooseText("Subtotal", "Total", "Summe"), g.chooseText("21000", "3 units")
	case 2:
		return strings.Split(g.chooseText("Vessel,MSC ANNA", "Printed by,John", "Terminal,Delta", "TEU,4"), ",")
	case 3:
		for index, column := range columns {
			cells[index] = map[string]string{"event_time": g.chooseText("(UTC)", "local"), "Weight": "kg"}[column.name]
		}
	case 4:
		return slices.Repeat([]string{g.chooseText("-----", "#REF!", "VOID")}, len(columns))
	default:
		cells = g.generateTable(columns, 1)[1]
		cells[containerIndex] = g.chooseText("", "TBA", "illegible", "Not read", "NRVU 00002", "NRVU0000003", "?")
	}
	return cells
}

func formatCSV(rows [][]string) (text string) {
	for _, cells := range rows {
		text += strings.Join(cells, ",") + "\n"
	}
	return text
}

func TestGeneratedSecondTablesShareNothing(t *testing.T) {
	for seed := range uint64(3000) {
		g := tableGenerator{rand.New(rand.NewPCG(seed, 0))}
		columns, containerIndex := g.generateColumns()
		rows := g.generateTable(columns, 1+g.IntN(3))
		if g.IntN(2) == 0 {
			rows = append(rows, g.generateLabel(columns, containerIndex))
		}
		// The second table has values that are valid under the first header, so only its own header shows it.
		second := slices.Clone(columns)
		for index := range second {
			second[index].name = g.chooseText("Rate", "Kind", "Due", "Contract", "Rate 2026", "Total", "Buchung", "Origin")
		}
		second[g.IntN(len(second))].name = g.chooseText("Discharge", "Load", "Q1", "20ft", "2026", "Rate")
		isUnnamed := func(column generatedColumn) bool { return column.name == "" }
		if unnamed := slices.IndexFunc(columns, isUnnamed); unnamed >= 0 {
			second[unnamed].name = ""
		}
		second[containerIndex] = generatedColumn{
			g.chooseText("Box", "UNIT", "equipment", "Leased", "Kiste", "Container 40ft"), []string{secondNumber},
		}
		secondRows := g.generateTable(second, 1+g.IntN(3))
		if g.IntN(2) == 0 {
			secondRows = slices.Insert(secondRows, 1, g.generateLabel(columns, containerIndex))
		}
		text := formatCSV(append(rows, secondRows...))
		_, err := tryParseText(text, &options{Mode: ModeMovement, Timezone: "UTC"})
		require.ErrorContains(t, err, "unrecognized_row", "seed %d\n%s", seed, text)
	}
}
