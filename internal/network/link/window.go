package link

import "time"

const (
	minWindowBytes     = 4 << 10
	initialWindowBytes = 64 << 10
	// targetQueueDelay is the time that control packets may spend in the network's queues. A longer delay that lasts
	// for congestionInterval is congestion; a shorter excess is a lost packet or a pause of the peer.
	targetQueueDelay   = 40 * time.Millisecond
	congestionInterval = 100 * time.Millisecond
	// congestionHoldTime is how long after congestion the window grows slowly and payload is not copied.
	congestionHoldTime = 10 * time.Second
	// A link with at most unloadedBytes in the network for rebaseInterval has no queue of the sender's making. The
	// least delay of that time becomes the base, which thus follows a new route, other traffic and clock drift.
	unloadedBytes  = 3 * minWindowBytes
	rebaseInterval = 500 * time.Millisecond
	// On a link that thinLinkBytes can congest, copies of control packets take a large share.
	thinLinkBytes = 24 << 10
	// maxDecreaseCount gradual decreases may fail to end an excess. The link is then unloaded to measure the base.
	maxDecreaseCount = 2
	// A delay of up to maxForeignDelay can come from a busy machine at either end. It is ignored while the bytes in the
	// network are too few to cause it at the recent delivery rate. See journal/weak-members.md.
	maxForeignDelay = 500 * time.Millisecond
	// An excess that is constant for constantDelayInterval is a queue or a longer route, and is not ignored.
	constantDelayInterval = time.Second

	// A router with a queue for each flow delays only payload. Payload that stays later than maxPayloadDelay for
	// SaturationDelay therefore ends the copies too, and below lowBandwidthBytesPerSecond also those of control.
	maxPayloadDelay            = 300 * time.Millisecond
	lowBandwidthBytesPerSecond = 64 << 10

	// lossyBytesPerSecond is the rate below which only heavy loss pushes the window.
	lossyBytesPerSecond = 256 << 10
)

// window limits the Payload and Bulk bytes in the network, over all connections. TCP alone fills the buffer of the
// slowest router or proxy, in which control packets would then wait. The window shrinks when their one-way delay
// rises above its base, as in LEDBAT (RFC 6817), or when the loss rate does.
type window struct {
	limitBytes int
	baseDelay  time.Duration
	capacity   capacityMeter
	// variationDelay is the last delay that was below its target or differed from the one before, at variationTime.
	variationDelay, variationTime time.Duration
	// excessStart is when the delay rose above its target, or never while it is below.
	excessStart time.Duration
	// decreaseCount counts the decreases since excessStart.
	decreaseCount int
	// nextDecreaseTime is when the last decrease can have shown in the delay.
	nextDecreaseTime time.Duration
	congestionTime   time.Duration

	// lossTime is when loss last showed congestion, and congestionTime when delay did.
	lossTime time.Duration
	loss     lossMeter
	// thinTime is when the link was last congested although it carried little payload.
	thinTime time.Duration

	// latePayloadStart is the first report of the current run of late payload, or never.
	latePayloadStart time.Duration

	unloadedStart    time.Duration
	unloadedMinDelay time.Duration
}

func newWindow() window {
	return window{
		limitBytes: initialWindowBytes, baseDelay: never, excessStart: never,
		congestionTime: -congestionHoldTime, lossTime: -congestionHoldTime, thinTime: -congestionHoldTime,
		unloadedMinDelay: never, latePayloadStart: never,
	}
}

// isNearCapacity reports whether delay or loss has recently shown congestion.
func (w *window) isNearCapacity(now time.Duration) bool {
	return now-max(w.congestionTime, w.lossTime) < congestionHoldTime
}

// isLimiting reports whether networkBytes is near enough to the limit for the limit to matter.
func (w *window) isLimiting(networkBytes int) bool { return 2*networkBytes >= w.limitBytes }

// windowSample is what one report of the peer shows.
type windowSample struct {
	delay, minRoundTrip time.Duration
	// networkBytes were in the network before the report, and arrivedBytes of them have arrived.
	networkBytes, arrivedBytes int
}

func (w *window) addSample(now time.Duration, sample windowSample) {
	w.updateBaseDelay(now, sample)
	queueDelay := w.estimateQueueDelay(now, sample)
	if queueDelay > targetQueueDelay {
		w.handleExcessDelay(now, sample, queueDelay)
		return
	}
	w.excessStart, w.decreaseCount = never, 0
	isLossy := w.loss.isHeavy || w.loss.isExcessive && w.limitBytes >= getLossyFloorBytes(sample.minRoundTrip)
	if queueDelay <= targetQueueDelay/2 && !isLossy && w.isLimiting(sample.networkBytes) {
		increase := sample.arrivedBytes
		if now-w.lossTime < congestionHoldTime {
			increase /= 32 // Loss shows later than delay.
		} else if w.isNearCapacity(now) {
			increase /= 4
		}
		w.limitBytes = min(w.limitBytes+increase, receiveBufferBytes)
	}
}

// estimateQueueDelay returns the delay above the base, or 0 if the sender cannot have caused it.
func (w *window) estimateQueueDelay(now time.Duration, sample windowSample) time.Duration {
	w.capacity.addSample(now, sample)
	queueDelay := sample.delay - w.baseDelay
	if queueDelay <= targetQueueDelay || w.isDelayVarying(now, sample.delay) {
		w.variationTime, w.variationDelay = now, sample.delay
	}
	if queueDelay > maxForeignDelay {
		w.capacity.discardRates()
	}
	if now-w.variationTime < constantDelayInterval &&
		w.capacity.isBelowCapacity(sample.networkBytes, sample.minRoundTrip) {
		return 0
	}
	return queueDelay
}

// isDelayVarying is false from when an excess has been constant for constantDelayInterval until it ends.
func (w *window) isDelayVarying(now, delay time.Duration) bool {
	return now-w.variationTime < constantDelayInterval && (delay-w.variationDelay).Abs() > targetQueueDelay/2
}

// addPayloadDelay takes the time beyond a round trip for which the oldest payload has been in flight.
func (w *window) addPayloadDelay(now, delay time.Duration, deliveryRate float64) {
	if delay <= maxPayloadDelay {
		w.latePayloadStart = never
		return
	}
	w.latePayloadStart = min(w.latePayloadStart, now)
	if now-w.latePayloadStart >= SaturationDelay {
		w.congestionTime = now
		if deliveryRate < lowBandwidthBytesPerSecond {
			w.thinTime = now
		}
	}
}

func (w *window) updateBaseDelay(now time.Duration, sample windowSample) {
	w.baseDelay = min(w.baseDelay, sample.delay)
	w.unloadedMinDelay = min(w.unloadedMinDelay, sample.delay)
	if sample.networkBytes <= unloadedBytes {
		if now-w.unloadedStart < rebaseInterval {
			return
		}
		if w.unloadedMinDelay-w.baseDelay > targetQueueDelay {
			w.congestionTime = -congestionHoldTime // The delay was not congestion.
		}
		w.baseDelay = w.unloadedMinDelay
	}
	w.unloadedStart, w.unloadedMinDelay = now, never
}

func (w *window) handleExcessDelay(now time.Duration, sample windowSample, queueDelay time.Duration) {
	w.excessStart = min(w.excessStart, now)
	if now-w.excessStart < congestionInterval || now < w.nextDecreaseTime {
		return
	}
	w.congestionTime = now
	w.nextDecreaseTime = now + sample.minRoundTrip + queueDelay + congestionInterval
	w.decreaseCount++
	if w.decreaseCount > 1 && sample.networkBytes <= thinLinkBytes {
		w.thinTime = now
	}
	switch {
	case sample.networkBytes <= minWindowBytes:
	case w.decreaseCount > maxDecreaseCount:
		w.limitBytes = minWindowBytes
	default:
		factor := float64(sample.minRoundTrip+targetQueueDelay/2) / float64(sample.minRoundTrip+queueDelay)
		usedBytes := min(w.limitBytes, sample.networkBytes)
		w.limitBytes = max(int(float64(usedBytes)*max(factor, 0.5)), minWindowBytes)
	}
}

// getLossyFloorBytes returns the window below which only heavy loss has an effect.
func getLossyFloorBytes(minRoundTrip time.Duration) int {
	return max(int(lossyBytesPerSecond*minRoundTrip.Seconds()), minWindowBytes)
}

func (w *window) addSegments(now time.Duration, segments SegmentCounts, sample windowSample) {
	if now < w.lossTime+2*sample.minRoundTrip {
		return // These were lost before the last decrease.
	}
	floorBytes := getLossyFloorBytes(sample.minRoundTrip)
	usedBytes := min(w.limitBytes, sample.networkBytes)
	isCongested := w.loss.addSegments(segments, usedBytes <= floorBytes*5/4)
	if isCongested {
		if w.loss.isHeavy && usedBytes <= floorBytes {
			w.thinTime, floorBytes = now, minWindowBytes
		}
		w.lossTime = now
		w.limitBytes = min(w.limitBytes, max(usedBytes*2/3, floorBytes))
	}
}
