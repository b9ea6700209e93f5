package fusedev

import "testing"

// countPolls returns how many of replyCount replies are followed by a poll, if each poll has the result isHit.
func countPolls(policy *pollPolicy, replyCount int, isHit bool) (pollCount int) {
	for range replyCount {
		if policy.tryBegin() {
			pollCount++
			policy.end(isHit)
		}
	}
	return pollCount
}

func TestPollingStopsWithoutRequestsAndResumes(t *testing.T) {
	const replyCount = 100_000
	var policy pollPolicy
	if pollCount := countPolls(&policy, replyCount, false); pollCount > replyCount/500 {
		t.Errorf("%d of %d replies were followed by a poll without a request: expected at most %d", pollCount, replyCount, replyCount/500)
	}
	if pollCount := countPolls(&policy, replyCount, true); pollCount < replyCount-1<<maxSkipExponent {
		t.Errorf("%d of %d replies were followed by a successful poll: expected all but %d", pollCount, replyCount, 1<<maxSkipExponent)
	}
}

func TestOnlyOneWorkerPolls(t *testing.T) {
	var policy pollPolicy
	if isFirst, isSecond := policy.tryBegin(), policy.tryBegin(); !isFirst || isSecond {
		t.Errorf("tryBegin returned %v and %v: expected true and false", isFirst, isSecond)
	}
}
