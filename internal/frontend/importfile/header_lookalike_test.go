package importfile

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/test/knownbug"
)

// middleRowCase has rows that each stand between two moves with values under header.
type middleRowCase struct {
	header, values string
	rows           []string
}

func TestHeaderThatResemblesABadMoveIsDetected(t *testing.T) {
	for _, test := range []middleRowCase{
		{"container,to,seal", "port1,BK77001", []string{
			"Pier4,port1,Booking", "VOY412,port1,Booking", "VOY4120,port1,Booking", "TBA,Receiver,Booking",
			"Peru2027,port1,Booking", "VOY4120,port1,Rate 2027",
		}},
		{"container,seal", "BK77001", []string{"Week2,Booking 77001", "JAN2027,Rate 202701", "202701,Booking"}},
		{"container,event_type,seal", "Load,BK77001", []string{"Week2,Load,Booking"}},
		{"container,location,seal", "NLRTM,BK77001", []string{"Yard2,NLRTM,Booking"}},
		{"container,to,event_time,seal", "port1,2026-07-01 08:00,BK77001", []string{
			"Pending,Receiver,2026-12-01,Booking", "20270105,Receiver,2026-12-01,Booking",
			"Box,Receiver,2026-12-01,Booking 77001",
		}},
	} {
		for _, row := range test.rows {
			t.Run(row, func(t *testing.T) {
				require.Contains(t, getErrorBelowRow(t, test.header, test.values, row), "may be the header")
			})
		}
	}
}

func TestBadMoveThatResemblesAHeaderFailsAlone(t *testing.T) {
	for _, test := range []middleRowCase{
		{"container,to", "port1", []string{"TBA,maersk", "TBA,Carrier2", "1234567,maersk", "MSC 1234567,maersk"}},
		{"container,to,seal", "port1,S1", []string{"TBA,maersk,S2"}},
		{"container,event_time,seal", "2026-07-01,ML 1001", []string{",2026-07-01,ML 1002", "mscu1234,2026-07-01,ML 1002"}},
	} {
		for _, row := range test.rows {
			t.Run(row, func(t *testing.T) { require.Empty(t, getErrorBelowRow(t, test.header, test.values, row)) })
		}
	}
}

// These headers have the form of the bad moves "illegible,broken" and "MSCU12345,broken".
func TestHeaderWithTheFormOfABadMoveIsDetected(t *testing.T) {
	for _, row := range []string{"TBA,Booking", "VOY41200,Booking", "VOY4120,Booking 77001"} {
		t.Run(row, func(t *testing.T) {
			nextError := getErrorBelowRow(t, "container,seal", "BK77001", row)
			knownbug.ExpectFailure(t, func(t require.TestingT) { require.Contains(t, nextError, "may be the header") })
		})
	}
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
