package contract

// CodePanic rejects a transaction whose Apply panicked. Its reason is constant, because the text of a
// panic can differ between Go releases.
const CodePanic = "contract_panic"

// CorruptStateError is the panic value of FailOnCorruptState.
type CorruptStateError struct{ Cause error }

func (e CorruptStateError) Error() string { return "a state row is corrupt: " + e.Cause.Error() }

func (e CorruptStateError) Unwrap() error { return e.Cause }

// FailOnCorruptState does nothing if err is nil. Otherwise it ends Apply, and the node stops for repair.
// Call it with the error from decoding a row that the contract itself wrote. An ordinary panic would
// become a rejection, which nodes with an intact row do not give.
func FailOnCorruptState(err error) {
	if err != nil {
		panic(CorruptStateError{err})
	}
}
