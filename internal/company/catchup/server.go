package catchup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/internal/codec"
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
	UseStorage(ctx context.Context, use func(*storage.Storage) error) error
}

// Server answers the requests of other nodes' Clients.
type Server struct {
	source  Source
	limiter *rate.Limiter
	logger  *slog.Logger
	slots   chan struct{}
}

// NewServer returns a Server that sends at most bytesPerSecond in all. Zero
// selects DefaultBytesPerSecond.
func NewServer(source Source, bytesPerSecond int64, logger *slog.Logger) *Server {
	return &Server{source: source, limiter: newLimiter(bytesPerSecond), logger: logger, slots: make(chan struct{}, maxServedStreams)}
}

// Serve answers requests on connection until it fails or ctx ends, and closes it.
func (s *Server) Serve(ctx context.Context, peer string, connection net.Conn) {
	session := &session{source: s.source, stream: newStream(ctx, connection, s.limiter)}
	defer session.stream.close()
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	default:
		session.refusal = fmt.Errorf("the node is serving %d transfers already", maxServedStreams)
	}
	err := session.serve(ctx)
	if session.snapshot != nil {
		err = errors.Join(err, session.snapshot.Close())
	}
	if err != nil && ctx.Err() == nil {
		s.logger.Info("catch-up request failed", "peer", peer, "error", err)
	}
}

type session struct {
	source   Source
	stream   *stream
	snapshot *storage.Snapshot
	refusal  error
}

func (s *session) serve(ctx context.Context) error {
	for {
		data, err := s.stream.readMessage(maxRequestBytes, responseTimeout)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		decoded, err := decodeRequest(data)
		if err = errors.Join(err, s.refusal); err != nil {
			return s.sendError(err)
		}
		if err := s.answer(ctx, decoded); err != nil {
			return err
		}
	}
}

func (s *session) sendError(err error) error {
	return errors.Join(err, s.stream.writeMessage(codec.AppendString(nil, err.Error())))
}

func (s *session) answer(ctx context.Context, received request) (err error) {
	switch {
	case received.kind == requestSnapshot && s.snapshot == nil:
		if s.snapshot, err = s.source.CreateSnapshot(ctx, received.minimumIndex, received.mustBeCurrent); err != nil {
			return s.sendError(err)
		}
		return s.stream.writeMessage(appendInventory(codec.AppendString(nil, ""), &s.snapshot.Inventory))
	case received.kind == requestStateFile && s.snapshot != nil:
		return s.sendStateFile(ctx, received)
	case received.kind == requestActiveSegment && s.snapshot != nil:
		return s.sendFile(ctx, s.snapshot.GetActiveSegment(received.chainID))
	case received.kind == requestSealedSegment:
		return s.sendSealedSegment(ctx, received)
	}
	return s.sendError(fmt.Errorf("request of kind %d is unknown or out of sequence", received.kind))
}

func (s *session) sendLength(length int64) error {
	return s.stream.writeMessage(codec.AppendInt(codec.AppendString(nil, ""), length))
}

func (s *session) sendFile(ctx context.Context, file chain.SegmentFile) error {
	if err := s.sendLength(file.GetSize()); err != nil {
		return err
	}
	_, err := io.Copy(s.stream, chain.NewSegmentReader(ctx, file))
	return err
}

func (s *session) sendStateFile(ctx context.Context, received request) (err error) {
	file, err := s.snapshot.OpenStateFile(received.stateFile)
	if err != nil {
		return s.sendError(err)
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	return s.sendFile(ctx, file)
}

func (s *session) sendSealedSegment(ctx context.Context, received request) error {
	var file chain.SegmentFile
	err := s.source.UseStorage(ctx, func(opened *storage.Storage) error {
		source := opened.GetChain(received.chainID)
		segment, err := source.GetSegment(received.segment.Number)
		if err == nil && segment != received.segment {
			err = fmt.Errorf("segment %d holds other entries on this node", segment.Number)
		}
		if err == nil {
			file, err = source.OpenSegment(ctx, segment)
		}
		return err
	})
	if file == nil {
		return s.sendError(err)
	}
	return errors.Join(s.sendFile(ctx, file), file.Close())
}
