package execution_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/contract/execution"
	"github.com/nerova-freight/ledger/ledger"
	"github.com/nerova-freight/ledger/test/knownbug"
)

// addedContract is installed on a running consortium, and commits every transaction from epoch 1.
type addedContract struct{}

func (addedContract) Name() string               { return "added" }
func (addedContract) Scope() contract.Scope      { return contract.Shared }
func (addedContract) GetActivationEpoch() uint64 { return 1 }

func (addedContract) GetRateLimit() contract.RateLimit {
	return contract.RateLimit{Interval: time.Second, BurstCount: 1}
}

func (addedContract) Apply(*contract.Context, []byte) contract.Outcome { return contract.Outcome{} }

type rowMap map[string][]byte

func (m rowMap) Put(key, value []byte) { m[string(key)] = value }
func (m rowMap) Delete(key []byte)     { delete(m, string(key)) }

func (m rowMap) Get(key []byte) ([]byte, bool) {
	value, found := m[string(key)]
	return value, found
}

// Any member can name a contract before it is installed. A node that replays that entry later has the contract.
func TestContractIsUnknownBeforeItsActivationEpoch(t *testing.T) {
	members := consortiumtest.NewWithVersion(consortium.RuleVersion1, "test", 4, 1)
	executeInEpoch := func(epoch uint64, contracts ...contract.Contract) (ledger.Entry, rowMap) {
		registry, err := execution.NewRegistry(contracts...)
		require.NoError(t, err)
		config := members.Config.Clone()
		config.Epoch = epoch
		keyring, err := consortium.NewKeyring(members.ID, config)
		require.NoError(t, err)
		entry, rows := ledger.Entry{Kind: ledger.KindShared, Origin: "company0"}, rowMap{}
		executor := execution.NewExecutor(registry, rows, nil)
		executor.StartEpoch(keyring)
		executor.Execute(contract.Shared, 1, []byte("added"), nil, &entry)
		return entry, rows
	}
	stored, _ := executeInEpoch(0)
	replayed, rows := executeInEpoch(0, addedContract{})
	require.Equal(t, contract.CodeUnknownContract, stored.Outcome.Code)
	require.Equal(t, stored, replayed)
	require.Empty(t, rows)
	for _, epoch := range []uint64{1, 2} {
		entry, _ := executeInEpoch(epoch, addedContract{})
		require.True(t, entry.Outcome.IsCommitted())
	}
}

func TestSharedContractRunsOnlyIfTheConfigurationActivatesIt(t *testing.T) {
	members := consortiumtest.New("test", 4, 1)
	function := functionContract{
		contract.Shared,
		func(*contract.Context) contract.Outcome { return contract.Outcome{} },
	}
	executor := newFunctionExecutor(t, rowMap{}, function)
	var entry ledger.Entry
	executor.Execute(contract.Shared, 1, []byte("function"), nil, &entry)
	require.Equal(t, contract.CodeUnknownContract, entry.Outcome.Code)
	members.ActivateContract("function", 1)
	executor.StartEpoch(members.Keyring)
	executor.Execute(contract.Shared, 1, []byte("function"), nil, &entry)
	require.True(t, entry.Outcome.IsCommitted())
	require.Len(t, entry.WriteDigest, ledger.WriteDigestBytes)
}

// A slot's marker and flush wait for a certificate only if TakeCustomContracts names a contract.
func TestRejectionThatDependsOnTheBuildNamesTheContract(t *testing.T) {
	for _, test := range []struct {
		epoch                 uint64
		name, code, recording string
	}{
		{0, "added", contract.CodeUnknownContract, "added"},
		{1, "added", contract.CodeRateLimited, "added"},
		{1, "other", contract.CodeUnknownContract, `"other"`},
		{1, commitment.Name, contract.CodeUnknownContract, `"commitment"`},
	} {
		members := consortiumtest.NewWithVersion(consortium.RuleVersion1, "test", 4, 1)
		members.Keyring.Config.Epoch = test.epoch
		registry, err := execution.NewRegistry(addedContract{}, commitment.Contract{})
		require.NoError(t, err)
		executor := execution.NewExecutor(registry, rowMap{}, nil)
		executor.StartEpoch(members.Keyring)
		entry := ledger.Entry{Kind: ledger.KindShared, Origin: "company0"}
		for index := range uint64(2) {
			executor.TakeCustomContracts()
			executor.Execute(contract.Shared, index, []byte(test.name), nil, &entry)
		}
		require.Equal(t, test.code, entry.Outcome.Code)
		require.Equal(t, []string{test.recording}, executor.TakeCustomContracts())
	}
}

// A custom contract called commitment can leave any row under rule version 1.
func TestLeftoverRowsOfACustomCommitmentContractAreNotCorruptState(t *testing.T) {
	registry, err := execution.NewRegistry(commitment.Contract{})
	require.NoError(t, err)
	rows := rowMap{}
	for _, key := range []string{"s", "c\x01", "c\x02", "t\x01\x00\x00\x00\x00\x00\x00\x00\x07"} {
		rows[string(registry.GetKeyPrefix(commitment.Name))+key] = []byte("leftover")
	}
	executor := execution.NewExecutor(registry, rows, nil)
	executor.StartEpoch(consortiumtest.NewWithVersion(consortium.RuleVersion2, "test", 4, 1).Keyring)
	executor.BeginSlot(&ledger.Entry{Batches: make([]ledger.BatchHeader, 1)})
	for _, kind := range []commitment.Kind{commitment.KindTable, commitment.KindSnapshot} {
		claim := commitment.Claim{Point: commitment.Point{Kind: kind, Size: 7}}
		entry := ledger.Entry{Kind: ledger.KindShared, Origin: "company0"}
		executor.Execute(contract.Shared, 8, []byte(commitment.Name), claim.Encode(), &entry)
		require.Equal(t, commitment.CodeUnknownPoint, entry.Outcome.Code)
	}
	require.NoError(t, executor.Err())
	points, err := executor.EndSlot(9)
	require.NoError(t, err)
	require.Len(t, points, 1)
}

// intervalContract is addedContract with another rate limit and outcome.
type intervalContract struct {
	addedContract
	interval time.Duration
	code     string
}

func (c intervalContract) GetRateLimit() contract.RateLimit {
	return contract.RateLimit{Interval: c.interval, BurstCount: 1}
}

func (c intervalContract) Apply(*contract.Context, []byte) contract.Outcome {
	return contract.Outcome{Code: c.code}
}

func executeWithInterval(t *testing.T, ruleVersion int, interval time.Duration, code string) ledger.Entry {
	members := consortiumtest.NewWithVersion(ruleVersion, "test", 4, 1)
	members.ActivateContract("added", 1)
	members.Keyring.Config.Epoch = 1
	registry, err := execution.NewRegistry(intervalContract{interval: interval, code: code})
	require.NoError(t, err)
	rows, entry := rowMap{}, ledger.Entry{Kind: ledger.KindShared, Origin: "company0"}
	executor := execution.NewExecutor(registry, rows, nil)
	executor.StartEpoch(members.Keyring)
	executor.Execute(contract.Shared, 1, []byte("added"), nil, &entry)
	require.Equal(t, code, entry.Outcome.Code)
	require.Len(t, rows, 1)
	return entry
}

func TestEntryShowsAnotherRateLimitInterval(t *testing.T) {
	for _, code := range []string{"", "refused"} {
		require.NotEqual(t, executeWithInterval(t, consortium.RuleVersion3, time.Second, code),
			executeWithInterval(t, consortium.RuleVersion3, time.Minute, code))
	}
}

func TestEntryShowsAnotherRateLimitIntervalUnderRuleVersion2(t *testing.T) {
	expected := executeWithInterval(t, consortium.RuleVersion2, time.Second, "")
	actual := executeWithInterval(t, consortium.RuleVersion2, time.Minute, "")
	knownbug.ExpectFailure(t, func(t require.TestingT) { require.NotEqual(t, expected, actual) })
}
