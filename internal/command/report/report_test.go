package report

import (
	"strings"
	"testing"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

const controlText = "a\x1b[2J\n\u202e\xff"

func requireText(t *testing.T, actual, expected string) {
	t.Helper()
	if expected = strings.TrimPrefix(expected, "\n"); actual != expected {
		t.Fatalf("text is:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestEscape(t *testing.T) {
	for text, expected := range map[string]string{
		"/shots/été 1.exr": "/shots/été 1.exr", controlText: `"a\x1b[2J\n\u202e\xff"`, `"a"`: `"\"a\""`, "\u009b": `"\u009b"`,
	} {
		requireText(t, Escape(text), expected)
	}
}

func TestFormatLocksNamesBlocker(t *testing.T) {
	dump := loftlock.LockDump{
		MasterNode: 2, Pinned: true, OmittedCount: 1200,
		Granted: []loftlock.LockEntry{
			{Node: 1, Host: "render01", PID: 410, Command: "nuke\n", Mode: loftlock.PR, Sequence: 77, AgeSeconds: 75},
			{Node: 4, Host: "render04", Mode: loftlock.NL},
		},
		Waiting: []loftlock.LockEntry{{Node: 3, Host: "edit03", PID: 9, Command: "cp", Mode: loftlock.EX, Ticket: 80}},
	}
	requireText(t, FormatLocks("default", "/a\t", []KindDump{{Kind: resource.Meta}, {resource.Write, dump}}), `
"/a\t" in lockspace default: master node 2 (pinned)
KIND   STATE              MODE  NODE  HOST      PID  SEQUENCE    AGE  COMMAND
write  granted, blocking  PR       1  render01  410        77  1m15s  "nuke\n"
write  granted            NL       4  render04    -         -      -  -
write  waiting #1         EX       3  edit03      9         -      -  cp
and 1,200 more
`)
}

func newStatus(localGrantCount uint64) *loftlock.ClusterStatus {
	return &loftlock.ClusterStatus{
		Epoch: 9, CoordinatorNode: 1,
		Nodes: []loftlock.NodeStatus{
			{
				Node: 1, Name: "render01", Address: "render01:7400", State: loftlock.NodeActive, CapBytes: 1e9,
				Load: loftlock.LoadReport{UsedBytes: 25e7, PeakBytes: 3e8, MasteredResources: 1234567, ClientRate: 2600, RecoveringCount: 5, MigrationCount: int64(localGrantCount)},
				Engine: &loftlock.EngineStatistics{
					LocalGrantCount: localGrantCount, RemoteGrantCount: 10, Migrations: map[string]uint64{"affinity": 30, "load": 0},
					HotGroups: []loftlock.HotGroup{{Pattern: "/cold", Rate: 1}, {Pattern: controlText, Rate: 900}},
				},
			},
			{Node: 2, Name: "render02", State: loftlock.NodeDead, IsVoter: true, CapBytes: 1e9, Load: loftlock.LoadReport{UsedBytes: 7e8}, Error: "no answer", LoadAgeSeconds: 7},
		},
		Fences: []loftlock.FenceStatus{{Node: 2, Name: "render02", Stage: "agent", AttemptCount: 3, LastError: controlText}},
	}
}

func TestFormatStatus(t *testing.T) {
	requireText(t, FormatStatus(newStatus(30)), `
Cluster      epoch 9, coordinator node 1; members: 1 active, 1 dead
Memory       950MB of 2GB (48%); 1,234,567 resources, 0 locks, 0 pending
Operations   2,600/s; since start: 75% local grants, 0 refused, 0 deadlocks
Remastering  on; groups moved: 30 affinity

NODE  NAME      STATE   ROLE         MEMORY  CAP  USED  PEAK   MASTERED  LOCKS  OPS/S  MIGRATED  ADDRESS
   1  render01  active  coordinator   250MB  1GB   25%   30%  1,234,567      0  2,600        30  render01:7400
   2  render02  dead    voter         700MB  1GB   70%    0%          0      0      0         0  -

Fence        node 2 (render02) keeps its locks: stage agent, attempt 3: "a\x1b[2J\n\u202e\xff"
Recovery     5 shards and groups are not in service; 0 wait for memory
Node 2       no answer (figures are 7s old)
`)
}

func TestFormatTopSortsAndDerivesRates(t *testing.T) {
	lines := FormatTop(TopFrame{Current: newStatus(50), Previous: newStatus(30), Elapsed: 2 * time.Second})
	requireText(t, joinLines(lines[8:]), `
NODE  NAME      STATE   OF CAP             MEMORY   MASTERED  OPS/S  LOCAL  MOVES/S  REFUSED/S  SERVED/S  LOCKS  CAP
   2  render02  dead    [#######...]  70%   700MB          0      0      -        -          -         0      0  1GB
   1  render01  active  [###.......]  25%   250MB  1,234,567  2,600   100%       10          0         0      0  1GB

OPS/S  MASTER  LOCKSPACE  HOTTEST GROUPS
  900       1  default    "a\x1b[2J\n\u202e\xff"
    1       1  default    /cold
`)
}

func TestFormatTopFitsHeight(t *testing.T) {
	status := newStatus(0)
	for len(status.Nodes) < 96 {
		status.Nodes = append(status.Nodes, status.Nodes[0])
	}
	for height := 1; height < 130; height++ {
		lines := FormatTop(TopFrame{Current: status, Height: height})
		if text := joinLines(lines); len(lines) > height || height == 24 && (!strings.Contains(text, "more nodes") || !strings.Contains(text, "HOTTEST")) {
			t.Fatalf("for height %d the text is:\n%s", height, text)
		}
	}
}

func TestFormatStatusShowsRolesDomainsAndVersions(t *testing.T) {
	status := &loftlock.ClusterStatus{Nodes: []loftlock.NodeStatus{
		{Node: 1, Name: "a", Address: "a:1", State: loftlock.NodeActive, Role: loftlock.RoleServer, Rack: "r1", Version: "v2"},
		{Node: 2, Name: "b", Address: "b:1", State: loftlock.NodeSilent, Role: loftlock.RoleWorker, Site: "cloud", Version: "v\x1b"},
	}}
	_, table, _ := strings.Cut(FormatStatus(status), "\n\n")
	requireText(t, table, `
NODE  NAME  STATE   ROLE    MEMORY  CAP  USED  PEAK  MASTERED  LOCKS  OPS/S  MIGRATED  ADDRESS  RACK  SITE   VERSION
   1  a     active  -           0B   0B    0%    0%         0      0      0         0  a:1      r1    -      v2
   2  b     silent  worker      0B   0B    0%    0%         0      0      0         0  b:1      -     cloud  "v\x1b"
`)
}
