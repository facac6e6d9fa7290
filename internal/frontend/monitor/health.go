// Package monitor serves a node's health, readiness, metrics and profiling endpoints.
package monitor

import (
	"encoding/json"
	"net/http"
)

// The paths that need no credentials, so that load balancers and service managers can use them.
const (
	HealthPath    = "/healthz"
	ReadinessPath = "/readyz"
)

// Readiness is the body of a response from ReadinessPath. The status code is 200 if IsReady is set, and 503 otherwise.
type Readiness struct {
	// IsReady reports whether the node has caught up and has a leader, and commits its pending private writes.
	IsReady bool   `json:"ready"`
	Role    string `json:"role"`
	// Detail says why the node is not ready.
	Detail string `json:"detail,omitempty"`
}

// DiskFullDetail is the Detail of a node that serves reads, and refuses writes for lack of disk space.
const DiskFullDetail = "writes are refused for lack of disk space"

// NewReadinessHandler returns the handler of ReadinessPath.
func NewReadinessHandler(getReadiness func() Readiness) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		readiness := getReadiness()
		response.Header().Set("Content-Type", "application/json")
		if !readiness.IsReady {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(response).Encode(readiness) // fails only if the client has gone
	})
}

// ServeHealth is the handler of HealthPath. It succeeds whenever the process answers, because a node that must stop
// exits, and restarting one that is only recovering would delay it.
func ServeHealth(response http.ResponseWriter, _ *http.Request) {
	response.Header().Set("Content-Type", "text/plain")
	_, _ = response.Write([]byte("ok\n")) // fails only if the client has gone
}
