package relay

import "time"

const (
	minWindowBytes = 64 << 10
	// windowDuration is the transfer time of a full window.
	windowDuration = time.Second
)

// deliveryWindow limits a delivery to what its connection has been seen to carry in windowDuration. A participant
// applies nothing until all of it has arrived. It fetches what does not fit, in parts and from several voters.
type deliveryWindow struct {
	maxBytes int
	// The last delivery had sentBytes, and ended at the index sentEnd. sentBytes is 0 once it is measured.
	sentTime  time.Time
	sentEnd   uint64
	sentBytes int
}

func newDeliveryWindow() deliveryWindow { return deliveryWindow{maxBytes: minWindowBytes} }

func (w *deliveryWindow) recordDelivery(now time.Time, end uint64, byteCount int) {
	w.sentTime, w.sentEnd, w.sentBytes = now, end, byteCount
}

// recordSubscription measures the last delivery if the subscription from start follows it.
func (w *deliveryWindow) recordSubscription(now time.Time, start uint64) {
	if w.sentBytes == 0 || start < w.sentEnd {
		return
	}
	elapsed := max(now.Sub(w.sentTime), time.Millisecond)
	// A quick delivery took mostly its round trip and its commits, so it gives only a lower bound.
	if carriedBytes := int(time.Duration(w.sentBytes) * windowDuration / elapsed); elapsed > windowDuration {
		w.maxBytes = max(carriedBytes, minWindowBytes)
	} else {
		w.maxBytes = min(max(w.maxBytes, carriedBytes), maxDeliveryBytes)
	}
	w.sentBytes = 0
}
