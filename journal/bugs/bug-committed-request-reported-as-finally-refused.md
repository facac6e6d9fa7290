# After the request window, `GetRequest` reported a committed request as finally refused

**Found by:** an independent model that tested the fixes of requests.

**Symptom:** A request was refused, corrected, and committed under the same id. After `request_id_window`, `GetRequest` returned the
refusal, and the resend that it advised recorded a second movement. No release had this fault.

**Cause:** The row of the refusal is permanent, that of the outcome expires, and `GetRequest` then reported the only row that it found.

**Fix:** [A refusal that binds only one digest is never the outcome of an id](bug-get-request-reports-refusal-of-other-contents.md).
An old UUIDv7 is expired, and any other id is unknown.

**Test:** `TestGetRequestDoesNotApplyAFinalRefusalToOtherContents`.
