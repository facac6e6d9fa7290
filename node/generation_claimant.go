package node

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/company/revocation"
	"github.com/nerova-freight/ledger/internal/platform/durable"
	"github.com/nerova-freight/ledger/internal/platform/timing"
)

const (
	// A restored node repeats its claim at doubling intervals, for the witnesses that were down or have lost their disks.
	minClaimInterval = 100 * time.Millisecond
	maxClaimInterval = time.Minute
	// minQueryTimeout is how long a witness that does not answer delays the first claim.
	minQueryTimeout = time.Second
	// confirmedClaimFileName holds the node's own claim and its claimConfirmation, once a witness has stored it.
	confirmedClaimFileName = "generation-claim"
)

// claimConfirmation says which claims of a higher generation can still forbid a claim.
type claimConfirmation byte

const (
	// unconfirmed yields to all of them.
	unconfirmed claimConfirmation = iota
	// confirmedProvisionally is held by a witness, and yields to those of an earlier restore.
	confirmedProvisionally
	// confirmedFinally yields to none, so that a test copy cannot stop the company through a new or dishonest witness. A
	// majority of the witnesses has held the claim, or one has received a higher generation after it.
	confirmedFinally
)

// isRivalOf reports whether c is of a higher generation than own, or of another restore of the same one.
func (c generationClaim) isRivalOf(own generationClaim) bool {
	return c.generation >= own.generation && c != own
}

// isRestoredBefore counts an unknown time as the earliest, because only an earlier release has stored none.
func (c generationClaim) isRestoredBefore(other generationClaim) bool {
	return other.restoreTime != unknownRestoreTime &&
		(c.restoreTime == unknownRestoreTime || c.restoreTime < other.restoreTime)
}

// witnessAnswers holds the answer of each witness that has sent one.
type witnessAnswers map[witnessAddress]generationClaim

func (a witnessAnswers) findHighestClaim() (highest generationClaim) {
	for _, claim := range a {
		if claim.generation > highest.generation {
			highest = claim
		}
	}
	return highest
}

func (a witnessAnswers) selectWitnesses(isSelected func(generationClaim) bool) []witnessAddress {
	return slices.DeleteFunc(slices.Collect(maps.Keys(a)),
		func(witness witnessAddress) bool { return !isSelected(a[witness]) })
}

// generationClaimant decides whether a restore may use its generation.
type generationClaimant struct {
	own       generationClaim
	witnesses []witnessAddress
	// exchange sends a claim or a query to witnesses, and returns the answers that arrive within timeout.
	exchange     func(witnesses []witnessAddress, message []byte, timeout time.Duration) witnessAnswers
	encode       func(generationClaim) []byte
	confirmation claimConfirmation
}

// findRival returns a claim that forbids own, or else stores own on the witnesses that have answered a query. So a
// restore that must stop leaves no claim, and stops again after a restart.
func (c *generationClaimant) findRival(queryTimeout time.Duration) (generationClaim, bool) {
	answers := c.queryWitnesses(queryTimeout)
	if rival, found := c.evaluateAnswers(answers); found {
		return rival, true
	}
	targets := answers.selectWitnesses(func(answer generationClaim) bool { return answer != c.own })
	// If own is a test copy, the live company must find its claim on every witness that holds own.
	if highest := answers.findHighestClaim(); highest.generation > 0 && highest.generation < c.own.generation {
		c.exchange(targets, c.encode(highest), generationTimeout)
	}
	for witness, previous := range c.exchange(targets, c.encode(c.own), generationTimeout) {
		if answers[witness] = previous; previous.generation != c.own.generation {
			answers[witness] = c.own
		}
	}
	return c.evaluateAnswers(answers)
}

// queryWitnesses returns each witness's claim of the own generation, or else its highest one. The first version of the
// service stores every query but that of generation 0, and such an entry must not hide the highest claim.
func (c *generationClaimant) queryWitnesses(timeout time.Duration) witnessAnswers {
	answers := c.exchange(c.witnesses, encodeGenerationQuery(0), timeout)
	targets := answers.selectWitnesses(func(highest generationClaim) bool { return highest.generation > c.own.generation })
	claims := c.exchange(targets, encodeGenerationQuery(c.own.generation), timeout)
	for _, witness := range targets {
		if claim, isAnswered := claims[witness]; !isAnswered {
			delete(answers, witness)
		} else if claim.generation == c.own.generation {
			answers[witness] = claim
			if claim == c.own {
				c.confirmation = confirmedFinally
			}
		}
	}
	return answers
}

// evaluateAnswers updates the confirmation, and returns a claim that forbids own. The restore that reaches a witness
// first keeps its generation. If two have reached different witnesses, the earlier restore does.
func (c *generationClaimant) evaluateAnswers(answers witnessAnswers) (generationClaim, bool) {
	holderCount := len(answers.selectWitnesses(func(answer generationClaim) bool { return answer == c.own }))
	if 2*holderCount > len(c.witnesses) {
		c.confirmation = confirmedFinally
	} else if holderCount > 0 {
		c.confirmation = max(c.confirmation, confirmedProvisionally)
	}
	for _, answer := range answers {
		if answer.isRivalOf(c.own) && (c.confirmation == unconfirmed || answer.isRestoredBefore(c.own) &&
			(answer.generation == c.own.generation || c.confirmation == confirmedProvisionally)) {
			return answer, true
		}
	}
	return generationClaim{}, false
}

// repeatGenerationClaim runs until the node stops. It fails if a witness that the restore could not reach shows that
// another restore has used the same generation, or a higher one.
func (n *node) repeatGenerationClaim() error {
	startTime, path := time.Now(), filepath.Join(n.config.DataDirectory, confirmedClaimFileName)
	record, _ := os.ReadFile(path) // Without the file, the witnesses confirm the claim again.
	claimant := generationClaimant{encode: n.encodeGenerationClaim}
	claimant.exchange = func(witnesses []witnessAddress, message []byte, timeout time.Duration) witnessAnswers {
		return n.askWitnesses(n.ctx, n.link, witnesses, message, timeout)
	}
	var interval time.Duration
	for timing.Sleep(n.ctx, interval) {
		interval = min(max(2*interval, minClaimInterval), maxClaimInterval)
		progress := n.service.GetProgress()
		generation := uint64(len(progress.GenerationStarts))
		if generation <= 1 {
			continue
		}
		restoreTime, isKnown := n.fetchRestoreTime(generation, time.Since(startTime) > restoreNoticeTimeout)
		if !isKnown {
			continue
		}
		claimant.own, claimant.witnesses = generationClaim{generation, restoreTime}, n.listWitnesses(progress.Keyring.Config)
		encoded, storedConfirmation := n.encodeGenerationClaim(claimant.own), unconfirmed
		if suffix, found := bytes.CutPrefix(record, encoded); found && len(suffix) == 1 {
			storedConfirmation = claimConfirmation(suffix[0])
		}
		claimant.confirmation = storedConfirmation
		rival, found := claimant.findRival(min(minQueryTimeout+interval, generationTimeout))
		if found && restoreTime != unknownRestoreTime {
			return n.stopForUsedGeneration(rival.generation)
		}
		if claimant.confirmation != storedConfirmation {
			record = append(encoded, byte(claimant.confirmation))
			_ = durable.WriteBytes(n.fs, path, record) // See the read above.
		}
	}
	return nil
}

// fetchRestoreTime returns the time of the restore as generation, or unknownRestoreTime if a release that stored none
// has made it. isKnown is false while another member may hold the time, which a claim without it would stop.
func (n *node) fetchRestoreTime(generation uint64, ignoresAbsentMembers bool) (restoreTime uint64, isKnown bool) {
	list, isComplete := *n.revocations.Load(), ignoresAbsentMembers
	if list.Generation != generation {
		var names []string
		for _, member := range n.log.Status().Members {
			if member.Name != n.config.Name {
				names = append(names, member.Name)
			}
		}
		answers := revocation.FetchResponses(n.ctx, n.mesh, names)
		for _, answer := range answers {
			list = list.Merge(answer.List)
		}
		isComplete = isComplete || len(answers) == len(names)
	}
	if list.Generation == generation {
		return uint64(list.RestoreTime.UnixNano()), true
	}
	// Only a release that stores the time lists retired keys.
	return unknownRestoreTime, isComplete && len(list.RetiredKeys) == 0
}

func (n *node) stopForUsedGeneration(generation uint64) error {
	n.service.Stop("its generation was used before")
	err := fmt.Errorf("another company records that an earlier restore has used generation %d; restore the "+
		"company with a higher generation, from a backup or from this node's %s", generation, n.GetStorageDirectory())
	return errors.Join(err, n.stateMachine.flushUpTo(n.ctx, n.pipeline.GetAppliedIndex()))
}
