package lockfs

import (
	"bytes"
	"crypto/sha256"
	"encoding/gob"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lofthouse-pictures/loftlock/internal/sys/fusedev"
)

const (
	// maxPacketDescriptors is the kernel's SCM_MAX_FD.
	maxPacketDescriptors = 253
	maxPacketBytes       = 64 << 10
	// The first byte of a packet says whether it is the last of its message.
	partialPacket, lastPacket = 0, 1
	// listenTimeout covers the exit of an unmounted process whose device number has been reused.
	listenTimeout = 2 * time.Second
)

// handoverMessage is one step of a handover. The successor sends Settings and the mount answers with State. The successor
// then sends an empty message with its descriptors for the daemon, and the mount commits with an empty message.
type handoverMessage struct {
	Settings *mountSettings
	// FormatLevel comes with Settings, and is the successor's formatLevel.
	FormatLevel int
	// InterimParentPID comes with the Settings of an interim process, which may replace only its parent.
	InterimParentPID int
	State            *mountState
	// Failure replaces any step, and the mount continues to serve.
	Failure string
}

// mountSettings must be equal in both processes.
type mountSettings struct {
	HandoverVersion               int
	Source, Lockspace, SocketPath string
	AllowOther, Passthrough       bool
}

// handoverSocket connects a mount and its successor.
type handoverSocket struct{ *net.UnixConn }

// getHandoverAddress returns an abstract address, which ends with its listener.
func getHandoverAddress(mountpoint string, device uint64) *net.UnixAddr {
	return &net.UnixAddr{Net: "unixpacket", Name: fmt.Sprintf("@loftlock-mount-%x-%d", sha256.Sum256([]byte(mountpoint)), device)}
}

func listenForSuccessors(mountpoint string, device uint64) (*net.UnixListener, error) {
	address := getHandoverAddress(mountpoint, device)
	for start := time.Now(); ; time.Sleep(redialInterval) {
		if listener, err := net.ListenUnix(address.Net, address); err == nil || time.Since(start) > listenTimeout {
			return listener, err
		}
	}
}

func (s handoverSocket) getPeer() (*unix.Ucred, error) {
	return unix.GetsockoptUcred(getDescriptor(s), unix.SOL_SOCKET, unix.SO_PEERCRED)
}

// checkPeer is necessary because every user can use an abstract address.
func (s handoverSocket) checkPeer() error {
	peer, err := s.getPeer()
	if err == nil && int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("process %d has user ID %d: expected %d", peer.Pid, peer.Uid, os.Geteuid())
	}
	return err
}

func (s handoverSocket) sendMessage(message handoverMessage, descriptors ...int) error {
	var encoded bytes.Buffer
	if err := gob.NewEncoder(&encoded).Encode(message); err != nil {
		return err
	}
	for batch := range slices.Chunk(descriptors, maxPacketDescriptors) {
		if _, _, err := s.WriteMsgUnix([]byte{partialPacket}, unix.UnixRights(batch...), nil); err != nil {
			return err
		}
	}
	for part := range slices.Chunk(encoded.Bytes(), maxPacketBytes-1) {
		if _, err := s.Write(append([]byte{partialPacket}, part...)); err != nil {
			return err
		}
	}
	_, err := s.Write([]byte{lastPacket})
	return err
}

// sendFailure does nothing if cause is nil.
func (s handoverSocket) sendFailure(cause error) {
	if cause != nil {
		_ = s.sendMessage(handoverMessage{Failure: cause.Error()}) // The end of the connection has the same effect.
	}
}

// peerError is the Failure of a message.
type peerError string

func (e peerError) Error() string { return string(e) }

func (s handoverSocket) receiveMessage() (message handoverMessage, descriptors []int, err error) {
	var encoded bytes.Buffer
	packet, control := make([]byte, maxPacketBytes), make([]byte, unix.CmsgSpace(4*maxPacketDescriptors))
	for packet[0] != lastPacket {
		length, controlLength, flags, _, err := s.ReadMsgUnix(packet, control)
		switch {
		case err != nil:
			return message, nil, err
		case length == 0:
			return message, nil, io.ErrUnexpectedEOF
		case flags&unix.MSG_CTRUNC != 0:
			return message, nil, fmt.Errorf("receive more than %d descriptors: %w", len(descriptors), unix.EMFILE)
		}
		encoded.Write(packet[1:length])
		descriptors = append(descriptors, fusedev.ParseDescriptors(control[:controlLength])...)
	}
	if err = gob.NewDecoder(&encoded).Decode(&message); err == nil && message.Failure != "" {
		err = peerError(message.Failure)
	}
	return message, descriptors, err
}
