package registry

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"
)

// Locks belong to a connection, which a descendant of the client may have inherited. The daemon that served it sees its
// close. A later one asks the kernel whether the client's socket still exists; see sock_diag(7).

const (
	// These are UDIAG_SHOW_PEER, UNIX_DIAG_PEER and INET_DIAG_NOCOOKIE.
	showPeerFlag      = 4
	peerAttributeType = 2
	anyCookie         = 1<<64 - 1

	allStates = 1<<32 - 1
	allInodes = 0
	// maxDatagramLength is NLMSG_GOODSIZE, which a datagram exceeds only for a larger buffer.
	maxDatagramLength = 8 << 10
	// minDumpCount queries take longer than one dump.
	minDumpCount = 32
)

// Socket identifies the client's end of a connection within one boot. The zero value is an unknown socket.
type Socket struct {
	Inode uint32
	// Cookie is the lower half of SO_COOKIE. It distinguishes sockets that had the same inode.
	Cookie uint32
	// Namespace is the inode of the socket's network namespace.
	Namespace uint32
}

// socketQuery is a netlink message with a struct unix_diag_req.
type socketQuery struct {
	Header                  unix.NlMsghdr
	Family                  uint8
	_                       [3]byte
	States, Inode, ShowMask uint32
	Cookie                  uint64
}

// socketReply is a struct unix_diag_msg and its first attribute.
type socketReply struct {
	_         uint32
	Inode     uint32
	Cookie    [2]uint32
	Attribute unix.RtAttr
	PeerInode uint32
}

// SocketFinder identifies the peers of accepted sockets. The zero value is ready for use.
type SocketFinder struct {
	// peers has the results of the dumps, by the inode of each one's peer.
	peers map[uint32]Socket
	// queryCounts has the number of queries since the last dump, by namespace.
	queryCounts map[uint32]int
}

// FindPeer returns the peer of the socket with acceptedInode, which process pid has connected. The result is unknown
// without the kernel's unix_diag, and in another network namespace without CAP_SYS_ADMIN.
//
// The kernel searches all sockets of a namespace for each query. While pendingCount further calls wait, a namespace is
// dumped each time that its queries have cost as much.
func (f *SocketFinder) FindPeer(acceptedInode uint32, pid int32, pendingCount int) Socket {
	peer := f.peers[acceptedInode]
	if pendingCount == 0 || f.peers == nil {
		f.peers, f.queryCounts = map[uint32]Socket{}, map[uint32]int{}
	}
	for _, path := range []string{getNamespacePath(int(pid)), ownNamespacePath} {
		if peer.Inode != 0 {
			break
		}
		peer = queryPeer(path, acceptedInode)
		namespace := readInode(path)
		if f.queryCounts[namespace]++; min(f.queryCounts[namespace], pendingCount) >= minDumpCount {
			f.queryCounts[namespace] = 0
			maps.Copy(f.peers, dumpPeers(path))
		}
	}
	return peer
}

func queryPeer(namespacePath string, inode uint32) Socket {
	accepted, err := querySockets(namespacePath, inode)
	if err != nil || accepted[0].PeerInode == 0 {
		return Socket{}
	}
	peer, err := querySockets(namespacePath, accepted[0].PeerInode)
	if err != nil {
		return Socket{}
	}
	return Socket{Inode: peer[0].Inode, Cookie: peer[0].Cookie[0], Namespace: readInode(namespacePath)}
}

func dumpPeers(namespacePath string) map[uint32]Socket {
	replies, _ := querySockets(namespacePath, allInodes) // FindPeer asks again for a missing one.
	peers, namespace := make(map[uint32]Socket, len(replies)), readInode(namespacePath)
	for _, reply := range replies {
		peers[reply.PeerInode] = Socket{Inode: reply.Inode, Cookie: reply.Cookie[0], Namespace: namespace}
	}
	return peers
}

// IsOpen reports whether a known socket may still have a descriptor, which can also be in another socket's queue.
func (s Socket) IsOpen() bool {
	if s.Inode == 0 {
		return false
	}
	path := namespacePaths.findPath(s.Namespace)
	if path == "" {
		return false
	}
	found, err := querySockets(path, s.Inode)
	if err != nil {
		return !errors.Is(err, errNoSocket)
	}
	return found[0].Cookie[0] == s.Cookie
}

// ListSocketUsers returns the processes that have a descriptor of the socket of any of sessions.
func ListSocketUsers(sessions ...Session) (users []Process) {
	isSelected := map[string]bool{}
	for _, session := range sessions {
		if session.Socket.IsOpen() {
			isSelected[session.Socket.formatLink()] = true
		}
	}
	if len(isSelected) == 0 {
		return nil
	}
	for _, pid := range listPIDs() {
		process, _ := IdentifyProcess(int32(pid))
		if process.PID != UnknownPID && slices.ContainsFunc(listDescriptorTargets(pid), func(target string) bool { return isSelected[target] }) {
			users = append(users, process)
		}
	}
	return users
}

// formatLink returns the target of a descriptor's link in /proc.
func (s Socket) formatLink() string { return fmt.Sprintf("socket:[%d]", s.Inode) }

// listDescriptorTargets returns the targets of the links in /proc for the descriptors of process pid.
func listDescriptorTargets(pid int) (targets []string) {
	directory := fmt.Sprintf("/proc/%d/fd/", pid)
	entries, _ := os.ReadDir(directory) // The process has exited, or is hidden.
	for _, entry := range entries {
		target, _ := os.Readlink(directory + entry.Name()) // The descriptor has been closed.
		targets = append(targets, target)
	}
	return targets
}

var errNoSocket = errors.New("the network namespace has no such socket")

// querySockets describes the Unix socket with inode, or all of them, in the network namespace at namespacePath.
func querySockets(namespacePath string, inode uint32) (replies []socketReply, err error) {
	descriptor, err := openNetlinkSocket(namespacePath)
	if err != nil {
		return nil, err
	}
	netlink := os.NewFile(uintptr(descriptor), "sock_diag")
	defer netlink.Close()
	query := socketQuery{Family: unix.AF_UNIX, States: allStates, Inode: inode, ShowMask: showPeerFlag, Cookie: anyCookie}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if inode == allInodes {
		query.Header.Flags |= unix.NLM_F_DUMP
	}
	if err := binary.Write(netlink, binary.NativeEndian, query); err != nil {
		return nil, err
	}
	for buffer := make([]byte, maxDatagramLength); inode == allInodes || len(replies) == 0; {
		length, readError := netlink.Read(buffer)
		messages, err := syscall.ParseNetlinkMessage(buffer[:length])
		if err = errors.Join(readError, err); err != nil {
			return nil, err
		}
		for _, message := range messages {
			if message.Header.Type == unix.NLMSG_DONE {
				return replies, nil
			}
			reply, err := decodeSocketReply(&message)
			if err != nil {
				return nil, err
			}
			replies = append(replies, reply)
		}
	}
	return replies, nil
}

func decodeSocketReply(message *syscall.NetlinkMessage) (reply socketReply, err error) {
	if message.Header.Type == unix.NLMSG_ERROR {
		if errno := unix.Errno(-binary.NativeEndian.Uint32(message.Data)); errno != unix.ENOENT {
			return reply, errno
		}
		return reply, errNoSocket
	}
	if _, err = binary.Decode(message.Data, binary.NativeEndian, &reply); reply.Attribute.Type != peerAttributeType {
		reply.PeerInode = 0
	}
	return reply, err
}
