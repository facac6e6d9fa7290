package admission

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// admitUntilRefusal admits equal calls until expectedLimit refuses one.
func admitUntilRefusal(t *testing.T, policy *Policy, credential string, isStream bool, expectedLimit Limit) []*Ticket {
	t.Helper()
	var tickets []*Ticket
	for {
		ticket := &Ticket{Credential: credential, IsAdmin: credential == "admin", IsStream: isStream}
		if err := policy.AdmitCall(ticket, nil); err != nil {
			var overload OverloadError
			require.ErrorAs(t, err, &overload)
			require.Equal(t, expectedLimit, overload.Limit)
			return tickets
		}
		tickets = append(tickets, ticket)
	}
}

func TestIdleCallsLeaveRoomForOtherCredentialsUnaryCallsAndAdministrators(t *testing.T) {
	var policy Policy
	for range 2 { // The second round shows that every refused or released call has returned its charge.
		var tickets []*Ticket
		for _, step := range []struct {
			credential    string
			isStream      bool
			expectedLimit Limit
			expectedCount int
		}{
			{"first", true, CredentialStreams, 20_480},
			{"first", false, CredentialIdleCalls, 4096},
			{"second", true, Streams, 4096},
			{"third", false, IdleCalls, 4096},
			{"fourth", true, Streams, 32},
			{"admin", true, ReservedCalls, 256},
		} {
			admitted := admitUntilRefusal(t, &policy, step.credential, step.isStream, step.expectedLimit)
			require.Len(t, admitted, step.expectedCount, step.expectedLimit.Resource)
			tickets = append(tickets, admitted...)
		}
		for _, ticket := range tickets {
			ticket.Release()
		}
	}
}

func TestOneCredentialCanHaveEveryCallIfNoneIsIdle(t *testing.T) {
	var policy Policy
	for range 65_536 {
		ticket := &Ticket{Credential: "first"}
		require.NoError(t, policy.AdmitCall(ticket, nil))
		ticket.MarkBusy()
	}
	require.Empty(t, admitUntilRefusal(t, &policy, "first", false, Calls))
	require.Len(t, admitUntilRefusal(t, &policy, "second", false, Calls), 32)
	require.Len(t, admitUntilRefusal(t, &policy, "admin", false, ReservedCalls), 256)
}

func TestOneAdministratorCannotExcludeAnother(t *testing.T) {
	var policy Policy
	connectionRefusal := OverloadError{Limit: Connections}
	for _, step := range []struct {
		credential    string
		expectedCount int
	}{{"first", ReservedCalls.Max}, {"second", SmallCredentialCalls.Max}} {
		count := 0
		for policy.AdmitCall(&Ticket{Credential: step.credential, IsAdmin: true}, connectionRefusal) == nil {
			count++
		}
		require.Equal(t, step.expectedCount, count, step.credential)
	}
}
