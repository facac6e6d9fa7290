package execution

import (
	"cmp"
	"fmt"

	"github.com/nerova-freight/ledger/contract"
)

// Observer follows the code of custom contracts, which may hang or end the process. Its methods are
// called on the goroutine that executes.
type Observer interface {
	// EnterContract precedes each call of a custom contract, and LeaveContract follows it.
	EnterContract(name string)
	LeaveContract()
	// HandlePanic reports that Apply of any contract panicked. It runs on the stack of the panic.
	HandlePanic(name string, value any)
}

// SharedContractError wraps the contract.CorruptStateError of a custom shared contract. A bug in that contract
// causes it on every node of every company.
type SharedContractError struct{ error }

func (e SharedContractError) Unwrap() error { return e.error }

// SetObserver sets the Observer of all later calls.
func (e *Executor) SetObserver(observer Observer) { e.observer = observer }

// Err returns the first contract.CorruptStateError. Once it is set, outcomes must not be exposed.
func (e *Executor) Err() error { return e.err }

// invokeApply calls Apply, and turns a panic of the contract into a rejection.
func (e *Executor) invokeApply(called *binding, payload []byte) (outcome contract.Outcome) {
	defer func() {
		// A panic of the store is a fault of this node alone, so it must not become an outcome.
		if !e.buffer.isReadingStore {
			if value := recover(); value != nil {
				outcome = e.convertPanic(called, value)
			}
		}
		e.leaveContract(called)
	}()
	e.enterContract(called)
	return called.contract.Apply(&e.context, payload)
}

func (e *Executor) convertPanic(called *binding, value any) contract.Outcome {
	corruption, isCorrupt := value.(contract.CorruptStateError)
	switch {
	case e.shared.hasMissingRow: // An undeclared row looks absent, which is no corruption. Execute rejects the read.
	case isCorrupt:
		err := fmt.Errorf("contract %s: %w", called.name, corruption)
		if e.scope == contract.Shared && called.isCustom {
			err = SharedContractError{err}
		}
		e.err = cmp.Or(e.err, err)
	case e.observer != nil:
		e.observer.HandlePanic(called.name, value)
	}
	return contract.Outcome{
		Code:   contract.CodePanic,
		Reason: "the contract panicked; the node's log has the stack trace",
	}
}

// invokeHint runs call, a method of a contract that cannot change an outcome, and ignores its panic.
func (e *Executor) invokeHint(called *binding, call func()) {
	defer func() {
		if !e.buffer.isReadingStore {
			_ = recover()
		}
		e.leaveContract(called)
	}()
	e.enterContract(called)
	call()
}

func (e *Executor) enterContract(called *binding) {
	if called.isCustom && e.observer != nil {
		e.observer.EnterContract(called.name)
	}
}

func (e *Executor) leaveContract(called *binding) {
	if called.isCustom && e.observer != nil {
		e.observer.LeaveContract()
	}
}
