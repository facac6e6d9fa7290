package custody

import (
	"strings"
	"sync"
)

const (
	// maxCachedContainerCount limits a containerCache. Past it, the cache is cleared.
	maxCachedContainerCount = 1 << 16
	// minCachedReadCount keeps the containers with few recent entries from displacing the busy ones.
	minCachedReadCount = 4
	// maxBoundReadCount limits the entries that are read to extend a cached bound.
	maxBoundReadCount = 8192
)

// containerCache maps container numbers to values. The zero value is ready, and it is safe for concurrent use.
type containerCache[Value any] struct {
	mutex  sync.Mutex
	values map[string]Value
}

// getValue returns the zero value if number is not cached.
func (c *containerCache[Value]) getValue(number string) Value {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.values[number]
}

func (c *containerCache[Value]) setValue(number string, value Value) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil || len(c.values) == maxCachedContainerCount {
		c.values = map[string]Value{}
	}
	c.values[strings.Clone(number)] = value
}
