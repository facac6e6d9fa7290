package importer

import (
	"fmt"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
)

// The values of ImportResult.Status. Only the first three are successes.
const (
	StatusCommitted = "COMMITTED"
	// StatusValid is a dry run's prediction of StatusCommitted.
	StatusValid = "VALID"
	// StatusSkipped is a row that the ledger agreed with already.
	StatusSkipped = "SKIPPED"
	// StatusWaiting is a row that needs another company's answer, or an earlier move.
	StatusWaiting = "WAITING"
	// StatusInvalid is a row that could not be parsed.
	StatusInvalid = "INVALID"
	// StatusRejected is a row that the container's custody rules out.
	StatusRejected = "REJECTED"
	// StatusFailed is a row that this import did not submit, or that the node refused, because of an error.
	StatusFailed = "FAILED"
	// StatusPending is a row whose outcome is not known. Importing the file again settles it.
	StatusPending = "PENDING"
)

// Statuses lists every status.
var Statuses = []string{
	StatusCommitted, StatusValid, StatusSkipped, StatusWaiting, StatusInvalid, StatusRejected, StatusFailed,
	StatusPending,
}

// The rejection codes that an import adds to custody's. The custody.State of a withdrawn move is a code too.
const (
	codeAmbiguousRow = "ambiguous_row"
	codeStaleRow     = "stale_row"
	codeSuperseded   = "superseded"
	codeDiffers      = "differs"
	codeMissingMove  = "missing_move"
	codeRuleVersion  = "needs_rule_version_2"
)

// actionUpdated is the action of a row of which only private cells were new.
const actionUpdated = "updated"

const retryAdvice = "; add --retry-rejected to run the row anyway"

// IsSuccess reports whether the ledger says what a row with status says, or would after a real run.
func IsSuccess(status string) bool {
	return status == StatusCommitted || status == StatusValid || status == StatusSkipped
}

func newResult(status, code, format string, values ...any) *nerovav1.ImportResult {
	return &nerovav1.ImportResult{Status: status, Code: code, Reason: fmt.Sprintf(format, values...)}
}

// describeCommit returns the result of a row whose transaction has committed with action.
func describeCommit(action, position string) *nerovav1.ImportResult {
	result := &nerovav1.ImportResult{Status: StatusWaiting, Action: action, Position: position}
	switch action {
	case custody.ActionOffered.String():
		result.Reason = "the receiver has not accepted yet"
	case custody.ActionRequested.String():
		result.Reason = "the holder has not accepted yet"
	case custody.ActionCorrectionProposed.String():
		result.Reason = "the correction is not confirmed yet"
	default:
		result.Status = StatusCommitted
	}
	return result
}

// summarizeResults returns the value of ImportResponse.Status.
func summarizeResults(results []*nerovav1.ImportResult) nerovav1.Status {
	summary := nerovav1.Status_COMMITTED
	for _, result := range results {
		switch {
		case result.Status == StatusWaiting || result.Status == StatusPending:
			summary = nerovav1.Status_PENDING
		case !IsSuccess(result.Status):
			return nerovav1.Status_REJECTED
		}
	}
	return summary
}
