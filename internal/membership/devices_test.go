package membership

import (
	"errors"
	"fmt"
	"time"

	"github.com/lofthouse-pictures/loftlock/internal/membership/fence"
	"github.com/lofthouse-pictures/loftlock/internal/membership/store"
)

// This file holds the simulator's disks, fence programs and network.

// saveState is a write by the host's daemon.
func (s *simulator) saveState(host *simHost, stored *store.State) {
	s.writeDisk(host, stored)
	host.maxProvenance = store.ProvenanceCurrent
}

// writeDisk replaces the disk as the restore of a running machine's snapshot does, which leaves no trace.
func (s *simulator) writeDisk(host *simHost, stored *store.State) {
	s.requireSuccess(host.disk.Save(stored))
	host.maxProvenance, host.isDiskClosed = store.ProvenanceUnknown, false
	host.diskHistory = append(host.diskHistory, stored)
}

func (s *simulator) startWrite(p *simProcess, stored *store.State) {
	p.pendingWrite = stored
	s.schedule(max(0, p.host.diskResumeTime-s.now)+max(s.minWriteDuration, p.host.writeDelay)+s.drawDuration(5*time.Millisecond), func() {
		if p.host.process != p {
			return
		}
		var err error
		if p.pendingWrite = nil; p.host.isDiskFull {
			err = errors.New("no space left on device")
		} else {
			s.saveState(p.host, stored)
		}
		s.step(p, func(m *Machine) { m.FinishWrite(err) })
	})
}

func (s *simulator) startJob(p *simProcess, started fence.Job) {
	job := &simJob{Job: started}
	p.jobs[job.Target.Incarnation] = job
	duration := s.minJobDuration + s.drawDuration(100*time.Millisecond)
	if s.drawChance(s.jobFailureRate) {
		duration = s.drawDuration(simAgentTimeout * 9 / 10)
	}
	s.schedule(duration, func() {
		switch {
		case job.hasEnded:
		case s.drawChance(s.jobFailureRate) || !job.IsPostFence && s.failingAgents[job.Target.Node]:
			s.finishJob(p, job, errors.New("exit status 1"))
		case job.IsPostFence:
			s.checks.processes[job.Target.Incarnation].isPostFenceDone = true
			s.finishJob(p, job, nil)
		default:
			s.powerOffTarget(job.Target)
			s.finishJob(p, job, nil)
		}
	})
}

// powerOffTarget finds the machine by its ID if it has one, and otherwise stops the present machine with its name.
func (s *simulator) powerOffTarget(target fence.Target) {
	host := s.checks.processes[target.Incarnation].host
	if target.MachineID != "" {
		s.powerOff(host)
		return
	}
	current := s.hosts[host.getPosition()-1]
	if p := current.process; p != nil && p.host.node != target.Node && s.isMember(p) {
		s.failf("the fence of node %d powers off the member on node %d", target.Node, p.host.node)
	}
	s.powerOff(current)
}

func (s *simulator) finishJob(p *simProcess, job *simJob, err error) {
	if !job.hasEnded {
		job.hasEnded = true
		s.schedule(0, func() { s.step(p, func(m *Machine) { m.FinishJob(job.Job, err) }) })
	}
}

func (s *simulator) findHost(address string) *simHost {
	var node int
	if _, err := fmt.Sscanf(address, "host-%d", &node); err != nil || s.hosts[node-1].address != address {
		return nil
	}
	return s.hosts[node-1]
}

func (s *simulator) sendMessage(p *simProcess, message *Message) {
	if s.observeSend != nil {
		s.observeSend(p, message)
	}
	target, dialTime := s.findHost(message.To.Address), s.readClock(p.host)
	if target == nil || s.isCut(p.host, target) || s.drawChance(s.lossRate) || s.holdMessage != nil && s.holdMessage(message) {
		return
	}
	if action := s.packets.filterPacket(p.host, target); action != filterAccept {
		s.reportFilterError(p, action, message.To.Address, dialTime)
		return
	}
	lossDelay, isLost := s.packets.drawLossDelay(p.host, target)
	if isLost {
		return
	}
	if s.drawChance(0.02) { // The wire format must preserve everything.
		var err error
		message, err = DecodeMessage(message.AppendTo(nil))
		s.requireSuccess(err)
	}
	arrive := func() {
		if target.process != nil && target.address == message.To.Address {
			s.deliverMessage(message)
		} else if !target.isOff && !s.isCut(target, p.host) {
			s.step(p, func(m *Machine) { m.HandleRefusal(message.To.Address, dialTime) })
		}
	}
	if s.congestion != nil {
		s.congestion.carryMessage(p.host, target, message, arrive)
		return
	}
	for isFirst := true; isFirst || s.drawChance(s.duplicateRate); isFirst = false {
		delay := s.drawDuration(2 * time.Millisecond)
		if s.drawChance(s.slowRate) {
			delay = s.drawDuration(s.maxDelay)
		}
		s.schedule(lossDelay+delay, arrive)
	}
}

func (s *simulator) reportFilterError(p *simProcess, action filterAction, address string, dialTime time.Duration) {
	if action == filterDrop {
		return
	}
	s.schedule(time.Millisecond, func() {
		s.step(p, func(m *Machine) {
			m.HandleDisconnect(address)
			if action == filterReject {
				m.HandleRefusal(address, dialTime)
			}
		})
	})
}

func (s *simulator) deliverMessage(message *Message) {
	s.step(s.findHost(message.To.Address).process, func(m *Machine) { m.Receive(message) })
}
