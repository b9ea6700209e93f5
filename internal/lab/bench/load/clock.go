package load

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/lab/history"
)

const (
	// A probe is a datagram with two times: the sender's, and one that the reference fills in.
	probeLength     = 16
	referenceOffset = 8
	// Each clockSampleInterval, the fastest of probeCount probes becomes a sample.
	// The first also wakes an idle path.
	clockSampleInterval = 2 * time.Second
	probeCount          = 3
	probeTimeout        = time.Second
	// clockStartTimeout bounds the wait for the first answer of the reference.
	clockStartTimeout = 15 * time.Second
)

// ServeClock answers the probes of load processes on connection, which it closes when ctx ends.
func ServeClock(ctx context.Context, connection net.PacketConn, clock history.Clock) error {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	for probe := make([]byte, probeLength); ; {
		length, sender, err := connection.ReadFrom(probe)
		if err != nil {
			return err
		}
		if length == probeLength {
			binary.BigEndian.PutUint64(probe[referenceOffset:], uint64(clock.Now()))
			_, _ = connection.WriteTo(probe, sender) // The sender treats a failure as a lost datagram.
		}
	}
}

// clockReference is a socket for probes. It is not connected, because a server
// with several addresses may answer from another one.
type clockReference struct {
	*net.UDPConn
	address *net.UDPAddr
}

func openClockReference(server string) (*clockReference, error) {
	address, err := net.ResolveUDPAddr("udp", server)
	if err != nil {
		return nil, fmt.Errorf("clock server %q: %w", server, err)
	}
	connection, err := net.ListenUDP("udp", nil)
	if err != nil {
		return nil, err
	}
	return &clockReference{connection, address}, nil
}

// sendProbe compares clock with the reference once.
func sendProbe(reference *clockReference, clock history.Clock) (sample history.ClockSample, err error) {
	if err := reference.SetDeadline(time.Now().Add(probeTimeout)); err != nil {
		return sample, err
	}
	probe := make([]byte, probeLength)
	sample.Sent = clock.Now()
	binary.BigEndian.PutUint64(probe, uint64(sample.Sent))
	if _, err := reference.WriteTo(probe, reference.address); err != nil {
		return sample, err
	}
	for { // skips the late answers to earlier probes
		length, err := reference.Read(probe)
		sample.Received = clock.Now()
		sample.Reference = time.Duration(binary.BigEndian.Uint64(probe[referenceOffset:]))
		if err != nil || length == probeLength && binary.BigEndian.Uint64(probe) == uint64(sample.Sent) {
			return sample, err
		}
	}
}

// measureClock returns the most precise of probeCount samples, or an error if no probe was answered.
func measureClock(reference *clockReference, clock history.Clock) (best history.ClockSample, err error) {
	for range probeCount {
		var sample history.ClockSample
		sample, err = sendProbe(reference, clock)
		if err == nil && (best.Sent == 0 || sample.GetError() < best.GetError()) {
			best = sample
		}
	}
	if best.Sent == 0 {
		return best, err
	}
	return best, nil
}

// waitForClockSample repeats measureClock until the reference answers, for at most clockStartTimeout.
func waitForClockSample(ctx context.Context, reference *clockReference, clock history.Clock) (history.ClockSample, error) {
	ctx, cancel := context.WithTimeout(ctx, clockStartTimeout)
	defer cancel()
	sample, err := measureClock(reference, clock)
	for err != nil && Sleep(ctx, probeTimeout) == nil {
		sample, err = measureClock(reference, clock)
	}
	if err != nil {
		err = fmt.Errorf("the clock server %s did not answer in %v: %w", reference.address, clockStartTimeout, err)
	}
	return sample, err
}

// ReadReferenceClock returns the wall clock, set once to that of the clock server unless server is empty.
func ReadReferenceClock(ctx context.Context, server string) (history.Clock, error) {
	clock := history.NewWallClock()
	if server == "" {
		return clock, nil
	}
	reference, err := openClockReference(server)
	if err != nil {
		return clock, err
	}
	sample, err := waitForClockSample(ctx, reference, clock)
	return clock.Add(sample.GetOffset()), errors.Join(err, reference.Close())
}

// followReferenceClock sets the process's clock to that of Options.ClockServer, so
// that all machines start each phase together, and from then on records its drift.
func (n *nodeLoad) followReferenceClock() (err error) {
	if n.clockReference, err = openClockReference(n.options.ClockServer); err != nil {
		return err
	}
	first, err := waitForClockSample(n.ctx, n.clockReference, n.clock)
	if err != nil {
		return err
	}
	if n.clockSamples, err = history.OpenLog[history.ClockSample](n.pathPrefix + history.ClockSuffix); err != nil {
		return err
	}
	offset := first.GetOffset()
	n.clock = n.clock.Add(offset)
	first.Sent += offset
	first.Received += offset
	n.clockSamples.Append(first)
	n.observers.Go(func() {
		for Sleep(n.ctx, clockSampleInterval) == nil {
			// A missing sample widens the uncertainty that the checker computes.
			if sample, err := measureClock(n.clockReference, n.clock); err == nil {
				n.clockSamples.Append(sample)
			}
		}
	})
	return nil
}
