package execution

import (
	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/ledger"
)

// KeyCursor walks a transaction list, and predicts the store key that each transaction accesses.
// The zero value is an empty list.
type KeyCursor struct {
	executor *Executor
	scope    contract.Scope
	list     codec.Reader
}

// NewKeyCursor returns a cursor at the start of a transaction list of scope.
func (e *Executor) NewKeyCursor(scope contract.Scope, list []byte) KeyCursor {
	if !e.hasBinding(scope, func(candidate *binding) bool { return candidate.predictor != nil }) {
		return KeyCursor{}
	}
	return KeyCursor{executor: e, scope: scope, list: *codec.NewReader(list)}
}

// PredictNextKey returns the key of the next transaction, or nil if there is no prediction or no
// transaction left. The key is valid until the next use of the Executor or of any of its cursors.
func (c *KeyCursor) PredictNextKey() (key []byte) {
	if c.list.Len() == 0 {
		return nil
	}
	contractName, payload := ledger.ReadTransaction(&c.list)
	binding := c.executor.findBinding(c.scope, contractName)
	if binding == nil || binding.predictor == nil {
		return nil
	}
	prefix := append(c.executor.scratch, binding.prefix...)
	c.executor.invokeHint(binding, func() { key = binding.predictor.AppendPredictedKey(prefix, payload) })
	return key
}

// DeclareKeys calls declare with each store key that a transaction list of scope declares. The key is
// valid only during the call.
func (e *Executor) DeclareKeys(scope contract.Scope, list []byte, declare func(key []byte)) {
	if !e.hasBinding(scope, func(candidate *binding) bool { return candidate.declarer != nil }) {
		return
	}
	var called *binding
	declareStoreKey := func(key []byte) { declare(append(append(e.scratch, called.prefix...), key...)) }
	for reader := codec.NewReader(list); reader.Len() > 0; {
		name, payload := ledger.ReadTransaction(reader)
		called = e.findBinding(scope, name)
		if called != nil && called.declarer != nil {
			e.invokeHint(called, func() { called.declarer.DeclareKeys(payload, declareStoreKey) })
		}
	}
}

func (e *Executor) hasBinding(scope contract.Scope, isMatch func(*binding) bool) bool {
	for index := range e.bindings {
		if candidate := &e.bindings[index]; candidate.scope == scope && isMatch(candidate) {
			return true
		}
	}
	return false
}
