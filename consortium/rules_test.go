package consortium_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
)

func TestVersion2FieldsAreValidated(t *testing.T) {
	type config = consortium.Config
	for expected, edit := range map[string]func(*config){
		"data of another draft":      func(c *config) { c.Draft++ },
		"runs rule versions 1 to":    func(c *config) { c.Version = consortium.LatestRuleVersion + 1 },
		"has fields of rule version": func(c *config) { c.Version, c.Draft = consortium.RuleVersion1, 0 },
		"lacks encryption_key":       func(c *config) { c.Members[1].EncryptionKey = nil },
		"encryption_key of company1": func(c *config) { c.Members[1].EncryptionKey = make([]byte, 32) },
		"recovery_key of company1":   func(c *config) { c.Members[1].RecoveryKey = make([]byte, 32) },
		"is also a key of company0":  func(c *config) { c.Members[1].RecoveryKey = c.Members[0].RecoveryKey },
		"is also a key of company2":  func(c *config) { c.Members[2].RecoveryKey = c.Members[2].SigningKey },
		"company1 has id 1":          func(c *config) { c.Members[1].ID = 1 },
		"company1 has id 0":          func(c *config) { c.Members[1].ID = 0 },
		"company0 has id 9": func(c *config) {
			c.FormerMembers = []consortium.FormerMember{{ID: 9, Name: "company0"}}
		},
		"appears twice":               func(c *config) { c.NonVotingMembers = c.Members[:1] },
		"limits.quota is -1":          func(c *config) { c.Limits.Quota = -1 },
		"must not be built in":        func(c *config) { c.Contracts = map[string]int{"custody": 1} },
		"berth has version 0":         func(c *config) { c.Contracts = map[string]int{"berth": 0} },
		"time_corrections[0] has epo": func(c *config) { c.TimeCorrections = []consortium.TimeCorrection{{Epoch: 1}} },
		"recoveries[0] has epoch":     func(c *config) { c.Recoveries = []consortium.Recovery{{Epoch: 1, Index: 1}} },
	} {
		edited := consortiumtest.New("pbft", 4, 1).Config
		edit(edited)
		_, err := consortium.ParseConfig(edited.Encode())
		require.ErrorContains(t, err, expected)
	}
}

// The drafts had other formats and outcomes.
func TestDraftsOfFrozenRuleVersionsAreRefused(t *testing.T) {
	for _, ruleVersion := range []int{consortium.RuleVersion3, consortium.RuleVersion4} {
		config := consortium.Config{Version: ruleVersion, Draft: 1}
		require.ErrorContains(t, config.CheckRuleVersion(), "data of another draft")
	}
}

func TestWhatExpiredBeforeATimeCorrectionStaysExpired(t *testing.T) {
	config := consortium.Config{
		Epoch: 1, TimeCorrections: []consortium.TimeCorrection{{Epoch: 1, Index: 50, From: 9000, To: 1000}},
	}
	require.True(t, config.HasExpired(40, 5000, 1000))
	require.False(t, config.HasExpired(40, 9001, 1000))
	require.False(t, config.HasExpired(60, 5000, 1000))
	require.EqualValues(t, 1000, config.GetEpochStartTime(9000))
	config.Epoch++
	require.EqualValues(t, 2000, config.GetEpochStartTime(2000))
}
