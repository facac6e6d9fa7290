package agent

// CountBufferedItems returns the number of batches, shares and decisions held.
func (c *Core) CountBufferedItems() int {
	count := len(c.epoch.weaver.early) + len(c.epoch.weaver.queue)
	for _, tally := range c.epoch.certifier.tallies {
		count += len(tally)
	}
	for _, pool := range c.epoch.batches.pool.streams {
		count += len(pool.entries)
	}
	return count
}

// CountBlocks returns the number of blocks that are held, missing or deferred.
func (c *Core) CountBlocks() int {
	return len(c.epoch.batches.blocks.held) + len(c.epoch.batches.blocks.missing) + len(c.epoch.host.admission.deferred)
}
