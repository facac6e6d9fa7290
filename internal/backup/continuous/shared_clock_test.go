package continuous

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// commitUnderSharedClock commits a write while the clock that the leader shares with the store is off by offset. It
// returns that leader, the writes before that one, and those after it.
func (c *testCompany) commitUnderSharedClock(offset time.Duration) (_ *testNode, before, after []write) {
	const wrongPeriod = 3 * time.Second
	stepTime := time.Now().Add(30 * time.Second)
	node := c.startWithSharedClock(offset, stepTime, stepTime.Add(wrongPeriod))
	before = c.commitWrites(6, 5*time.Second, node)
	c.commitMisdatedWrite(node, offset)
	time.Sleep(wrongPeriod)
	return node, before, c.commitWrites(4, 5*time.Second, node)
}

func TestWrongClockThatTheStoreSharesRestoresNoOtherTime(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		runWithCompany(t, func(c *testCompany) {
			_, before, after := c.commitUnderSharedClock(offset)
			for _, expected := range []write{before[1], before[4], after[1]} {
				stateDigest, _, err := c.restoreLedger(Target{Until: expected.time.Add(time.Second)})
				if err != nil && offset > 0 && expected.time.After(getLast(before).time) {
					require.ErrorContains(c, err, "ambiguous")
				} else {
					require.NoError(c, err)
					require.Equal(c, expected.stateDigest, stateDigest, "offset %s", offset)
				}
			}
			c.requireRestoreEndsWith(getLast(after), Target{})
		})
	}
}

func TestObjectOfASharedFastClockExpiresWithItsNeighbors(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node, _, _ := c.commitUnderSharedClock(10 * day)
		last := getLast(c.commitWrites(25, testRetention/10, node))
		c.requireRestoreEndsWith(last, Target{})
	})
}

func TestBaseBackupOfASharedSlowClockExpiresNoRetainedTime(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node, stepTime := c.newNode(leader, nil), time.Now().Add(30*time.Second)
		node.store.Store = rewrittenStore{c.store, func(storeTime time.Time) time.Time {
			if storeTime.After(stepTime) && storeTime.Before(stepTime.Add(2*time.Second)) {
				return storeTime.Add(-8 * day)
			}
			return storeTime
		}}
		c.startUploader(node)
		writes := c.commitWrites(6, 5*time.Second, node)
		c.takeMisdatedBase(node, -8*day)
		time.Sleep(2 * time.Second)
		c.commitWrites(8, testRetention/10, node)
		c.requireRestoreEndsWith(writes[4], Target{Until: writes[4].time})
	})
}

func TestRestoreThatStartsUnderASharedSlowClockGivesNoEarlierTime(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		const offset = -2 * time.Hour
		node := c.startNode(leader)
		writes := c.commitWrites(4, 5*time.Second, node)
		node.stop()
		timelines, stepTime := c.listTimelines(), time.Now()
		node = c.startMisdatedRestore(2, 0, writes...)
		node.SetRole(follower, "other")
		c.commitMisdatedWrite(node, offset)
		required, err := node.uploader.createBase(c.Context(), timelines)
		require.NoError(c, err)
		c.misdateBase(required.base, offset)
		node.stop()
		c.repository = c.newRepository(rewrittenStore{c.store, func(storeTime time.Time) time.Time {
			if storeTime.Before(stepTime) {
				return storeTime
			}
			return storeTime.Add(offset)
		}})
		for _, until := range []time.Time{writes[1].time, writes[0].time.Add(-time.Hour)} {
			_, _, err := c.restoreLedger(Target{Until: until})
			require.ErrorContains(c, err, "--timeline")
		}
		c.requireRestoreEndsWith(writes[1], Target{Until: writes[1].time, TimelineID: timelines[0].ID})
	})
}

// startWithSharedClock returns a leader whose store's clock is off by offset from startTime to endTime.
func (c *testCompany) startWithSharedClock(offset time.Duration, startTime, endTime time.Time) *testNode {
	node := c.newNode(leader, nil)
	store := rewrittenStore{c.store, func(storeTime time.Time) time.Time {
		if storeTime.After(startTime) && storeTime.Before(endTime) {
			return storeTime.Add(offset)
		}
		return storeTime
	}}
	node.store.Store, c.repository = store, c.newRepository(store)
	c.startUploader(node)
	return node
}

func TestWriteThatIsUploadedAfterASharedClockWasSetBackKeepsItsTime(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		stepTime := time.Now().Add(10*time.Second + 50*time.Millisecond)
		node := c.startWithSharedClock(-time.Hour, stepTime, stepTime.Add(4*time.Second))
		before := c.commitWrites(2, 5*time.Second, node)
		c.commitWrites(1, 2*time.Second, node)
		c.commitMisdatedWrite(node, -time.Hour)
		time.Sleep(3 * time.Second)
		c.commitWrites(2, 5*time.Second, node)
		c.requireRestoreEndsWith(before[1], Target{Until: before[1].time.Add(time.Second)})
	})
}

func TestTimeThatASharedFastClockHasShownOmitsNoEarlierWrite(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		stepTime := time.Now().Add(10 * time.Second)
		node := c.startWithSharedClock(time.Hour, stepTime, stepTime.Add(6*time.Second))
		c.commitWrites(2, 5*time.Second, node)
		var misdated []write
		for range 3 {
			misdated = append(misdated, c.commitMisdatedWrite(node, time.Hour))
			time.Sleep(2 * time.Second)
		}
		last := getLast(c.commitWrites(2, 5*time.Second, node))
		node.stop()
		time.Sleep(2 * time.Hour)
		_, _, err := c.restoreLedger(Target{Until: misdated[1].time})
		require.ErrorContains(c, err, "ambiguous")
		c.requireRestoreEndsWith(last, Target{Until: misdated[2].time.Add(time.Minute)})
	})
}

// stepSharedClock sets the clocks of node and the store ahead by offset. The node's process goes on.
func (c *testCompany) stepSharedClock(node *testNode, offset time.Duration) {
	node.stop()
	clock := node.uploader.getState().steadyClock
	time.Sleep(offset)
	clock.monotonicTime = clock.monotonicTime.Add(offset)
	c.startUploader(node)
	node.uploader.updateState(func(s *uploaderState) { s.steadyClock = clock })
}

func TestStepsOfASharedClockExpireNothingWithinTheRetention(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(leader)
		writes := c.commitWrites(4, 5*time.Second, node)
		for range 4 {
			c.stepSharedClock(node, time.Hour)
			c.commitWrites(2, 5*time.Second, node)
		}
		c.requireRestoreEndsWith(writes[1], Target{Until: writes[1].time})

		c.commitWrites(12, testRetention/10, node)
		_, _, err := c.restoreLedger(Target{Until: writes[1].time})
		require.ErrorContains(c, err, "precedes the first base backup")
	})
}

func TestBaseBackupOfASharedSlowClockNeverBecomesTheFirst(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		stepTime := time.Now().Add(30 * time.Second)
		node := c.startWithSharedClock(-8*day, stepTime, stepTime.Add(2*time.Second))
		expected := c.commitWrites(6, 5*time.Second, node)[2]
		c.takeMisdatedBase(node, -8*day)
		time.Sleep(2 * time.Second)
		var err error
		for step := 0; err == nil; step++ {
			require.Less(c, step, 30, "the time never expires")
			c.commitWrites(1, testRetention/10, node)
			var stateDigest uint64
			if stateDigest, _, err = c.restoreLedger(Target{Until: expected.time}); err == nil {
				require.Equal(c, expected.stateDigest, stateDigest)
			}
		}
		require.ErrorContains(c, err, "precedes the first base backup")
	})
}

func TestFirstBaseBackupOfASharedSlowClockRestoresNoLaterWrite(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		stepTime := time.Now().Add(3 * time.Minute)
		node := c.startWithSharedClock(-2*day, stepTime, stepTime.Add(2*time.Second))
		node.SetRole(follower, "other")
		writes := c.commitWrites(3, time.Minute, node)
		c.takeMisdatedBase(node, -2*day)
		time.Sleep(2 * time.Second)
		node.SetRole(leader, "self")
		later := c.commitWrites(2, 5*time.Second, node)
		_, _, err := c.restoreLedger(Target{Until: writes[1].time})
		require.ErrorContains(c, err, "misdated")
		c.requireRestoreEndsWith(later[0], Target{Until: later[0].time})
	})
}

func TestWriteOfAFastLeaderInTheFirstBaseBackupRefusesNoLaterTime(t *testing.T) {
	runWithCompany(t, func(c *testCompany) {
		node := c.startNode(follower)
		c.commitMisdatedWrite(node, 50*time.Second)
		node.SetRole(leader, "self")
		time.Sleep(2 * time.Second)
		writes := c.commitWrites(12, 5*time.Second, node)
		c.requireRestoreEndsWith(writes[1], Target{Until: writes[1].time})
	})
}
