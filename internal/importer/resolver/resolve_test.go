package resolver_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/internal/importer/importfile"
	"github.com/nerova-freight/ledger/internal/importer/resolver"
)

var functions = map[string]string{
	"O": "original", "C": "change", "R": "replacement", "X": "cancellation", "D": "duplicate", "row": "",
}

// parseFacts reads gate-outs such as "O issue=1 doc=A hour=8 seal=1", separated by semicolons. Their IDs count from 1.
func parseFacts(text string) (facts []*resolver.Fact) {
	for index, description := range strings.Split(text, ";") {
		words := strings.Fields(description)
		fact := &resolver.Fact{
			ID: fmt.Sprint(index + 1), Sequence: index + 1, Source: "terminal", Mode: "movement",
			Function: functions[words[0]], Values: resolver.Values{EventType: "GTOT"},
		}
		for _, word := range words[1:] {
			name, value, _ := strings.Cut(word, "=")
			switch name {
			case "issue":
				fact.IssueTime = fmt.Sprintf("2026070212%02s", value)
			case "hour":
				fact.Values.EventTime = fmt.Sprintf("2026-07-01T%02s:00:00", value)
			case "revision":
				fact.Labels.Revision = int64(value[0])
			case "file":
				fact.Sequence = int(value[0] - '0')
			case "decided":
				fact.Decision.Sequence = int(value[0] - '0')
			case "new", "discard":
				fact.Decision = resolver.Decision{Sequence: 9, IsNewMove: name == "new", IsDiscarded: name == "discard"}
			default:
				*map[string]*string{
					"doc": &fact.Document, "ref": &fact.PreviousDocument, "seal": &fact.Values.Seals,
					"remark": &fact.Values.Remark, "type": &fact.Values.EventType, "key": &fact.Labels.Key,
					"after": &fact.Decision.After, "same": &fact.Decision.SameAs, "source": &fact.Source,
					"scope": &fact.Operations, "legacy": &fact.Legacy, "text": &fact.Labels.TextDigest,
				}[name] = value
			}
		}
		facts = append(facts, fact)
	}
	return facts
}

func resolveFacts(facts []*resolver.Fact, identity string) []*resolver.Move {
	source := &importfile.Source{Identity: identity, Timezone: "UTC"}
	sources := map[string]*importfile.Source{"terminal": source, "depot": source}
	moves, _ := resolver.ResolveMoves(context.Background(), facts, sources) // Only the context can fail it.
	return moves
}

// formatMoves returns "HOUR/SEAL" for each desired move, and the code of each hold.
func formatMoves(moves []*resolver.Move) string {
	var texts []string
	for _, move := range moves {
		switch {
		case move.Hold != nil:
			texts = append(texts, move.Hold.Code)
		case move.IsCancelled:
		case move.CreationHold != nil:
			texts = append(texts, "new:"+move.CreationHold.Code)
		default:
			texts = append(texts, fmt.Sprint(move.Time.ToTime().Hour(), "/", move.Values.Seals, move.Values.Remark))
		}
	}
	return strings.Join(texts, " ")
}

func TestResolveMoves(t *testing.T) {
	const original = "O issue=1 doc=A hour=8 seal=1;"
	const tiedChanges = original + "C issue=2 doc=A hour=8 seal=2; C issue=2 doc=A hour=8 seal=3"
	const baseline = "C issue=5 doc=A hour=8 seal=2 legacy=state source=depot;"
	for _, test := range []struct{ identity, facts, expected string }{
		{"document", original + "C issue=2 doc=A hour=9 remark=dent", "9/1dent"},
		{"document", original + "R issue=2 doc=B ref=A hour=9; C issue=2 doc=C ref=B hour=7 remark=dent", "7/dent"},
		{"document", original + "X issue=2 doc=A; O issue=3 doc=A hour=7 seal=2", "7/2"},
		{"document", original + "X issue=1 doc=B ref=A; O issue=2 doc=C hour=9; R issue=3 doc=D ref=C hour=8 seal=4", "8/4"},
		{"document", original + "C issue=2 doc=A hour=8 seal=2; O issue=3 doc=A hour=8 seal=1", "8/2"},
		{"document", original + "X issue=2 doc=A; X issue=3 doc=A; D issue=4 doc=A hour=8 seal=1", ""},
		{"document", tiedChanges, "unordered"},
		{"document", tiedChanges + " after=2", "8/3"},
		{"document", tiedChanges + " discard", "8/2"},
		{"document", tiedChanges + "; R issue=3 doc=A hour=8 seal=4", "8/4"},
		{"document", original + "C issue=2 doc=A hour=8 seal=2; C issue=2 doc=A hour=8 remark=dent", "8/2dent"},
		{"document", original + "O issue=2 doc=A hour=9", "invalid_sequence"},
		{"document", original + "O issue=2 doc=A hour=9 same=1", "9/"},
		{"document", original + "O issue=2 doc=A hour=9 new; X issue=3 doc=A", "new:conflict new:conflict conflict"},
		{"document", original + "O issue=2 doc=A hour=9 new; X issue=3 doc=A same=2", "8/1"},
		{"document", "R issue=2 doc=A hour=9 new decided=1; O issue=1 doc=A hour=8", "9/"},
		{"document", original + "R issue=2 doc=A hour=9 new", "8/1 9/"},
		{"document", original + "X issue=2 doc=A; D issue=3 doc=B hour=8 seal=1", "conflict"},
		{"document", original + "C issue=2 doc=A hour=9; D issue=3 doc=B hour=8 seal=1", "conflict"},
		{"document", "O issue=1 doc=A hour=8 discard decided=1; D issue=1 doc=A hour=8", "conflict"},
		{"", "row hour=8 discard decided=1; row hour=8", "conflict"},
		{"", "row hour=8 discard decided=1; row hour=8 decided=3", "8/"},
		{"", "row hour=8 seal=1 discard decided=1; row hour=8 seal=2", "8/2"},
		{"", "row hour=8; row hour=8 discard decided=2; row hour=8", "8/"},
		{"document", "C issue=1 doc=A hour=8 new; C issue=2 doc=A hour=9", "9/"},
		{"document", original + "X issue=2 doc=A; C issue=3 doc=A hour=8", "invalid_sequence"},
		{"document", original + "X issue=2 doc=B hour=8", "8/1 missing_original"},
		{"document", original + "X issue=2 doc=A source=depot", "8/1 missing_original"},
		{"document", original + "X issue=2 hour=8", "8/1 missing_key"},
		{"document", original + "O issue=2 doc=B hour=8 seal=1", "8/1"},
		{"document", original + "O issue=2 doc=B hour=8 seal=2", "conflict"},
		{"document", original + "X issue=2 doc=A scope=movement", "8/1 not_authorized"},
		{"document", original + "O issue=2 doc=B hour=8; C issue=3 doc=A hour=9", "conflict"},
		{"document", original + "row hour=8; X issue=3 doc=A", "conflict"},
		{"document", original + "row hour=8 discard; C issue=3 doc=A hour=9", "9/1"},
		{"", "row hour=8 text=T; row hour=8 text=T type=GTIN", "conflict"},
		{"", "row hour=8 seal=1 decided=4 after=2; row hour=8 seal=2 decided=5 after=3; row hour=8 seal=3", "8/2"},
		{"event", original + "C issue=2 doc=B hour=8 seal=2", "8/2"},
		{"event", original + "C issue=2 doc=A hour=9", "8/1 missing_original"},
		{"", original + "X issue=2 doc=A hour=8", "new:identity_undeclared identity_undeclared"},
		{"", original + "X issue=2 doc=A scope=movement", "8/1 identity_undeclared"},
		{"reference:BN", "O issue=1 key=K hour=8; C issue=2 key=K hour=9; O issue=3 key=L hour=7", "9/ 7/"},
		{"", "row hour=8 seal=1 remark=dent; row hour=8 seal=2", "8/2"},
		{"", "row hour=8 seal=1; row hour=8 seal=2 file=1", "unordered"},
		{"", "row hour=8 seal=1; row hour=9 seal=1", "8/1 new:repeated_event"},
		{"", "row hour=8 seal=1 text=T; row hour=8 seal=2; row hour=8 seal=1 remark=dent text=T", "8/2"},
		{"column:id", "row key=K hour=9 revision=2; row key=K hour=8 revision=1", "9/"},
		{"column:id", "row key=K hour=8; row key=K hour=9 type=GTIN", "conflict"},
		{"column:id", "row hour=8", "new:missing_key"},
		{"", baseline + original + "C issue=5 doc=A hour=8 seal=2", "8/2"},
		{"document", baseline + "C issue=6 doc=A hour=9", "9/2"},
		{"document", baseline + "C issue=4 doc=A hour=8 seal=7", "8/2 legacy_conflict"},
	} {
		assert.Equal(t, test.expected, formatMoves(resolveFacts(parseFacts(test.facts), test.identity)), test)
	}
}

func TestPrintedDecisionsOrderAllTiedFacts(t *testing.T) {
	commandPattern := regexp.MustCompile(`resolve (\d) --after (\d)`)
	text := "O issue=1 doc=A hour=8"
	for tiedCount := 1; tiedCount <= 8; tiedCount++ {
		text += fmt.Sprint("; R issue=2 doc=A hour=8 seal=", tiedCount)
		facts := parseFacts(text)
		for decisionCount := 1; ; decisionCount++ {
			hold := resolveFacts(facts, "document")[0].Hold
			if hold == nil {
				break
			}
			require.Less(t, decisionCount, tiedCount, hold.Reason)
			match := commandPattern.FindStringSubmatch(hold.Reason)
			facts[match[1][0]-'1'].Decision = resolver.Decision{Sequence: 10 + decisionCount, After: match[2]}
		}
	}
}

func TestHoldOfAReusedKeyListsEveryMove(t *testing.T) {
	moves := resolveFacts(parseFacts("O issue=1 doc=A hour=8; O issue=2 doc=A hour=9 new; X issue=3 doc=A"), "document")
	require.Regexp(t, `1 at 2026-07-01T08:00:00Z, 2 at 2026-07-01T09:00:00Z.*resolve 3 --same-as FACT"`,
		moves[2].Hold.Reason)
}

// generateFacts draws from few values, so that keys collide and ranks tie.
func generateFacts(random *rand.Rand) []*resolver.Fact {
	descriptions := make([]string, 1+random.IntN(8))
	chooseWord := func(words string) string {
		alternatives := strings.Split(words, "|")
		return alternatives[random.IntN(len(alternatives))] + " "
	}
	for index := range descriptions {
		for _, words := range []string{
			"O|O|C|R|X|D|row", "issue=1|issue=2|issue=3|", "doc=A|doc=B|doc=C|", "ref=A|ref=B|||", "hour=0|hour=8|hour=9|",
			"seal=1|seal=2|", "remark=dent||", "file=1|file=2|", "key=K||||", "text=T|||", "revision=1||||",
			"new|discard|same=1|same=2|after=1|after=3|legacy=state|scope=movement|source=depot" + strings.Repeat("|", 16),
		} {
			descriptions[index] += chooseWord(words)
		}
	}
	return parseFacts(strings.Join(descriptions, ";"))
}

func TestOrderAndRepetitionOfFactsChangeNothing(t *testing.T) {
	for seed := range uint64(5000) {
		random := rand.New(rand.NewPCG(seed, 0))
		facts, identity := generateFacts(random), []string{"document", "document", "event", ""}[seed%4]
		expected := resolveFacts(facts, identity)
		var resolved []*resolver.Fact
		for _, move := range expected {
			resolved = append(resolved, move.Facts...)
			require.Subset(t, move.Facts, []*resolver.Fact{move.Creator, move.Latest}, "seed %d", seed)
		}
		require.ElementsMatch(t, facts, resolved, "seed %d", seed)
		for range 3 {
			facts = append(facts, new(*facts[random.IntN(len(facts))]))
			random.Shuffle(len(facts), func(left, right int) { facts[left], facts[right] = facts[right], facts[left] })
			require.Equal(t, expected, resolveFacts(facts, identity), "seed %d", seed)
		}
	}
}
