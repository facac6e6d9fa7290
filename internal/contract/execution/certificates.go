package execution

import (
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// certificateLimitName is the name of certificateLimit in the rate limit rows. No contract can have it.
const certificateLimitName = "_certificates"

// certificateLimit applies, from rule version 3 on, to the certificates that are new in their slot. Their signatures
// take as long as a hundred handoffs, so one batch could otherwise occupy every node for over a second. The proofs
// of one request share a certificate, and the consortium forms at most 200 a second.
var certificateLimit = contract.RateLimit{Interval: 2 * time.Millisecond, BurstCount: 128}

// VerifyCertificate reports whether all shares of certificate are valid in this epoch. isAdmitted is false if the
// sender exceeds certificateLimit.
func (h *host) VerifyCertificate(certificate ledger.Certificate) (isValid, isAdmitted bool) {
	key := string(ledger.AppendCertificate(nil, certificate))
	if isValid, isKnown := h.slotCertificates[key]; isKnown {
		return isValid, true
	}
	if h.keyring.Config.HasRuleVersion(consortium.RuleVersion3) {
		// A panic of the store must not become an outcome, and the contract is using the scratch buffer.
		scratch := h.scratch
		h.buffer.isReadingStore, h.scratch = true, nil
		sender := &ledger.Entry{Origin: h.context.Origin, Time: h.context.Time}
		isAdmitted = (*Executor)(h).admitTransaction(certificateLimitName, certificateLimit, sender)
		h.buffer.isReadingStore, h.scratch = false, scratch
		if !isAdmitted {
			return false, false
		}
	}
	if h.slotCertificates == nil {
		h.slotCertificates = map[string]bool{}
	}
	h.slotCertificates[key] = certificate.VerifyThreshold(h.keyring, len(certificate.Shares)) == nil
	return h.slotCertificates[key], true
}
