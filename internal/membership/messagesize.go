package membership

import "fmt"

// The coordinator keeps the latest join request, renewal and probe report of each node, and its pending requests.
// These limits on their encodings are above what the largest cluster needs.
const (
	maxRequestLength = 64 << 10
	maxReportLength  = 1 << 20
)

// checkLength returns an error if length is too high for the encoding of m. Only the messages that carry the
// replicated state or the status have no limit below that of a frame.
func (m *Message) checkLength(length int) error {
	limit := maxRequestLength
	switch {
	case m.Raft != nil || m.LogReport != nil || m.Update != nil || m.Response != nil:
		return nil
	case m.Renewal != nil || m.ProbeRequest != nil || m.ProbeReport != nil:
		limit = maxReportLength
	}
	if length > limit {
		return fmt.Errorf("it has %d bytes, and the limit for its kind is %d", length, limit)
	}
	return nil
}
