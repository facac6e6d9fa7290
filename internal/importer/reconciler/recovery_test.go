package reconciler_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

// recoverLedger keeps the first keptCount transactions and the terminal's whole index, as an offline recovery does.
func (l *memoryLedger) recoverLedger(keptCount int) {
	l.origins, l.payloads = l.origins[:keptCount], l.payloads[:keptCount]
	config := *l.clock.Config
	config.Recoveries = []consortium.Recovery{{Index: l.replayHistory().Container.LastIndex + 1}}
	l.clock.Config = &config
}

// repeatMessages imports each of messages again, and confirms what that proposes.
func (l *memoryLedger) repeatMessages(messages []resolver.Fact) (codes []string) {
	for _, message := range messages {
		l.importFacts(message)
	}
	l.answerOpenEntries(custody.KindConfirmCorrection)
	return l.importFacts(messages...)
}

// TestRepeatedMessagesRestoreWhatARecoveryHasLost loses each suffix of random histories, whose seals repeat.
func TestRepeatedMessagesRestoreWhatARecoveryHasLost(t *testing.T) {
	for eventType, holder := range map[string]string{"GTOT": terminal, "DISC": carrier, "LOAD": terminal} {
		for seed := range uint64(40) {
			for keptCount, transactionCount := 1, 2; keptCount < transactionCount; keptCount++ {
				random := rand.New(rand.NewPCG(seed, 3))
				messages, expected := generateHistory(random, 5, []string{eventType})
				l := newMemoryLedger(t, holder)
				for index := range messages {
					if values := &messages[index].Values; values.Seals != "" {
						values.Seals = fmt.Sprint("S", random.IntN(2))
						for expectedIndex := range expected {
							expected[expectedIndex].Seals = values.Seals
						}
					}
					if l.importFacts(messages[index]); random.IntN(3) > 0 {
						l.answerOpenEntries(custody.KindConfirmCorrection)
					}
				}
				transactionCount = len(l.payloads)
				l.recoverLedger(keptCount)
				codes := l.repeatMessages(messages)
				description := fmt.Sprintf("%s, seed %d, keptCount %d", eventType, seed, keptCount)
				require.Empty(t, codes, description)
				require.ElementsMatch(t, expected, l.listMoves(), description)
			}
		}
	}
}

func TestManualCorrectionSurvivesTheRecoveryOfALostChange(t *testing.T) {
	for _, manualSeal := range []string{"S7", "S1"} {
		l := newMemoryLedger(t, terminal)
		values := resolver.Values{EventType: "GTOT", EventTime: "2026-07-01T10:00:00Z", Seals: "S1"}
		messages := []resolver.Fact{newMessage(0, "original", "M", values)}
		values.Seals = "S2"
		messages = append(messages, newMessage(1, "change", "M", values))
		values.Remark = "dent"
		messages = append(messages, newMessage(2, "change", "M", values))
		l.importFacts(messages[0])
		reference := fmt.Sprint("shared:", l.replayHistory().Container.LastIndex)
		l.importFacts(messages[1])
		l.commitOperation(terminal, custody.KindCorrect,
			&nerovav1.CustodyOperation{Container: container, Reference: reference, Seals: []string{manualSeal}})
		keptCount := len(l.payloads)
		l.importFacts(messages[2])
		l.recoverLedger(keptCount)
		require.Empty(t, l.repeatMessages(messages))
		values.Seals = manualSeal
		require.Equal(t, []resolver.Values{values}, l.listMoves())
	}
}

func TestLoadGetsItsNewOperatorAgainAfterARecovery(t *testing.T) {
	values := resolver.Values{EventType: "LOAD", EventTime: "2026-07-01T10:00:00Z"}
	messages := []resolver.Fact{newMessage(0, "original", "M", values), newMessage(1, "change", "M", values)}
	messages[1].OperatorCode = "company2"
	for keptCount, transactionCount := 1, 2; keptCount < transactionCount; keptCount++ {
		l := newMemoryLedger(t, terminal)
		l.repeatMessages(messages)
		transactionCount = len(l.payloads)
		l.recoverLedger(keptCount)
		require.Empty(t, l.repeatMessages(messages), "keptCount %d", keptCount)
		require.Equal(t, "company2", l.replayHistory().Container.Holder)
		require.Len(t, l.listMoves(), 1)
	}
}
