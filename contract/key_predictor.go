package contract

// KeyPredictor is an optional interface of a Contract. The host uses it to load a transaction's
// row into the processor's cache while earlier ones execute. It never affects an outcome.
type KeyPredictor interface {
	// AppendPredictedKey appends the key that Apply will most likely access for payload, or nothing.
	// Like Apply, it must not panic on any payload.
	AppendPredictedKey(buffer, payload []byte) []byte
}
