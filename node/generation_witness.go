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
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Every node stores the generations that each other company has claimed, so that a company which has lost all
// its own files can ask for them. A stream carries one generationClaim, and then the result of storeClaim.
const (
	generationService    = "generation"
	generationClaimBytes = 16 + len(consortium.Hash{})
	generationTimeout    = 5 * time.Second
	// A restored node repeats its claim at doubling intervals, for the witnesses that were down or have lost their disks.
	minClaimInterval = 100 * time.Millisecond
	maxClaimInterval = time.Minute
	// minClaimWriteInterval limits the syncs that one company can cause on a witness.
	minClaimWriteInterval = time.Second
	// maxStoredClaimCount limits the claims of one company on a witness, which drops the lowest.
	maxStoredClaimCount = 1000
)

// generationClaim says that a company has run in a generation. The zero value is a mere query. Its encoding is both
// fields, and a MAC under the company secret, which keeps a witness from inventing one. Of two encodings, the greater
// has the higher generation, or else the earlier restore.
type generationClaim struct {
	generation uint64
	// restoreTime, in Unix nanoseconds, tells two restores of one generation apart. It is math.MaxUint64 if unknown.
	restoreTime uint64
}

// conflictsWith reports whether answer shows that an earlier restore has used the generation of c.
func (c generationClaim) conflictsWith(answer generationClaim) bool {
	return answer.generation == c.generation && answer.restoreTime < c.restoreTime && c.restoreTime != math.MaxUint64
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

// claimFile holds one claim for each generation of one company, in ascending order.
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

// storeClaim keeps claim unless its generation has one of an earlier restore. It returns the previous claim of that
// generation, or else the highest one.
func (f *claimFile) storeClaim(claim []byte) ([]byte, error) {
	arrivalTime := time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	data, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	claims := slices.Collect(slices.Chunk(data[:len(data)-len(data)%generationClaimBytes], generationClaimBytes))
	index, found := slices.BinarySearchFunc(claims, claim, func(a, b []byte) int { return bytes.Compare(a[:8], b[:8]) })
	previous := make([]byte, generationClaimBytes)
	if found {
		previous = claims[index]
		claims = slices.Delete(claims, index, index+1)
	} else if len(claims) > 0 {
		previous = claims[len(claims)-1]
	}
	if binary.BigEndian.Uint64(claim) == 0 || found && bytes.Compare(claim, previous) <= 0 {
		return previous, nil
	}
	claims = slices.Insert(claims, index, claim)
	claims = claims[max(0, len(claims)-maxStoredClaimCount):]
	if f.nextWriteTime.Sub(arrivalTime) > minClaimWriteInterval {
		return nil, errors.New("the company has made another claim since this one arrived")
	}
	time.Sleep(time.Until(f.nextWriteTime))
	f.nextWriteTime = time.Now().Add(minClaimWriteInterval)
	return previous, configfile.Write(f.path, slices.Concat(claims...), 0o600)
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
// earlier restore has used the same generation.
func (n *node) repeatGenerationClaim() error {
	for interval := minClaimInterval; ; interval = min(2*interval, maxClaimInterval) {
		progress, list := n.service.GetProgress(), n.revocations.Load()
		claim := generationClaim{uint64(len(progress.GenerationStarts)), math.MaxUint64}
		if list.Generation == claim.generation {
			claim.restoreTime = uint64(list.RestoreTime.UnixNano())
		}
		config := progress.Keyring.Config
		if claim.generation > 1 && slices.ContainsFunc(n.claimGeneration(n.ctx, n.link, config, claim), claim.conflictsWith) {
			n.service.Stop("its generation was used before")
			err := fmt.Errorf("another company records that an earlier restore has used generation %d; restore the "+
				"company with a higher generation, from a backup or from this node's %s",
				claim.generation, n.getStorageDirectory())
			return errors.Join(err, n.stateMachine.flushUpTo(n.ctx, n.stateMachine.GetAppliedIndex()))
		}
		if !timing.Sleep(n.ctx, interval) {
			return nil
		}
	}
}
