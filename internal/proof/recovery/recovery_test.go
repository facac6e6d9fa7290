package recovery

import (
	"encoding/json"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/ledger"
)

// newPlan returns a plan for the first three of four companies, on a chain of one entry.
func newPlan() (*Plan, *consortiumtest.Consortium) {
	return newPlanWithVersion(consortium.DefaultRuleVersion)
}

func newPlanWithVersion(ruleVersion int) (*Plan, *consortiumtest.Consortium) {
	members, root := consortiumtest.NewWithVersion(ruleVersion, "pbft", 4, 1), tlog.RecordHash(nil)
	plan := NewPlan(Ledger{
		Consortium: chain.Hash(members.ID), Config: members.Config, Size: 1, Root: root, Frontier: []chain.Hash{root},
	}, time.Now())
	for _, member := range members.Config.Members[:3] {
		rotated, _ := consortiumtest.NewMember(member.Name + "-rotated")
		member.SigningKey, member.Roles = rotated.SigningKey, []string{"customs"}
		plan.Requests = append(plan.Requests, NewRequest(&member, 0, consortiumtest.NewRecoveryKey(member.Name)))
	}
	return &plan, members
}

func TestCertificateNeedsAQuorumOfRecoveryKeysOnTheSamePlan(t *testing.T) {
	for _, endsEpoch := range []bool{false, true} {
		plan, members := newPlan()
		plan.Base.EndsEpoch = endsEpoch
		var signatures []Signature
		for _, request := range plan.Requests {
			signature, err := plan.SignCheckpoint(request.Company, consortiumtest.NewRecoveryKey(request.Company))
			require.NoError(t, err)
			signatures = append(signatures, signature)
		}
		certificate, err := plan.BuildCertificate(signatures)
		require.NoError(t, err)
		require.Equal(t, endsEpoch, certificate.Size == plan.Base.Size)
		certificate.IsRecovery = false
		require.Error(t, certificate.Verify(members.Keyring))

		_, err = plan.BuildCertificate(signatures[1:])
		require.ErrorContains(t, err, "expected at least 3")
		bySigningKey, err := plan.SignCheckpoint("company3", members.Keys[3])
		require.NoError(t, err)
		_, err = plan.BuildCertificate(append(signatures[1:], bySigningKey))
		require.ErrorContains(t, err, "is not for this plan")
		plan.Base.Slot++
		_, err = plan.BuildCertificate(signatures)
		require.ErrorContains(t, err, "is not for this plan")
	}
}

func TestPlanChangesOnlyCredentials(t *testing.T) {
	plan, _ := newPlan()
	_, next, err := plan.BuildSlot()
	require.NoError(t, err)
	require.Empty(t, next.Members[0].Roles)
}

func TestInvalidPlanIsRefused(t *testing.T) {
	for expected, edit := range map[string]func(*Plan){
		"2 companies have a new signing key": func(p *Plan) { p.Requests = p.Requests[1:] },
		"is not a member":                    func(p *Plan) { p.Requests[0].Company = "nobody" },
		"does not match the root":            func(p *Plan) { p.Base.Frontier = nil },
		"configuration of rule version 2":    func(p *Plan) { p.Base.Config = nil },
		"company0 lacks the signature":       func(p *Plan) { p.Requests[0].Addresses = []string{"other:1"} },
		"company3 lacks the signature": func(p *Plan) {
			absent, _ := consortiumtest.NewMember("author")
			absent.Name = "company3"
			p.Requests = append(p.Requests, NewRequest(&absent, 0, consortiumtest.NewRecoveryKey("company0")))
		},
	} {
		plan, _ := newPlan()
		edit(plan)
		_, _, err := plan.BuildSlot()
		require.ErrorContains(t, err, expected)
	}
}

func TestRequestServesOneRecovery(t *testing.T) {
	plan, _ := newPlan()
	config := plan.Base.Config
	config.Epoch = 1
	_, _, err := plan.BuildSlot()
	require.NoError(t, err, "the second plan after a certified change uses the same requests")

	config.Recoveries = []consortium.Recovery{{Epoch: 1, Slot: 1, Index: 1, ID: plan.ID / 2}}
	plan.Base.Size = 2
	_, _, err = plan.BuildSlot()
	require.ErrorContains(t, err, "is for epoch 0, expected 1")

	config.Epoch, config.Recoveries = 2, nil
	_, _, err = plan.BuildSlot()
	require.ErrorContains(t, err, "is for epoch 0, expected 2")

	plan.Requests[0].Epoch = 2
	_, _, err = plan.BuildSlot()
	require.ErrorContains(t, err, "company0 lacks the signature")
}

func TestPlanMustKeepTheSignersLedger(t *testing.T) {
	plan, _ := newPlan()
	for expected, edit := range map[string]func(*Ledger){
		"another consortium": func(own *Ledger) { own.Consortium[0]++ },
		"keeps only":         func(own *Ledger) { own.Size++ },
		"is not the epoch":   func(own *Ledger) { own.Config.Epoch++ },
		"differs":            func(own *Ledger) { own.Root[0]++ },
	} {
		other, _ := newPlan()
		require.NoError(t, plan.CheckLedger(&other.Base))
		edit(&other.Base)
		require.ErrorContains(t, plan.CheckLedger(&other.Base), expected)
	}
}

func TestEntriesThatTheSignerLacksNeedACertificateOrAnHonestWitness(t *testing.T) {
	plan, members := newPlan()
	own := plan.Base
	require.NoError(t, plan.CheckMissingEntries(&own, nil))
	plan.Base.Slot, plan.Base.Size = 1, 2
	plan.Base.Root, plan.Base.Frontier = chain.Hash{1}, []chain.Hash{{1}}
	require.NoError(t, plan.CheckLedger(&own))
	certificate := ledger.Certificate{Checkpoint: plan.Base.getCheckpoint()}
	var witnesses []Signature
	for index, member := range members.Config.Members {
		plan.Base.Certificate = nil
		require.Equal(t, index > members.Config.FaultCount, plan.CheckMissingEntries(&own, witnesses) == nil)
		plan.Base.Certificate = ledger.AppendCertificate(nil, certificate)
		require.Equal(t, index >= members.Config.GetQuorum(), plan.CheckMissingEntries(&own, nil) == nil)

		witness, err := plan.SignCheckpoint(member.Name, consortiumtest.NewRecoveryKey(member.Name))
		require.NoError(t, err)
		witnesses = append(witnesses, witness, witness)
		signature := members.Signers[index].SignText(certificate.FormatText(members.ID))
		certificate.Shares = append(certificate.Shares, ledger.Share{MemberIndex: index, Signature: signature})
	}
	plan.Base.Root, plan.Base.Frontier = chain.Hash{2}, []chain.Hash{{2}}
	require.ErrorContains(t, plan.CheckMissingEntries(&own, nil), "neither a certificate")
}

func TestPlanAppliesToALedgerThatHasItsEntryAlready(t *testing.T) {
	plan, _ := newPlan()
	checkpoint, next, err := plan.BuildSlot()
	require.NoError(t, err)
	own := plan.Base
	entry, err := plan.GetMissingEntry(&own)
	require.NoError(t, err)
	require.Equal(t, next.Encode(), entry)

	own.Slot, own.Size, own.Root, own.EndsEpoch = checkpoint.Slot, checkpoint.Size, checkpoint.Root, true
	entry, err = plan.GetMissingEntry(&own)
	require.NoError(t, err)
	require.Nil(t, entry)
	own.Root[0]++
	_, err = plan.GetMissingEntry(&own)
	require.ErrorContains(t, err, "keeps only")
}

func TestOnlyAPlanAfterAnOrdinaryEndSupersedesASignedOne(t *testing.T) {
	plan, _ := newPlan()
	require.False(t, plan.FollowsOrdinaryEnd(0))
	plan.Base.Config.Epoch = 1
	require.True(t, plan.FollowsOrdinaryEnd(0))
	plan.Base.Config.Recoveries = []consortium.Recovery{{Epoch: 1, Slot: 1, Index: 1, ID: plan.ID / 2}}
	require.False(t, plan.FollowsOrdinaryEnd(0))
}

func FuzzPlan(f *testing.F) {
	own, _ := newPlan()
	seed, err := json.Marshal(own)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, document []byte) {
		var plan Plan
		if json.Unmarshal(document, &plan) != nil {
			return
		}
		_, _, err := plan.BuildSlot()
		if err == nil && plan.CheckLedger(&own.Base) == nil && plan.CheckMissingEntries(&own.Base, nil) == nil {
			require.Equal(t, own.Base.Root, plan.Base.Root)
		}
	})
}

func TestPlanOfRuleVersion4SignsANewRecoveryID(t *testing.T) {
	plan, _ := newPlanWithVersion(consortium.RuleVersion3)
	now := time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	require.Zero(t, NewPlan(plan.Base, now).ID)
	plan.ID = 1 << 40
	_, _, err := plan.BuildSlot()
	require.ErrorContains(t, err, "expected 0 to 0")

	plan.Base.Config.SetRuleVersion(consortium.RuleVersion4)
	for _, invalidID := range []uint64{0, 2, consortium.MaxNumberedRecovery, math.MaxInt64} {
		plan.ID = invalidID
		_, _, err = plan.BuildSlot()
		require.ErrorContains(t, err, "recoveries[0] has id")
	}
	plan.ID = NewPlan(plan.Base, now).ID
	checkpoint, next, err := plan.BuildSlot()
	require.NoError(t, err)
	next, err = consortium.ParseConfig(next.Encode())
	require.NoError(t, err)
	require.Equal(t, plan.ID, ledger.GetSharedPosition(next, plan.Base.Size).Generation)

	firstID := plan.ID
	plan.ID = NewPlan(plan.Base, now.Add(time.Second)).ID
	require.Greater(t, plan.ID, firstID)
	otherCheckpoint, _, err := plan.BuildSlot()
	require.NoError(t, err)
	require.NotEqual(t, checkpoint.Root, otherCheckpoint.Root)
}
