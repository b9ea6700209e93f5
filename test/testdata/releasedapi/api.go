// Package releasedapi uses every exported name of release b52b25e with its type. It is compiled and never run.
// Removing or changing a line breaks users' programs, and needs an upgrade step in CHANGELOG.md.
package releasedapi

import (
	"context"
	"io"
	"log/slog"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/embedded"
)

var (
	_ = requireType[loftlock.Mode](loftlock.CR)
	_ = requireType[loftlock.Mode](loftlock.CW)

	_ loftlock.Client
	_ = requireType[func(context.Context, uint32) error](new(loftlock.Client).AcknowledgeFence)
	_ = requireType[func()](new(loftlock.Client).BeginBatch)
	_ = requireType[func() error](new(loftlock.Client).Close)
	_ = requireType[func() <-chan struct{}](new(loftlock.Client).Done)
	_ = requireType[func(context.Context) error](new(loftlock.Client).Drain)
	_ = requireType[func()](new(loftlock.Client).EndBatch)
	_ = requireType[func() error](new(loftlock.Client).Err)
	_ = requireType[func(context.Context, loftlock.Resource) (loftlock.LockDump, error)](new(loftlock.Client).GetLocks)
	_ = requireType[func(context.Context) (loftlock.NodeStatus, error)](new(loftlock.Client).GetNodeStatus)
	_ = requireType[func(context.Context) (loftlock.ClusterStatus, error)](new(loftlock.Client).GetStatus)
	_ = requireType[func() (time.Duration, <-chan struct{})](new(loftlock.Client).Lease)
	_ = requireType[func(context.Context, loftlock.Resource, loftlock.Mode, ...loftlock.Option) (*loftlock.Lock,
		error)](new(loftlock.Client).Lock)
	_ = requireType[func(loftlock.Resource, loftlock.Mode, func(loftlock.Result), ...loftlock.Option) (loftlock.Request,
		error)](new(loftlock.Client).LockAsync)
	_ = requireType[func(context.Context, loftlock.File, loftlock.FileModes, ...loftlock.Option) (loftlock.FileLocks,
		error)](new(loftlock.Client).LockFile)
	_ = requireType[func(loftlock.File, loftlock.FileModes, func(loftlock.Result),
		...loftlock.Option) (loftlock.Request, error)](new(loftlock.Client).LockFileAsync)
	_ = requireType[func(context.Context, loftlock.Resource, uint32) error](new(loftlock.Client).MoveGroup)
	_ = requireType[func() uint32](new(loftlock.Client).Node)
	_ = requireType[func(context.Context) error](new(loftlock.Client).PauseRemastering)
	_ = requireType[func(context.Context, loftlock.Resource, uint32) error](new(loftlock.Client).PinGroup)
	_ = requireType[func(context.Context) error](new(loftlock.Client).ResumeRemastering)
	_ = requireType[func() bool](new(loftlock.Client).Suspended)
	_ = requireType[func(context.Context, loftlock.Resource, loftlock.Mode, ...loftlock.Option) (*loftlock.Lock,
		error)](new(loftlock.Client).TryLock)
	_ = requireType[func(context.Context, loftlock.Resource) error](new(loftlock.Client).UnpinGroup)
	_ = requireType[func(context.Context) error](new(loftlock.Client).WaitUntilActive)
	_ = requireType[func(context.Context) (<-chan loftlock.MembershipEvent,
		error)](new(loftlock.Client).WatchMembership)
	_ = requireType[func(context.Context) (<-chan bool, error)](new(loftlock.Client).WatchSuspension)

	_ loftlock.ClusterStatus
	_ = requireType[uint32](new(loftlock.ClusterStatus).Node)
	_ = requireType[uint32](new(loftlock.ClusterStatus).Epoch)
	_ = requireType[uint32](new(loftlock.ClusterStatus).CoordinatorNode)
	_ = requireType[bool](new(loftlock.ClusterStatus).PolicyPaused)
	_ = requireType[[]loftlock.NodeStatus](new(loftlock.ClusterStatus).Nodes)
	_ = requireType[[]loftlock.FenceStatus](new(loftlock.ClusterStatus).Fences)

	_ = requireType[string](loftlock.DefaultSocketPath)
	_ = requireType[func() loftlock.Option](loftlock.DemoteOnDeadlock)
	_ = requireType[func(context.Context, string) (*loftlock.Client, error)](loftlock.Dial)
	_ = requireType[loftlock.Mode](loftlock.EX)
	_ = requireType[error](loftlock.ErrClosed)
	_ = requireType[error](loftlock.ErrConversionPending)
	_ = requireType[error](loftlock.ErrDeadlock)
	_ = requireType[error](loftlock.ErrDenied)
	_ = requireType[error](loftlock.ErrInvalid)
	_ = requireType[error](loftlock.ErrLockLost)
	_ = requireType[error](loftlock.ErrReleased)
	_ = requireType[error](loftlock.ErrUnavailable)
	_ = requireType[error](loftlock.ErrWouldBlock)

	_ loftlock.FenceStatus
	_ = requireType[uint32](new(loftlock.FenceStatus).Node)
	_ = requireType[string](new(loftlock.FenceStatus).Name)
	_ = requireType[uint64](new(loftlock.FenceStatus).Incarnation)
	_ = requireType[string](new(loftlock.FenceStatus).Stage)
	_ = requireType[int](new(loftlock.FenceStatus).AttemptCount)
	_ = requireType[string](new(loftlock.FenceStatus).LastError)

	_ loftlock.File
	_ = requireType[string](new(loftlock.File).Lockspace)
	_ = requireType[string](new(loftlock.File).Path)
	_ = requireType[func(loftlock.Kind) loftlock.Resource](new(loftlock.File).Resource)

	_ loftlock.FileLocks
	_ = requireType[func(context.Context) error](new(loftlock.FileLocks).Unlock)
	_ = requireType[func() error](new(loftlock.FileLocks).UnlockAsync)

	_ loftlock.FileModes

	_ = requireType[func() loftlock.Option](loftlock.InlineNotifications)

	_ loftlock.Kind
	_ = requireType[func() bool](new(loftlock.Kind).IsValid)
	_ = requireType[func() ([]byte, error)](new(loftlock.Kind).MarshalText)
	_ = requireType[func() string](new(loftlock.Kind).String)
	_ = requireType[func([]byte) error](new(loftlock.Kind).UnmarshalText)

	_ loftlock.Lock
	_ = requireType[func(context.Context, loftlock.Mode, ...loftlock.Option) error](new(loftlock.Lock).Convert)
	_ = requireType[func(loftlock.Mode, func(loftlock.Result), ...loftlock.Option) (loftlock.Request,
		error)](new(loftlock.Lock).ConvertAsync)
	_ = requireType[func() error](new(loftlock.Lock).InvalidateValue)
	_ = requireType[func() loftlock.Kind](new(loftlock.Lock).Kind)
	_ = requireType[func() <-chan struct{}](new(loftlock.Lock).Lost)
	_ = requireType[func() loftlock.Mode](new(loftlock.Lock).Mode)
	_ = requireType[func() loftlock.Path](new(loftlock.Lock).Path)
	_ = requireType[func() uint64](new(loftlock.Lock).Sequence)
	_ = requireType[func(loftlock.Value) error](new(loftlock.Lock).SetValue)
	_ = requireType[func() uint64](new(loftlock.Lock).Tag)
	_ = requireType[func(context.Context) error](new(loftlock.Lock).Unlock)
	_ = requireType[func() error](new(loftlock.Lock).UnlockAsync)
	_ = requireType[func(func(loftlock.Result)) error](new(loftlock.Lock).UnlockWithCallback)
	_ = requireType[func() bool](new(loftlock.Lock).Valid)
	_ = requireType[func() (loftlock.Value, bool)](new(loftlock.Lock).Value)
	_ = requireType[func() bool](new(loftlock.Lock).WasDemoted)

	_ loftlock.LockDump
	_ = requireType[uint32](new(loftlock.LockDump).MasterNode)
	_ = requireType[bool](new(loftlock.LockDump).Pinned)
	_ = requireType[[]loftlock.LockEntry](new(loftlock.LockDump).Granted)
	_ = requireType[[]loftlock.LockEntry](new(loftlock.LockDump).Waiting)
	_ = requireType[int](new(loftlock.LockDump).OmittedCount)

	_ loftlock.LockEntry
	_ = requireType[uint32](new(loftlock.LockEntry).Node)
	_ = requireType[string](new(loftlock.LockEntry).Host)
	_ = requireType[int32](new(loftlock.LockEntry).PID)
	_ = requireType[string](new(loftlock.LockEntry).Command)
	_ = requireType[loftlock.Mode](new(loftlock.LockEntry).Mode)
	_ = requireType[uint64](new(loftlock.LockEntry).Sequence)
	_ = requireType[uint64](new(loftlock.LockEntry).Ticket)
	_ = requireType[int64](new(loftlock.LockEntry).AgeSeconds)

	_ = requireType[int](loftlock.MaxLockspaceLength)
	_ = requireType[int](loftlock.MaxNameLength)

	_ loftlock.MembershipEvent
	_ = requireType[string](new(loftlock.MembershipEvent).Type)
	_ = requireType[uint32](new(loftlock.MembershipEvent).Node)
	_ = requireType[string](new(loftlock.MembershipEvent).Name)
	_ = requireType[uint64](new(loftlock.MembershipEvent).Incarnation)
	_ = requireType[uint32](new(loftlock.MembershipEvent).Epoch)

	_ loftlock.MemoryLimitError
	_ = requireType[time.Duration](new(loftlock.MemoryLimitError).RetryAfter)
	_ = requireType[func() string](new(loftlock.MemoryLimitError).Error)

	_ = requireType[loftlock.Kind](loftlock.Meta)

	_ loftlock.Mode
	_ = requireType[func() bool](new(loftlock.Mode).CanWriteValue)
	_ = requireType[func(loftlock.Mode) bool](new(loftlock.Mode).ConflictsWith)
	_ = requireType[func(loftlock.Mode) bool](new(loftlock.Mode).Covers)
	_ = requireType[func() bool](new(loftlock.Mode).IsValid)
	_ = requireType[func(loftlock.Mode) loftlock.Mode](new(loftlock.Mode).Join)
	_ = requireType[func() ([]byte, error)](new(loftlock.Mode).MarshalText)
	_ = requireType[func() string](new(loftlock.Mode).String)
	_ = requireType[func([]byte) error](new(loftlock.Mode).UnmarshalText)

	_ = requireType[loftlock.Mode](loftlock.NL)
	_ = requireType[func(context.Context, io.ReadWriteCloser) (*loftlock.Client, error)](loftlock.NewClient)
	_ = requireType[loftlock.Mode](loftlock.NoMode)
	_ = requireType[func() loftlock.Option](loftlock.NoWait)

	_ loftlock.NodeStatus
	_ = requireType[uint32](new(loftlock.NodeStatus).Node)
	_ = requireType[string](new(loftlock.NodeStatus).Name)
	_ = requireType[string](new(loftlock.NodeStatus).Address)
	_ = requireType[uint64](new(loftlock.NodeStatus).Incarnation)
	_ = requireType[string](new(loftlock.NodeStatus).State)
	_ = requireType[bool](new(loftlock.NodeStatus).IsVoter)
	_ = requireType[int64](new(loftlock.NodeStatus).CapBytes)
	_ = new(loftlock.NodeStatus).Load
	_ = requireType[int64](new(loftlock.NodeStatus).Load.UsedBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.PeakBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.MasteredBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.MasteredResources)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.HeldLocks)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.ClientRate)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.MasterRate)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.MigrationCount)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.RecoveringCount)
	_ = requireType[int64](new(loftlock.NodeStatus).Load.UnmasteredCount)
	_ = requireType[bool](new(loftlock.NodeStatus).Load.NeedsEpoch)
	_ = requireType[uint32](new(loftlock.NodeStatus).Load.Epoch)
	_ = new(loftlock.NodeStatus).Load.Unreachable
	_ = requireType[float64](new(loftlock.NodeStatus).LoadAgeSeconds)
	_ = new(loftlock.NodeStatus).Engine
	_ = requireType[uint32](new(loftlock.NodeStatus).Engine.Epoch)
	_ = requireType[bool](new(loftlock.NodeStatus).Engine.Suspended)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.CapBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.AdmissionBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.UsedBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.PeakBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.RequesterBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.MasteredBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.BufferBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.MasteredGroups)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.MasteredResources)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.DirectoryEntries)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.HeldLocks)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.PendingRequests)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.OperationCount)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.LocalGrantCount)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.RemoteGrantCount)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.LookupCount)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.RefusedCount)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.DeadlockCount)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.ReclaimCount)
	_ = requireType[map[string]uint64](new(loftlock.NodeStatus).Engine.Migrations)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.MigrationPauseNanoseconds)
	_ = requireType[bool](new(loftlock.NodeStatus).Engine.PolicyPaused)
	_ = requireType[uint64](new(loftlock.NodeStatus).Engine.RebuiltGroupCount)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.RecoveringCount)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.UnmasteredCount)
	_ = requireType[int64](new(loftlock.NodeStatus).Engine.RecoveryNanoseconds)
	_ = new(loftlock.NodeStatus).Engine.HotGroups
	_ = requireType[string](new(loftlock.NodeStatus).Engine.HotGroups[0].Lockspace)
	_ = requireType[string](new(loftlock.NodeStatus).Engine.HotGroups[0].Pattern)
	_ = requireType[float64](new(loftlock.NodeStatus).Engine.HotGroups[0].Rate)
	_ = new(loftlock.NodeStatus).Process
	_ = requireType[int](new(loftlock.NodeStatus).Process.PID)
	_ = requireType[float64](new(loftlock.NodeStatus).Process.UptimeSeconds)
	_ = requireType[int64](new(loftlock.NodeStatus).Process.ResidentBytes)
	_ = requireType[int64](new(loftlock.NodeStatus).Process.PeakResidentBytes)
	_ = requireType[float64](new(loftlock.NodeStatus).Process.CPUSeconds)
	_ = requireType[int](new(loftlock.NodeStatus).Process.ClientCount)
	_ = requireType[int](new(loftlock.NodeStatus).Process.PeerCount)
	_ = requireType[float64](new(loftlock.NodeStatus).Process.LeaseSeconds)
	_ = requireType[string](new(loftlock.NodeStatus).Error)

	_ loftlock.NonblockingWriter

	_ = requireType[func(func(lock *loftlock.Lock, mode loftlock.Mode)) loftlock.Option](loftlock.OnBlocking)
	_ = requireType[func(func(loftlock.QueuePosition)) loftlock.Option](loftlock.OnQueued)
	_ = requireType[func(func(lock *loftlock.Lock)) loftlock.Option](loftlock.OnReclaim)
	_ = requireType[loftlock.Kind](loftlock.Open)

	_ loftlock.Option

	_ = requireType[loftlock.Mode](loftlock.PR)
	_ = requireType[loftlock.Mode](loftlock.PW)
	_ = requireType[func(string) (loftlock.Kind, error)](loftlock.ParseKind)
	_ = requireType[func(string) (loftlock.Mode, error)](loftlock.ParseMode)

	_ loftlock.Path

	_ = requireType[loftlock.Path](loftlock.PathFirstUse)
	_ = requireType[loftlock.Path](loftlock.PathForwarded)
	_ = requireType[loftlock.Path](loftlock.PathQueued)
	_ = requireType[loftlock.Path](loftlock.PathRemote)

	_ loftlock.QueuePosition
	_ = requireType[uint64](new(loftlock.QueuePosition).Tag)
	_ = requireType[loftlock.Kind](new(loftlock.QueuePosition).Kind)
	_ = requireType[uint64](new(loftlock.QueuePosition).Ticket)

	_ loftlock.Request
	_ = requireType[func()](new(loftlock.Request).Cancel)

	_ = requireType[func(string) string](loftlock.ResolveSocketPath)

	_ loftlock.Resource
	_ = requireType[string](new(loftlock.Resource).Lockspace)
	_ = requireType[string](new(loftlock.Resource).Name)
	_ = requireType[loftlock.Kind](new(loftlock.Resource).Kind)

	_ loftlock.Result
	_ = requireType[*loftlock.Lock](new(loftlock.Result).Lock)
	_ = requireType[loftlock.FileLocks](new(loftlock.Result).Locks)
	_ = requireType[uint64](new(loftlock.Result).Tag)
	_ = requireType[error](new(loftlock.Result).Err)

	_ = requireType[string](loftlock.SocketVariable)

	_ loftlock.Value

	_ = requireType[int](loftlock.ValueSize)
	_ = requireType[func(uint32) loftlock.Option](loftlock.WithOwner)
	_ = requireType[func(uint64) loftlock.Option](loftlock.WithTag)
	_ = requireType[func() loftlock.Option](loftlock.WithValue)
	_ = requireType[loftlock.Kind](loftlock.Write)
)
var (
	_ = requireType[error](embedded.ErrStopped)

	_ embedded.Node
	_ = requireType[func()](new(embedded.Node).Close)
	_ = requireType[func(context.Context) (*loftlock.Client, error)](new(embedded.Node).Connect)
	_ = requireType[func() <-chan struct{}](new(embedded.Node).Done)
	_ = requireType[func() <-chan struct{}](new(embedded.Node).Ready)
	_ = requireType[func() error](new(embedded.Node).Shutdown)
	_ = requireType[func() error](new(embedded.Node).Wait)

	_ embedded.Options
	_ = requireType[string](new(embedded.Options).ConfigPath)
	_ = requireType[*slog.Logger](new(embedded.Options).Logger)

	_ = requireType[func(embedded.Options) (*embedded.Node, error)](embedded.Start)
)

// requireType compiles only if value is assignable to T.
func requireType[T any](value T) T { return value }
