package catchup

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// archiveProbeTimeout is the time after which a request to the archive counts as an outage.
const archiveProbeTimeout = 10 * time.Second

// RunOutageCheck calls queueUnconfirmedSegments each scrubInterval, until ctx ends. Its arguments are those of Run.
func (r *Repairer) RunOutageCheck(ctx context.Context, node Source, client *Client, listSources func() []string) {
	runScrubRounds(ctx, client.options.Logger, func(uint64) error {
		return node.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
			return r.checkOutage(ctx, opened, client, listSources())
		})
	})
}

func (r *Repairer) checkOutage(
	ctx context.Context, opened *storage.Storage, client *Client, sources []string,
) (err error) {
	listOthers := sync.OnceValue(func() nodeStorages { return client.fetchNodeStorages(ctx, sources) })
	for _, id := range storage.ChainIDs {
		err = errors.Join(err, r.queueUnconfirmedSegments(ctx, opened.GetChain(id), id, listOthers))
	}
	return err
}

// queueUnconfirmedSegments covers an outage of the archive, in which a lost file causes the same error as an archived
// one. It queues each segment without a local file that another node has, unless this node has seen it in the archive.
func (r *Repairer) queueUnconfirmedSegments(
	ctx context.Context, target *chain.Chain, id storage.ChainID, listOthers func() nodeStorages,
) error {
	sealedCount := target.GetDurableSegmentCount()
	sizes, err := target.ListLocalSegments()
	if err != nil {
		return err
	}
	isOutage := false
	for end := sealedCount; end > 0 && ctx.Err() == nil; end-- {
		if _, isLocal := sizes[end-1]; isLocal {
			continue
		}
		segment, err := target.GetSegment(end - 1)
		if err != nil {
			return err
		}
		findSegment := func(ctx context.Context) error { return target.CheckSegmentExists(ctx, segment.Number) }
		if isOutage = isOutage || probeArchive(ctx, findSegment) != nil; !isOutage {
			return nil // The scrubber finds what a reachable archive lacks.
		}
		if !listOthers().hasSegmentFile(id, segment) {
			continue
		}
		// This succeeds without a request if the node has cached the index of the archived segment.
		outageErr := probeArchive(ctx, func(ctx context.Context) error {
			file, err := target.OpenSegment(ctx, segment)
			if err != nil {
				return err
			}
			return file.Close()
		})
		if outageErr != nil {
			r.ReportDamage(id, segment.Number, fmt.Errorf("the file is missing, and may not be archived: %w", outageErr))
		}
	}
	return nil
}

// probeArchive returns the error of sendRequest only if that is an outage. The chain itself reports damage.
func probeArchive(ctx context.Context, sendRequest func(context.Context) error) error {
	probeContext, cancel := context.WithTimeout(ctx, archiveProbeTimeout)
	defer cancel()
	if err := sendRequest(probeContext); !errors.Is(err, storage.ErrDamaged) && ctx.Err() == nil {
		return err
	}
	return nil
}
