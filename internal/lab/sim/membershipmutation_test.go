package sim

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
)

// demotionMutations name files of package membership.
var demotionMutations = []mutation{
	{"demotion waits for the service lease", "demotion.go", "dueTime = max(dueTime, c.getServiceExpiryTime(member))", "_ = member"},
	{"lease of an earlier coordinator", "servicelease.go", "max(s.createTime, s.serviceTime)", "s.serviceTime"},
	{"clock drift", "config.go", "failureTimeout / 8 * 10 / 9", "failureTimeout / 8"},
	{"lease runs from the request", "servicelease.go", "min(granted.SendTime, m.now)", "m.now"},
	{"no lease during a proposal", "servicelease.go", "c.sessions[member.ID].proposedDemotionEpoch", "0"},
	{"no lease for an impaired member", "servicelease.go", "request.IsImpaired || ", ""},
	{"lease follows the promotion", "servicelease.go", " || granted.Service.PromotedEpoch != self.PromotedEpoch", ""},
	{"observers confirm", "silence.go", " && len(s.pendingNodes) <= s.observerCount/2", ""},
	{"one observer vetoes", "silence.go", "c.endSilenceCheck(report.ID)", ""},
	{"demotion has a view of its own", "plan.go", "!c.needsEpoch && !d.changesMembers(current)", "true"},
	{"three members", "demotion.go", " || len(d.Members) < minDemotionMemberCount", ""},
	{"reserved epochs", "demotion.go", "+reservedEpochCount", ""},
	{"only silent rack", "demotion.go", "if !isInOneRack {", "if !isInOneRack && false {"},
	{"unstable member owns no shards", "demotion.go", "isUnsuitable(member) && hasStableOwner", "false && hasStableOwner"},
}

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: \w+`)

// TestDemotionMutations is TestMutations for the safeguards that the tests of package membership check.
func TestDemotionMutations(t *testing.T) {
	if os.Getenv("LOFTLOCK_MUTATION_TESTS") == "" {
		t.Skip("this test takes minutes: set LOFTLOCK_MUTATION_TESTS to 1")
	}
	for _, tested := range demotionMutations {
		t.Run(tested.name, func(t *testing.T) {
			t.Parallel()
			tested.file = filepath.Join("../membership", tested.file)
			command := exec.CommandContext(t.Context(), buildMutant(t, tested, "../../membership"), "-test.run=Demot|ServiceLease|Unstable")
			output, _ := command.CombinedOutput() // a failure is recognized by its message
			failures := failedTestPattern.FindAllString(string(output), -1)
			if t.Logf("%s: %s", tested.name, failures); len(failures) == 0 {
				t.Error("no test failed")
			}
		})
	}
}
