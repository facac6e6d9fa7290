package server

import (
	"math"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/records"
)

func parseIncrement(increment *nerovav1.Increment) records.Increment {
	parsed := records.Increment{
		Key: increment.Key, Field: increment.Field, By: increment.By, Min: math.MinInt64, Max: math.MaxInt64,
	}
	if increment.Min != nil {
		parsed.Min = *increment.Min
	}
	if increment.Max != nil {
		parsed.Max = *increment.Max
	}
	return parsed
}

func describeIncrement(increment records.Increment) *nerovav1.Increment {
	described := &nerovav1.Increment{Key: increment.Key, Field: increment.Field, By: increment.By}
	if increment.Min != math.MinInt64 {
		described.Min = &increment.Min
	}
	if increment.Max != math.MaxInt64 {
		described.Max = &increment.Max
	}
	return described
}
