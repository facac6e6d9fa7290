package cluster

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/frontend/monitor"
)

// Roles that callers compare with NodeStatus.Role. A node also reports "learner" and "recovering".
const (
	RoleLeader   = "leader"
	RoleFollower = "follower"
	RoleDown     = "down"
)

const (
	statusTimeout = 3 * time.Second
	// roleTimeout is how long WaitForRole waits for an election.
	roleTimeout = 30 * time.Second
	// readyPollInterval is longer than pollInterval because each poll is a TLS handshake.
	readyPollInterval = 100 * time.Millisecond
)

// NodeStatus is the state of one node.
type NodeStatus struct {
	Company string `json:"company"`
	Name    string `json:"name"`
	// PID is 0 if the node has no process. A node with a process that does not answer has the role "down".
	PID           int    `json:"pid"`
	Role          string `json:"role"`
	DataDirectory string `json:"data_directory"`
	HTTPURL       string `json:"http_url"`
	IsReady       bool   `json:"ready"`
	// Detail says why the node is not ready, with the progress of a catch-up.
	Detail string `json:"detail,omitempty"`
}

// GetStatus returns the state of all nodes, in the order of ListNodes.
func (c *Cluster) GetStatus(ctx context.Context) []NodeStatus { return getStatuses(ctx, c.ListNodes()) }

func getStatuses(ctx context.Context, nodes []*Node) []NodeStatus {
	statuses := make([]NodeStatus, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		group.Go(func() { statuses[index] = node.GetStatus(ctx) })
	}
	group.Wait()
	return statuses
}

// GetStatus asks the node for its state.
func (n *Node) GetStatus(ctx context.Context) NodeStatus {
	status := NodeStatus{
		Company: n.Company.Name, Name: n.Name, PID: n.GetPID(), Role: RoleDown, DataDirectory: n.DataDirectory,
		HTTPURL: n.HTTPURL,
	}
	if status.PID == 0 {
		return status
	}
	readiness, err := n.fetchReadiness(ctx)
	if err != nil {
		status.Detail = "the process does not answer: " + err.Error()
	} else {
		status.Role, status.IsReady, status.Detail = readiness.Role, readiness.IsReady, readiness.Detail
	}
	return status
}

// NewHTTPClient returns a client that trusts the company's CA and keeps no idle connection. It sends no token.
func (c *Company) NewHTTPClient() (*http.Client, error) {
	tlsConfig, err := c.Profile.LoadTLSConfig()
	if err != nil {
		return nil, err
	}
	return &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}, nil
}

func (n *Node) fetchReadiness(ctx context.Context) (monitor.Readiness, error) {
	var readiness monitor.Readiness
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	httpClient, err := n.Company.NewHTTPClient()
	if err != nil {
		return readiness, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.HTTPURL+monitor.ReadinessPath, nil)
	if err != nil {
		return readiness, err
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return readiness, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&readiness)
	return readiness, err
}

// WaitUntilReady waits until the node serves, if only reads from a full disk. It fails at once if the node has
// no process.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	detail := "no answer"
	for {
		status := n.GetStatus(ctx)
		if status.IsReady || status.Detail == monitor.DiskFullDetail {
			return nil
		}
		if status.PID == 0 {
			return newExitError(n)
		}
		if ctx.Err() == nil {
			detail = status.Detail
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("node %s is not ready (%s; see %s): %w", n.Name, detail, n.LogFile, ctx.Err())
		case <-time.After(readyPollInterval):
		}
	}
}

// WaitForRole returns the company's first node that has role, waiting for an election if needed.
func (c *Company) WaitForRole(ctx context.Context, role string) (*Node, error) {
	ctx, cancel := context.WithTimeout(ctx, roleTimeout)
	defer cancel()
	var found *Node
	if err := waitUntil(ctx, func() bool {
		for index, status := range getStatuses(ctx, c.Nodes) {
			if status.Role == role {
				found = c.Nodes[index]
				return true
			}
		}
		return false
	}); err != nil {
		return nil, fmt.Errorf("company %s has no %s: %w", c.Name, role, err)
	}
	return found, nil
}
