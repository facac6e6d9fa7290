package server

import (
	"sync"
	"time"
)

// uploadReportInterval is well below the time after which the Go SDK leaves a silent node.
const uploadReportInterval = 200 * time.Millisecond

// uploadProgress tells the Multiplex streams of one connection that a slow upload is arriving. The client's pings wait
// behind that upload, so it would otherwise take the node for silent, and start the upload again elsewhere.
type uploadProgress struct {
	mutex sync.Mutex
	// reportTime is that of the last report, or of the last data that followed no unread bytes.
	reportTime time.Time
	listeners  map[*multiplexer]struct{}
}

func (p *uploadProgress) addListener(listener *multiplexer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.listeners == nil {
		p.listeners = map[*multiplexer]struct{}{}
	}
	p.listeners[listener] = struct{}{}
}

func (p *uploadProgress) removeListener(listener *multiplexer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.listeners, listener)
}

// recordData takes each HTTP/2 frame with data. hasUnreadBytes reports that earlier data is in no decoded message yet.
func (p *uploadProgress) recordData(now time.Time, hasUnreadBytes bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !hasUnreadBytes {
		p.reportTime = now
	} else if now.Sub(p.reportTime) >= uploadReportInterval {
		p.reportTime = now
		for listener := range p.listeners {
			listener.answerDelayedPing()
		}
	}
}

// answerDelayedPing sends the reply that a ping would get at once if it arrived now. A client that has never sent one
// expects no frame without replies.
func (m *multiplexer) answerDelayedPing() {
	if m.isReceiving.Load() && m.api.service.CheckAvailable() == nil {
		m.update(func() { m.isPinged = m.isPinged || m.hasPinged })
	}
}
