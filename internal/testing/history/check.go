package history

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/nerova-freight/ledger/internal/testing/bench"
)

// maxExampleCount limits the violations that a CheckResult describes.
const maxExampleCount = 5

// Report is the result of Check.
type Report struct {
	ViolationCount int           `json:"violation_count"`
	OperationCount int           `json:"operation_count"`
	FaultCount     int           `json:"injected_fault_count"`
	Seed           uint64        `json:"seed"`
	Checks         []CheckResult `json:"checks"`
	// AccusedCompanies are named by evidence on the shared chain.
	AccusedCompanies []string      `json:"accused_companies,omitempty"`
	Load             *bench.Report `json:"load,omitempty"`
}

// CheckResult is the result of one check.
type CheckResult struct {
	Name     string `json:"name"`
	Promises string `json:"promises"`
	// CaseCount is the number of cases that the history let it examine.
	CaseCount      int      `json:"case_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// require counts one case, and a violation unless isSatisfied.
func (r *CheckResult) require(isSatisfied bool, format string, arguments ...any) {
	if r.CaseCount++; isSatisfied {
		return
	}
	if r.ViolationCount++; r.ViolationCount <= maxExampleCount {
		r.Examples = append(r.Examples, fmt.Sprintf(format, arguments...))
	}
}

var checks = []struct {
	name, promises string
	run            func(*checker, *CheckResult)
}{
	{"durability", "P1 P3", (*checker).checkDurability},
	{"replication", "P2", (*checker).checkReplication},
	{"agreement", "P4", (*checker).checkAgreement},
	{"privacy", "P5", (*checker).checkPrivacy},
	{"monotonic-reads", "P6 P11", (*checker).checkMonotonicReads},
	{"progress", "P7", (*checker).checkProgress},
	{"no-false-evidence", "P8", (*checker).checkEvidence},
	{"at-most-once", "P9", (*checker).checkAtMostOnce},
	{"consent", "P10", (*checker).checkConsent},
	{"recovery", "P11", (*checker).checkRecovery},
	{"read-values", "P4 P6", (*checker).checkReadValues},
	{"linearizability", "P1 P4", (*checker).checkLinearizability},
	{"background-load", "P1-P4 P9", (*checker).checkLoad},
}

// request joins the attempts of one write.
type request struct {
	// Operation runs from the first attempt's start to the first final answer, and
	// has that answer. With none, it has StatusRefused if every attempt had.
	Operation
	attempts []*Operation
}

// checker is a History with the indexes that several checks need.
type checker struct {
	*History
	// requests is in the order of the first attempts.
	requests       []*request
	requestByID    map[string]*request
	requestByToken map[string]*request
}

func newChecker(history *History) *checker {
	c := &checker{History: history, requestByID: map[string]*request{}, requestByToken: map[string]*request{}}
	byEnd := func(left, right *Operation) int { return cmp.Compare(left.End, right.End) }
	for _, attempt := range slices.SortedStableFunc(slices.Values(history.Operations), byEnd) {
		if !attempt.Kind.isWrite() {
			continue
		}
		joined := c.requestByID[attempt.RequestID]
		if joined == nil {
			joined = &request{Operation: *attempt}
			c.requests, c.requestByID[attempt.RequestID], c.requestByToken[attempt.Token] = append(c.requests, joined),
				joined, joined
		}
		if !joined.Status.isFinal() && attempt.Status != StatusRefused {
			joined.Outcome, joined.End, joined.Node = attempt.Outcome, attempt.End, attempt.Node
		}
		joined.Start, joined.attempts = min(joined.Start, attempt.Start), append(joined.attempts, attempt)
	}
	return c
}

// Check runs every check on history.
func Check(history *History) *Report {
	c := newChecker(history)
	report := &Report{
		OperationCount: len(history.Operations), Seed: history.Header.Seed, AccusedCompanies: history.End.AccusedCompanies,
		Load: history.End.Load,
	}
	for _, injected := range history.Faults {
		if len(injected.Nodes) > 0 {
			report.FaultCount++
		}
	}
	for _, check := range checks {
		result := CheckResult{Name: check.name, Promises: check.promises}
		check.run(c, &result)
		report.Checks, report.ViolationCount = append(report.Checks, result), report.ViolationCount+result.ViolationCount
	}
	return report
}

// CheckViolations returns an error that describes the first violation, if there is one.
func (r *Report) CheckViolations() error {
	for _, result := range r.Checks {
		if result.ViolationCount > 0 {
			return fmt.Errorf("%d violations; the first, of %s (%s): %s", r.ViolationCount, result.Name, result.Promises,
				cmp.Or(result.Examples...))
		}
	}
	return nil
}

// WriteText prints the report for a person. Tabs separate columns.
func (r *Report) WriteText(output io.Writer) {
	fmt.Fprintf(output, "%d recorded operations, %d injected faults, seed %d\n", r.OperationCount, r.FaultCount, r.Seed)
	if r.Load != nil {
		fmt.Fprintf(output, "Background load: %.0f writes/s committed; longest pause %.0f ms private, %.0f ms for handoffs\n",
			r.Load.CommittedPerSecond, r.Load.LongestPrivatePauseMs, r.Load.LongestSharedPauseMs)
	}
	if len(r.AccusedCompanies) > 0 {
		fmt.Fprintf(output, "Evidence names %v\n", r.AccusedCompanies)
	}
	fmt.Fprintln(output, "\nCHECK\tPROMISES\tCASES\tVIOLATIONS")
	for _, result := range r.Checks {
		fmt.Fprintf(output, "%s\t%s\t%d\t%d\n", result.Name, result.Promises, result.CaseCount, result.ViolationCount)
	}
	for _, result := range r.Checks {
		for _, example := range result.Examples {
			fmt.Fprintf(output, "\n%s: %s\n", result.Name, example)
		}
	}
}

// listGroups returns the values of groups in the order of their keys, so that a report is repeatable.
func listGroups[Item any](groups map[string][]Item) (result [][]Item) {
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		result = append(result, groups[key])
	}
	return result
}
