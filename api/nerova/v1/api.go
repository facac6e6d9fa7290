// Package nerovav1 is version 1 of the client API: the Protobuf messages, the gRPC service and its
// REST routes. Package client is the Go SDK on top of it.
//
// After a change of a .proto file or routes.yaml, run "go generate ./api/..." and commit the generated files, which
// include messages.py of the Python client. It needs only Go.
package nerovav1

import (
	_ "embed"

	"github.com/nerova-freight/ledger/ledger"
)

//go:generate go -C ../.. tool -modfile=tools/buf.mod buf generate
//go:generate go run ../../tools/clipslices
//go:generate go run ../../tools/openapi ledger.swagger.json openapi.json

// Limits of the API.
const (
	// MaxTransactionCount limits the transactions in one request.
	MaxTransactionCount = ledger.MaxBatchTransactionCount
	// MaxRequestIDBytes limits a request id.
	MaxRequestIDBytes = 128
	// MaxSubmitBytes limits an encoded SubmitRequest.
	MaxSubmitBytes = 16 << 20
	// MaxRequestBytes limits any gRPC message or HTTP body that a node receives.
	MaxRequestBytes = MaxSubmitBytes + 1<<20
	// MaxResponseBytes limits any gRPC message that a node sends.
	MaxResponseBytes = 64 << 20
	// MaxFrameCallCount limits the calls in one MultiplexRequest.
	MaxFrameCallCount = 4096
	// MaxElementCount limits the elements of all lists in a gRPC message or HTTP body that a node receives.
	MaxElementCount = 1_000_000
	// MaxPageSize limits the items in one page.
	MaxPageSize = 10_000
	// MaxTimeoutMs limits the timeout_ms of a SubmitRequest.
	MaxTimeoutMs = 60_000
	// MaxWatchCount limits the watches on a node.
	MaxWatchCount = 1024
)

// Names of the gRPC metadata keys and HTTP headers that carry monotonic reads across nodes.
const (
	PositionHeader        = "nerova-position"
	MinimumPositionHeader = "nerova-minimum-position"
)

// PreferredNodeHeader is the HTTP header that names the leader while it has the capacity for more writing clients.
// AvoidedNodesHeader lists, with commas, the nodes that are slow, read replicas, or the answering leader without it.
const (
	PreferredNodeHeader = "nerova-preferred-node"
	AvoidedNodesHeader  = "nerova-avoided-nodes"
)

// RetryHeader is the gRPC metadata key and HTTP header of an ImportResponse whose node became unavailable after it
// had written. Another node can complete the import.
const RetryHeader = "retry-after"

// DecisionIDHeader is the gRPC metadata key and HTTP header with an id that is equal in all attempts of one
// ImportRequest with Resolve. A node stores the decision only for the first of them.
const DecisionIDHeader = "nerova-decision-id"

// CompanyHeader is the gRPC metadata key with the company that the client expects. A node of another
// company refuses the call. The suffix allows any bytes in the value.
const CompanyHeader = "nerova-company-bin"

// HTTPCompanyHeader is the HTTP header with the meaning of CompanyHeader.
const HTTPCompanyHeader = "nerova-company"

// ProgressHeader asks, with the value "true" in an HTTP/1.1 request, for a 100 Continue every 15 s until the response.
const ProgressHeader = "nerova-progress"

// The values of Link.Relation.
const (
	RelationPrevious  = "previous"
	RelationShared    = "shared"
	RelationContainer = "container"
	RelationReference = "reference"
	RelationTransfer  = "transfer"
)

// AfterNow is the value of WatchRequest.After that skips all existing entries.
const AfterNow = "now"

// OpenAPI is the OpenAPI 3.0 description of the REST routes.
//
//go:embed openapi.json
var OpenAPI []byte
