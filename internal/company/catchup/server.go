package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"syscall"

	"github.com/nerova-freight/ledger/codec"
	"github.com/nerova-freight/ledger/internal/platform/background"
	"github.com/nerova-freight/ledger/internal/storage"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

// maxServedStreams bounds the memory, open files and pinned snapshots of a source.
const maxServedStreams = 16

// Source is the node that a Server serves.
type Source interface {
	// CreateSnapshot flushes and returns a snapshot, or fails if the node has not
	// applied the company log up to minimumIndex. With mustBeCurrent the snapshot
	// includes every write that was acknowledged before the call.
	CreateSnapshot(ctx context.Context, minimumIndex uint64, mustBeCurrent bool) (*storage.Snapshot, error)
	// UseStorage calls use with the open storage.
	UseStorage(ctx context.Context, use storage.UseFunc) error
}

// Server answers the requests of other nodes' Clients.
type Server struct {
	// GetHistoryCopy can be set before the first use. It returns the node's copy of a segment of the entries before
	// the company's snapshot.
	GetHistoryCopy func(number uint64, isDiscarded bool) chain.OpenCopyFunc
	// LogAccess can be set before the first use. It is called for each request for data, before any is sent.
	LogAccess func(Access)

	source  Source
	limiter transferLimiter
	logger  *slog.Logger
	slots   chan struct{}
}

// NewServer returns a Server that sends at most bytesPerSecond in all. Zero
// selects DefaultBytesPerSecond.
func NewServer(source Source, bytesPerSecond int64, logger *slog.Logger) *Server {
	return &Server{source: source, limiter: newLimiter(bytesPerSecond, nil), logger: logger,
		slots: make(chan struct{}, maxServedStreams)}
}

// SetBudget makes the transfers yield to commits. It must precede the first use.
func (s *Server) SetBudget(budget *background.Budget) { s.limiter.budget = budget }

// Serve answers requests on connection until it fails or ctx ends, and closes it.
func (s *Server) Serve(ctx context.Context, peer string, connection net.Conn) {
	session := &session{source: s.source, getHistoryCopy: s.GetHistoryCopy, stream: newStream(ctx, connection, s.limiter)}
	session.logAccess, session.access = s.LogAccess, Access{Peer: peer, RemoteAddress: connection.RemoteAddr()}
	defer session.stream.close()
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	default:
		session.refusal = fmt.Errorf("the node is serving %d transfers already", maxServedStreams)
	}
	err := session.serve(ctx)
	if session.snapshot != nil {
		session.snapshot.Close()
	}
	// A client closes the stream as soon as it has the blocks that it needs.
	if !errors.Is(err, errTruncated) && !errors.Is(err, syscall.ECONNRESET) && ctx.Err() == nil {
		s.logger.Info("catch-up request failed", "peer", peer, "error", err)
	}
}

type session struct {
	source   Source
	stream   *stream
	snapshot *storage.Snapshot
	refusal  error

	// access describes the current request.
	access    Access
	logAccess func(Access)

	getHistoryCopy func(number uint64, isDiscarded bool) chain.OpenCopyFunc
}

func (s *session) serve(ctx context.Context) error {
	for {
		data, err := s.stream.readMessage(maxRequestBytes, responseTimeout)
		if err != nil {
			return err
		}
		decoded, err := decodeRequest(data)
		if s.access.Operation = ""; err == nil {
			s.access.Operation, s.access.Resource = decoded.describeAccess()
		}
		if err = errors.Join(err, s.refusal); err != nil {
			return s.sendError(err)
		}
		if err := s.answerRequest(ctx, decoded); err != nil {
			return err
		}
	}
}

func (s *session) sendError(err error) error {
	s.reportAccess(false)
	return errors.Join(err, s.stream.writeMessage(codec.AppendString(nil, err.Error())))
}

// sendAnswer sends an empty error string and body.
func (s *session) sendAnswer(body []byte) error {
	s.reportAccess(true)
	return s.stream.writeMessage(append(codec.AppendString(nil, ""), body...))
}

func (s *session) answerRequest(ctx context.Context, received request) (err error) {
	switch {
	case received.kind == requestSnapshot && s.snapshot == nil:
		s.snapshot, err = s.source.CreateSnapshot(ctx, received.minimumIndex, received.mustBeCurrent)
		if err != nil {
			return s.sendError(err)
		}
		return s.sendAnswer(AppendInventory(nil, &s.snapshot.Inventory))
	case received.kind == requestStateFile && s.snapshot != nil:
		return s.sendFile(func(output io.Writer) error { return s.snapshot.CopyStateFile(received.stateFile, output) })
	case received.kind == requestStateFile:
		return s.sendUnpinnedStateFile(ctx, received.stateFile)
	case received.kind == requestSegment:
		return s.sendSegment(ctx, received.segment, received.minimumIndex)
	case received.kind == requestDiscardedSegment:
		return s.sendDiscardedSegment(ctx, received.segment)
	case received.kind == requestCatalogRecord:
		return s.sendCatalogRecord(ctx, received.segment)
	case received.kind == requestSalvageSources:
		return s.sendSalvageSources(ctx)
	case received.kind == requestFragments:
		return s.sendFragments(ctx, received)
	case received.kind == requestKeepAlive:
		return s.sendAnswer(nil)
	case (received.kind == requestHistorySegment || received.kind == requestDiscardedHistorySegment) &&
		s.getHistoryCopy != nil:
		return s.sendCopies(s.getHistoryCopy(received.segment.number, received.kind == requestDiscardedHistorySegment))
	}
	return s.sendError(fmt.Errorf("request of kind %d is unknown or out of sequence", received.kind))
}

func (s *session) sendFile(write func(output io.Writer) error) error {
	if err := s.sendAnswer(nil); err != nil {
		return err
	}
	if err := write(fileWriter{s.stream}); err != nil {
		return err
	}
	if s.stream.writeMessage(nil) != nil {
		return errTruncated
	}
	return nil
}

// sendSegment sends a damaged file too, since the client may need its other blocks.
func (s *session) sendSegment(ctx context.Context, id segmentID, minimumSize uint64) error {
	var file *chain.CheckedFile
	err := s.source.UseStorage(ctx, func(ctx context.Context, opened *storage.Storage) (err error) {
		if size := opened.GetChain(id.chainID).GetSize(); size < minimumSize {
			return fmt.Errorf("the %s chain has %d entries, expected at least %d", id.chainID, size, minimumSize)
		}
		file, err = opened.GetChain(id.chainID).OpenCheckedFile(ctx, id.number)
		return err
	})
	if file == nil {
		return s.sendError(err)
	}
	defer file.Close()
	return s.sendFile(func(output io.Writer) error {
		_, err := file.CopyTo(ctx, output)
		return err
	})
}

func (s *session) sendDiscardedSegment(ctx context.Context, id segmentID) error {
	var copies []chain.OpenCopyFunc
	err := s.source.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) error {
		copies = opened.ListDiscardedCopies(id.chainID, id.number)
		return nil
	})
	if err != nil {
		return s.sendError(err)
	}
	return s.sendCopies(copies...)
}

// sendCopies sends the concatenation of the copies that exist.
func (s *session) sendCopies(copies ...chain.OpenCopyFunc) error {
	var files []io.Reader
	for _, open := range copies {
		if file, err := open(); err == nil {
			defer file.Close()
			files = append(files, file)
		}
	}
	return s.sendFile(func(output io.Writer) error {
		_, err := io.Copy(output, io.MultiReader(files...))
		return err
	})
}

func (s *session) sendCatalogRecord(ctx context.Context, id segmentID) error {
	var segment chain.Segment
	err := s.source.UseStorage(ctx, func(_ context.Context, opened *storage.Storage) (err error) {
		if segment, err = opened.GetChain(id.chainID).GetSegment(id.number); err == nil {
			return nil
		}
		if discarded, found := opened.FindDiscardedRecord(id.chainID, id.number); found {
			segment, err = discarded, nil
		}
		return err
	})
	if err != nil {
		return s.sendError(err)
	}
	return s.sendAnswer(chain.AppendRevision(chain.AppendSegment(nil, segment), segment.Revision))
}
