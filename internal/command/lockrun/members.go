package lockrun

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/lofthouse-pictures/loftlock"
	"github.com/lofthouse-pictures/loftlock/internal/client/session"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
	"github.com/lofthouse-pictures/loftlock/pathlock"
)

// SetOptions describes the names of a run that locks several.
type SetOptions struct {
	// Names has the mode Options.Mode, as have the lines of ListFiles. The file "-" is standard input.
	Names, ReadNames, WriteNames, ListFiles []string
	// Frames replace the number signs in the names, but not in the lines of ListFiles.
	Frames []int
}

// maxListLineLength leaves the error for a long name to the check of its length.
const maxListLineLength = 4 * loftlock.MaxNameLength

var (
	framePattern      = regexp.MustCompile(`^(-?\d{1,15})(?:-(-?\d{1,15})(?:[xX](\d{1,15}))?)?$`)
	singleSignPattern = regexp.MustCompile(`(?s)^.*(#)(?:[^\pL\pN/][^/]*)?$`)
	// foreignFramePattern matches the placeholders of other programs: %04d, $F4, ${F4}, @@@@ and .@.
	foreignFramePattern = regexp.MustCompile(`%0?\d*d(?:\b|_)|\$F\d*(?:\b|_)|\$\{F\d*\}|@@+|[._]@(?:\.|$)`)
	numberSignsPattern  = regexp.MustCompile(`##+|[._]#(?:\.|$)`)
	// foreignPathPattern matches a quotation mark, a Windows path, a URL, or a home directory that no shell has expanded.
	foreignPathPattern = regexp.MustCompile(`^(?:["'“‘]|[A-Za-z]:/|file:/|~/)|\\`)
	errSetTooLarge     = fmt.Errorf("the set has more than %d names", loftlock.MaxSetSize)
)

// ParseFrames returns the numbers of a list such as "1001-1100,1200,1300-1400x2".
func ParseFrames(text string) (frames []int, err error) {
	for element := range strings.SplitSeq(text, ",") {
		match := framePattern.FindStringSubmatch(strings.TrimSpace(element))
		if match == nil {
			return nil, fmt.Errorf("--frames has the element %q: expected FRAME, FIRST-LAST or FIRST-LASTxSTEP", element)
		}
		first, _ := strconv.Atoi(match[1]) // The pattern admits only numbers.
		last, _ := strconv.Atoi(cmp.Or(match[2], match[1]))
		step, _ := strconv.Atoi(cmp.Or(match[3], "1"))
		if last < first || step == 0 {
			return nil, fmt.Errorf("--frames has the element %q: expected FIRST <= LAST and a positive STEP", element)
		}
		if len(frames)+(last-first)/step >= loftlock.MaxSetSize {
			return nil, fmt.Errorf("--frames %q has more than %d frames", text, loftlock.MaxSetSize)
		}
		for frame := first; frame <= last; frame += step {
			frames = append(frames, frame)
		}
	}
	return frames, nil
}

// memberList collects the members of a set.
type memberList struct {
	options    *Options
	members    []pathlock.Member
	hasPattern bool
}

// findPlaceholder returns the bounds of the number signs that stand for the frame in name, or zeros. A single one
// counts only in the last component and before no letter or digit, unlike in "take#2.mov".
func findPlaceholder(name string) (start, end int) {
	if start = strings.LastIndex(name, "##"); start >= 0 {
		return len(strings.TrimRight(name[:start], "#")), start + 2
	}
	if match := singleSignPattern.FindStringSubmatchIndex(name); match != nil {
		return match[2], match[3]
	}
	return 0, 0
}

func (l *memberList) addName(name string, mode loftlock.Mode) error {
	frames := l.options.Set.Frames
	start, end := findPlaceholder(name)
	if end-start > 1 && frames == nil {
		return fmt.Errorf("%q needs --frames; to lock this very name, use --from-file", name)
	}
	if text := l.findAmbiguousText(name, foreignFramePattern); text != "" {
		return fmt.Errorf("%q has the frame pattern %q: write it as #### with --frames; to lock this very name, use --from-file", name, text)
	}
	if end-start <= 1 { // A single number sign may also be a part of the name.
		if err := l.addMember(name, mode); err != nil || end == 0 {
			return err
		}
	}
	l.hasPattern = true
	for _, frame := range frames {
		if err := l.addMember(fmt.Sprintf("%s%0*d%s", name[:start], end-start, frame, name[end:]), mode); err != nil {
			return err
		}
	}
	return nil
}

func (l *memberList) addMember(name string, mode loftlock.Mode) error {
	target := l.options.Resource
	if len(l.members) == loftlock.MaxSetSize {
		return errSetTooLarge
	}
	l.members = append(l.members, pathlock.Member{File: loftlock.File{Lockspace: target.Lockspace, Path: name}, Kind: target.Kind, Mode: mode})
	return resource.CheckName(len(target.Lockspace), len(name))
}

// findAmbiguousText returns the last match of pattern in name, unless an existing path contains it.
func (l *memberList) findAmbiguousText(name string, pattern *regexp.Regexp) string {
	matches := pattern.FindAllStringIndex(name, -1)
	if len(matches) == 0 || l.hasComponentAt(name, matches[len(matches)-1][0]) {
		return ""
	}
	return name[matches[len(matches)-1][0]:matches[len(matches)-1][1]]
}

// hasComponentAt reports whether name is a path that exists up to the component with the byte at offset.
func (l *memberList) hasComponentAt(name string, offset int) bool {
	if l.options.IsExact {
		return false
	}
	_, err := os.Lstat(name[:offset+strings.IndexByte(name[offset:]+"/", '/')])
	return err == nil
}

// checkLine refuses a name of a list file that probably stands for other files.
func (l *memberList) checkLine(name string) error {
	const remedy = "or pass the name with --read or --write"
	for offset, character := range name {
		if character == utf8.RuneError && !l.hasComponentAt(name, offset) {
			return fmt.Errorf("%q is not valid UTF-8, and names no file: save the list in UTF-8, %s", name, remedy)
		}
	}
	if text := l.findAmbiguousText(name, foreignPathPattern); text != "" {
		return fmt.Errorf("%q has %q, and names no file: write a plain Linux path without quotation marks, %s", name, text, remedy)
	}
	if l.options.Set.Frames == nil {
		return nil
	}
	if text := cmp.Or(l.findAmbiguousText(name, numberSignsPattern), l.findAmbiguousText(name, foreignFramePattern)); text != "" {
		return fmt.Errorf("%q has the frame pattern %q, and --frames expands no line of a list: pass it with #### in --read or --write", name, text)
	}
	return nil
}

// addListFile takes each line that is not blank as a name.
func (l *memberList) addListFile(path string) (err error) {
	file := os.Stdin
	if path != "-" {
		if file, err = os.Open(path); err != nil {
			return fmt.Errorf("--from-file: %w", err)
		}
		defer file.Close()
	}
	lines, lineNumber := bufio.NewScanner(file), 1
	lines.Buffer(nil, maxListLineLength)
	for ; err == nil && lines.Scan(); lineNumber++ {
		switch name := strings.TrimPrefix(lines.Text(), "\uFEFF"); {
		case strings.TrimSpace(name) == "":
		case strings.ContainsAny(name, "\x00\r"):
			err = errors.New("it has a zero byte or a carriage return: expected one name in each line, in UTF-8")
		case strings.TrimSpace(name) != name:
			err = fmt.Errorf("%q starts or ends with white space: remove that, or pass the name with --read or --write", name)
		default:
			err = cmp.Or(l.checkLine(name), l.addMember(name, l.options.Mode))
		}
	}
	if err != nil {
		lineNumber--
	}
	if err = cmp.Or(err, lines.Err()); errors.Is(err, bufio.ErrTooLong) {
		err = fmt.Errorf("it has more than %d bytes", loftlock.MaxNameLength)
	}
	if err != nil {
		return fmt.Errorf("--from-file %q, line %d: %w", path, lineNumber, err)
	}
	return nil
}

func listMembers(options *Options) ([]pathlock.Member, error) {
	list, set := memberList{options: options}, options.Set
	for index, names := range [][]string{set.Names, set.ReadNames, set.WriteNames} {
		for _, name := range names {
			if err := list.addName(name, []loftlock.Mode{options.Mode, loftlock.PR, loftlock.EX}[index]); err != nil {
				return nil, err
			}
		}
	}
	for _, path := range set.ListFiles {
		if err := list.addListFile(path); err != nil {
			return nil, err
		}
	}
	switch {
	case len(list.members) == 0:
		return nil, errors.New("the set is empty: expected a name from --read, --write or --from-file")
	case set.Frames != nil && !list.hasPattern:
		return nil, errors.New("--frames needs a name with #### in --read, --write or NAME")
	}
	return list.members, nil
}

// loadMembers sets options.members. Only the supervisor calls it, since a list file may be a pipe.
func loadMembers(ctx context.Context, options *Options) (err error) {
	var members []pathlock.Member
	result, copied := make(chan error, 1), *options
	go func() {
		var err error
		members, err = listMembers(&copied)
		result <- err
	}()
	select {
	case err = <-result:
		options.members = members
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func requestSet(ctx context.Context, client *loftlock.Client, options Options) (heldLock, error) {
	lockOptions := []loftlock.Option{loftlock.WithLabels(options.Labels)}
	if options.Timeout == 0 {
		lockOptions = append(lockOptions, loftlock.NoWait())
	}
	if !options.IsExact {
		return pathlock.LockAllScope(ctx, client, options.members, options.Scope, lockOptions...)
	}
	members := make([]loftlock.SetMember, len(options.members))
	for index, member := range options.members {
		target := loftlock.Resource{Lockspace: member.File.Lockspace, Name: member.File.Path, Kind: member.Kind}
		members[index] = loftlock.SetMember{Resource: target, Mode: member.Mode}
	}
	return client.LockAll(session.WithMemberRequest(ctx, func(ctx context.Context, index int, member session.SetMember) (*session.Lock, error) {
		lock, err := requestOpaqueName(ctx, client, members[index].Resource, loftlock.Mode(member.Mode), lockOptions)
		return (*session.Lock)(lock), err
	}), members, lockOptions...)
}
