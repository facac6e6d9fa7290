package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/replica"
)

func TestExpiredErrorNamesADateOnlyIfADatedIDIsForgotten(t *testing.T) {
	describeError := func(forgottenTime int64) string {
		return ExpiredError{getMinIDTime(&replica.Progress{ForgottenIDTime: forgottenTime}, 24*time.Hour)}.Error()
	}
	require.NotContains(t, describeError(0), "1970")
	require.Contains(t, describeError(1_800_000_000_000), "date new ids 2027-01-15T20:00:00Z or later")
}
