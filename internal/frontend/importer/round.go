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
			if container.results != nil && container.update == nil {
				container.finishImport(container.results)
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

func (r *runner) planContainers(ctx context.Context, containers []*containerImport) error {
	queries, ctx := errgroup.WithContext(ctx)
	queries.SetLimit(maxQueryCount)
	for part := range slices.Chunk(containers, queryContainerCount) {
		queries.Go(func() error {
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
	return queries.Wait()
}

func (r *runner) writeUpdates(ctx context.Context, containers []*containerImport) error {
	// An error only stops further requests, since those in flight have results to record.
	requests, sending := errgroup.WithContext(ctx)
	requests.SetLimit(maxUpdateRequestCount)
	for part := range slices.Chunk(containers, updateContainerCount) {
		requests.Go(func() (err error) {
			if err = sending.Err(); err == nil {
				_, err = r.submitTogether(ctx, part, (*containerImport).getUpdate, (*containerImport).handleUpdateResult)
			}
			return err
		})
	}
	return requests.Wait()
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
	getTransaction := func(container *containerImport) *nerovav1.Transaction {
		if container.operation == nil || container.operation.RequestID != "" {
			return nil
		}
		return container.getTransaction()
	}
	pending, err := r.submitTogether(ctx, containers, getTransaction, (*containerImport).handleOperationResult)
	if err == nil {
		pending, err = r.submitSeparately(ctx, containers)
	}
	for _, container := range pending {
		container.setSentResult(container.operation, reconciler.NewResult(reconciler.StatusPending, "", "%v", err))
	}
	return err
}

// submitTogether submits what getTransaction returns for containers, and passes each result to handleResult.
// With an error, it returns the containers whose transactions may still commit.
func (r *runner) submitTogether(
	ctx context.Context, containers []*containerImport,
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

// submitSeparately is submitTogether for the operations that have their own request id.
func (r *runner) submitSeparately(
	ctx context.Context, containers []*containerImport,
) (pending []*containerImport, err error) {
	responses := make([]*nerovav1.SubmitResponse, len(containers))
	// An error only stops further requests, since those in flight have results to record.
	requests, sending := errgroup.WithContext(ctx)
	requests.SetLimit(maxSingleRequestCount)
	for index, container := range containers {
		if requestID := container.getRequestID(); requestID != "" {
			requests.Go(func() (err error) {
				if err := sending.Err(); err != nil {
					return err
				}
				responses[index], err = r.node.Submit(ctx, requestID, []*nerovav1.Transaction{container.getTransaction()})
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
			containers[index].handleOperationResult(response.Results[0])
		}
	}
	return pending, err
}
