package server

import (
	"errors"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/company/admission"
	"github.com/nerova-freight/ledger/internal/config/token"
)

func TestTwentyCredentialsLeaveAConnectionAndAWatchForAnother(t *testing.T) {
	policy, table := admission.NewPolicy(), newConnectionTable(admission.Connections.Max, newReceiveBudget())
	openWatch := func(grant *token.Grant) (callErr, watchErr error) {
		current := &call{policy: policy, connection: table.admit(&net.TCPConn{}, nil)}
		if err := current.admitCall(grant); err != nil {
			require.ErrorIs(t, err, admission.ErrOverloaded)
			_ = current.connection.Close() // The socket was never open.
			return err, err
		}
		_, watchErr = policy.AdmitWatch(&current.ticket)
		return nil, watchErr
	}
	// These are the results of the first call and the first watch of each credential.
	var firstCallErrors, firstWatchErrors []error
	for index := range 21 {
		grant := &token.Grant{Name: fmt.Sprint("credential", index)}
		callErr, watchErr := openWatch(grant)
		if firstCallErrors = append(firstCallErrors, callErr); callErr == nil {
			firstWatchErrors = append(firstWatchErrors, watchErr)
		}
		for callErr == nil {
			callErr, _ = openWatch(grant)
		}
	}
	require.NoError(t, errors.Join(firstCallErrors...))
	require.NoError(t, errors.Join(firstWatchErrors...))
}
