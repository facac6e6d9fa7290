package agent

// CountBufferedItems returns the number of batches, shares and decisions held.
func (c *Core) CountBufferedItems() int {
	count := len(c.epoch.weaver.early) + len(c.epoch.weaver.queue)
	for _, tally := range c.epoch.certifier.tallies {
		count += len(tally)
	}
	for _, pool := range c.epoch.batches.pool.origins {
		count += len(pool.entries)
	}
	return count
}
