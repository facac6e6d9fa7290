package catchup

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/timing"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
	"github.com/nerova-freight/ledger/internal/storage/lsm"
	"github.com/nerova-freight/ledger/internal/storage/state"
)

// offerPollInterval is how often a node that rebuilds its state asks whether another has one to copy.
const offerPollInterval = 10 * time.Second

var errSnapshotOffered = errors.New("the rebuild was cancelled, because another node offers a snapshot now")

// rebuildState finishes a copy of a discarded storage that lacks j.lostFiles.
func (j *fetchJob) rebuildState(ctx context.Context) error {
	j.options.Logger.Warn("no node has an intact state; rebuilding it from the chains and the nodes' intact rows",
		"lost_file_count", len(j.lostFiles))
	var poller sync.WaitGroup
	defer poller.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	polled := j.target
	polled.Sources = slices.DeleteFunc(slices.Clone(polled.Sources),
		func(node string) bool { return node == j.damagedSource })
	poller.Go(func() {
		for timing.Sleep(ctx, offerPollInterval) {
			if _, err := j.openSnapshot(ctx, polled); err == nil {
				cancel(errSnapshotOffered)
			}
		}
	})
	listCopies := func(ctx context.Context, number uint64) []chain.OpenCopyFunc {
		sent := request{segment: segmentID{storage.SharedChain, number}}
		return j.listRemoteCopies(ctx, j.target.Sources, sent, func(int) {})
	}
	sources := append(storage.ListSalvageSources(ctx, j.options.FS, j.options.Directory),
		j.fetchNodeStorages(ctx, j.target.Sources).sources...)
	err := j.incoming.FinishWithRebuild(ctx, j.lostFiles, sources, listCopies, j.repairAndRebuild)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// repairAndRebuild first stores the segments that an earlier rebuild has failed to read, such as a damaged object of
// the archive. No Repairer looks after the copy.
func (j *fetchJob) repairAndRebuild(ctx context.Context, target *storage.Rebuild) error {
	for key := range j.damagedSegments.Range {
		id, _ := key.(segmentID)
		_ = j.repairSegment(ctx, target.Storage, id, j.target.Sources) // The rebuild fails if it needs the segment.
	}
	return j.target.RebuildState(ctx, target)
}

// nodeStorages has the current and the discarded storages of other nodes.
type nodeStorages struct {
	sources []storage.SalvageSource
	// err names the nodes that have not responded.
	err error
}

// fetchNodeStorages sends a request to all nodes concurrently.
func (c *Client) fetchNodeStorages(ctx context.Context, nodes []string) nodeStorages {
	sources, failures := make([][]storage.SalvageSource, len(nodes)), make([]error, len(nodes))
	var requests sync.WaitGroup
	for index, node := range nodes {
		requests.Go(func() {
			if sources[index], failures[index] = c.fetchSalvageSources(ctx, node); failures[index] != nil {
				failures[index] = fmt.Errorf("%s: %w", node, failures[index])
			}
		})
	}
	requests.Wait()
	return nodeStorages{sources: slices.Concat(sources...), err: errors.Join(failures...)}
}

func (n nodeStorages) hasSegmentFile(id storage.ChainID, segment chain.Segment) bool {
	return slices.ContainsFunc(n.sources, func(source storage.SalvageSource) bool {
		listed := source.Segments[id]
		return segment.Number < uint64(len(listed)) && listed[segment.Number].Segment == segment &&
			listed[segment.Number].Size > 0
	})
}

func (c *Client) fetchSalvageSources(ctx context.Context, node string) ([]storage.SalvageSource, error) {
	peer, err := c.dial(ctx, node)
	if err != nil {
		return nil, err
	}
	defer peer.close()
	response, err := peer.sendRequest(request{kind: requestSalvageSources}, idleTimeout)
	if err != nil {
		return nil, err
	}
	sources := codec.ReadList(response, math.MaxInt, func(reader *codec.Reader) storage.SalvageSource {
		name, isReusable := reader.ReadString(), reader.ReadBool()
		inventory, err := ReadInventory(codec.NewReader(reader.ReadBytes()))
		if err != nil {
			reader.Fail("inventory of %s: %v", name, err)
		}
		visitKeyspace := func(ctx context.Context, keyspace byte, visit func(lsm.Fragment) error) error {
			sent := request{
				kind: requestFragments, sourceName: name, keyspace: keyspace,
				flushDigest: computeFlushDigest(inventory),
			}
			return c.fetchFragments(ctx, node, sent, visit)
		}
		return storage.SalvageSource{Inventory: inventory, Name: name, IsReusable: isReusable, VisitKeyspace: visitKeyspace}
	})
	if err := response.Finish(); err != nil {
		return nil, err
	}
	return sources, nil
}

// computeFlushDigest identifies the flush that inventory describes.
func computeFlushDigest(inventory *storage.Inventory) uint64 {
	return xxhash.Sum64(inventory.Manifest.Metadata[storage.PrivateChain])
}

func (c *Client) fetchFragments(ctx context.Context, node string, sent request, visit func(lsm.Fragment) error) error {
	peer, err := c.dial(ctx, node)
	if err != nil {
		return err
	}
	defer peer.close()
	peer.readTimeout = responseTimeout // The source may be repairing a large file.
	file, err := peer.requestFile(sent, func(int) {})
	if err != nil {
		return err
	}
	var fragment lsm.Fragment
	for reader := bufio.NewReader(file); err == nil; {
		if _, err := reader.Peek(1); errors.Is(err, io.EOF) {
			return nil
		}
		if err = readFragment(reader, &fragment); err == nil {
			err = visit(fragment)
		}
	}
	return err
}

// readFragment reuses the buffers of fragment.
func readFragment(reader *bufio.Reader, fragment *lsm.Fragment) error {
	kind, err := reader.ReadByte()
	if err != nil {
		return err
	}
	fragment.Kind = lsm.FragmentKind(kind)
	for _, field := range []*[]byte{&fragment.Key, &fragment.Value} {
		length, err := binary.ReadUvarint(reader)
		if err == nil && length > state.MaxValueBytes {
			err = fmt.Errorf("a fragment has a field of %d bytes, limit %d", length, state.MaxValueBytes)
		}
		if err != nil {
			return err
		}
		*field = slices.Grow((*field)[:0], int(length))[:length]
		if _, err := io.ReadFull(reader, *field); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) listSalvageSources(ctx context.Context) (sources []storage.SalvageSource, err error) {
	err = s.source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) error {
		sources = opened.ListSalvageSources(ctx)
		return nil
	})
	return sources, err
}

func (s *session) sendSalvageSources(ctx context.Context) error {
	sources, err := s.listSalvageSources(ctx)
	if err != nil {
		return s.sendError(err)
	}
	return s.sendAnswer(codec.AppendList(nil, sources, func(buffer []byte, source storage.SalvageSource) []byte {
		buffer = codec.AppendBool(codec.AppendString(buffer, source.Name), source.IsReusable)
		return codec.AppendBytes(buffer, AppendInventory(nil, source.Inventory))
	}))
}

func (s *session) sendFragments(ctx context.Context, received request) error {
	sources, err := s.listSalvageSources(ctx)
	index := slices.IndexFunc(sources, func(source storage.SalvageSource) bool {
		return source.Name == received.sourceName && computeFlushDigest(source.Inventory) == received.flushDigest
	})
	if index < 0 {
		return s.sendError(errors.Join(err, fmt.Errorf("the ledger %q has changed", received.sourceName)))
	}
	return s.sendFile(func(output io.Writer) error {
		writer := bufio.NewWriterSize(output, chunkBytes)
		err := sources[index].VisitKeyspace(ctx, received.keyspace, func(fragment lsm.Fragment) error {
			encoded := codec.AppendBytes(append(writer.AvailableBuffer(), byte(fragment.Kind)), fragment.Key)
			_, err := writer.Write(codec.AppendBytes(encoded, fragment.Value))
			return err
		})
		return errors.Join(err, writer.Flush())
	})
}
