package contract

// CodeNotVoter rejects a participant's transaction that only a voter may send.
const CodeNotVoter = "not_voter"

// ParticipantContract is an optional interface of a shared Contract. The host rejects a participant's transactions of
// any other with CodeNotVoter. Any number of participants may misbehave, so Apply must count only the origins for which
// Config.IsVoter holds toward a quorum. The contract's Coster decides which batches of a participant execute, so its
// results must not change within a version of the contract.
type ParticipantContract interface {
	// AllowsParticipants reports whether participants may send transactions under version. It depends on nothing else.
	AllowsParticipants(version int) bool
}
