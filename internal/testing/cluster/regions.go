package cluster

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nerova-freight/ledger/internal/testing/fault"
)

const maxRoundTripMilliseconds = 10_000

// RoundTrips is a symmetric matrix of the milliseconds between regions. Its diagonal applies between different
// companies of one region. The text form separates values with commas and rows with slashes, as in "0,80/80,0".
type RoundTrips [][]float64

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *RoundTrips) UnmarshalText(text []byte) error {
	var matrix RoundTrips
	for rowText := range strings.SplitSeq(string(text), "/") {
		var row []float64
		for cell := range strings.SplitSeq(rowText, ",") {
			value, err := strconv.ParseFloat(strings.TrimSuffix(strings.TrimSpace(cell), "ms"), 64)
			if err != nil {
				return fmt.Errorf("round trip is %q, expected a number of milliseconds", cell)
			}
			row = append(row, value)
		}
		matrix = append(matrix, row)
	}
	*r = matrix
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (r RoundTrips) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r RoundTrips) String() string {
	var rows []string
	for _, row := range r {
		rows = append(rows, formatList(row))
	}
	return strings.Join(rows, "/")
}

func formatList[Number int | float64](values []Number) string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint(values), "[]"), " ", ",")
}

func (r RoundTrips) validate() error {
	for rowIndex, row := range r {
		if len(row) != len(r) {
			return fmt.Errorf("row %d of the round trips has %d values, expected %d", rowIndex+1, len(row), len(r))
		}
		for columnIndex, value := range row[:rowIndex+1] {
			if isInRange := value >= 0 && value <= maxRoundTripMilliseconds; !isInRange || value != r[columnIndex][rowIndex] {
				return fmt.Errorf("round trips between regions %d and %d are %v and %v ms, expected one value from 0 to %d",
					columnIndex+1, rowIndex+1, r[columnIndex][rowIndex], value, maxRoundTripMilliseconds)
			}
		}
	}
	return nil
}

// assignDelays gives each node the delays of its disk and its region. The companies take the regions in rotation.
func (c *Cluster) assignDelays(ctx context.Context) error {
	matrix := c.Spec.RoundTrips
	if len(matrix) == 0 && c.Spec.SyncDelay == 0 {
		return nil
	}
	return c.UpdateFaults(ctx, c.ListNodes(), func(node *Node, state *fault.State) {
		state.SyncDelay = c.Spec.SyncDelay
		if len(matrix) == 0 {
			return
		}
		for _, other := range c.Companies {
			if other != node.Company {
				state.RegionDelays = setEntry(state.RegionDelays, other.Name, c.GetAddedRoundTrip(node.Company.Name, other.Name)/2)
			}
		}
	})
}

// GetAddedRoundTrip returns what Spec.RoundTrips adds between two companies, or 0 for an unknown one.
func (c *Cluster) GetAddedRoundTrip(first, second string) time.Duration {
	matrix, names := c.Spec.RoundTrips, c.ListCompanyNames()
	row, column := slices.Index(names, first), slices.Index(names, second)
	if len(matrix) == 0 || row < 0 || column < 0 {
		return 0
	}
	return time.Duration(matrix[row%len(matrix)][column%len(matrix)] * float64(time.Millisecond))
}
