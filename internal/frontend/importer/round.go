package importer

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	nerovav1 "github.com/nerova-freight/ledger/api/nerova/v1"
	"github.com/nerova-freight/ledger/internal/company/custodyquery"
	"github.com/nerova-freight/ledger/internal/frontend/importer/reconciler"
)

const (
	// queryContainerCount containers are planned in one query, and maxQueryCount queries run at once.
	queryContainerCount = 64
	maxQueryCount       = 8
	maxRequestBytes     = 2 << 20
	// A request has the updates of updateContainerCount containers, which fit the node's pooled buffers.
	// maxUpdateRequestCount such requests are in flight at once.
	updateContainerCount  = 320
	maxUpdateRequestCount = 4
	// maxSingleRequestCount requests of one transaction each are in flight at once.
	maxSingleRequestCount = 256
)

// runRounds finishes containers. Each round plans all of them, stores their indexes, and then sends their operations.
func (r *runner) runRounds(ctx context.Context, containers []*containerImport) error {
	for len(containers) > 0 {
		if err := r.planContainers(ctx, containers); err != nil {
			return err
		}
		err := r.writeUpdates(ctx, containers)
		for _, container := range containers {
			if container.isLastUpdate && container.update == nil {
				container.finishImport()
			}
		}
		containers = slices.DeleteFunc(containers, func(container *containerImport) bool { return container.isFinished })
		if err == nil {
			err = r.sendOperations(ctx, containers)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// runConcurrently calls runPart with up to maxCallCount chunks of containers at once. An error only stops further
// calls, since those in progress have results to record.
func runConcurrently(
	ctx context.Context, containers []*containerImport, chunkSize, maxCallCount int,
	runPart func([]*containerImport) error,
) error {
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxCallCount)
	for part := range slices.Chunk(containers, chunkSize) {
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return err
			}
			return runPart(part)
		})
	}
	return calls.Wait()
}

func (r *runner) planContainers(ctx context.Context, containers []*containerImport) error {
	return runConcurrently(ctx, containers, queryContainerCount, maxQueryCount, func(part []*containerImport) error {
		return r.node.Query(ctx, func(source *custodyquery.Source) error {
			ledger := r.newReader(source)
			for _, container := range part {
				if err := container.planRound(ledger); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

func (r *runner) writeUpdates(ctx context.Context, containers []*containerImport) error {
	writePart := func(part []*containerImport) error {
		_, err := r.submitTogether(ctx, "", part, (*containerImport).getUpdate, (*containerImport).handleUpdateResult)
		return err
	}
	return runConcurrently(ctx, containers, updateContainerCount, maxUpdateRequestCount, writePart)
}

func (c *containerImport) getUpdate() *nerovav1.Transaction {
	if c.update == nil {
		return nil
	}
	return &nerovav1.Transaction{Operation: &nerovav1.Transaction_Update{Update: c.update}}
}

func (c *containerImport) getTransaction() *nerovav1.Transaction {
	return nerovav1.NewCustodyTransaction(c.operation.Kind.String(), c.operation.Arguments)
}

func (r *runner) sendOperations(ctx context.Context, containers []*containerImport) error {
	var together, separate []*containerImport
	for _, container := range containers {
		if container.operation != nil && container.operation.RequestID != "" {
			separate = append(separate, container)
		} else if container.operation != nil {
			together = append(together, container)
		}
	}
	sendPart := func(part []*containerImport) error {
		pending, err := r.submitTogether(ctx, part[0].getRequestID(), part, (*containerImport).getTransaction,
			(*containerImport).handleOperationResult)
		for _, container := range pending {
			container.setSentResult(container.operation, reconciler.NewResult(reconciler.StatusPending, "", "%v", err))
		}
		return err
	}
	if err := runConcurrently(ctx, together, maxActiveContainerCount, 1, sendPart); err != nil {
		return err
	}
	return runConcurrently(ctx, separate, 1, maxSingleRequestCount, sendPart)
}

// submitTogether submits what getTransaction returns for containers, and passes each result to handleResult.
// With an error, it returns the containers whose transactions may still commit.
func (r *runner) submitTogether(
	ctx context.Context, requestID string, containers []*containerImport,
	getTransaction func(*containerImport) *nerovav1.Transaction, handleResult func(*containerImport, *nerovav1.Result),
) (pending []*containerImport, err error) {
	for maxCount := len(containers); ; {
		var senders []*containerImport
		var transactions []*nerovav1.Transaction
		remaining := containers
		for byteCount := 0; len(remaining) > 0 && byteCount < maxRequestBytes && len(senders) < maxCount; {
			if transaction := getTransaction(remaining[0]); transaction != nil {
				senders, transactions = append(senders, remaining[0]), append(transactions, transaction)
				byteCount += transaction.SizeVT()
			}
			remaining = remaining[1:]
		}
		if len(transactions) == 0 {
			return nil, nil
		}
		response, err := r.node.Submit(ctx, requestID, transactions)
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
