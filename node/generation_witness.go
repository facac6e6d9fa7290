package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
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
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

// Every node stores the generations that each other company has claimed, so that a company which has lost all
// its own files can ask for them. A stream carries one generationClaim, and then the result of storeClaim,
// followed by the caller's signing key in the witness's epoch. An earlier release sends and reads no key.
const (
	generationService    = "generation"
	generationClaimBytes = 16 + len(consortium.Hash{})
	generationTimeout    = 5 * time.Second
	// A restored node repeats its claim at doubling intervals, for the witnesses that were down or have lost their disks.
	minClaimInterval = 100 * time.Millisecond
	maxClaimInterval = time.Minute
	// minQueryTimeout is how long a witness that does not answer delays the first claim.
	minQueryTimeout = time.Second
	// minClaimWriteInterval limits the syncs that one company can cause on a witness.
	minClaimWriteInterval = time.Second
	// maxStoredClaimCount limits the claims of one company on a witness, which drops the lowest.
	maxStoredClaimCount = 1000
	unknownRestoreTime  = math.MaxUint64
	// confirmedClaimFileName holds the node's own claim, once a witness has stored it.
	confirmedClaimFileName = "generation-claim"
)

// generationClaim says that a company has run in a generation. Its encoding is both fields, and a MAC under the company
// secret, which keeps a witness from inventing one.
type generationClaim struct {
	generation uint64
	// restoreTime, in Unix nanoseconds, tells two restores of one generation apart. It is unknownRestoreTime if unknown.
	restoreTime uint64
}

// encodeGenerationQuery returns a claim without a time and a MAC, which a witness answers but does not store.
func encodeGenerationQuery(generation uint64) []byte {
	return append(binary.BigEndian.AppendUint64(nil, generation), make([]byte, generationClaimBytes-8)...)
}

// isRivalOf reports whether c is of a higher generation than own, or of another restore of the same one.
func (c generationClaim) isRivalOf(own generationClaim) bool {
	return c.generation > own.generation || c.generation == own.generation && c != own &&
		c.restoreTime != unknownRestoreTime && own.restoreTime != unknownRestoreTime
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
	getConfig func() *consortium.Config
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
	answer, err := file.(*claimFile).storeClaim(claim)
	if err != nil {
		return
	}
	if member := w.getConfig().GetAnyMember(company); member != nil {
		answer = slices.Concat(answer, member.SigningKey)
	}
	_, _ = stream.Write(answer) // The sender counts only the answers that arrive.
}

// storeClaim keeps the first claim of each generation, unless that lacks a restore time. It returns the previous claim
// of the generation, or else the highest one.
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
	generation, hasRestoreTime := binary.BigEndian.Uint64(claim), binary.BigEndian.Uint64(previous[8:]) != 0
	if generation == 0 || bytes.Equal(claim, encodeGenerationQuery(generation)) ||
		found && (hasRestoreTime || bytes.Compare(claim, previous) <= 0) {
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

// askWitnesses sends a claim or a query to all nodes of the other members of config, and returns the earlier claims of
// those that have answered, and the signing keys that they name for the company.
func (s *settings) askWitnesses(
	ctx context.Context, link *transport.Link, config *consortium.Config, message []byte, timeout time.Duration,
) (answers []generationClaim, signingKeys []ed25519.PublicKey) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, member := range config.ListAllMembers() {
		if member.Name == s.config.Company {
			continue
		}
		for _, address := range member.Addresses {
			calls.Go(func() {
				if answer, err := exchangeClaims(ctx, link, member.Name, address, message); err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					answers = append(answers, s.decodeGenerationClaim(answer[:generationClaimBytes]))
					if key := answer[generationClaimBytes:]; len(key) == ed25519.PublicKeySize {
						signingKeys = append(signingKeys, key)
					}
				}
			})
		}
	}
	calls.Wait()
	return answers, signingKeys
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
	answer := make([]byte, generationClaimBytes+ed25519.PublicKeySize)
	byteCount, err := io.ReadFull(stream, answer)
	if byteCount < generationClaimBytes {
		return nil, err
	}
	return answer[:byteCount], nil
}

// fetchWitnessRecords returns the highest generation that the reachable members of config, or of a later contacts file,
// know the company to have used, and its signing keys in their epochs. A dishonest member can name any key that exists,
// but none that is generated after the restore.
func (s *settings) fetchWitnessRecords(
	ctx context.Context, config *consortium.Config,
) (highest uint64, signingKeys []ed25519.PublicKey, _ error) {
	config, err := s.selectContacts(config)
	if err != nil {
		return 0, nil, err
	}
	credentials, err := s.config.LoadCredentials(s.logger)
	if err != nil {
		return 0, nil, err
	}
	link := transport.NewLink(s.getTransportOptions(credentials))
	link.SetMembers(config.ListAllMembers())
	answers, signingKeys := s.askWitnesses(ctx, link, config, encodeGenerationQuery(0), generationTimeout)
	for _, answer := range answers {
		highest = max(highest, answer.generation)
	}
	return highest, signingKeys, ctx.Err()
}

// serveGenerationClaims must be called before the link runs.
func (n *node) serveGenerationClaims() {
	witness := &generationWitness{
		directory: filepath.Join(n.config.DataDirectory, "member-generations"),
		getConfig: func() *consortium.Config { return n.service.GetProgress().Keyring.Config },
	}
	n.link.HandleStream(generationService, witness.serveStream)
}

// generationClaimant decides whether a restore may use its generation.
type generationClaimant struct {
	// exchange sends a claim or a query to all witnesses, and returns the answers that arrive within timeout.
	exchange func(message []byte, timeout time.Duration) []generationClaim
	encode   func(generationClaim) []byte
	// isConfirmed reports that a witness has stored the claim.
	isConfirmed bool
}

// findRival returns a claim that forbids own, or else stores own on the witnesses. The restore that reaches a witness
// first keeps its generation: the second only queries, so no witness ever holds its claim. If two have reached
// different witnesses, the earlier restore keeps it.
func (c *generationClaimant) findRival(own generationClaim, queryTimeout time.Duration) (generationClaim, bool) {
	isRival := func(answer generationClaim) bool { return answer.isRivalOf(own) }
	if !c.isConfirmed {
		answers := c.exchange(encodeGenerationQuery(own.generation), queryTimeout)
		c.isConfirmed = slices.Contains(answers, own)
		if index := slices.IndexFunc(answers, isRival); !c.isConfirmed && index >= 0 {
			return answers[index], true
		} else if len(answers) == 0 {
			return generationClaim{}, false
		}
	}
	var rival generationClaim
	for _, answer := range c.exchange(c.encode(own), generationTimeout) {
		if answer.generation != own.generation || !isRival(answer) {
			c.isConfirmed = true
		} else if rival.generation == 0 || answer.restoreTime < rival.restoreTime {
			rival = answer
		}
	}
	return rival, rival.generation != 0 && (!c.isConfirmed || rival.restoreTime < own.restoreTime)
}

// repeatGenerationClaim runs until the node stops. It fails if a witness that the restore could not reach shows that
// another restore has used the same generation, or a higher one.
func (n *node) repeatGenerationClaim() error {
	path := filepath.Join(n.config.DataDirectory, confirmedClaimFileName)
	confirmedClaim, _ := os.ReadFile(path) // Without the file, the witnesses confirm the claim again.
	for interval := minClaimInterval; ; interval = min(2*interval, maxClaimInterval) {
		progress, list := n.service.GetProgress(), n.revocations.Load()
		claim := generationClaim{uint64(len(progress.GenerationStarts)), unknownRestoreTime}
		if list.Generation == claim.generation {
			claim.restoreTime = uint64(list.RestoreTime.UnixNano())
		}
		encoded := n.encodeGenerationClaim(claim)
		wasConfirmed := bytes.Equal(confirmedClaim, encoded)
		claimant := generationClaimant{func(message []byte, timeout time.Duration) []generationClaim {
			answers, _ := n.askWitnesses(n.ctx, n.link, progress.Keyring.Config, message, timeout)
			return answers
		}, n.encodeGenerationClaim, wasConfirmed}
		if claim.generation > 1 {
			rival, found := claimant.findRival(claim, min(minQueryTimeout+interval, generationTimeout))
			if found && claim.restoreTime != unknownRestoreTime {
				return n.stopForUsedGeneration(rival.generation)
			}
		}
		if claimant.isConfirmed && !wasConfirmed {
			confirmedClaim = encoded
			_ = durable.WriteBytes(n.fs, path, encoded) // See the read above.
		}
		if !timing.Sleep(n.ctx, interval) {
			return nil
		}
	}
}

func (n *node) stopForUsedGeneration(generation uint64) error {
	n.service.Stop("its generation was used before")
	err := fmt.Errorf("another company records that an earlier restore has used generation %d; restore the "+
		"company with a higher generation, from a backup or from this node's %s", generation, n.getStorageDirectory())
	return errors.Join(err, n.stateMachine.flushUpTo(n.ctx, n.stateMachine.GetAppliedIndex()))
}
