package contract

// CodeUndeclaredRead rejects a private transaction that reads a shared row which ReadShared did not read.
const CodeUndeclaredRead = "undeclared_read"

// KeyDeclarer is an optional interface of a Contract. The host loads the declared rows of many
// transactions from the disk in parallel, before it executes them. It never affects an outcome.
type KeyDeclarer interface {
	// DeclareKeys calls declare with each key that Apply is likely to read for payload. A key that
	// Apply only writes needs no declaration. declare does not retain key.
	DeclareKeys(payload []byte, declare func(key []byte))
}

// SharedReader must be implemented by a private Contract that calls Host.GetSharedState.
//
// Private transactions do not wait for the execution of shared ones, so Apply cannot read the shared
// state itself. The company's leader calls ReadShared, and logs the rows with the request. Apply then
// reads those rows on every node.
type SharedReader interface {
	// ReadShared reads through host every shared row that Apply can read for payload. It must not
	// use host if Apply needs no shared row. Like Apply, it depends only on its arguments.
	ReadShared(host Host, payload []byte)
}
