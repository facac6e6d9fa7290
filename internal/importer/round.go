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
	"github.com/nerova-freight/ledger/internal/importer/reconciler"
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
// Any import sends a stored operation, so a group's operations are stored only once the previous group has its results.
func (r *runner) runRounds(ctx context.Context, containers []*containerImport) error {
	for len(containers) > 0 {
		if err := r.planContainers(ctx, containers); err != nil {
			return err
		}
		groups := groupOperations(containers)
		for _, container := range slices.Concat(groups[min(len(groups), 1):]...) {
			container.deferOperation()
		}
		err := r.writeUpdates(ctx, containers)
		for _, container := range containers {
			if container.isLastUpdate && container.update == nil {
				container.finishImport()
			}
		}
		containers = slices.DeleteFunc(containers, func(container *containerImport) bool { return container.isFinished })
		for _, group := range groups {
			if err == nil {
				err = r.sendOperations(ctx, group)
			}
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
			ledger := r.newReader(ctx, source)
			defer ledger.sourceMemory.releaseBytes()
			for _, container := range part {
				if err := ctx.Err(); err != nil {
					return err
				}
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

// groupOperations returns the containers whose operations are in flight at once: those that can share a request, and
// then the others, maxSingleRequestCount at a time.
func groupOperations(containers []*containerImport) (groups [][]*containerImport) {
	var together, separate []*containerImport
	for _, container := range containers {
		if container.operation != nil && container.operation.RequestID != "" {
			separate = append(separate, container)
		} else if container.operation != nil {
			together = append(together, container)
		}
	}
	if together != nil {
		groups = append(groups, together)
	}
	return slices.AppendSeq(groups, slices.Chunk(separate, maxSingleRequestCount))
}

// sendOperations stores the deferred operations of group, and sends all that no conflict has outdated.
func (r *runner) sendOperations(ctx context.Context, group []*containerImport) error {
	isOutdated := func(container *containerImport) bool { return container.operation == nil }
	group = slices.DeleteFunc(group, isOutdated)
	for _, container := range group {
		if container.index.pending == nil {
			container.resumeOperation()
		}
	}
	err := r.writeUpdates(ctx, group)
	if group = slices.DeleteFunc(group, isOutdated); err != nil || len(group) == 0 {
		return err
	}
	chunkSize := len(group)
	if group[0].operation.RequestID != "" {
		chunkSize = 1
	}
	return runConcurrently(ctx, group, chunkSize, maxSingleRequestCount, func(part []*containerImport) error {
		return r.submitWrites(ctx, part[0].getRequestID(), part)
	})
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
			if c.operation != nil && c.index.pending != nil {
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
