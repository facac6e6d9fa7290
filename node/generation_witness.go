package node

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/atomicfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Every node stores the highest generation that each other company has claimed, so that a company which has lost all
// its own files can ask for it. A claim is the generation as 8 big-endian bytes, and a MAC under the company secret,
// which keeps a witness from inventing one. A stream carries one claim, and then the witness's previous one.
const (
	generationService    = "generation"
	generationClaimBytes = 8 + len(consortium.Hash{})
	generationTimeout    = 5 * time.Second
	// A restored node repeats its claim at doubling intervals, for the witnesses that were down or have lost their disks.
	minClaimInterval = 5 * time.Second
	maxClaimInterval = 10 * time.Minute
	// minClaimWriteInterval limits the syncs that one company can cause on a witness.
	minClaimWriteInterval = time.Second
	// maxGenerationIncrease keeps a mistyped generation from using up all that later restores need.
	maxGenerationIncrease = 50
)

// generationWitness serves generationService.
type generationWitness struct {
	directory string
	// claimFiles holds a *claimFile for each company that has called.
	claimFiles sync.Map
}

// claimFile holds the highest claim of one company.
type claimFile struct {
	path          string
	mutex         sync.Mutex
	nextWriteTime time.Time
}

func (w *generationWitness) serveStream(company string, stream net.Conn) {
	claim := make([]byte, generationClaimBytes)
	_ = stream.SetDeadline(time.Now().Add(generationTimeout)) // The read reports a closed stream.
	if _, err := io.ReadFull(stream, claim); err != nil {
		return
	}
	file, _ := w.claimFiles.LoadOrStore(company, &claimFile{path: filepath.Join(w.directory, company)})
	if previous, err := file.(*claimFile).storeClaim(claim); err == nil {
		_, _ = stream.Write(previous) // The sender counts only the answers that arrive.
	}
}

// storeClaim keeps claim if it is higher than the previous one, which it returns.
func (f *claimFile) storeClaim(claim []byte) ([]byte, error) {
	arrivalTime := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	if len(previous) != generationClaimBytes {
		previous = make([]byte, generationClaimBytes)
	}
	if binary.BigEndian.Uint64(claim) <= binary.BigEndian.Uint64(previous) {
		return previous, nil
	}
	if f.nextWriteTime.Sub(arrivalTime) > minClaimWriteInterval {
		return nil, errors.New("the company has made another claim since this one arrived")
	}
	time.Sleep(time.Until(f.nextWriteTime))
	f.nextWriteTime = time.Now().Add(minClaimWriteInterval)
	return previous, atomicfile.WriteBytes(f.path, claim, 0o600)
}

func (s *settings) encodeGenerationClaim(generation uint64) []byte {
	mac := s.secret.DeriveKey("generation claim v1", generation)
	return append(binary.BigEndian.AppendUint64(nil, generation), mac[:]...)
}

// claimGeneration sends the claim of generation, or a mere query for 0, to all nodes of the other members of config. It
// returns the highest earlier claim that each company knows, for those that have answered.
func (s *settings) claimGeneration(
	ctx context.Context, link *transport.Link, config *consortium.Config, generation uint64,
) map[string]uint64 {
	ctx, cancel := context.WithTimeout(ctx, generationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	answers := map[string]uint64{}
	for _, member := range config.ListAllMembers() {
		if member.Name == s.config.Company {
			continue
		}
		for _, address := range member.Addresses {
			calls.Go(func() {
				if previous, err := s.exchangeClaims(ctx, link, member.Name, address, generation); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					answers[member.Name] = max(answers[member.Name], previous)
				}
			})
		}
	}
	calls.Wait()
	return answers
}

func (s *settings) exchangeClaims(
	ctx context.Context, link *transport.Link, company, address string, generation uint64,
) (previous uint64, err error) {
	stream, err := link.DialStream(ctx, company, address, generationService)
	if err != nil {
		return 0, err
	}
	defer stream.Close()
	deadline, _ := ctx.Deadline()
	_ = stream.SetDeadline(deadline) // The write reports a closed stream.
	if _, err := stream.Write(s.encodeGenerationClaim(generation)); err != nil {
		return 0, err
	}
	answer := make([]byte, generationClaimBytes)
	_, err = io.ReadFull(stream, answer)
	previous = binary.BigEndian.Uint64(answer)
	if previous != 0 && !bytes.Equal(answer, s.encodeGenerationClaim(previous)) {
		return 0, fmt.Errorf("%s has answered with a claim that this company did not make", company)
	}
	return previous, err
}

// reserveGeneration records generation at the other members of config, or of a later contacts file, and fails if one of
// them knows it to be used. Unless isOffline, f + 1 of them must answer, so that one is honest. knownGeneration
// is the highest one in the company's own files.
func (s *settings) reserveGeneration(
	ctx context.Context, config *consortium.Config, knownGeneration, generation uint64, isOffline bool,
) error {
	contacts, err := s.readContacts()
	if err != nil {
		return err
	}
	if contacts != nil && contacts.Epoch > config.Epoch {
		config = contacts
	}
	credentials, err := s.config.LoadCredentials(s.logger)
	if err != nil {
		return err
	}
	link := transport.NewLink(s.getTransportOptions(credentials))
	link.SetMembers(config.ListAllMembers())
	requiredCount := min(config.FaultCount+1, len(config.Members)-1)
	// The query comes first, so that a refused restore uses up no generation.
	for _, claimed := range []uint64{0, generation} {
		answers := s.claimGeneration(ctx, link, config, claimed)
		used := knownGeneration
		for _, answer := range answers {
			if answer != claimed { // Any witness can return the claim that it has just received.
				used = max(used, answer)
			}
		}
		if used >= generation {
			return fmt.Errorf("generation is %d, but another member records that the company has used generation %d; "+
				"choose a higher one on all nodes", generation, used)
		}
		if len(answers) < requiredCount && !isOffline {
			return fmt.Errorf("%d other companies have confirmed that generation %d is unused, expected %d; try again "+
				"when they are reachable, or pass --offline with a generation that is certainly unused",
				len(answers), generation, requiredCount)
		}
		if claimed == 0 && generation > used+maxGenerationIncrease {
			return fmt.Errorf("generation is %d, expected at most %d, because the highest known one is %d",
				generation, used+maxGenerationIncrease, used)
		}
	}
	return nil
}

// startGenerationWitness must be called before the link runs.
func (n *node) startGenerationWitness() {
	witness := &generationWitness{directory: filepath.Join(n.config.DataDirectory, "member-generations")}
	n.link.HandleStream(generationService, witness.serveStream)
	n.group.Go(func() error {
		for interval := minClaimInterval; timing.Sleep(n.ctx, interval); interval = min(2*interval, maxClaimInterval) {
			progress := n.service.GetProgress()
			if generation := uint64(len(progress.GenerationStarts)); generation > 1 {
				n.claimGeneration(n.ctx, n.link, progress.Keyring.Config, generation)
			}
		}
		return nil
	})
}
