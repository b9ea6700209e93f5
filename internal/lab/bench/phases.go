package bench

import (
	"cmp"
	"slices"
	"time"
)

const joinSuffix = ".joins"

// The keys of Result.Phases. The package comment defines them.
const (
	phaseJoin     = "join"
	phasePreload  = "preload"
	phaseFence    = "fence"
	phaseRecovery = "recovery"
	phaseRejoin   = "rejoin"
)

var phases = []string{phaseJoin, phasePreload, phaseFence, phaseRecovery, phaseRejoin}

// joinRecord holds the time at which a daemon started, and that at which it served, or forever.
type joinRecord struct {
	Node  uint32        `json:"node"`
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
}

// PhaseResult says when the nodes finished a phase, in seconds from its start. A time that did not come is -1.
type PhaseResult struct {
	NodeCount       int     `json:"node_count"`
	UnfinishedCount int     `json:"unfinished_count"`
	HalfSeconds     float64 `json:"p50_seconds"`
	MostSeconds     float64 `json:"p90_seconds"`
	LastSeconds     float64 `json:"last_seconds"`
	LastNode        uint32  `json:"last_node"`
}

// completion is the time that a node took for a phase, or forever.
type completion struct {
	node     uint32
	duration time.Duration
}

func (a *analysis) addPhase(name string, completions []completion) {
	if len(completions) == 0 {
		return
	}
	slices.SortFunc(completions, func(first, second completion) int {
		return cmp.Or(cmp.Compare(first.duration, second.duration), cmp.Compare(first.node, second.node))
	})
	getSeconds := func(percent int) float64 {
		if duration := completions[(len(completions)*percent+99)/100-1].duration; duration != forever {
			return duration.Seconds()
		}
		return -1
	}
	phase := PhaseResult{
		NodeCount: len(completions), HalfSeconds: getSeconds(50), MostSeconds: getSeconds(90),
		LastSeconds: getSeconds(100), LastNode: completions[len(completions)-1].node,
	}
	for _, current := range completions {
		if current.duration == forever {
			phase.UnfinishedCount++
		}
	}
	a.result.Phases[name] = phase
}

func (a *analysis) summarizeJoins(records []joinRecord) {
	firstStart := forever
	for _, record := range records {
		firstStart = min(firstStart, record.Start)
	}
	var joins, rejoins []completion
	for _, record := range records {
		switch {
		case record.Start < a.TrafficStart:
			joins = append(joins, completion{record.Node, record.End - firstStart})
		case record.End == forever:
			rejoins = append(rejoins, completion{record.Node, forever})
		default:
			rejoins = append(rejoins, completion{record.Node, record.End - record.Start})
		}
	}
	a.addPhase(phaseJoin, joins)
	a.addPhase(phaseRejoin, rejoins)
}

func (a *analysis) summarizePreload(summaries []*sessionSummary) {
	summaries = slices.DeleteFunc(slices.Clone(summaries), func(summary *sessionSummary) bool { return summary.preloadEnd == 0 })
	firstStart := forever
	for _, summary := range summaries {
		firstStart = min(firstStart, summary.preloadStart)
	}
	var completions []completion
	for _, summary := range summaries {
		completions = append(completions, completion{summary.session.Node, summary.preloadEnd - firstStart})
	}
	a.addPhase(phasePreload, completions)
}

func (a *analysis) summarizeFences() {
	var completions []completion
	for _, current := range a.silences.all {
		if current.fenceTime != 0 {
			completions = append(completions, completion{current.node, current.fenceTime - current.start})
		} else if !current.isStall {
			completions = append(completions, completion{current.node, forever})
		}
	}
	a.addPhase(phaseFence, completions)
}
