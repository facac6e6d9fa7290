package companylog

import "time"

// GetRoundTrip returns the lowest recent round-trip time to the node called name, or 0 if none is known.
func (l *Log) GetRoundTrip(name string) time.Duration {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.core.monitor.GetRoundTrip(name)
}
