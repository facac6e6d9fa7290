package continuous

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// faultRun is one company's life with random faults. Its model is the ledger's state digest after each real time.
type faultRun struct {
	*testCompany
	random *rand.Rand
	node   *testNode
	// log is that of the running ledger, and history has the real time of each write of any ledger.
	log, history []write
	// misdatedTimes are the real times of the writes that a wrong clock has dated.
	misdatedTimes []time.Time
	// isDamaged allows a restore to fail.
	isDamaged bool
}

func (r *faultRun) commitModelledWrites(count int) {
	writes := r.commitWrites(count, time.Duration(2+r.random.IntN(12))*time.Second, r.node)
	r.log, r.history = append(r.log, writes...), append(r.history, writes...)
}

func (r *faultRun) injectWrongClock() {
	offset := []time.Duration{-8 * day, -time.Hour, time.Hour, 8 * day}[r.random.IntN(4)]
	misdated := r.commitMisdatedWrite(r.node, offset)
	misdated.time = time.Now().UTC()
	r.log, r.history = append(r.log, misdated), append(r.history, misdated)
	r.misdatedTimes = append(r.misdatedTimes, misdated.time)
	r.takeMisdatedBase(r.node, offset)
	time.Sleep(2 * time.Second)
}

// damageObject spares the end markers, because nothing shows the loss of both the newest object and its marker.
func (r *faultRun) damageObject() {
	paths := r.listPathsWithoutMarkers("")
	r.isDamaged = true
	if path := paths[r.random.IntN(len(paths))]; r.random.IntN(2) == 0 && !strings.HasSuffix(path, ".segment") {
		r.flipBit(path)
	} else {
		r.removeFiles(path)
	}
}

func (r *faultRun) restoreSite() {
	r.node.stop()
	r.log = slices.Clone(r.log[:1+r.random.IntN(len(r.log))])
	r.node = r.startMisdatedRestore(uint64(len(r.history)+2), 0, r.log...)
}

// checkRestores requires the model's ledger, or after damage an error, for the time of each write.
func (r *faultRun) checkRestores() (successCount int) {
	for index, expected := range r.history {
		stateDigest, _, err := r.restoreLedger(Target{Until: expected.time.Add(time.Second)})
		if err != nil {
			require.True(r, r.isDamaged || time.Since(expected.time) > testRetention, "write %d: %v", index, err)
			continue
		}
		successCount++
		accepted := []uint64{expected.stateDigest}
		// A misdated write may count from its false time on, if no other write lies in between.
		for other := index + 1; other < len(r.history) && slices.Contains(r.misdatedTimes, r.history[other].time); other++ {
			accepted = append(accepted, r.history[other].stateDigest)
		}
		for other := index; other > 0 && slices.Contains(r.misdatedTimes, r.history[other].time); other-- {
			accepted = append(accepted, r.history[other-1].stateDigest)
		}
		require.Contains(r, accepted, stateDigest, "write %d", index)
	}
	return successCount
}

func TestRestoreAfterRandomFaultsGivesTheLedgerOfItsTimeOrFails(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runWithCompany(t, func(c *testCompany) {
				r := &faultRun{testCompany: c, random: rand.New(rand.NewPCG(seed, 0)), node: c.startNode(leader)}
				r.commitModelledWrites(4)
				faults := []func(){r.injectWrongClock, r.damageObject, r.damageObject}
				if seed >= 12 { // Without damage, every restore must succeed.
					faults = faults[:1]
				}
				for step := range 6 {
					if faults[r.random.IntN(len(faults))](); step == 2 && seed%2 == 1 {
						r.restoreSite()
					}
					r.commitModelledWrites(2 + r.random.IntN(3))
				}
				require.Positive(c, r.checkRestores())

				time.Sleep(2 * testBaseInterval) // The leader checks the archive, and repairs it.
				status := r.node.uploader.GetStatus()
				require.Equal(c, Status{BaseTime: status.BaseTime}, status)
				c.requireRestoreEndsWith(getLast(r.history), Target{})
				r.node.stop()
				r.damageObject()
				r.checkRestores()
			})
		})
	}
}
