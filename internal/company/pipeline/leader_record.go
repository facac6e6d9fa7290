package pipeline

// ProposeRecord proposes a record of the replica, and reports whether this node leads. The record may be lost.
func (p *Pipeline) ProposeRecord(record []byte) bool {
	isLeader := p.service.IsLeader()
	if isLeader {
		p.intake.AddLaneRecords([][]byte{record})
	}
	return isLeader
}
