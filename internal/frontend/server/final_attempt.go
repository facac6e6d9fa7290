package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/api/apijson"
)

// finalRefusalPattern finds final_refusal in a body that is not valid JSON.
var finalRefusalPattern = regexp.MustCompile(`(?i)final_?refusal\W*true`)

// checkFinalAttempt returns the error of a REST submit with body, which is parameterErr unless it has final_refusal.
// INVALID_ARGUMENT would then claim that no attempt has run. A fault outside the transactions, such as a negative
// timeout_ms or a malformed header, says nothing about the other attempts, so its code is ABORTED.
func checkFinalAttempt(body []byte, parameterErr error) error {
	if !bytes.Contains(body, []byte("efusal")) { // Both spellings of the field end so.
		return parameterErr
	}
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\uFEFF")), &fields); err != nil {
		if finalRefusalPattern.Match(body) {
			return weakenAttemptError(fmt.Errorf("the body is not a JSON object: %w", err))
		}
		return parameterErr // The gateway reports malformed JSON.
	}
	switch string(slices.Concat(fields["final_refusal"], fields["finalRefusal"])) {
	case "", "false", "null":
		return parameterErr
	}
	err := cmp.Or(parameterErr, apijson.Unmarshal(body, new(nerovav1.SubmitRequest)))
	if err == nil {
		return nil
	}
	contents := slices.Concat([]byte(`{"transactions":`), fields["transactions"], []byte(`}`))
	if apijson.Unmarshal(contents, new(nerovav1.SubmitRequest)) != nil {
		return parameterErr
	}
	return weakenAttemptError(err)
}

// weakenAttemptError gives the code ABORTED to err, the fault of one attempt with final_refusal.
func weakenAttemptError(err error) error {
	return status.Errorf(codes.Aborted, "%s; this refusal is not final, so correct the attempt and repeat it under its id",
		status.Convert(err).Message())
}

// checkLookupAttempt returns the error of a REST GetRequest with rawQuery, whose headers have caused parameterErr.
func checkLookupAttempt(rawQuery string, parameterErr error) error {
	return weakenLookupError(cmp.Or(parameterErr, parseQuery(rawQuery, new(nerovav1.GetRequestRequest))))
}

// weakenLookupError gives the code ABORTED to the refusal of a parameter of GetRequest other than its id, such as a
// minimum position that a restore has lost. A client would take INVALID_ARGUMENT for the final refusal of its request.
func weakenLookupError(err error) error {
	if status.Code(err) != codes.InvalidArgument {
		return err
	}
	return status.Errorf(codes.Aborted, "%s; this says nothing about the request, so correct or omit that parameter",
		status.Convert(err).Message())
}
