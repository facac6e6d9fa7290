package generation

import "fmt"

// DescribeStall says why the company neither signs nor serves, or returns "".
func (s Status) DescribeStall() string {
	switch {
	case s.State == StateApproved:
		return ""
	case s.NamedID == s.RestoreID:
		return fmt.Sprintf("the company log has yet to commit the approval of restore %s", s.RestoreID)
	case s.State == StateUnapproved:
		return fmt.Sprintf(`restore %s is unapproved in epoch %d%s; run "nerova company rotate-key `+
			`--restore-id %[1]s", copy the key to every node, and have governance approve it`,
			s.RestoreID, s.Epoch, s.describeKeyOwner())
	}
	return fmt.Sprintf("restore %s is superseded by another installation, and is in epoch %d%s; "+
		"stop these nodes, whose private writes do not reach it", s.RestoreID, s.Epoch, s.describeKeyOwner())
}

func (s Status) describeKeyOwner() string {
	if s.NamedID == 0 {
		return ""
	}
	return ", which is for restore " + s.NamedID.String()
}
