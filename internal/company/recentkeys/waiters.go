package recentkeys

// waiter is a mirror that waits for a change from index start on.
type waiter struct {
	start   uint64
	changed chan struct{}
}

func (w *waiter) wake() {
	select {
	case w.changed <- struct{}{}:
	default:
	}
}

// waiterSet finds the waiters of a key with one lookup for each length of their prefixes.
type waiterSet struct {
	byLength map[int]map[string]map[*waiter]struct{}
	count    int
}

func (s *waiterSet) add(prefix string, start uint64) *waiter {
	added := &waiter{start, make(chan struct{}, 1)}
	getOrCreate(getOrCreate(s.byLength, len(prefix)), prefix)[added] = struct{}{}
	s.count++
	return added
}

func getOrCreate[Outer, Inner comparable, Value any](outer map[Outer]map[Inner]Value, key Outer) map[Inner]Value {
	if outer[key] == nil {
		outer[key] = map[Inner]Value{}
	}
	return outer[key]
}

func (s *waiterSet) remove(prefix string, removed *waiter) {
	byPrefix := s.byLength[len(prefix)]
	if delete(byPrefix[prefix], removed); len(byPrefix[prefix]) == 0 {
		delete(byPrefix, prefix)
	}
	if len(byPrefix) == 0 {
		delete(s.byLength, len(prefix))
	}
	s.count--
}

func (s *waiterSet) wakeMatching(key string, index uint64) {
	for length, byPrefix := range s.byLength {
		if length > len(key) {
			continue
		}
		for waiting := range byPrefix[key[:length]] {
			if index >= waiting.start {
				waiting.wake()
			}
		}
	}
}

func (s *waiterSet) wakeAll() {
	for _, byPrefix := range s.byLength {
		for _, waiters := range byPrefix {
			for waiting := range waiters {
				waiting.wake()
			}
		}
	}
}
