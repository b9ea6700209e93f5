package membership

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
)

func TestRequestedFenceRemovesOnlyItsTarget(t *testing.T) {
	for _, method := range []fence.Method{fence.MethodAgent, fence.MethodLease} {
		for _, role := range []string{"coordinator", "voter", "member"} {
			for _, isOwnRequest := range []bool{false, true} {
				t.Run(fmt.Sprint(method, ",", role, ",own=", isOwnRequest), func(t *testing.T) {
					options := simOptions{seed: *firstSeed, nodeCount: 5, voterCount: 3, method: method}
					newMatrixCell(t, options, role, "alone").requestFence(isOwnRequest)
				})
			}
		}
	}
}

// requestFence also delivers the request again after the node's return.
func (c *matrixCell) requestFence(isOwnRequest bool) {
	target, sender := c.faulty.process, c.healthy[0].process
	if isOwnRequest {
		sender = target
	}
	var sent Message
	c.step(sender, func(m *Machine) {
		m.Submit(Request{Kind: RequestFence, Node: c.faulty.node, Cause: "its storage hangs"})
		sent = Message{Generation: m.generation, From: m.getPeer(), Incarnation: sender.incarnation, Request: m.member.requests[0]}
	})
	fenceDuration := c.getFenceDuration()
	if c.method == fence.MethodLease {
		fenceDuration = 8250 * time.Millisecond
	}
	c.waitUntil(time.Second+fenceDuration, "the release of the locks", func() bool { return target.isReleased })
	if !strings.Contains(fmt.Sprint(target.death), "its storage hangs") {
		c.failf("the daemon ended with %v, expected the request's cause", target.death)
	}
	c.waitUntil(time.Minute, "the node's return", func() bool { return c.faulty.process != nil && c.isHealthy() })
	sent.To.Address = c.findCoordinator().address
	c.deliverMessage(&sent)
	c.runFor(10 * time.Second)
	if dead := c.listDeadNodes(); !slices.Equal(dead, []uint32{c.faulty.node}) {
		c.failf("nodes %v were declared dead, expected node %d once", dead, c.faulty.node)
	}
}

func TestRequestedFencesLeaveAQuorum(t *testing.T) {
	runSeeds(t, simOptions{nodeCount: 3, voterCount: 3}, func(s *simulator) {
		s.runFor(2 * time.Second)
		var processes []*simProcess
		for _, host := range s.hosts {
			processes = append(processes, host.process)
			s.step(host.process, func(m *Machine) { m.Submit(Request{Kind: RequestFence, Node: host.node}) })
		}
		s.runFor(10 * time.Second)
		refusedCount := 0
		for _, p := range processes {
			if strings.Contains(p.responses[1].Error, errVoteNeeded.Error()) {
				refusedCount++
			}
		}
		if refusedCount != 2 || !s.isHealthy() || len(s.checks.latest.Members) != 2 {
			s.failf("%d of 3 requests were refused, expected 2 and a healthy cluster of those nodes", refusedCount)
		}
	})
}

// The sender's view lags, so its request names an earlier daemon.
func TestRequestedFenceSucceedsOnlyWithAFence(t *testing.T) {
	for _, isDrained := range []bool{false, true} {
		runSeeds(t, simOptions{nodeCount: 5, workerCount: 2, voterCount: 3, allowsSuccession: true}, func(s *simulator) {
			sender, host := s.hosts[3].process, s.getLastHost()
			s.holdMessage = func(message *Message) bool { return message.Update != nil && message.To.Address == sender.host.address }
			if isDrained {
				s.stopDaemon(host)
				s.measureJoin(host)
			} else {
				s.requireAdoption(s.restartWithClients(host), 2*time.Second)
			}
			target := host.process
			response := s.submitRequest(sender, Request{Kind: RequestFence, Node: host.node})
			s.holdMessage = nil
			s.runFor(10 * time.Second)
			if isFenced := response.Error == "" && response.Incarnation == target.incarnation; isFenced == isDrained ||
				(response.Error != "") != isDrained || target.isReleased != isFenced {
				s.failf("the response is %+v, and the release of incarnation %d is %t", response, target.incarnation, target.isReleased)
			}
		})
	}
}
