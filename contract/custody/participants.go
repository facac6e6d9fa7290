package custody

// AllowsParticipants implements contract.ParticipantContract. Apply refuses their annulments.
func (Contract) AllowsParticipants(int) bool { return true }
