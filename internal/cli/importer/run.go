package importer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/client"
	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/contract/custody"
)

// workerCount is the number of containers in progress. The SDK merges their calls into batches.
const workerCount = 4096

// Status is the result of importing one row.
type Status string

// The statuses. Only the first three are successes.
const (
	StatusCommitted Status = "COMMITTED"
	// StatusValid is a dry run's prediction of StatusCommitted.
	StatusValid Status = "VALID"
	// StatusSkipped is a row that an earlier import or an earlier row has committed.
	StatusSkipped Status = "SKIPPED"
	// StatusInvalid is a row that could not be parsed.
	StatusInvalid Status = "INVALID"
	// StatusRejected is a row that the container's custody rules out.
	StatusRejected Status = "REJECTED"
	// StatusFailed is a row that this import did not submit, or that the node refused, because of an error.
	StatusFailed Status = "FAILED"
	// StatusPending is a row whose outcome is not known. Importing the file again settles it.
	StatusPending Status = "PENDING"
)

// Statuses lists every Status.
var Statuses = []Status{StatusCommitted, StatusValid, StatusSkipped, StatusInvalid, StatusRejected, StatusFailed, StatusPending}

// IsSuccess reports whether the row is in the ledger, or would be after a real run.
func (s Status) IsSuccess() bool {
	return s == StatusCommitted || s == StatusValid || s == StatusSkipped
}

// RowResult is the result of one row.
type RowResult struct {
	Line      int    `json:"line"`
	Container string `json:"container"`
	Status    Status `json:"status"`
	// Action is "registered", "transferred" or "offered".
	Action   string `json:"action,omitempty"`
	Position string `json:"position,omitempty"`
	Code     string `json:"code,omitempty"`
	Reason   string `json:"reason,omitempty"`
}

// RunOptions configure Run.
type RunOptions struct {
	// FileName is stored with each row.
	FileName string
	// IsDryRun predicts each row's result and writes nothing.
	IsDryRun bool
	// RetryRejected runs a row that an earlier import rejected, although its container has changed since.
	RetryRejected bool
	// OnRowDone, if not nil, is called concurrently, once for each row.
	OnRowDone func()
}

// runner holds what the rows of one import share.
type runner struct {
	client  *client.Client
	options RunOptions
	mode    Mode
	company string
	config  *consortium.Config
	// receivers holds the companies with a standing agreement to receive from company.
	receivers []string
	// firstError stops the import, so that an outage costs one timeout and not one for each row.
	firstError atomic.Pointer[error]
}

// Run imports file and returns one result for each row, in order. Rows of one container run in the
// file's order. An error means that no row was started.
func Run(ctx context.Context, ledgerClient *client.Client, file *File, options RunOptions) ([]RowResult, error) {
	r := &runner{client: ledgerClient, options: options, mode: file.Mode}
	if err := r.loadConsortium(ctx); err != nil {
		return nil, err
	}
	results := make([]RowResult, len(file.Rows))
	finishRow := func(index int, result RowResult) {
		result.Line, result.Container = file.Rows[index].Line, file.Rows[index].Arguments.Container
		if results[index] = result; options.OnRowDone != nil {
			options.OnRowDone()
		}
	}
	var containers []string
	rowIndexes := map[string][]int{}
	for index, row := range file.Rows {
		container := row.Arguments.Container
		if row.Err != nil {
			finishRow(index, RowResult{Status: StatusInvalid, Reason: row.Err.Error()})
		} else if rowIndexes[container] = append(rowIndexes[container], index); len(rowIndexes[container]) == 1 {
			containers = append(containers, container)
		}
	}
	var workers sync.WaitGroup
	var nextContainer atomic.Int64
	for range min(workerCount, len(containers)) {
		workers.Go(func() {
			for index := nextContainer.Add(1) - 1; index < int64(len(containers)); index = nextContainer.Add(1) - 1 {
				r.importContainer(ctx, file.Rows, rowIndexes[containers[index]], finishRow)
			}
		})
	}
	workers.Wait()
	return results, nil
}

// loadConsortium reads linearizably, so that the client's later reads see every earlier import.
func (r *runner) loadConsortium(ctx context.Context) error {
	configuration, err := r.client.GetConfiguration(ctx, &nerovav1.GetConfigurationRequest{Linearizable: true})
	if err != nil {
		return err
	}
	if r.config, err = consortium.ParseConfig(configuration.Config); err != nil {
		return err
	}
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return err
	}
	r.company = status.Company
	agreements, err := r.client.ListAgreements(ctx, &nerovav1.ListAgreementsRequest{})
	for _, agreement := range agreements.GetAgreements() {
		if agreement.Giver == r.company {
			r.receivers = append(r.receivers, agreement.Receiver)
		}
	}
	return err
}

// importContainer runs the rows of one container.
func (r *runner) importContainer(ctx context.Context, rows []Row, indexes []int, finishRow func(int, RowResult)) {
	firstIndexes, results := map[string]int{}, map[int]RowResult{}
	var predicted *containerState
	for _, index := range indexes {
		row := &rows[index]
		if firstIndex, isRepeated := firstIndexes[row.identity]; isRepeated {
			result := results[firstIndex]
			if first := &rows[firstIndex]; result.Status.IsSuccess() && isAmbiguous(row, first.Arguments, first.PrivateCells) {
				result = describeAmbiguousRow(fmt.Sprintf("line %d", first.Line))
			} else if result.Status.IsSuccess() {
				result.Status, result.Reason = StatusSkipped, fmt.Sprintf("repeats line %d", first.Line)
			}
			finishRow(index, result)
			continue
		}
		var result RowResult
		var err error
		if stopped := r.firstError.Load(); stopped != nil {
			result = RowResult{Status: StatusFailed, Reason: "not started, because the import stopped: " + (*stopped).Error()}
		} else if result, err = r.importRow(ctx, row, &predicted); err != nil {
			r.firstError.CompareAndSwap(nil, &err)
			if result.Status != StatusPending {
				result.Status = StatusFailed
			}
			result = RowResult{Status: result.Status, Reason: err.Error()}
		}
		firstIndexes[row.identity], results[index] = index, result
		finishRow(index, result)
	}
}

// containerState is a container's custody, or why it has none.
type containerState struct {
	*nerovav1.Container // Nil if it is not registered.
	unknownReason       string
}

func (r *runner) readContainer(ctx context.Context, number string) (*containerState, error) {
	container, err := r.client.GetContainer(ctx, &nerovav1.GetContainerRequest{Container: number})
	if errors.Is(err, client.ErrNotFound) {
		return &containerState{unknownReason: err.Error()}, nil
	}
	return &containerState{Container: container, unknownReason: "the claim to " + number + " was annulled"}, err
}

// predictResult applies the custody rules to the container as this company sees it. A row that they
// rule out is not submitted, so that a wrong file does not put its mistakes on the shared chain.
func (r *runner) predictResult(arguments *client.Custody, container *containerState) RowResult {
	reject := func(code, format string, values ...any) RowResult {
		return RowResult{Status: StatusRejected, Code: code, Reason: fmt.Sprintf(format, values...)}
	}
	number, holder := arguments.Container, container.GetHolder()
	if r.mode == ModeRegister {
		if holder != "" {
			return reject(custody.CodeAlreadyRegistered, "%s is registered already, and held by %s", number, holder)
		}
		for _, member := range r.config.Members {
			if member.Name != r.company && slices.ContainsFunc(member.Prefixes, func(prefix string) bool { return strings.HasPrefix(number, prefix) }) {
				return reject(custody.CodeReservedPrefix, "the prefix of %s is reserved for %s", number, member.Name)
			}
		}
		return RowResult{Status: StatusValid, Action: custody.ActionRegistered.String()}
	}
	switch {
	case r.config.FindMember(arguments.To) < 0:
		return reject(custody.CodeUnknownCompany, "%q is not a member of the consortium", arguments.To)
	case arguments.To == r.company:
		return reject(custody.CodeSameCompany, "%s cannot hand a container to itself", r.company)
	case holder == "":
		return reject(custody.CodeUnknownContainer, "%s", container.unknownReason)
	case holder != r.company:
		return reject(custody.CodeNotHolder, "%s is held by %s, not by %s", number, holder, r.company)
	case container.Offer != nil:
		return reject(custody.CodeOfferOpen, "%s is on offer to %s", number, container.Offer.To)
	case len(container.Holds) > 0:
		hold := container.Holds[0]
		return reject(custody.CodeOnHold, "%s is under the hold %s of %s: %s", number, hold.Position, hold.Issuer, hold.Reason)
	case slices.Contains(r.receivers, arguments.To):
		return RowResult{Status: StatusValid, Action: custody.ActionTransferred.String()}
	}
	return RowResult{Status: StatusValid, Action: custody.ActionOffered.String()}
}

// predictContainer returns the custody after a row with a valid result.
func (r *runner) predictContainer(arguments *client.Custody, container *containerState, result RowResult) *containerState {
	next := &nerovav1.Container{Holder: r.company, Version: container.GetVersion() + 1}
	switch result.Action {
	case custody.ActionTransferred.String():
		next.Holder = arguments.To
	case custody.ActionOffered.String():
		next.Offer = &nerovav1.Offer{To: arguments.To}
	}
	return &containerState{Container: next}
}
