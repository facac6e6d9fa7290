package agent

import (
	"slices"
	"time"

	"github.com/nerova-freight/ledger/internal/network/link"
)

const (
	// maxInboxBytes limits one company's frames of one class that wait for the Core. Beyond it, that class is not read.
	maxInboxBytes = 1 << 20
	// frameOverheadBytes is what a frame counts for on top of its length.
	frameOverheadBytes = 4 << 10

	// A company's frames may take one part in processingShareDivisor of the agent's time, or in the number of other
	// members if that is less, and processingBurst at once. Further frames wait.
	processingShareDivisor = 8
	processingBurst        = 100 * time.Millisecond
	// A frame is charged its measured time, frameOverhead for the Step that follows it, and byteOverhead for each
	// byte that the link has decrypted.
	frameOverhead = 10 * time.Microsecond
	byteOverhead  = time.Nanosecond
	// maxFrameCharge keeps a pause of this process from being charged to the sender of the current frame.
	maxFrameCharge = processingBurst / 2
	// processingSlice is the time after which the next company's frames, and then a Step, get their turn.
	processingSlice = time.Millisecond
	// throttledStatusDuration is how long a company is shown as throttled after its frames had to wait.
	throttledStatusDuration = 5 * time.Second
)

// inbox holds one company's frames, and charges that company for the time that they take. The Runner's mutex
// guards the first group of fields. The second belongs to the goroutine of Run.
type inbox struct {
	company    string
	frames     [link.ClassCount][][]byte
	byteCounts [link.ClassCount]int
	// pendingChangeCount is the number of changes of the connection that the Core has not been told.
	pendingChangeCount int

	budget         rateBudget
	processingTime time.Duration
	// resumeAt is when the company's suspension ends and its budget allows the next frame.
	resumeAt       time.Duration
	throttledUntil time.Duration
}

func (i *inbox) isFull(class link.Class) bool { return i.byteCounts[class] >= maxInboxBytes }

func (i *inbox) isEmpty() bool { return i.byteCounts == [link.ClassCount]int{} }

func (i *inbox) addFrame(class link.Class, frame []byte) {
	i.frames[class] = append(i.frames[class], frame)
	i.byteCounts[class] += len(frame) + frameOverheadBytes
}

// discardFrames drops the frames of a connection that has ended. Their sender repeats what is still needed.
func (i *inbox) discardFrames() {
	clear(i.frames[:])
	clear(i.byteCounts[:])
}

// takeFrames appends the first frame of each class to frames, so that no class can starve another.
func (i *inbox) takeFrames(frames [][]byte) [][]byte {
	for _, class := range sendingOrder {
		if queue := i.frames[class]; len(queue) > 0 {
			frames = append(frames, queue[0])
			i.byteCounts[class] -= len(queue[0]) + frameOverheadBytes
			i.frames[class] = slices.Delete(queue, 0, 1)
		}
	}
	return frames
}

func (i *inbox) chargeFrame(now, elapsed time.Duration, frameBytes, otherCount int) {
	divisor := time.Duration(min(max(otherCount, 1), processingShareDivisor))
	charge := min(elapsed, maxFrameCharge) + frameOverhead + time.Duration(frameBytes)*byteOverhead
	i.processingTime += charge
	i.budget.charge(now, divisor*charge)
	i.resumeAt = time.Duration(i.budget) - divisor*processingBurst
	if i.resumeAt > now {
		i.throttledUntil = i.resumeAt + throttledStatusDuration
	}
}
