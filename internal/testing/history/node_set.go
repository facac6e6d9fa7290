package history

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
)

// nodeSet holds an endpoint for each node in the latest contents of a company's profile.
type nodeSet struct {
	profile *client.Profile

	mutex     sync.Mutex
	endpoints []*endpoint // Replaced, never modified.
}

func (s *nodeSet) listEndpoints() []*endpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.endpoints
}

// refreshEndpoints opens an endpoint for each node that is new or changed in the profile, and returns
// those. It closes the endpoints that they replace, and those of removed nodes. Calls must not overlap.
func (s *nodeSet) refreshEndpoints() ([]*endpoint, error) {
	s.profile.Refresh()
	latest, previous := s.profile.GetLatest(), s.listEndpoints()
	var next, added []*endpoint
	for _, node := range latest.Nodes {
		nodeProfile := *latest
		nodeProfile.Nodes = []client.Node{node}
		if index := slices.IndexFunc(previous, func(opened *endpoint) bool {
			return opened.profile.Equal(&nodeProfile)
		}); index >= 0 {
			next = append(next, previous[index])
			continue
		}
		connection, err := client.Dial(&nodeProfile, node)
		if err != nil {
			return nil, errors.Join(err, closeEndpoints(added))
		}
		opened := &endpoint{
			company: latest.Company, name: latest.Company + "/" + cmp.Or(node.Name, node.GRPCAddress),
			profile: &nodeProfile, connection: connection, stub: nerovav1.NewLedgerClient(connection),
		}
		next, added = append(next, opened), append(added, opened)
	}
	s.mutex.Lock()
	s.endpoints = next
	s.mutex.Unlock()
	return added, closeEndpoints(slices.DeleteFunc(slices.Clone(previous), func(opened *endpoint) bool {
		return slices.Contains(next, opened)
	}))
}

func (s *nodeSet) close() error { return closeEndpoints(s.listEndpoints()) }

func closeEndpoints(endpoints []*endpoint) (err error) {
	for _, node := range endpoints {
		err = errors.Join(err, node.connection.Close())
	}
	return err
}
