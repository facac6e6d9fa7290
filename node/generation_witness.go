package node

import (
	"bytes"
	"context"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Every node stores the highest generation that each other company has claimed, so that a company which has lost all
// its own files can ask for it. A stream carries one generationClaim, and then the witness's previous one.
const (
	generationService    = "generation"
	generationClaimBytes = 16 + len(consortium.Hash{})
	generationTimeout    = 5 * time.Second
	// A restored node repeats its claim at doubling intervals, for the witnesses that were down or have lost their disks.
	minClaimInterval = 100 * time.Millisecond
	maxClaimInterval = time.Minute
	// minClaimWriteInterval limits the syncs that one company can cause on a witness.
	minClaimWriteInterval = time.Second
)

// generationClaim says that a company has run in a generation. The zero value is a mere query. Its encoding is both
// fields, and a MAC under the company secret, which keeps a witness from inventing one. Of two encodings, the greater
// has the higher generation, or else the earlier restore.
type generationClaim struct {
	generation uint64
	// restoreTime, in Unix nanoseconds, tells two restores of one generation apart. It is math.MaxUint64 if unknown.
	restoreTime uint64
}

// findConflict returns the highest generation from that of c on that answers show an earlier restore to have used, or
// 0. A witness keeps only the highest claim, which may have replaced one of c.generation. A later restore is no
// conflict, because it is a copy that runs beside the company.
func (c generationClaim) findConflict(answers []generationClaim) (generation uint64) {
	if c.restoreTime == math.MaxUint64 {
		return 0
	}
	for _, answer := range answers {
		// A release that recorded no restore time has made the earlier restore.
		isHigherWithoutTime := answer.generation > c.generation && answer.restoreTime == math.MaxUint64
		if answer.generation >= c.generation && answer.restoreTime < c.restoreTime || isHigherWithoutTime {
			generation = max(generation, answer.generation)
		}
	}
	return generation
}

func (s *settings) encodeGenerationClaim(claim generationClaim) []byte {
	mac := s.secret.DeriveKey("generation claim v1", claim.generation, claim.restoreTime)
	buffer := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, claim.generation), ^claim.restoreTime)
	return append(buffer, mac[:]...)
}

// decodeGenerationClaim returns the zero value unless the company has made the claim in data.
func (s *settings) decodeGenerationClaim(data []byte) generationClaim {
	claim := generationClaim{binary.BigEndian.Uint64(data), ^binary.BigEndian.Uint64(data[8:])}
	if !hmac.Equal(data, s.encodeGenerationClaim(claim)) {
		return generationClaim{}
	}
	return claim
}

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
	if binary.BigEndian.Uint64(claim) == 0 || bytes.Compare(claim, previous) <= 0 {
		return previous, nil
	}
	if f.nextWriteTime.Sub(arrivalTime) > minClaimWriteInterval {
		return nil, errors.New("the company has made another claim since this one arrived")
	}
	time.Sleep(time.Until(f.nextWriteTime))
	f.nextWriteTime = time.Now().Add(minClaimWriteInterval)
	return previous, configfile.Write(f.path, claim, 0o600)
}

// claimGeneration sends claim to all nodes of the other members of config, and returns the earlier claims of those that
// have answered.
func (s *settings) claimGeneration(
	ctx context.Context, link *transport.Link, config *consortium.Config, claim generationClaim,
) (answers []generationClaim) {
	ctx, cancel := context.WithTimeout(ctx, generationTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, member := range config.ListAllMembers() {
		if member.Name == s.config.Company {
			continue
		}
		for _, address := range member.Addresses {
			calls.Go(func() {
				if answer, err := exchangeClaims(ctx, link, member.Name, address, s.encodeGenerationClaim(claim)); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					answers = append(answers, s.decodeGenerationClaim(answer))
				}
			})
		}
	}
	calls.Wait()
	return answers
}

func exchangeClaims(ctx context.Context, link *transport.Link, company, address string, claim []byte) ([]byte, error) {
	stream, err := link.DialStream(ctx, company, address, generationService)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer context.AfterFunc(ctx, func() { _ = stream.SetDeadline(time.Now()) })()
	if _, err := stream.Write(claim); err != nil {
		return nil, err
	}
	answer := make([]byte, generationClaimBytes)
	_, err = io.ReadFull(stream, answer)
	return answer, err
}

// fetchClaimedGeneration returns the highest generation that the reachable members of config, or of a later contacts
// file, know the company to have used.
func (s *settings) fetchClaimedGeneration(ctx context.Context, config *consortium.Config) (highest uint64, _ error) {
	config, err := s.selectContacts(config)
	if err != nil {
		return 0, err
	}
	credentials, err := s.config.LoadCredentials(s.logger)
	if err != nil {
		return 0, err
	}
	link := transport.NewLink(s.getTransportOptions(credentials))
	link.SetMembers(config.ListAllMembers())
	for _, answer := range s.claimGeneration(ctx, link, config, generationClaim{}) {
		highest = max(highest, answer.generation)
	}
	return highest, ctx.Err()
}

// serveGenerationClaims must be called before the link runs.
func (n *node) serveGenerationClaims() {
	witness := &generationWitness{directory: filepath.Join(n.config.DataDirectory, "member-generations")}
	n.link.HandleStream(generationService, witness.serveStream)
}

// repeatGenerationClaim runs until the node stops. It fails if a witness that the restore could not reach shows that an
// earlier restore has used the same generation or a higher one.
func (n *node) repeatGenerationClaim() error {
	for interval := minClaimInterval; ; interval = min(2*interval, maxClaimInterval) {
		progress, list := n.service.GetProgress(), n.revocations.Load()
		claim := generationClaim{uint64(len(progress.GenerationStarts)), math.MaxUint64}
		if list.Generation == claim.generation {
			claim.restoreTime = uint64(list.RestoreTime.UnixNano())
		}
		var usedGeneration uint64
		if claim.generation > 1 {
			usedGeneration = claim.findConflict(n.claimGeneration(n.ctx, n.link, progress.Keyring.Config, claim))
		}
		if usedGeneration != 0 {
			n.service.Stop("its generation was used before")
			err := fmt.Errorf("another company records that an earlier restore has used generation %d; restore the "+
				"company with a higher generation, from a backup or from this node's %s",
				usedGeneration, n.getStorageDirectory())
			return errors.Join(err, n.stateMachine.flushUpTo(n.ctx, n.stateMachine.GetAppliedIndex()))
		}
		if !timing.Sleep(n.ctx, interval) {
			return nil
		}
	}
}
