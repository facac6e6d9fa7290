package transport

import (
	"slices"
	"time"
)

const (
	// maxRouteRoundTrip stands for the round trip to a company that does not answer.
	maxRouteRoundTrip = 2 * time.Second
	// routeWindow is how long a probe counts toward the limit of a route.
	routeWindow = 5 * time.Second
	// lateProbeDelay is the excess over the lowest round trip from which an unanswered probe may be lost.
	lateProbeDelay = 100 * time.Millisecond
	// largeProbeTimeout replaces probeTimeout, so that a narrow route counts as slow and not as broken.
	largeProbeTimeout = idleTimeout
	// leaderLoadFactor is how much longer a large probe can take beside a leader's other traffic.
	leaderLoadFactor = 4
)

// routeMeter measures the probes of one company.
type routeMeter struct {
	// samples are those of the last routeWindow, oldest first.
	samples []routeSample
	// requestTime is that of the first probe since the last answer, or zero. isLarge reports that probes have been
	// large since then.
	requestTime time.Time
	isLarge     bool
	answerTime  time.Time
}

type routeSample struct {
	time      time.Time
	roundTrip time.Duration
	isLarge   bool
}

func (m *routeMeter) recordRequest(now time.Time, isLarge bool) {
	if m.requestTime.IsZero() {
		m.requestTime, m.isLarge = now, false
	}
	m.isLarge = m.isLarge || isLarge
}

// recordAnswer takes the time at which the answered probe was sent. An earlier one may have been lost.
func (m *routeMeter) recordAnswer(startTime, now time.Time) {
	m.samples = slices.DeleteFunc(m.samples, func(sample routeSample) bool { return now.Sub(sample.time) > routeWindow })
	if startTime.Sub(m.requestTime) > lateProbeDelay {
		m.samples = append(m.samples, routeSample{now, maxRouteRoundTrip, false})
	}
	m.samples = append(m.samples, routeSample{now, now.Sub(startTime), m.isLarge})
	m.requestTime, m.answerTime = time.Time{}, now
}

// recordPromotion counts the start of a link as an answer. The next stream takes a handshake, which is no delay.
func (m *routeMeter) recordPromotion(now time.Time) { m.requestTime, m.answerTime = time.Time{}, now }

func (m *routeMeter) isReachable(now time.Time) bool {
	if m.isLarge && !m.requestTime.IsZero() {
		return now.Sub(m.answerTime) <= probeTimeout+largeProbeTimeout
	}
	return now.Sub(m.answerTime) <= probeTimeout
}

// measureRoute implements Link.MeasureRoute.
func (m *routeMeter) measureRoute(now time.Time) (roundTrip, limit time.Duration) {
	if !m.isReachable(now) || len(m.samples) == 0 {
		return maxRouteRoundTrip, maxRouteRoundTrip
	}
	lowest := maxRouteRoundTrip
	for _, sample := range m.samples {
		lowest = min(lowest, sample.roundTrip)
	}
	for _, sample := range m.samples {
		if roundTrip = sample.roundTrip; sample.isLarge {
			limit = max(limit, lowest+leaderLoadFactor*(roundTrip-lowest))
		}
		limit = max(limit, roundTrip)
	}
	if !m.requestTime.IsZero() {
		age := now.Sub(m.requestTime)
		if roundTrip = max(roundTrip, age); age > lowest+lateProbeDelay {
			limit = maxRouteRoundTrip
		}
	}
	return min(roundTrip, maxRouteRoundTrip), min(max(limit, roundTrip), maxRouteRoundTrip)
}

// updateRoute calls update unless company is no longer probed.
func (p *prober) updateRoute(company string, update func(*routeMeter)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if route := p.routes[company]; route != nil {
		update(route)
	}
}

// beginProbe returns the size of the next probe. After a small one, largeProbes is closed when a large one is due.
func (p *prober) beginProbe(company string) (isLarge bool, largeProbes <-chan struct{}) {
	p.updateRoute(company, func(route *routeMeter) {
		if isLarge = p.areProbesLarge; !isLarge {
			largeProbes = p.largeProbes
		}
		route.recordRequest(time.Now(), isLarge)
	})
	return isLarge, largeProbes
}

// ListReachableCompanies returns, in order, the other companies of which some node has just answered this one.
// It works on an inactive link too.
func (l *Link) ListReachableCompanies() (companies []string) {
	l.prober.mutex.Lock()
	defer l.prober.mutex.Unlock()
	now := time.Now()
	for company, route := range l.prober.routes {
		if route.isReachable(now) {
			companies = append(companies, company)
		}
	}
	slices.Sort(companies)
	return companies
}

// MeasureRoute returns the round trip of the last probe of company, or the age of an unanswered one. limit is the
// highest round trip that the recent probes predict for this node as the leader. It works on an inactive link too.
func (l *Link) MeasureRoute(company string) (roundTrip, limit time.Duration) {
	roundTrip, limit = maxRouteRoundTrip, maxRouteRoundTrip
	l.prober.updateRoute(company, func(route *routeMeter) { roundTrip, limit = route.measureRoute(time.Now()) })
	return roundTrip, limit
}

// SetLargeProbes pads the probes to several packets, which show a narrow or lossy route, and sends the first at once.
func (l *Link) SetLargeProbes(areLarge bool) {
	p := l.prober
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if areLarge && !p.areProbesLarge {
		// An unanswered small probe gets the longer timeout too, so that all nodes notice an outage at about one time.
		for _, route := range p.routes {
			route.isLarge = route.isLarge || route.isReachable(time.Now())
		}
		close(p.largeProbes)
		p.largeProbes = make(chan struct{})
	}
	p.areProbesLarge = areLarge
}
