package join

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerova-freight/ledger/contract/commitment"
	"github.com/nerova-freight/ledger/internal/agent/wire"
	"github.com/nerova-freight/ledger/internal/company/catchup"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/snapshot"
	"github.com/nerova-freight/ledger/internal/storage/chain"
)

const (
	// servedBytesPerSecond limits what a node sends to one company. A response counts as at least minServedBytes.
	servedBytesPerSecond = 32 << 20
	minServedBytes       = 64 << 10
	// idleTimeout closes a stream without requests.
	idleTimeout = 2 * time.Minute
)

// Server answers the requests of other companies.
type Server struct {
	Replica *replica.Replica
	Files   *snapshot.Files
	// Downloads, unless nil, holds the snapshots that the node has downloaded for a skip.
	Downloads *snapshot.Files
	// LogAccess, unless nil, is called before each response is sent.
	LogAccess func(catchup.Access)

	// budgets holds a *budget for each company.
	budgets sync.Map
}

// budget lets one company's requests run one at a time, at a limited rate.
type budget struct {
	mutex   sync.Mutex
	limiter *rate.Limiter
}

// ServeStream answers the requests of company until the stream fails or ctx ends.
func (s *Server) ServeStream(ctx context.Context, company string, stream net.Conn) {
	stored, _ := s.budgets.LoadOrStore(company,
		&budget{limiter: rate.NewLimiter(servedBytesPerSecond, maxResponseBytes)})
	own, reader := stored.(*budget), bufio.NewReader(stream)
	for stream.SetDeadline(time.Now().Add(idleTimeout)) == nil {
		message, err := readMessage(reader, maxRequestBytes)
		if err != nil {
			return
		}
		own.mutex.Lock()
		response := s.buildResponse(ctx, company, message)
		err = own.limiter.WaitN(ctx, max(len(response), minServedBytes))
		own.mutex.Unlock()
		if s.LogAccess != nil {
			access := catchup.Access{
				Peer: company, RemoteAddress: stream.RemoteAddr(), IsGranted: response[0] == statusSuccess, IsRecurring: true,
			}
			asked, _ := decodeRequest(message) // A malformed request is not granted.
			access.Operation, access.Resource = asked.describeAccess()
			s.LogAccess(access)
		}
		if err != nil || writeMessage(stream, response) != nil {
			return
		}
	}
}

func (s *Server) buildResponse(ctx context.Context, company string, message []byte) []byte {
	// A request that this node passed on could come back to it, and wait for the budget that the first one holds.
	ctx, cancel := context.WithTimeout(chain.WithoutRemotePrefix(ctx), requestTimeout)
	defer cancel()
	var data []byte
	err := s.checkScope(company)
	if err == nil {
		data, err = s.readRequested(ctx, company, message)
		// The data can be of a slot after a conversion that the first check has preceded.
		err = cmp.Or(s.checkScope(company), err)
	}
	if errors.Is(err, errViewScope) {
		return []byte{statusViewScope}
	}
	if err != nil {
		// Other errors can name the company's files or its archive.
		text := "it cannot serve that request"
		if errors.Is(err, errNoSnapshot) {
			text = errNoSnapshot.Error()
		}
		return append([]byte{statusFailure}, text...)
	}
	return append([]byte{statusSuccess}, data...)
}

var (
	errNoSnapshot = errors.New("it has no certified snapshot yet")
	errViewScope  = errors.New("it serves no snapshot or range to a company with the scope view")
)

func (s *Server) checkScope(company string) error {
	progress, err := s.Replica.GetProgress()
	if err == nil && progress.Keyring.Config.Participants.Find(company).HasViewScope() {
		return errViewScope
	}
	return err
}

func (s *Server) readRequested(ctx context.Context, company string, message []byte) ([]byte, error) {
	switch asked, err := decodeRequest(message); {
	case err != nil:
		return nil, err
	case asked.kind == requestManifest:
		return s.buildManifest(ctx)
	case asked.kind == requestChunk:
		progress, err := s.Replica.GetProgress()
		if err != nil {
			return nil, err
		}
		isJoining := progress.Keyring.Config.FindMember(company) < 0
		return s.selectFiles(asked.size).ReadChunk(asked.size, uint32(asked.start), isJoining)
	case asked.kind == requestDigests:
		return s.selectFiles(asked.size).ReadDigests(asked.size)
	case asked.kind == requestRecoveries:
		progress, err := s.Replica.GetProgress()
		if err != nil {
			return nil, err
		}
		return wire.EncodeRecoveries(progress.Keyring.Config.Recoveries), nil
	case asked.kind == requestRange && asked.end-asked.start <= maxRangeEntryCount:
		proved, err := proveRange(ctx, s.getChain(), asked.start, asked.end, asked.size)
		return appendRange(nil, proved), err
	default:
		return nil, fmt.Errorf("request of kind %d is invalid", asked.kind)
	}
}

// selectFiles returns the directory that can hold the snapshot at size.
func (s *Server) selectFiles(size uint64) *snapshot.Files {
	if s.Downloads != nil && s.Downloads.HasSnapshot(size) {
		return s.Downloads
	}
	return s.Files
}

var errRangeFull = errors.New("range is full")

// rangeSource is the part of a chain that proveRange reads.
type rangeSource interface {
	Read(ctx context.Context, start, end uint64, visit func(index uint64, entry []byte) error) error
	ProveRange(ctx context.Context, start, end, size uint64) ([]chain.Hash, error)
}

func (s *Server) getChain() rangeSource { return replica.SharedChain{Replica: s.Replica} }

func proveRange(ctx context.Context, shared rangeSource, start, end, size uint64) (chain.Range, error) {
	proved := chain.Range{Start: start}
	byteCount := 0
	err := shared.Read(ctx, start, end, func(_ uint64, entry []byte) error {
		proved.Entries = append(proved.Entries, bytes.Clone(entry))
		byteCount += len(entry)
		if byteCount >= fullRangeBytes {
			return errRangeFull
		}
		return nil
	})
	if err == nil || errors.Is(err, errRangeFull) {
		proved.Proof, err = shared.ProveRange(ctx, start, start+uint64(len(proved.Entries)), size)
	}
	return proved, err
}

func (s *Server) buildManifest(ctx context.Context) ([]byte, error) {
	var progress replica.Progress
	var certified commitment.Certified
	err := s.Replica.Query(ctx, func(query *replica.Query) error {
		if query.GetProgress().AbandonedIndex != 0 {
			// The other requests are verified against a root that the requester has already.
			return errors.New("the snapshot may be of abandoned entries")
		}
		progress = query.GetProgress()
		certified = commitment.GetCertified(query.GetCommitmentState(), commitment.KindSnapshot)
		return nil
	})
	if err != nil {
		return nil, err
	}
	latest := progress.Certificate
	built := manifest{certifying: certifiedEntry{certificate: latest}}
	built.digests, err = s.Files.ReadDigests(certified.Size)
	if err != nil || certified.Index >= latest.Size {
		return nil, errNoSnapshot
	}
	for _, certificate := range progress.EpochCertificates[:latest.Epoch] {
		entry, err := proveRange(ctx, s.getChain(), certificate.Size-1, certificate.Size, certificate.Size)
		if err != nil {
			return nil, err
		}
		built.epochEnds = append(built.epochEnds, certifiedEntry{certificate, entry})
	}
	built.certifying.entry, err = proveRange(ctx, s.getChain(), certified.Index, certified.Index+1, latest.Size)
	return built.encode(), err
}
