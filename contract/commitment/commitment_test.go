package commitment_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/contracttest"
	"github.com/nerova-freight/ledger/contract/evidence"
)

// executeOtherTransaction appends a slot with a transaction of another contract, and returns the slot's points.
func executeOtherTransaction(chain *contracttest.Ledger, elapsed time.Duration) []commitment.Point {
	chain.Time += elapsed.Milliseconds()
	chain.Execute("company0", evidence.Name, nil)
	return chain.Points
}

func newChainWithPoint(t *testing.T) (*contracttest.Ledger, commitment.Claim) {
	chain := contracttest.New(t, commitment.Contract{}, evidence.Contract{})
	require.Empty(t, executeOtherTransaction(chain, 0))
	require.Empty(t, executeOtherTransaction(chain, commitment.TableInterval-time.Millisecond))
	points := executeOtherTransaction(chain, time.Millisecond)
	require.Len(t, points, 1)
	return chain, commitment.Claim{Point: points[0], Count: 7, Digest: consortium.Hash{1}}
}

// submitClaim requires the rejection code expectedCode, and reports whether the entry certifies the claim.
func submitClaim(
	t *testing.T, chain *contracttest.Ledger, origin string, claim commitment.Claim, expectedCode string,
) bool {
	t.Helper()
	index, outcome := chain.Execute(origin, commitment.Name, claim.Encode())
	require.Equal(t, expectedCode, outcome.Code, outcome.Reason)
	entry, err := chain.GetEntryFunc(contract.Shared)(index)
	require.NoError(t, err)
	decoded, isCertified := commitment.DecodeCertifiedClaim(&entry)
	require.Equal(t, isCertified, decoded == claim)
	return isCertified
}

func TestOnlyAQuorumOfEqualClaimsCertifies(t *testing.T) {
	chain, claim := newChainWithPoint(t)
	falseClaim, unknownClaim := claim, claim
	falseClaim.Count++
	unknownClaim.Size++
	require.False(t, submitClaim(t, chain, "company0", falseClaim, ""))
	submitClaim(t, chain, "company0", claim, commitment.CodeAlreadyClaimed)
	submitClaim(t, chain, "company1", unknownClaim, commitment.CodeUnknownPoint)
	require.False(t, submitClaim(t, chain, "company1", claim, ""))
	require.False(t, submitClaim(t, chain, "company2", claim, ""))
	require.True(t, submitClaim(t, chain, "company3", claim, ""))

	state := chain.GetReader(commitment.Name)
	certified := commitment.GetCertified(state, commitment.KindTable)
	require.Equal(t, claim, certified.Claim)
	for member, expected := range map[consortium.MemberID]commitment.Standing{
		1: commitment.StandingDifferent, 2: commitment.StandingEqual, 5: commitment.StandingMissing,
	} {
		require.Equal(t, expected, commitment.GetStanding(state, claim, member))
	}
}

func TestCertifiedPointNeverMovesBack(t *testing.T) {
	chain, earlier := newChainWithPoint(t)
	later := commitment.Claim{Point: executeOtherTransaction(chain, commitment.TableInterval)[0]}
	for _, claim := range []commitment.Claim{later, earlier} {
		for index, member := range chain.Config.Members {
			require.Equal(t, claim == later && index == 2, submitClaim(t, chain, member.Name, claim, ""))
		}
	}
}

func TestClaimOfARemovedMemberDoesNotCount(t *testing.T) {
	chain, claim := newChainWithPoint(t)
	submitClaim(t, chain, "company0", claim, "")
	chain.Config.Members[0].Name, chain.Config.Members[0].ID = "successor", 5
	submitClaim(t, chain, "company1", claim, "")
	require.False(t, submitClaim(t, chain, "company2", claim, ""))
}

func TestOldPointsClose(t *testing.T) {
	chain, claim := newChainWithPoint(t)
	for range commitment.MaxOpenPointCount {
		executeOtherTransaction(chain, time.Hour)
	}
	submitClaim(t, chain, "company0", claim, commitment.CodeUnknownPoint)
}

func TestClaimsOpenNoPoint(t *testing.T) {
	chain, claim := newChainWithPoint(t)
	chain.Time += time.Hour.Milliseconds()
	submitClaim(t, chain, "company0", claim, "")
	require.Empty(t, chain.Points)
}

func TestPointsContinueWhileTheSharedTimeStandsStill(t *testing.T) {
	chain, _ := newChainWithPoint(t)
	pointCount := 0
	for range 300 {
		pointCount += len(executeOtherTransaction(chain, 0))
	}
	require.Equal(t, 3, pointCount)
}

// A faulty proposer that repeats a block time makes the steady time run many times faster than claims arrive.
func TestPointsWaitForClaimsThatAreSlowerThanTheSchedule(t *testing.T) {
	const claimDelaySlotCount = 2000
	chain, _ := newChainWithPoint(t)
	pointsBySlot := map[int][]commitment.Point{}
	for slot := range 2 * claimDelaySlotCount {
		pointsBySlot[slot] = executeOtherTransaction(chain, 0)
		for _, point := range pointsBySlot[slot-claimDelaySlotCount] {
			for _, member := range chain.Config.Members {
				submitClaim(t, chain, member.Name, commitment.Claim{Point: point}, "")
			}
		}
	}
	certified := commitment.GetCertified(chain.GetReader(commitment.Name), commitment.KindTable)
	require.NotZero(t, certified.Size)
}

func TestRuleVersion1HasNoCommitments(t *testing.T) {
	chain := contracttest.NewWithVersion(t, consortium.RuleVersion1, commitment.Contract{}, evidence.Contract{})
	executeOtherTransaction(chain, 0)
	require.Empty(t, executeOtherTransaction(chain, time.Hour))
	claim := commitment.Claim{Point: commitment.Point{Kind: commitment.KindTable}}
	submitClaim(t, chain, "company0", claim, contract.CodeUnknownContract)
}

func FuzzApply(f *testing.F) {
	f.Add(commitment.Claim{Point: commitment.Point{Kind: commitment.KindTable, Size: 4}}.Encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		chain, _ := newChainWithPoint(t)
		_, outcome := chain.Execute("company0", commitment.Name, payload)
		require.NotEqual(t, contract.CodePanic, outcome.Code)
		require.Empty(t, outcome.Output)
	})
}
