package resource

// This file chooses the digits that make a name part of a sequence. The choice affects only speed and memory. A
// wrong "yes" gives each file a group, and a wrong "no" costs only its leaf, so doubtful names go to a fragment.

const (
	// maxFrameLength excludes timestamps.
	maxFrameLength = 9
	// A second number of minIdentifierLength digits, such as a process ID, differs between neighboring frames.
	minIdentifierLength = 5
	// A word of minRandomLength characters counts as random if it changes minRandomChanges times
	// between digits and letters, if it is hexadecimal, or if it ends the name as mkstemp's suffix does.
	minRandomLength  = 6
	minRandomChanges = 4
)

func isDigit(character byte) bool { return character-'0' <= 9 }

// findLastDigits returns the offset of the last digitCount digits of the last run that has as many, or -1.
func findLastDigits(leaf []byte, digitCount int) int {
	runLength := 0
	for index := len(leaf) - 1; index >= 0; index-- {
		if !isDigit(leaf[index]) {
			runLength = 0
		} else if runLength++; runLength == digitCount {
			return index
		}
	}
	return -1
}

// word describes a run of ASCII letters and digits.
type word struct {
	length, digitCount, changeCount int
	isHexadecimal                   bool
}

func scanWord(text []byte) word {
	result := word{isHexadecimal: true}
	for index, character := range text {
		switch letterIndex := (character | 0x20) - 'a'; {
		case isDigit(character):
			result.digitCount++
		case letterIndex > 'z'-'a':
			return result
		case letterIndex > 'f'-'a':
			result.isHexadecimal = false
		}
		if index > 0 && isDigit(character) != isDigit(text[index-1]) {
			result.changeCount++
		}
		result.length++
	}
	return result
}

// findFrameDigits returns the offset of the last digitCount digits of the leaf's frame, tile or inode number, or -1.
// That is its last number between separators, or the last one after a dot if there is one.
func findFrameDigits(leaf []byte, digitCount int) int {
	frameEnd, frameLength, followsDot, identifierCount := 0, 0, false, 0
	for start := 0; start < len(leaf); {
		current := scanWord(leaf[start:])
		end := start + current.length
		switch {
		case current.digitCount == len(leaf):
			return len(leaf) - digitCount
		case current.digitCount < current.length:
			isIrregular := current.isHexadecimal || current.changeCount >= minRandomChanges || end == len(leaf)
			if isIrregular && current.length >= minRandomLength {
				return -1
			}
		case current.length > maxFrameLength, frameEnd != 0 && end == len(leaf): // a timestamp, or a temporary suffix
			return -1
		case current.length >= digitCount:
			if current.length >= minIdentifierLength {
				identifierCount++
			}
			if isAfterDot := start > 0 && leaf[start-1] == '.'; isAfterDot || !followsDot {
				frameEnd, frameLength, followsDot = end, current.length, isAfterDot
			}
		}
		start = end + 1
	}
	if identifierCount > 1 || identifierCount == 1 && frameLength < minIdentifierLength {
		return -1
	}
	return frameEnd - digitCount
}
