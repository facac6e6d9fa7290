package replica

// GetPresentSharedTime returns SharedTime, or the corrected time if that slot has set the shared time back.
func (p *Progress) GetPresentSharedTime() int64 {
	config := p.Keyring.Config
	if count := len(config.TimeCorrections); count > 0 && config.TimeCorrections[count-1].From == p.SharedTime {
		return config.GetEpochStartTime(p.SharedTime)
	}
	return p.SharedTime
}
