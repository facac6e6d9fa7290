package preparation_test

import (
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/test/clustertest"
)

// setPrefix reserves the container's prefix for company, or releases it, and waits until all companies apply that.
func (s *scenario) setPrefix(company string, isReserved bool) {
	prefixes := ""
	if isReserved {
		prefixes = s.number[:4]
	}
	for _, voter := range s.Companies[:3] {
		clustertest.RunCommand(s.t, s.Cluster,
			"governance", "set", company, "--prefixes", prefixes, "--profile", voter.ProfileFile)
	}
	for _, member := range s.Companies {
		require.Eventually(s.t, func() bool {
			output := clustertest.RunCommand(s.t, s.Cluster, "governance", "show", "--profile", member.ProfileFile)
			return strings.Contains(output, s.number[:4]) == isReserved
		}, clustertest.Timeout, 100*time.Millisecond)
	}
}

// resubmitPayload submits the encrypted payload of result. A node does not prepare it again, so this equals a request
// that all entries since result have overtaken.
func (s *scenario) resubmitPayload(sender string, result *nerovav1.Result) (code string) {
	return s.resubmit(sender, result).Code
}

// resubmit is resubmitPayload with the whole result.
func (s *scenario) resubmit(sender string, result *nerovav1.Result) *nerovav1.Result {
	call := &nerovav1.ContractCall{Contract: custody.Name, Shared: true, Payload: s.readPayload(result)}
	response, err := s.clients[sender].Submit(s.t.Context(),
		&nerovav1.Transaction{Operation: &nerovav1.Transaction_Call{Call: call}})
	require.NoError(s.t, err)
	return response.Results[0]
}
