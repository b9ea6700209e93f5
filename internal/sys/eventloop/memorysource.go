package eventloop

// MemorySource is input in shared memory. Its writers make a descriptor of the loop ready only after PrepareSleep.
type MemorySource interface {
	// HasInput reports whether DispatchInput has work. A polling loop calls it continuously.
	HasInput() bool
	// PrepareSleep asks the writers for a wake-up, and then returns HasInput.
	PrepareSleep() (hasInput bool)
	// DispatchInput passes the input to its handlers. Each Loop.Dispatch calls it.
	DispatchInput()
}

type noMemorySource struct{}

func (noMemorySource) HasInput() bool     { return false }
func (noMemorySource) PrepareSleep() bool { return false }
func (noMemorySource) DispatchInput()     {}

// SetMemorySource makes the loop serve source beside its descriptors.
func (l *Loop) SetMemorySource(source MemorySource) { l.memorySource = source }

// RequestPolling makes the next Wait poll for up to maxPollTime before it sleeps.
func (l *Loop) RequestPolling() { l.isPollingRequested = true }

func (l *Loop) hasInput() bool { return l.eventCount > 0 || l.memorySource.HasInput() }
