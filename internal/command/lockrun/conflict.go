package lockrun

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/command/report"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

const (
	// blockerTimeout bounds the search for the holders after a conflict.
	blockerTimeout  = 2 * time.Second
	maxBlockerCount = 3
)

// explainConflict returns the message for a conflict or timeout. Like flock(1), it has none by default.
func explainConflict(client *loftlock.Client, options Options, cause error) error {
	if !options.IsVerbose {
		return nil
	}
	if failure, isObstacle := errors.AsType[*pathlock.ObstacleError](cause); isObstacle {
		target := failure.Obstacle.Resource
		obstacle := pathlock.Member{File: loftlock.File{Lockspace: target.Lockspace, Path: target.Name}, Kind: target.Kind, Mode: failure.Obstacle.Mode}
		return fmt.Errorf("failed to get lock: %w%s", cause, describeBlockers(client, obstacle, true))
	}
	member := pathlock.Member{File: options.getFile(), Kind: options.Resource.Kind, Mode: options.Mode}
	if failure, isMember := errors.AsType[*loftlock.SetError](cause); isMember && options.Set != nil {
		member = options.members[failure.Index]
	} else if options.Set != nil {
		return fmt.Errorf("failed to get lock: %w", cause)
	}
	return fmt.Errorf("failed to get lock: %w%s", cause, describeBlockers(client, member, options.IsExact))
}

// describeBlockers returns a line for each of the first holders that conflict with member.
func describeBlockers(client *loftlock.Client, member pathlock.Member, isExact bool) string {
	ctx, cancel := context.WithTimeout(context.Background(), blockerTimeout)
	defer cancel()
	resolution := &pathlock.Resolution{Names: []pathlock.Name{{Lockspace: member.File.Lockspace, Name: member.File.Path}}}
	if !isExact {
		var err error
		if resolution, err = pathlock.Inspect(ctx, member.File); err != nil {
			return ""
		}
	}
	dump, _ := resolution.GetWholeFileLocks(ctx, client, member.Kind) // The conflict is the error to report.
	var lines strings.Builder
	blockers := dump.ListBlockers(member.Mode)
	for _, blocker := range blockers[:min(len(blockers), maxBlockerCount)] {
		fmt.Fprintf(&lines, "\nloftlock: %s is %s", report.Escape(member.File.Path), report.FormatBlocker(blocker))
	}
	if len(blockers) > maxBlockerCount {
		fmt.Fprintf(&lines, "\nloftlock: and %d more", len(blockers)-maxBlockerCount)
	}
	return lines.String()
}
