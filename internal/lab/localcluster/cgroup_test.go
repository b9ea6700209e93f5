package localcluster

import "testing"

func TestFindMemoryCgroup(t *testing.T) {
	for membership, expected := range map[string]cgroup{
		"5:devices:/\n4:cpu,memory:/jobs/a:b\n0::/\n": {"/sys/fs/cgroup/memory/jobs/a:b", &version1Files},
		"0::/user.slice/run.scope\n":                  {"/sys/fs/cgroup/user.slice/run.scope", &version2Files},
		"0::/run.scope/loftlock-supervisor\n":         {"/sys/fs/cgroup/run.scope", &version2Files},
	} {
		if group := findMemoryCgroup(membership); *group != expected {
			t.Errorf("findMemoryCgroup(%q) = %v, expected %v", membership, *group, expected)
		}
	}
}
