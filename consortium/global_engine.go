package consortium

import "fmt"

// The values of Config.GlobalEngine that name the built-in engines.
const (
	EnginePBFT    = "pbft"
	EngineFastBFT = "fastbft"
)

// CheckEngineRule returns an error if the rule version forbids GlobalEngine at the configuration's n and f. From
// RuleVersion4 on, EngineFastBFT needs n >= 4f + 1. Within the engine's own bound that excludes only n = 4 with f = 1,
// where one vote for a future-dated block can stall a view change.
func (c *Config) CheckEngineRule() error {
	if c.HasRuleVersion(RuleVersion4) && c.GlobalEngine == EngineFastBFT && len(c.Members) <= 4*c.FaultCount {
		return fmt.Errorf("from rule version 4 on, fastbft needs n >= 4f + 1, but n is %d and f is %d; use pbft",
			len(c.Members), c.FaultCount)
	}
	return nil
}
