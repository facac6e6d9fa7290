package custody

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract"
)

const stepBytes = 4

var companies = []string{carrier, port, customs, insurer}

// decodeStep returns an operation with those of the step's fields that its kind takes.
func (s scenario) decodeStep(step []byte, indexes []uint64) Operation {
	operation := Operation{Kind: KindRegister + Kind(step[0])%KindCarryOver, Container: number}
	spec, fields, choice := kindSpecs[operation.Kind], step[2], int(step[3])
	isSelected := func(bit uint64, mask byte) bool {
		return spec.required&bit != 0 || (spec.optional|spec.added)&bit != 0 && fields&mask != 0
	}
	if spec.required&hasContainer == 0 {
		operation.Container, operation.ReceiverReports = "", fields&1 != 0
	}
	if isSelected(hasCompany, 2) {
		operation.Company = companies[step[1]/4%4]
	}
	if isSelected(hasReference, 4) {
		operation.Reference = indexes[len(indexes)-1-choice%4%len(indexes)]
	}
	if operation.Reference != 0 && isSelected(hasProof, 8) {
		operation.Proof = s.proveEntry(operation.Reference)
	}
	operation.Reverse = isSelected(hasReverse, 16)
	if isSelected(hasEvent, 32) {
		operation.Event = Event{Type: eventTypes[choice/4%4], Remark: "dent"}
	}
	if isSelected(hasEvent, 64) {
		operation.Event.OutsideParty = "Depot"
	}
	if isSelected(hasEvent, 128) {
		operation.Event.Time = s.getTimeBefore(time.Duration(choice/16) * time.Minute)
	}
	return operation
}

func (s scenario) requireEachMovementInACustody() {
	projection := s.readProjection()
	for index := range projection.Records {
		if record := &projection.Records[index]; record.Output.Action == ActionMoved && record.IsEffective {
			hasRecord := func(current tenure) bool { return slices.Contains(current.movements, record) }
			require.True(s.t, slices.ContainsFunc(projection.tenures, hasRecord), record.Index)
		}
	}
}

// FuzzSequence checks that no sequence of operations, across an upgrade of the rules, leaves rows that stop the nodes
// or that disagree with the history.
func FuzzSequence(f *testing.F) {
	for seed := range byte(20) {
		steps := make([]byte, 200*stepBytes)
		_, _ = rand.NewChaCha8([32]byte{seed}).Read(steps)
		f.Add(steps, 5*seed, false)
		f.Add(steps, 2*seed, true)
	}
	f.Fuzz(func(t *testing.T, steps []byte, version1StepCount byte, hasVersion3 bool) {
		s, indexes := newScenarioWithVersion(t, consortium.RuleVersion1), []uint64{1}
		steps = steps[:min(len(steps)/stepBytes, math.MaxUint8)*stepBytes]
		for stepIndex, step := range slices.Collect(slices.Chunk(steps, stepBytes)) {
			if stepIndex == int(version1StepCount) {
				s.Config.Version = consortium.RuleVersion2
			}
			if stepIndex == 2*int(version1StepCount)+1 && hasVersion3 {
				s.Config.Version = consortium.RuleVersion3
			}
			s.Time += int64(step[1]/16) * time.Minute.Milliseconds()
			if step[1] >= 250 {
				s.Time += DefaultOfferLifetime.Milliseconds()
			}
			payload, err := s.decodeStep(step, indexes).Encode()
			if err != nil {
				continue
			}
			index, outcome := s.Execute(companies[step[1]%4], Name, payload)
			require.NotEqual(t, contract.CodePanic, outcome.Code)
			if !outcome.IsCommitted() {
				continue
			}
			indexes = append(indexes, index)
			projected, _ := s.readProjection().FindCustody(math.MaxInt64)
			require.Equal(t, s.getContainer().Holder, projected.Holder)
			require.Equal(t, projected.OutsideParty.Name, s.getOutsideParty())
			s.requireEachMovementInACustody()
		}
	})
}
