package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
)

const (
	// queryContainerCount containers are planned in one query, and maxQueryCount queries run at once.
	queryContainerCount = 64
	maxQueryCount       = 8
	maxRequestBytes     = 2 << 20
	// maxSingleRequestCount requests of one transaction each are in flight at once.
	maxSingleRequestCount = 256
)

// runRounds finishes containers. Each round plans a step for each of them, and sends all steps together: first the
// records of what will be sent, then the shared transactions, and then the records of their results.
func (r *runner) runRounds(ctx context.Context, containers []*containerImport) error {
	for len(containers) > 0 {
		if err := r.planSteps(ctx, containers); err != nil {
			return err
		}
		if err := r.runSteps(ctx, containers); err != nil {
			// The rollback expects each record's version, so it is safe after the client has abandoned the request.
			r.rollBackUnsentAmendments(context.WithoutCancel(ctx), containers)
			return err
		}
		containers = slices.DeleteFunc(containers, (*containerImport).isFinished)
	}
	return nil
}

func (r *runner) runSteps(ctx context.Context, containers []*containerImport) error {
	if err := r.writeIntents(ctx, containers); err != nil {
		return err
	}
	committed, err := r.sendTransactions(ctx, containers)
	return cmp.Or(err, r.writeResults(ctx, committed, err == nil))
}

func (r *runner) planSteps(ctx context.Context, containers []*containerImport) error {
	r.planBytes = 0
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxQueryCount)
	for part := range slices.Chunk(containers, queryContainerCount) {
		queries.Go(func() error { return r.planInOneQuery(ctx, part) })
	}
	return queries.Wait()
}

func (r *runner) planInOneQuery(ctx context.Context, containers []*containerImport) error {
	for _, container := range containers {
		container.confirmResults()
	}
	err := r.node.Query(ctx, func(source *custodyquery.Source) error {
		for _, container := range containers {
			if err := container.planNextStep(reader{r, source}); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		for _, container := range containers {
			container.discardUnconfirmedResults()
		}
	}
	return err
}

// reservePlanMemory reserves memory for a step. Each round reuses that of the rounds before.
func (r *runner) reservePlanMemory(byteCount int) error {
	r.planMutex.Lock()
	defer r.planMutex.Unlock()
	r.planBytes += byteCount
	if r.planBytes <= r.reservedPlanBytes {
		return nil
	}
	if err := r.node.ReserveMemory(r.planBytes - r.reservedPlanBytes); err != nil {
		return err
	}
	r.reservedPlanBytes = r.planBytes
	return nil
}

func getUpdate(planned *step) *nerovav1.Transaction {
	if planned.update == nil {
		return nil
	}
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{Update: planned.update}}
}

// writeIntents writes the first update of each step, which finishes a step without a transaction.
func (r *runner) writeIntents(ctx context.Context, containers []*containerImport) error {
	_, err := r.submitSteps(ctx, containers, getUpdate, func(container *containerImport, result *nerovav1.Result) {
		switch {
		case result.Status != nerovav1.Status_COMMITTED:
			container.handleConflict()
		case container.step.transaction == nil:
			container.finishStatement(container.step.result)
		case !container.step.keepsRecord:
			stated := container.statements[0]
			container.step.hasIntent, container.step.previousStatus = true, stated.record.Status
			stated.record.version, stated.record.Status, stated.hasAlias = result.Version, StatusPending, true
		}
	})
	return err
}

// sendTransactions returns the containers whose statement now lacks only the record of its result.
func (r *runner) sendTransactions(
	ctx context.Context, containers []*containerImport,
) (committed []*containerImport, err error) {
	getTransaction := func(planned *step) *nerovav1.Transaction {
		if planned.requestID != "" {
			return nil
		}
		return planned.transaction
	}
	handleResult := func(container *containerImport, result *nerovav1.Result) {
		planned := container.step
		planned.result = describeCommit(result.Action, result.Position)
		switch {
		case result.Status != nerovav1.Status_COMMITTED:
			// The container has changed since the prediction, perhaps through another import of the same row.
			container.rejectedRequestID = cmp.Or(planned.requestID, container.rejectedRequestID)
			container.statements[0].hasRejectedAmendment = !planned.isNewMove
			container.repeatStatement(newResult(StatusRejected, result.Code, "%s", result.Reason))
		case planned.isPreliminary:
			container.repeatStatement(newResult(StatusFailed, "", "the container keeps changing"))
		default:
			if planned.isNewMove {
				planned.position = result.Position
			}
			planned.update = container.buildUpdate(planned.result)
			committed = append(committed, container)
		}
	}
	pending, err := r.submitSteps(ctx, containers, getTransaction, handleResult)
	if err == nil {
		pending, err = r.submitSingleSteps(ctx, containers, handleResult)
	}
	for _, container := range pending {
		container.finishStatement(newResult(StatusPending, "", "%v", err))
	}
	return committed, err
}

// writeResults finishes the steps of containers. A result stays valid if its record is not written, since the next
// import finds it in the container's history. A waiting report must be listed, though, so after a conflict it is
// planned again if hasNextRound is set.
func (r *runner) writeResults(ctx context.Context, containers []*containerImport, hasNextRound bool) error {
	var unlisted []*containerImport
	_, err := r.submitSteps(ctx, containers, getUpdate, func(container *containerImport, result *nerovav1.Result) {
		if result.Status != nerovav1.Status_COMMITTED && container.step.result.Status == StatusWaiting &&
			container.statements[0].Report != nil {
			unlisted = append(unlisted, container)
		}
	})
	for _, container := range containers {
		if hasNextRound && err == nil && slices.Contains(unlisted, container) {
			container.handleConflict()
		} else {
			container.finishStatement(container.step.result)
		}
	}
	return err
}

// rollBackUnsentAmendments restores the records of the corrections and withdrawals that a stopped import has not sent,
// so that no row waits for them. If that fails, they stay PENDING, as after a crash.
func (r *runner) rollBackUnsentAmendments(ctx context.Context, containers []*containerImport) {
	var unsent []*containerImport
	for _, container := range containers {
		if planned := container.step; planned != nil && !planned.isNewMove && planned.hasIntent {
			planned.update = container.buildRollback()
			unsent = append(unsent, container)
		}
	}
	_, _ = r.submitSteps(ctx, unsent, getUpdate, func(*containerImport, *nerovav1.Result) {})
}

// submitSteps submits what getTransaction returns for the containers' steps, and passes each result to handleResult.
// With an error, it returns the containers whose transactions may still commit.
func (r *runner) submitSteps(
	ctx context.Context, containers []*containerImport,
	getTransaction func(*step) *nerovav1.Transaction, handleResult func(*containerImport, *nerovav1.Result),
) (pending []*containerImport, err error) {
	for maxCount := len(containers); ; {
		var senders []*containerImport
		var transactions []*nerovav1.Transaction
		remaining := containers
		for byteCount := 0; len(remaining) > 0 && byteCount < maxRequestBytes && len(senders) < maxCount; {
			if next := remaining[0]; next.step != nil && getTransaction(next.step) != nil {
				senders, transactions = append(senders, next), append(transactions, getTransaction(next.step))
				byteCount += transactions[len(transactions)-1].SizeVT()
			}
			remaining = remaining[1:]
		}
		if len(transactions) == 0 {
			return nil, nil
		}
		response, err := r.node.Submit(ctx, "", transactions)
		// The node adds proofs and encrypted keys, whose size is not known here, and refuses a request that is too large.
		if status.Code(err) == codes.InvalidArgument && len(transactions) > 1 {
			maxCount = len(transactions) / 2
			continue
		}
		if err != nil {
			return nil, err
		}
		containers = remaining
		if response.Status == nerovav1.Status_PENDING {
			return senders, errors.New(response.Reason)
		}
		for index, sender := range senders {
			handleResult(sender, response.Results[index])
		}
	}
}

// submitSingleSteps is submitSteps for the transactions that have their own request id.
func (r *runner) submitSingleSteps(
	ctx context.Context, containers []*containerImport, handleResult func(*containerImport, *nerovav1.Result),
) (pending []*containerImport, err error) {
	responses := make([]*nerovav1.SubmitResponse, len(containers))
	// An error only stops further requests, since those in flight have results to record.
	requests, sending := errgroup.WithContext(ctx)
	requests.SetLimit(maxSingleRequestCount)
	for index, container := range containers {
		if planned := container.step; planned != nil && planned.requestID != "" {
			requests.Go(func() (err error) {
				if err := sending.Err(); err != nil {
					return err
				}
				responses[index], err = r.node.Submit(ctx, planned.requestID, []*nerovav1.Transaction{planned.transaction})
				if err == nil && responses[index].Status == nerovav1.Status_PENDING {
					return errors.New(responses[index].Reason)
				}
				return err
			})
		}
	}
	err = requests.Wait()
	for index, response := range responses {
		switch {
		case response == nil:
		case response.Status == nerovav1.Status_PENDING:
			pending = append(pending, containers[index])
		default:
			handleResult(containers[index], response.Results[0])
		}
	}
	return pending, err
}
