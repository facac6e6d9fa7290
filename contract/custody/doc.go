// Package custody is the shared contract that records which company holds each container. Custody moves only with
// the consent of both holder and receiver: one of them reports the move, and the other has a standing agreement or
// accepts it.
//
// Each committed entry points at its container's previous entry, so history needs no index. One that changes the
// holder also points at the previous such entry. Remarks beyond their sender's allowance form a separate list, so no
// third party can lengthen the history at will. An offer expires by the shared chain's time, with no entry.
//
// One implementation runs all rule versions. Outcomes are hashed into the chain, so those of a released version,
// with their reasons, never change.
//
// The common rules are in docs/use/custody.md. The sections below specify the rare cases from rule version 3 on.
//
// # Repeated transfers
//
// The sender's node rejects a report that has the parties and the event time of a recorded transfer, and either a time
// before the present custody or the identity that the contract compares. Where the contract compares none, the type
// and the details must be equal. A receiver's report that names no giver matches any giver. The node checks an event
// that is over 3 s old by its clock or by the shared time, has no expected version, and is at most 3 hours after the
// container's latest move. A time that a correction has replaced is free for a transfer after that move.
//
// The contract also compares such a report of any age with the container's last 16 that were within 10 minutes of
// their transfer's commit. It cannot read details. A time with milliseconds therefore identifies a transfer between
// two parties. A time in whole seconds does so only if both reports have the same type and no details. An offer or a
// request counts as a report once it is accepted. A correction replaces the compared time of the one event that it
// concerns, or removes it if the new time is in whole seconds. Under rule version 4, a report repeats one with the
// same parties, type and whole second whatever its details, if that is within the last 16 million entries. From rule
// version 5 on, it is also rejected if it can repeat an older one that the sender's node has not read.
//
// # Order of events
//
// A registration or a transfer without an event time may have happened at any time since the last dated move. The
// first movement of such a custody dates it, within the times of the neighbouring transfers. It limits a neighbour's
// corrected time, as a dated transfer does. A corrected time counts up to the commit time of its correction. If an
// acceptance and its offer or request have different event types, the receiver's event is the latest move, unless it
// is a request that is dated before the giver's event.
//
// For a late movement, the sender's node attaches the transfer that ended that custody as the reference, with an
// inclusion proof, as it does for a correction. The movement is rejected if a recorded move has its event type and
// time, even a retracted one. It never changes the time of a transfer.
//
// After an annulment, the next registration and its moves may have any earlier time. If the annulment only freed the
// container from a removed holder, the earlier moves apply up to the time of the next registration.
//
// # Corrections under a hold
//
// A hold applies by commit order. It blocks the present holder's correction that states a departure, and a retraction
// or a new time that could make an earlier departure the current move again. If the present custody includes a
// departure, that covers any new time for an accepted request whose two event types differ. Under rule version 4, it
// also blocks the confirmation of a new time that was proposed under version 2, if the upgrade overtakes it. The
// sender must then send it again.
//
// # Proposals and members
//
// A proposed reversal expires when the container changes its holder, and any proposal expires when its transfer is
// reversed. Automatic disclosures count against no allowance.
//
// A change of the members applies from the next slot. Reserving a prefix does not affect registered containers.
// While a company is removed, and after it is added again:
//
//   - Its containers can be annulled. Its offers can be accepted, and its proposed reversals of a handoff to it
//     confirmed. After its return, it holds the remaining ones.
//   - Transfers to it are rejected as unknown_company. After its return, open offers and corrections can be answered.
//   - Any customs company can lift its holds. After its return, only it can.
//   - Others' agreements with it can be revoked. After its return, the remaining ones apply.
//   - Its own agreements have no effect. After its return, its last agree or revoke applies, or else its new
//     accepts_from.
package custody
