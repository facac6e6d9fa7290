package operator_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/custody/extension"
)

// The rules themselves are tested against the model in package extension.

const owner, port, lessee = "company0", "company1", "company2"

// accessRecorder is the custody contract with a list of its accesses to the state, and of the lengths that it writes.
type accessRecorder struct {
	custody.Contract
	contract.State
	accesses []string
}

func (r *accessRecorder) Get(key []byte) ([]byte, bool) {
	r.accesses = append(r.accesses, fmt.Sprintf("get %q", key))
	return r.State.Get(key)
}

func (r *accessRecorder) Put(key, value []byte) {
	r.accesses = append(r.accesses, fmt.Sprintf("put %q %d", key, len(value)))
	r.State.Put(key, value)
}

func (r *accessRecorder) Apply(ctx *contract.Context, payload []byte) contract.Outcome {
	recorded := *ctx
	r.State, recorded.State = ctx.State, r
	outcome := r.Contract.Apply(&recorded, payload)
	r.accesses = append(r.accesses, fmt.Sprintf("payload %d output %d", len(payload), len(outcome.Output)))
	return outcome
}

// listHandoffAccesses returns the accesses of 10 encrypted handoffs between owner and port, which follow the operations
// with subtypes. Each assignment is to assignee.
func listHandoffAccesses(t *testing.T, assignee string, subtypes ...uint8) []string {
	recorder := &accessRecorder{}
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion6, recorder)
	chain.Config.GetMember(owner).Prefixes = []string{"CSQU"}
	commit := func(sender string, operation custody.Operation) {
		operation.Container = "CSQU3054383"
		payload, err := operation.Encode()
		if operation.DisclosesToInvolved {
			payload, err = operation.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, custody.KeyReference{KeyIndex: 1})
		}
		require.NoError(t, err)
		_, outcome := chain.Execute(sender, custody.Name, payload)
		require.Empty(t, outcome.Code, outcome.Reason)
	}
	commit(owner, custody.Operation{Kind: custody.KindRegister})
	for _, subtype := range subtypes {
		if operation := (custody.Operation{Kind: custody.KindExtension, Subtype: subtype}); subtype == assign {
			operation.Company = assignee
			commit(owner, operation)
		} else {
			commit(assignee, operation)
		}
	}
	for range 3 - len(subtypes) { // These keep the indexes equal.
		commit(owner, custody.Operation{Kind: custody.KindRemark, Event: custody.Event{Remark: "x"}})
	}
	holders := []string{owner, port}
	for step := range 11 {
		if step == 1 {
			recorder.accesses = nil
		}
		commit(holders[step%2], custody.Operation{
			Kind: custody.KindHandoff, Company: holders[1-step%2], Event: custody.Event{Remark: "x"}, DisclosesToInvolved: true,
		})
	}
	return recorder.accesses
}

const (
	assign = extension.SubtypeAssignOperator
	accept = extension.SubtypeAcceptOperator
)

func TestOnlyAnOpenAssignmentOrAThirdOperatorCostsAHandoffARead(t *testing.T) {
	countRowAccesses := func(accesses []string) int {
		return len(slices.DeleteFunc(accesses, func(access string) bool { return !strings.Contains(access, ` "X`) }))
	}
	ordinary := listHandoffAccesses(t, "")
	require.Greater(t, len(ordinary), 30)
	require.Equal(t, ordinary, listHandoffAccesses(t, port, assign, accept))
	require.Equal(t, ordinary, listHandoffAccesses(t, lessee, assign, accept, extension.SubtypeEndOperator))
	require.Equal(t, ordinary, listHandoffAccesses(t, lessee, assign, extension.SubtypeCancelOperator))
	require.Zero(t, countRowAccesses(ordinary))
	require.Equal(t, 20, countRowAccesses(listHandoffAccesses(t, lessee, assign, accept)))
	require.Equal(t, 20, countRowAccesses(listHandoffAccesses(t, lessee, assign)))
}
