package node

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/nerova-freight/ledger/consortium"
	"github.com/nerova-freight/ledger/internal/company/replica"
	"github.com/nerova-freight/ledger/internal/network/transport"
	"github.com/nerova-freight/ledger/internal/platform/configfile"
)

// Every node stores the generations that each other company has claimed, so that a company which has lost all
// its own files can ask for them. A stream carries one generationClaim, and then the result of storeClaim.
const (
	generationService    = "generation"
	generationClaimBytes = 16 + len(consortium.Hash{})
	generationTimeout    = 5 * time.Second
	// minClaimWriteInterval limits the syncs that one company can cause on a witness.
	minClaimWriteInterval = time.Second
	// maxStoredClaimCount limits the claims of one company on a witness, which drops the lowest.
	maxStoredClaimCount = 1000
	unknownRestoreTime  = math.MaxUint64
	// signingKeysService answers with the caller's signing keys in all epochs, the newest first.
	signingKeysService = "signing-keys"
	maxSigningKeyCount = 256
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
	if answer, err := file.(*claimFile).storeClaim(claim); err == nil {
		_, _ = stream.Write(answer) // The sender counts only the answers that arrive.
	}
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

// witnessAddress names one node of another company.
type witnessAddress struct{ company, address string }

func (s *settings) listWitnesses(config *consortium.Config) (witnesses []witnessAddress) {
	for _, member := range config.ListAllMembers() {
		for _, address := range member.Addresses {
			if member.Name != s.config.Company {
				witnesses = append(witnesses, witnessAddress{member.Name, address})
			}
		}
	}
	return witnesses
}

// callWitnesses sends request to service on witnesses, and returns up to maxBytes that each sends before ctx ends.
func callWitnesses(
	ctx context.Context, link *transport.Link, witnesses []witnessAddress, service string, request []byte, maxBytes int,
) map[witnessAddress][]byte {
	var calls sync.WaitGroup
	var mutex sync.Mutex
	answers := map[witnessAddress][]byte{}
	for _, witness := range witnesses {
		calls.Go(func() {
			stream, err := link.DialStream(ctx, witness.company, witness.address, service)
			if err != nil {
				return
			}
			defer stream.Close()
			defer context.AfterFunc(ctx, func() { _ = stream.SetDeadline(time.Now()) })()
			if len(request) > 0 {
				_, _ = stream.Write(request) // The read reports a closed stream.
			}
			answer, _ := io.ReadAll(io.LimitReader(stream, int64(maxBytes))) // The caller checks the length.
			mutex.Lock()
			defer mutex.Unlock()
			answers[witness] = answer
		})
	}
	calls.Wait()
	return answers
}

// askWitnesses sends a claim or a query to witnesses, and returns the answers that arrive within timeout.
func (s *settings) askWitnesses(
	ctx context.Context, link *transport.Link, witnesses []witnessAddress, message []byte, timeout time.Duration,
) witnessAnswers {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	answers := witnessAnswers{}
	for witness, data := range callWitnesses(ctx, link, witnesses, generationService, message, generationClaimBytes) {
		if len(data) == generationClaimBytes {
			answers[witness] = s.decodeGenerationClaim(data)
		}
	}
	return answers
}

// FetchWitnessRecords returns the highest generation that the reachable members of config, or of a later contacts file,
// know the company to have used, and its signing keys in their epochs. A dishonest member can name any key that exists,
// but none that is generated after the restore.
func FetchWitnessRecords(
	ctx context.Context, configFile string, extensions Extensions, config *consortium.Config,
) (highest uint64, signingKeys []ed25519.PublicKey, _ error) {
	s, err := loadSettings(configFile, extensions)
	if err != nil {
		return 0, nil, err
	}
	config, err = s.SelectContacts(config)
	if err != nil {
		return 0, nil, err
	}
	credentials, err := s.config.LoadCredentials(s.logger)
	if err != nil {
		return 0, nil, err
	}
	link := transport.NewLink(s.GetTransportOptions(credentials))
	link.SetMembers(config.ListAllMembers())
	answers := s.askWitnesses(ctx, link, s.listWitnesses(config), encodeGenerationQuery(0), generationTimeout)
	keysContext, cancel := context.WithTimeout(ctx, generationTimeout)
	defer cancel()
	for _, data := range callWitnesses(keysContext, link, slices.Collect(maps.Keys(answers)), signingKeysService, nil,
		maxSigningKeyCount*ed25519.PublicKeySize) {
		for key := range slices.Chunk(data[:len(data)-len(data)%ed25519.PublicKeySize], ed25519.PublicKeySize) {
			signingKeys = append(signingKeys, key)
		}
	}
	return answers.findHighestClaim().generation, signingKeys, ctx.Err()
}

// serveGenerationClaims must be called before the link runs.
func (n *node) serveGenerationClaims() {
	witness := &generationWitness{directory: filepath.Join(n.config.DataDirectory, "member-generations")}
	n.link.HandleStream(generationService, witness.serveStream)
	n.link.HandleStream(signingKeysService, n.serveSigningKeys)
}

// serveSigningKeys sends each key as soon as it is read, because an archived configuration may be unavailable.
func (n *node) serveSigningKeys(company string, stream net.Conn) {
	ctx, cancel := context.WithTimeout(n.ctx, generationTimeout)
	defer cancel()
	_ = stream.SetDeadline(time.Now().Add(generationTimeout)) // The write reports a closed stream.
	var previousKey ed25519.PublicKey
	for epoch := int64(n.service.GetProgress().Keyring.Config.Epoch); epoch >= 0 && ctx.Err() == nil; epoch-- {
		var config *consortium.Config
		if n.replica.Query(ctx, func(query *replica.Query) (err error) {
			config, err = query.GetEpochConfig(uint64(epoch))
			return err
		}) != nil {
			continue
		}
		if member := config.GetAnyMember(company); member != nil && !member.SigningKey.Equal(previousKey) {
			previousKey = member.SigningKey
			_, _ = stream.Write(previousKey) // The caller takes the keys that arrive.
		}
	}
}
