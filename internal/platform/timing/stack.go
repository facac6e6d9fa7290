package timing

// reservedStackBytes makes the runtime allocate a stack of 16 KiB, which suffices for a task of the write path.
const reservedStackBytes = 8 << 10

// GrowStack is called first by a short-lived goroutine with deep calls. Its stack would otherwise double several times,
// and each doubling adjusts all frames (journal/capacity-floors.md).
//
//go:noinline
func GrowStack() {
	var frame [reservedStackBytes]byte
	retainFrame(&frame)
}

//go:noinline
func retainFrame(*[reservedStackBytes]byte) {}

func withGrownStack(task func()) func() {
	return func() {
		GrowStack()
		task()
	}
}
