package records

import "github.com/nerova-freight/ledger/contract"

// DeclareKeys implements contract.KeyDeclarer with the keys of the version conditions and increments.
func (Contract) DeclareKeys(payload []byte, declare func(key []byte)) {
	walkLeadingClauses(payload, func(next clause) {
		if next.kind != clauseHolder {
			declare(next.key)
		}
	})
}

// ReadShared implements contract.SharedReader with the containers of the holder conditions.
func (c Contract) ReadShared(host contract.Host, payload []byte) {
	if c.GetHolder != nil {
		walkLeadingClauses(payload, func(next clause) {
			if next.kind == clauseHolder {
				c.GetHolder(host, string(next.key))
			}
		})
	}
}

// walkLeadingClauses visits each condition and increment. Apply reports a malformed payload.
func walkLeadingClauses(payload []byte, visit func(clause)) {
	// They precede the puts, and most payloads have none.
	if len(payload) < 2 || clauseKind(payload[1]) == clausePut {
		return
	}
	_ = walkClauses(payload, true, func(next clause) bool {
		isLeading := next.kind.getStage() != stageWrites
		if isLeading {
			visit(next)
		}
		return isLeading
	})
}
