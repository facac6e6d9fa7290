package pipeline

// ProposeRecord proposes a record of the replica if this node leads. The record may be lost.
func (p *Pipeline) ProposeRecord(record []byte) {
	if p.service.IsLeader() {
		p.intake.AddLaneRecords([][]byte{record})
	}
}
