package custody

import (
	"fmt"
	"log"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/consortium/consortiumtest"
	"github.com/nerova-freight/ledger/contract"
	"github.com/nerova-freight/ledger/contract/contracttest"
)

const (
	number  = "CSQU3054383"
	carrier = "company0"
	port    = "company1"
	customs = "company2"
	insurer = "company3"
)

// scenario starts with number held by carrier. insurer has no standing agreements.
type scenario struct {
	*contracttest.Ledger
	t *testing.T
}

// scenarioRuleVersion is the rule version of newScenario.
var scenarioRuleVersion int

// TestMain runs the package once for each rule version from 2 on, until one fails.
func TestMain(m *testing.M) {
	for version := consortium.RuleVersion2; version <= consortium.LatestRuleVersion; version++ {
		if scenarioRuleVersion = version; m.Run() != 0 {
			log.Fatalf("the tests fail with scenarioRuleVersion %d", version)
		}
	}
}

func newScenario(t *testing.T) scenario { return newScenarioWithVersion(t, scenarioRuleVersion) }

// newScenarioFromVersion4 is newScenario for a test that needs rule version 4 or a later one.
func newScenarioFromVersion4(t *testing.T) scenario {
	return newScenarioWithVersion(t, max(scenarioRuleVersion, consortium.RuleVersion4))
}

// forEachRuleVersion runs test on a new scenario of each rule version, once over all runs of TestMain.
func forEachRuleVersion(t *testing.T, test func(*testing.T, scenario)) {
	versions := []int{scenarioRuleVersion}
	if scenarioRuleVersion == consortium.RuleVersion2 {
		versions = []int{consortium.RuleVersion1, consortium.RuleVersion2}
	}
	for _, version := range versions {
		t.Run(fmt.Sprint("version", version), func(t *testing.T) { test(t, newScenarioWithVersion(t, version)) })
	}
}

func newScenarioWithVersion(t *testing.T, ruleVersion int) scenario {
	s := scenario{contracttest.New(t, Contract{}), t}
	s.Config.Version = ruleVersion
	s.Config.GetMember(customs).Roles = []string{consortium.RoleCustoms}
	s.Config.GetMember(insurer).AcceptsFrom = nil
	s.commit(carrier, Operation{Kind: KindRegister})
	return s
}

func (s scenario) execute(origin string, operation Operation) (uint64, contract.Outcome) {
	s.t.Helper()
	if operation.Container == "" && !slices.Contains([]Kind{KindAgree, KindRevoke, KindPrune}, operation.Kind) {
		operation.Container = number
	}
	payload, err := operation.Encode()
	require.NoError(s.t, err)
	return s.Execute(origin, Name, payload)
}

func (s scenario) commit(origin string, operation Operation) (uint64, Output) {
	s.t.Helper()
	index, outcome := s.execute(origin, operation)
	require.Empty(s.t, outcome.Code, outcome.Reason)
	output, err := DecodeOutput(outcome.Output)
	require.NoError(s.t, err)
	return index, output
}

func (s scenario) requireRejection(code, origin string, operation Operation) string {
	s.t.Helper()
	_, outcome := s.execute(origin, operation)
	require.Equal(s.t, code, outcome.Code, outcome.Reason)
	return outcome.Reason
}

func (s scenario) getContainer() Container {
	container, found, err := GetContainer(s.GetReader(Name), number)
	require.NoError(s.t, err)
	require.True(s.t, found)
	return container
}

func (s scenario) requireHolder(holder string, version uint64) {
	s.t.Helper()
	container := s.getContainer()
	require.Equal(s.t, holder, container.Holder)
	require.Equal(s.t, version, container.Version)
}

func (s scenario) countOffers(receiver string) int {
	return len(s.listContainers(Filter{OfferedTo: receiver}, "", 0).Items)
}

func (s scenario) getClock() Clock { return Clock{Config: s.Config, Time: s.Time} }

func (s scenario) listContainers(filter Filter, after string, limit int) Page[Container] {
	filter.Clock = s.getClock()
	getContainer := func(number string) (Container, bool, error) { return GetContainer(s.GetReader(Name), number) }
	page, err := ListContainers(s.GetScanFunc(Name), getContainer, filter, after, limit)
	require.NoError(s.t, err)
	return page
}

func (s scenario) removeMember(name string) {
	index := s.Config.FindMember(name)
	former := consortium.FormerMember{ID: s.Config.GetMemberID(name), Name: name}
	s.Config.FormerMembers = append(s.Config.FormerMembers, former)
	s.Config.Members, s.Config.FaultCount = slices.Delete(s.Config.Members, index, index+1), 0
}

// addMember adds a removed member again.
func (s scenario) addMember(name string, acceptsFrom ...string) {
	member, _ := consortiumtest.NewMember(name)
	member.ID, member.AcceptsFrom = s.Config.GetMemberID(name), acceptsFrom
	s.Config.Members = append(s.Config.Members, member)
}

func (s scenario) requireAction(expected Action, origin string, operation Operation) uint64 {
	s.t.Helper()
	index, output := s.commit(origin, operation)
	require.Equal(s.t, expected, output.Action)
	return index
}

// getTimeBefore returns the event time at age before the scenario's commit time.
func (s scenario) getTimeBefore(age time.Duration) EventTime {
	return EventTime{UnixMilli: s.Time - age.Milliseconds()}
}

func newHandoff(receiver string, event Event) Operation {
	return Operation{Kind: KindHandoff, Company: receiver, Event: event}
}

func newMovement(event Event) Operation { return Operation{Kind: KindMovement, Event: event} }

func (s scenario) newHistoryReader() *HistoryReader {
	getConfig := func(uint64) (*consortium.Config, error) { return s.Config, nil }
	return &HistoryReader{ReadEntry: s.GetEntryFunc(contract.Shared), GetConfig: getConfig, Clock: s.getClock()}
}

func (s scenario) readProjection() *Projection {
	container := s.getContainer()
	projection, err := s.newHistoryReader().ReadProjection(&container, 1)
	require.NoError(s.t, err)
	return projection
}

func (s scenario) requireState(index uint64, expected State, changedBy uint64) {
	s.t.Helper()
	record := s.readProjection().FindRecord(index)
	require.Equal(s.t, expected, record.State)
	require.Equal(s.t, changedBy, record.ChangedBy)
}

func (s scenario) getOutsideParty() string {
	container := s.getContainer()
	outsideParty, err := s.newHistoryReader().GetOutsideParty(&container)
	require.NoError(s.t, err)
	return outsideParty.Name
}

// findCustody returns "holder/outside party" at the event time at age, or "" before the registration.
func (s scenario) findCustody(age time.Duration) string {
	container := s.getContainer()
	custody, found, err := s.newHistoryReader().FindCustody(&container, s.getTimeBefore(age).UnixMilli)
	require.NoError(s.t, err)
	return formatCustody(custody, found)
}

func formatCustody(custody Custody, found bool) string {
	if !found {
		return ""
	}
	return custody.Holder + "/" + custody.OutsideParty.Name
}

// proveEntry returns the Operation.Proof of the entry at index.
func (s scenario) proveEntry(index uint64) []byte {
	certificate, entry, hashes := s.ProveSharedEntry(index)
	return EncodeProof(s.Config, certificate, entry, hashes)
}

// prepare adds to a correction or a retraction what the sender's node adds.
func (s scenario) prepare(operation Operation) Operation {
	if s.Config.Version == consortium.RuleVersion1 {
		return operation
	}
	container := s.getContainer()
	if operation.Reference != 0 && container.NeedsProof(operation.Reference) {
		operation.Proof = s.proveEntry(operation.Reference)
	}
	if operation.Reverse {
		var err error
		operation.EarliestTime, err = s.newHistoryReader().FindEarliestTime(&container, true)
		require.NoError(s.t, err)
	}
	return operation
}

func (s scenario) newCorrection(index uint64, event Event) Operation {
	return s.prepare(Operation{Kind: KindCorrect, Reference: index, Event: event})
}

func (s scenario) newRetraction(index uint64) Operation {
	return s.prepare(Operation{Kind: KindRetract, Reference: index})
}

// agreeOn proposes and confirms correction, and returns the index of the confirmation.
func (s scenario) agreeOn(proposer, confirmer string, correction Operation) uint64 {
	s.t.Helper()
	proposalIndex := s.requireAction(ActionCorrectionProposed, proposer, correction)
	index, _ := s.commit(confirmer, Operation{Kind: KindConfirmCorrection, Reference: proposalIndex})
	return index
}
