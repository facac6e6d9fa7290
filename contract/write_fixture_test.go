package contract_test

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/contract/custody"
	"github.com/nerova-freight/ledger/contract/evidence"
	"github.com/nerova-freight/ledger/contract/governance"
	"github.com/nerova-freight/ledger/contract/records"
	"github.com/nerova-freight/ledger/ledger"
)

var fixtureVersion = flag.String("write-fixture", "", "write testdata/outcomes-`VERSION`.gz")

// generator draws transactions from few containers, companies and changes, so that they often depend on each other.
type generator struct {
	*replayer
	*rand.Rand
	members *consortiumtest.Consortium
	time    int64
	// references holds the indexes of committed custody entries by container.
	references map[string][]uint64
}

func drawFrom[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) drawCompany() string { return drawFrom(g, g.members.Config.Members...).Name }

func (g *generator) drawContainer() string {
	generation := len(g.entries) / 800
	return drawFrom(g, "CSQU3054383", fmt.Sprint("BOX", generation), fmt.Sprint("BOX", generation),
		fmt.Sprint("AAA", generation))
}

func (g *generator) drawCustodyKind() custody.Kind {
	if g.isVersion4() && g.IntN(20) == 0 {
		return custody.KindDisclose
	}
	return drawFrom(g, custody.Kind(1+g.IntN(int(custody.KindCarryOver))), drawFrom(g, custody.KindHandoff,
		custody.KindHandoff, custody.KindAccept, custody.KindRelease, custody.KindCorrect,
		custody.KindConfirmCorrection))
}

func (g *generator) drawCustodyOperation(kind custody.Kind) custody.Operation {
	operation := custody.Operation{Kind: kind, Container: drawFrom(g, g.drawContainer(), "")}
	references := append([]uint64{1}, g.references[operation.Container]...)
	for _, setField := range []func(){
		func() { operation.Company = g.drawCompany() },
		func() { operation.Reference = drawFrom(g, references[max(0, len(references)-2):]...) },
		func() { operation.AsMarked = true },
		func() { operation.Reverse = true },
		func() {
			operation.Event = custody.Event{Type: "GTIN", Seals: []string{"007"}, Remark: "\u00e9",
				OutsideParty: "Trucker"}
		},
	} {
		if g.IntN(2) == 0 {
			setField()
		}
	}
	if (kind == custody.KindCorrect || kind == custody.KindRetract) && g.isVersion2() && g.IntN(3) > 0 {
		operation.Proof = g.proveEntry(operation.Reference)
	}
	switch g.IntN(20) {
	case 0:
		operation.ExpectedVersion = 1 + g.Uint64N(4)
	case 1:
		operation.Deadline = g.time - g.Int64N(2)
	case 2:
		operation.OfferExpiry = g.time - g.Int64N(2)
	case 3, 4, 5:
		operation.Event.Time.UnixMilli = g.time + (1-g.Int64N(5))*time.Hour.Milliseconds()
	case 6, 7, 8:
		operation.Event = custody.Event{Type: drawFrom(g, "DISC", "GTOT"), Vessel: "9811000"}
	case 9:
		operation.IsImmediate = true
	case 10:
		operation.HoldScope = custody.HoldAll
	case 11, 12, 13:
		operation.ReceiverReports = true
	}
	if g.isVersion3() && g.IntN(2) == 0 {
		g.setVersion3Field(&operation, references)
	}
	if operation.Reference != 0 && operation.IsLateMovement() && g.isVersion2() {
		operation.Reference = drawFrom(g, references...)
		operation.Proof = g.proveEntry(operation.Reference)
		operation.Event.Time.UnixMilli = 1_800_000_000_000
		operation.Company = ""
		operation.AsMarked, operation.Reverse = false, false
	}
	if g.isVersion4() {
		g.setVersion4Fields(&operation)
	}
	if g.isVersion5() {
		g.setVersion5Fields(&operation)
	}
	return operation
}

func (g *generator) drawGovernanceOperation() governance.Operation {
	if operation, found := g.drawProposalOperation(); found && g.IntN(2) == 0 {
		return operation
	}
	last := g.members.Config.Members[len(g.members.Config.Members)-1]
	// The configuration's JSON form escapes these characters.
	last.CACertificates, last.AcceptsFrom = last.CACertificates+"\b\f\x01<&>\u2028\u00e9", nil
	change := drawFrom(
		g,
		governance.Change{
			Remove: []string{last.Name},
		},
		governance.Change{Add: []consortium.Member{last}},
		governance.Change{FaultCount: new(2)},
		governance.Change{
			Update: []governance.Update{
				{Name: "company1", Prefixes: &[]string{"AAA"}, Roles: &[]string{consortium.RoleCustoms}},
			},
		},
	)
	if g.IntN(3) > 0 && g.isVersion2() {
		change = g.drawVersion2Change()
	}
	if g.isVersion4() && g.IntN(2) == 0 {
		change = g.drawVersion4Change()
	}
	if g.IntN(10) > 0 {
		change.RowVersions = change.GetRowVersions(g.config)
	}
	epoch := g.config.Epoch + drawFrom[uint64](g, 0, 0, 0, 0, 0, 0, 0, 1)
	kind := drawFrom(g, governance.KindPropose, governance.KindPropose, governance.KindApprove, governance.KindApprove,
		governance.KindWithdraw)
	return governance.Operation{
		Kind: kind, Epoch: epoch, Change: change, ID: governance.ComputeProposalID(epoch, &change),
	}
}

func (g *generator) drawEvidence() consortium.Evidence {
	index, statement := g.IntN(len(g.members.Signers)), consortium.Statement{Kind: consortium.KindBatch}
	other := consortium.Statement{Kind: consortium.KindBatch, Digest: consortium.Hash{byte(g.IntN(2))}}
	return consortium.Evidence{
		Company:        g.members.Config.Members[index].Name,
		Statement:      statement,
		Signature:      g.members.Signers[index].Sign(statement),
		OtherDigest:    other.Digest,
		OtherSignature: drawFrom(g, g.members.Signers...).Sign(other),
	}
}

func (g *generator) drawRecordsOperation() records.Operation {
	return records.Operation{
		Writes:            []records.Write{{Key: "booking", Delete: g.IntN(2) == 0}},
		VersionConditions: []records.VersionCondition{{Key: "booking", Version: g.Uint64N(2)}}[:g.IntN(2)],
		HolderConditions: []records.HolderCondition{{Container: g.drawContainer(),
			Holder: g.drawCompany()}}[:g.IntN(2)],
	}
}

// executeRandomTransaction returns the rejection code, the custody action, or else the contract and its output format.
func (g *generator) executeRandomTransaction() string {
	entry := ledger.Entry{Kind: ledger.KindShared, Origin: drawFrom(g, g.config.Members...).Name, Time: g.time}
	transaction, operation := &entry.Transaction, custody.Operation{}
	for choice, kind := g.IntN(100), g.drawCustodyKind(); transaction.Payload == nil; {
		switch {
		case choice < 1:
			transaction.Contract, transaction.Payload = drawFrom(g, evidence.Name, evidence.Name,
				"absent"), g.drawEvidence().
				Encode()
		case choice < 4:
			entry.Kind, transaction.Contract = ledger.KindPrivate, records.Name
			transaction.Payload, _ = g.drawRecordsOperation().Encode()
		case choice < 10:
			transaction.Contract = governance.Name
			transaction.Payload, _ = g.drawGovernanceOperation().Encode()
		case choice < 15:
			transaction.Contract, transaction.Payload = commitment.Name, g.drawClaim().Encode()
		default:
			// Encode returns nil for a field that the kind does not take.
			operation, transaction.Contract = g.drawCustodyOperation(kind), custody.Name
			transaction.Payload, _ = operation.Encode()
		}
	}
	if operation.Event.HasDetails() && g.IntN(2) == 0 {
		reference := custody.KeyReference{KeyIndex: 1}
		transaction.Payload, _ = operation.AppendSealed(nil, custody.Sender{}, &custody.GroupKey{}, reference)
	}
	container, _, err := custody.GetContainer(g.custodyState, operation.Container)
	require.NoError(g.t, err)
	if party := drawFrom(g, container.Holder, container.Holder, container.PreviousHolder, container.Offer.Receiver,
		drawFrom(g, "", "", participantName)); g.config.IsActiveMember(party) {
		entry.Origin = party
	}
	if g.IntN(12) == 0 {
		transaction.Payload[g.IntN(min(len(transaction.Payload), 40))] = byte(g.IntN(256))
	}
	if g.executor.IsAtomic([]byte(transaction.Contract), transaction.Payload) {
		return "skipped"
	}
	outcome := g.execute(entry)
	if !outcome.IsCommitted() {
		return outcome.Code
	}
	if output, err := custody.DecodeOutput(outcome.Output); err == nil && transaction.Contract == custody.Name {
		g.references[operation.Container] = append(g.references[operation.Container], uint64(len(g.entries)-1))
		return output.Action.String()
	}
	return fmt.Sprintf("committed %s %.1x", transaction.Contract, outcome.Output)
}

// startEnactedEpoch starts the next epoch, if a change has been enacted.
func (g *generator) startEnactedEpoch() {
	if next := g.executor.GetNextConfig(); next != nil {
		g.startEpoch(next)
		g.time = next.GetEpochStartTime(g.time)
	}
}

// TestWriteFixture upgrades from rule version 1 to version 5.
func TestWriteFixture(t *testing.T) {
	if *fixtureVersion == "" {
		t.Skip("pass -write-fixture VERSION")
	}
	members := consortiumtest.NewWithVersion(consortium.RuleVersion1, "pbft", 5, 1)
	members.Config.Members[4].Roles = []string{consortium.RoleCustoms}
	g := &generator{
		newReplayer(t, members.Config), rand.New(rand.NewPCG(1, 1)), members, 1_800_000_000_000, map[string][]uint64{},
	}
	for index, key := range members.Keys {
		members.Signers[index] = consortium.NewSigner(g.id, key)
	}
	counts := map[string]int{}
	offerIndex := g.createVersion1Offer()
	for transactionIndex := range 30_000 {
		counts[g.executeRandomTransaction()]++
		if g.IntN(10) > 0 {
			continue
		}
		if transactionIndex >= 2000 && !g.isVersion2() {
			g.upgradeRules()
		}
		g.startEnactedEpoch()
		if transactionIndex >= 6000 && !g.isVersion3() {
			g.enactChange(governance.Change{RuleVersion: consortium.RuleVersion3})
			g.executeVersion3Cases(offerIndex)
		}
		if transactionIndex >= 8000 && !g.isVersion4() {
			g.enactChange(governance.Change{RuleVersion: consortium.RuleVersion4})
			g.executeVersion4Cases()
		}
		if transactionIndex >= 12_000 && !g.isVersion5() {
			g.enactChange(governance.Change{RuleVersion: consortium.RuleVersion5})
			g.executeVersion5Cases()
		}
		if g.IntN(20) == 0 {
			g.time += (16 * 24 * time.Hour).Milliseconds()
		}
		var clockLag int64
		if g.isVersion3() {
			g.time += drawFrom[int64](g, 0, 0, 0, 1, 2500)
			clockLag = drawFrom[int64](g, 0, 0, 0, 0, 1, 15_000, 90_000)
		}
		if g.startSlot(g.time, clockLag); g.isVersion4() {
			g.executeVersion4Slot()
		}
	}
	// Random proposals reach neither the limit of open ones nor the rate limit.
	for quota := range 3 * governance.MaxProposalCount {
		change := governance.Change{Update: []governance.Update{{Name: "company0", Quota: &quota}}}
		payload, err := governance.Operation{
			Kind: governance.KindPropose, Epoch: g.config.Epoch, Change: change,
		}.Encode()
		require.NoError(t, err)
		transaction := ledger.Transaction{Contract: governance.Name, Payload: payload}
		counts[cmp.Or(g.execute(ledger.Entry{Kind: ledger.KindShared, Origin: "company0", Time: g.time,
			Transaction: transaction}).Code, "committed")]++
	}
	g.appendStateDigest()
	t.Logf("epoch %d, %d time corrections", g.config.Epoch, len(g.config.TimeCorrections))
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		t.Log(name, counts[name])
	}
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, err := compressor.Write(codec.AppendList(nil, g.entries, codec.AppendBytes))
	require.NoError(t, err)
	require.NoError(t, compressor.Close())
	path := "testdata/outcomes-" + *fixtureVersion + ".gz"
	require.NoFileExists(t, path, "a fixture is never rewritten")
	require.NoError(t, os.WriteFile(path, compressed.Bytes(), 0o600))
}
