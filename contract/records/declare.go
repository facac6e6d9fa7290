package records

import "github.com/nerova-freight/ledger/contract"

// DeclareKeys implements contract.KeyDeclarer with the keys of the version conditions.
func (Contract) DeclareKeys(payload []byte, declare func(key []byte)) {
	walkConditions(payload, clauseVersion, declare)
}

// ReadShared implements contract.SharedReader with the containers of the holder conditions.
func (c Contract) ReadShared(host contract.Host, payload []byte) {
	if c.GetHolder != nil {
		walkConditions(payload, clauseHolder, func(number []byte) { c.GetHolder(host, string(number)) })
	}
}

// walkConditions visits the key of each condition of one kind. Apply reports a malformed payload.
func walkConditions(payload []byte, kind clauseKind, visit func(key []byte)) {
	// Conditions precede writes, and most payloads have none.
	if len(payload) < 2 || clauseKind(payload[1]) == clausePut {
		return
	}
	_ = walkClauses(payload, true, func(next clause) bool {
		if next.kind == kind {
			visit(next.key)
		}
		return next.kind != clausePut && next.kind != clauseDelete
	})
}
