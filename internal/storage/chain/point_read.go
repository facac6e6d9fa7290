package chain

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPooledBlockBytes keeps the buffers of large entries out of the pool.
	maxPooledBlockBytes = 2 * maxBlockBytes

	// taskSpan is the range of indexes that one worker reads, because they probably share a block.
	taskSpan = 64
	// Prefetch starts a worker for each tasksPerWorker tasks, up to maxInitialWorkerCount. A read that takes
	// slowReadTime has waited for the disk or the archive, and adds workers, up to maxWorkerCount.
	tasksPerWorker        = 8
	maxInitialWorkerCount = 4
	maxWorkerCount        = 32
	slowReadTime          = time.Millisecond
)

// pointReader holds the buffers of a point read, and the block that it decoded last.
type pointReader struct {
	frame   []byte
	decoded block
	// plans is what decoded was read under.
	plans *planList
}

// Get returns a copy of the entry at index, or ErrRedacted.
func (c *Chain) Get(ctx context.Context, index uint64) ([]byte, error) {
	if entry, found := c.entries.findEntry(index); found {
		return entry, nil
	}
	found, err := c.findOutsideSegments(ctx, index)
	if err != nil {
		return nil, err
	}
	if found != nil {
		entry, err := found.getOriginalEntry(index)
		if err = cmp.Or(err, meterAllocation(ctx, len(entry))); err != nil {
			return nil, err
		}
		return slices.Clone(entry), nil
	}
	reader, isPooled := c.pointReaders.Get().(*pointReader)
	if !isPooled {
		reader = &pointReader{}
	}
	plans := c.plans.Load()
	if reader.plans != plans || !reader.decoded.contains(index) {
		reader.plans = plans
		reader.frame, _, err = c.readFrames(ctx, reader.frame, index, index+1, 0)
		if err == nil {
			err = meterAllocation(ctx, getDecodedBytes(reader.frame))
		}
		if err == nil {
			err = reader.decoded.decodeAround(reader.frame, index)
		}
		if err == nil {
			plans.reviseBlock(&reader.decoded, c.options.Salt)
		}
	} else {
		err = meterAllocation(ctx, len(reader.decoded.getEntry(index)))
	}
	if err != nil {
		return nil, err
	}
	entry, err := reader.decoded.getOriginalEntry(index)
	if entry = slices.Clone(entry); err == nil {
		c.entries.addEntry(index, entry, func() bool { return c.plans.Load() == plans })
	}
	if cap(reader.decoded.body) <= maxPooledBlockBytes {
		c.pointReaders.Put(reader)
	}
	return entry, err
}

// Prefetch reads the entries at ascending indexes in parallel, so that Get finds them in the cache. It stops once
// it has read limitBytes, or at an error, which it leaves to Get.
func (c *Chain) Prefetch(ctx context.Context, indexes []uint64, limitBytes int) {
	job := &prefetchJob{chain: c}
	for len(indexes) > 0 {
		count, _ := slices.BinarySearch(indexes, indexes[0]+taskSpan)
		count = max(count, 1)
		job.tasks, indexes = append(job.tasks, indexes[:count]), indexes[count:]
	}
	job.remainingBytes.Store(int64(min(limitBytes, c.entries.generationBytes*entryCacheShardCount/2)))
	job.addWorkers(ctx, min(len(job.tasks)/tasksPerWorker+1, maxInitialWorkerCount, runtime.GOMAXPROCS(0)))
	job.workers.Wait()
}

type prefetchJob struct {
	chain                                     *Chain
	tasks                                     [][]uint64
	startedCount, workerCount, remainingBytes atomic.Int64
	workers                                   sync.WaitGroup
}

func (j *prefetchJob) addWorkers(ctx context.Context, count int) {
	for ; count > 0 && j.workerCount.Add(1) <= maxWorkerCount; count-- {
		j.workers.Go(func() { j.readEntries(ctx) })
	}
}

func (j *prefetchJob) readEntries(ctx context.Context) {
	for j.remainingBytes.Load() > 0 && ctx.Err() == nil {
		next := int(j.startedCount.Add(1)) - 1
		if next >= len(j.tasks) {
			return
		}
		startTime := time.Now()
		j.runTask(ctx, j.tasks[next])
		if time.Since(startTime) >= slowReadTime {
			j.addWorkers(ctx, tasksPerWorker)
		}
		runtime.Gosched() // Writes must not wait for a whole page.
	}
}

func (j *prefetchJob) runTask(ctx context.Context, indexes []uint64) {
	for _, index := range indexes {
		entry, err := j.chain.Get(ctx, index)
		if err != nil && !errors.Is(err, ErrRedacted) {
			j.remainingBytes.Store(0)
		}
		if j.remainingBytes.Add(-int64(len(entry))) <= 0 {
			return
		}
	}
}
