package nerovav1

import "fmt"

// FormatCounts returns a sentence with both counts of a response that is not pending.
func (r *SubmitResponse) FormatCounts() string {
	return fmt.Sprintf("%d of %d transactions were rejected, and %d committed",
		r.RejectedCount, r.RejectedCount+r.CommittedCount, r.CommittedCount)
}
