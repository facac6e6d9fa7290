package importfile

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	firstNumber  = "NRVU0000002"
	secondNumber = "NRVU0000018"
)

// countValidRows returns the number of valid rows of text that have container. It is 0 if the file is refused.
func countValidRows(text, container string) (rowCount int) {
	file, err := tryParseText(text, &options{Timezone: "UTC"})
	if err != nil {
		return 0
	}
	for _, row := range file.Rows {
		if row.Error == "" && row.Shared.Container == container {
			rowCount++
		}
	}
	return rowCount
}

// TestReportedLabelsAndHeaders has every row that was once taken for a header, or that a header was once taken for.
// Each stands between the rows above and below, in which # is the container. The labels that are still taken for
// headers are in TestLabelWithAWordInTheSealColumnFailsAlone.
func TestReportedLabelsAndHeaders(t *testing.T) {
	const datedRow = "2026-07-01T12:00Z,#,Gate Out,S1001,21000"
	for _, test := range []struct {
		header, above, below string
		labels, headers      []string
	}{
		{
			"Date,Container No,Move,Seal No,Weight", datedRow, datedRow,
			[]string{
				"Subtotal,,,,21000", "Page 1 of 2", "Maersk,,,,", "Remark: door dented", "(UTC),,,,(kg)", "UTC,,,,kg",
				",,,ML-NL123456,", ",Subtotal,,,21000", ",Page 1 of 2", ",Maersk", ",(UTC)", ",ML-NL123456",
				"Vessel,MSC ANNA", "Printed by,John", "2026-07-01T12:00Z,Illegible,Shift,Broken,Heavy",
			},
			[]string{"Due,Box,Kind,Booking,Rate", "Due,Leased,Kind,Booking,Rate", "Due,,Kind,Booking,Rate"},
		},
		{
			"container,event_type,seal", "#,GTOT,S1", "#,GTOT,S2",
			[]string{
				"Vessel,MSC ANNA", "Customer,Acme,", "Terminal,Delta\nPrinted by,John", "Container,2\nTEU,4",
				"Terminal,Delta\nDate,2026-07-01\ncontainer,event_type,seal", "TBA,GTIN,", "unknown,Gate In,none",
				"Total,all", "illegible,Gate In,broken", "UNREADABLE,GTOT,NO SEAL", "garbage,GTOT,S3", ",GTOT,S3",
			},
			[]string{
				"Equipment,Discharge,Booking", "Leased,Discharge,Booking", "Unit,Kind,Q1", "Leased,Kind,Q1",
				"40FT,Move,Rate", "TEU20,MOVE,RATE",
			},
		},
		{
			"container,event_type,seal", "#,GTOT,S1", "#,GTOT,EUR900", nil,
			[]string{
				"Container 40ft,Move,Rate", "Container (ISO 6346),Move,Rate", ",Kind,Rate", "Box,Kind,Rate",
				"Rates,July\nBox,Kind,Rate", "Box,Kind,Rate 2026", "Kiste,Art,Buchung", "Tank20,Move,Rate",
				"Box,Empty,Full", "Tanks 2026\nTank,Art,Contract\nin euros", "container,event_type,booking",
				"Leased,Kind,Rate\n,,EUR", "Box,20,40",
			},
		},
		{
			"container,to,seal", "#,port1,S1", "#,port1,USD4250", []string{"illegible,carrier2,broken"},
			[]string{"Tank,Receiver,Contract", "Tanks\nTank,Receiver,Contract", "Tank,Receiver,Total"},
		},
		{
			"container,seal", "#,S1", "#,S2",
			[]string{
				"---------,----", "#REF!,#REF!", "VOID,VOID", "illegible,AB77", ",123456", "NRVU 00002,broken",
				"Subtotal,12", "Reefers", "illegible,ML-NL123456", "see photo,ML-NL123456",
			},
			[]string{
				"Box,Customer", "箱号,运费", "Box,20ft", "BOX,RATE_2026", "Box,Rate2026", "Box,2026",
			},
		},
		{"container,seal,booking", "#,S1,B1", "#,S2,B2", []string{"illegible,S3,follows"}, nil},
		{"container,seal,booking", "#,S1,B1", "#,900,EUR", nil, []string{"Box,Rate", "Load,Rate"}},
		{"container,seal,booking", "#,101,B1", "#,900", nil, []string{"Box,Rate", "Load,Rate"}},
		{"container,booking,seal", "#,B1,S1", "#,900,EUR", nil, []string{"Box,Rate"}},
		{"container,customer", "#,Acme", "#,Acme", []string{"TBA,Terminal", "follows,Acme"}, []string{"Leased,Rate"}},
		{"container,seal", "#,SL1001", "#,EUR950", []string{",Subtotal", ",Unknown"}, []string{",Rate", "Reefers:,Rate"}},
		{
			"Container No,Move,Date,Seal No", "#,GTOT,2026-07-01,S1", "#,GTOT,2026-07-01,BK77",
			[]string{
				"Vessel:,MSC ANNA,Voyage:,FE412A", "Delta Terminal,Gate report,Confidential,Page 1 of 2",
				"Printed by,John Smith,Delta Terminal,",
			},
			[]string{
				"[Reefer],[Move],[Date],[Booking]", "Reefer:,Move:,Date:,Booking:", "Reefer No,Move,Date,",
				"Leased,Move,2026-07-01,Booking",
			},
		},
		{
			",Container No,Move,Date,Seal No", "0,#,GTOT,2026-07-01,S1", "0,#,GTOT,2026-07-01,BK77",
			[]string{",Vessel,ANNA"}, []string{",Reefer No,Move,Date,Booking", ",REEFER,MOVE,DATE,BOOKING"},
		},
		{",container,seal", "0,#,S1", "0,#,BK77", nil, []string{",Reefer,Booking"}},
		{
			"Container No,Move,Seal No,Weight,", "#,GTOT,S1,2100,kg", "#,GTOT,CT950,2100,kg",
			[]string{",,,kg,"}, []string{"Eqpt No,Move,Contract,Weight,"},
		},
		{"Container No,Tare,Max Gross,Length", "#,2200,30480,20", "#,2200,30480,20", []string{",kg,kg,ft"}, nil},
		{"Container No,ISO,Tare,Max", "#,22G1,2200,30480", "#,22G1,2200,30480", []string{",Code,Weight,Gross"}, nil},
		{
			"Container No,Type,Tare,Max Gross", "#,22G1,2200,30480", "#,22G1,2200,30480",
			[]string{"Units,,kg,kg", "Lessor:,Textainer,Long term,"}, nil,
		},
		{
			"Container No,Type,Tare", "#,22G1,2200", "#,22G1,2200",
			[]string{",Subtotal,2200 kg", ",Textainer,Reefer", ",kg,kg"}, nil,
		},
	} {
		for _, row := range slices.Concat(test.labels, test.headers) {
			for _, separator := range []string{"\n", "\n\n"} {
				text := test.header + "\n" + strings.ReplaceAll(test.above, "#", firstNumber) + separator + row + "\n" +
					strings.ReplaceAll(test.below, "#", secondNumber) + "\n"
				assert.Equal(t, slices.Contains(test.labels, row), countValidRows(text, secondNumber) == 1, text)
			}
		}
	}
}

func TestContainerCountInAFooterFailsAlone(t *testing.T) {
	require.Equal(t, 1, countValidRows("container,seal\n"+firstNumber+",S1\nContainer,2\nTEU,4\n", firstNumber))
}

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
		{"Date", []string{"2026-07-01 08:00", "2026-07-02 09:30"}}, {"Locode", []string{"NLRTM", "DEHAM"}},
		{"Weight", []string{"21000", "3900"}}, {"Customer", []string{"Acme", "Smit", "Ng Trading"}},
		{"Booking", []string{"BK77", "BK901"}},
	}
	shuffle := func() {
		g.Shuffle(len(columns), func(left, right int) { columns[left], columns[right] = columns[right], columns[left] })
	}
	shuffle()
	seals := [][]string{{"S1", "AB77"}, {"101", "123456"}, {"ML-NL123456", "ML-NL654321"}}[g.IntN(3)]
	columns = append(columns[:1+g.IntN(len(columns))], generatedColumn{"Container No", []string{firstNumber}},
		generatedColumn{"Move", []string{"GTOT", "Gate In", "Discharge"}}, generatedColumn{"Seal No", seals})
	if g.IntN(3) == 0 {
		columns = slices.DeleteFunc(columns, func(column generatedColumn) bool {
			return column.name == "Move" || column.name == "Date"
		})
		columns = append(columns, generatedColumn{"ISO", []string{"22G1", "45R1"}}, generatedColumn{"Tare", []string{"2200"}})
	}
	if g.IntN(3) == 0 {
		columns = append(columns, generatedColumn{"", [][]string{{"0", "1"}, {"kg"}}[g.IntN(2)]})
	}
	shuffle()
	return columns, slices.IndexFunc(columns, func(column generatedColumn) bool { return column.name == "Container No" })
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
			cells[index] = map[string]string{"Date": g.chooseText("(UTC)", "local"), "Weight": "kg"}[column.name]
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

// TestGeneratedLabelsFailAlone expects the rows below a label with a word in the column of the seals to be invalid.
// That is the known bug of TestLabelWithAWordInTheSealColumnFailsAlone, so it also checks each file without them.
func TestGeneratedLabelsFailAlone(t *testing.T) {
	words := []string{"Maersk", "Remark: door dented", "Reefers", "Vessel", "MSC ANNA", "Printed by", "John", "Terminal",
		"Delta", "TEU"}
	for seed := range uint64(3000) {
		g := tableGenerator{rand.New(rand.NewPCG(seed, 0))}
		columns, containerIndex := g.generateColumns()
		rowCount := 2 + g.IntN(4)
		rows := g.generateTable(columns, rowCount)
		for range 1 + g.IntN(2) {
			rows = slices.Insert(rows, 1+g.IntN(len(rows)), g.generateLabel(columns, containerIndex))
		}
		text := formatCSV(rows)
		sealIndex := slices.Index(rows[0], "Seal No")
		hasSealWord := func(cells []string) bool { return sealIndex < len(cells) && slices.Contains(words, cells[sealIndex]) }
		if index := slices.IndexFunc(rows, hasSealWord); index >= 0 {
			corrected := formatCSV(slices.DeleteFunc(slices.Clone(rows), hasSealWord))
			require.Equal(t, rowCount, countValidRows(corrected, firstNumber), fmt.Sprint("seed ", seed, "\n", corrected))
			rowCount = strings.Count(formatCSV(rows[:index]), firstNumber)
		}
		require.Equal(t, rowCount, countValidRows(text, firstNumber), fmt.Sprint("seed ", seed, "\n", text))
	}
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
		require.Zero(t, countValidRows(text, secondNumber), fmt.Sprint("seed ", seed, "\n", text))
	}
}
