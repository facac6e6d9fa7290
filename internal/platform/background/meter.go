package background

import "context"

// Meter charges the bytes of files to a Budget, which may be nil. Budget.Spend describes MinShare.
type Meter struct {
	Context  context.Context
	Budget   *Budget
	MinShare float64
}

// Write charges data and discards it, so a Meter can be the output of a check, or of an io.TeeReader.
func (m Meter) Write(data []byte) (int, error) {
	if err := m.Budget.SpendBytes(m.Context, len(data), m.MinShare); err != nil {
		return 0, err
	}
	return len(data), nil
}
