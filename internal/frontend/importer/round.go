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
	writers := slices.DeleteFunc(slices.Clone(containers), func(c *containerImport) bool { return c.update == nil })
	return runConcurrently(ctx, writers, updateContainerCount, maxUpdateRequestCount, func(part []*containerImport) error {
		return r.submitWrites(ctx, "", part)
	})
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
	sendPart := func(part []*containerImport) error { return r.submitWrites(ctx, part[0].getRequestID(), part) }
	if err := runConcurrently(ctx, together, maxActiveContainerCount, 1, sendPart); err != nil {
		return err
	}
	return runConcurrently(ctx, separate, 1, maxSingleRequestCount, sendPart)
}

// submitWrites submits the next write of each of containers, in one request unless that is too large.
func (r *runner) submitWrites(ctx context.Context, requestID string, containers []*containerImport) error {
	transactions, byteCount := make([]*nerovav1.Transaction, len(containers)), 0
	for index, container := range containers {
		transactions[index] = container.getNextWrite()
		byteCount += transactions[index].SizeVT()
	}
	submitHalves := func() error {
		return runConcurrently(ctx, containers, (len(containers)+1)/2, 1, func(half []*containerImport) error {
			return r.submitWrites(ctx, requestID, half)
		})
	}
	if byteCount > maxRequestBytes && len(containers) > 1 {
		return submitHalves()
	}
	response, err := r.node.Submit(ctx, requestID, transactions)
	switch {
	// The node adds proofs and encrypted keys, whose size is not known here, and refuses a request that is too large.
	case status.Code(err) == codes.InvalidArgument && len(containers) > 1:
		return submitHalves()
	case err != nil:
		return err
	case response.Status == nerovav1.Status_PENDING:
		for _, c := range containers {
			if c.update == nil {
				c.setSentResult(c.operation, reconciler.NewResult(reconciler.StatusPending, "", "%s", response.Reason))
			}
		}
		return errors.New(response.Reason)
	}
	for index, container := range containers {
		container.handleResult(response.Results[index])
	}
	return nil
}
