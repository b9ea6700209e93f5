package resource

import "bytes"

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
	// A camera's frame number has at least minCameraFrameLength digits, and timecodeLength if it counts from midnight.
	minCameraFrameLength = 4
	timecodeLength       = 7
)

func isDigit(character byte) bool { return character-'0' <= 9 }

func isUppercase(character byte) bool { return character-'A' <= 'Z'-'A' }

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
	length int
	// classes holds those of the last 32 characters.
	classes uint64
}

// The classes of the characters of a word. Each has two bits, of which the lower is set for a letter.
const (
	classHexadecimalLetter = 0b01
	classDigit             = 0b10
	classOtherLetter       = 0b11
	letterBits             = 0x5555555555555555
)

var characterClasses = func() (classes [256]uint8) {
	for index := range byte(26) {
		classes['a'+index], classes['A'+index], classes['0'+index%10] = classOtherLetter, classOtherLetter, classDigit
		if index < 6 {
			classes['a'+index], classes['A'+index] = classHexadecimalLetter, classHexadecimalLetter
		}
	}
	return classes
}()

// scanWord returns the word that starts at text[start].
func scanWord(text []byte, start int) word {
	var classes uint64
	end := uint(start)
	for ; end < uint(len(text)) && characterClasses[text[end]] != 0; end++ {
		classes = classes*4 + uint64(characterClasses[text[end]])
	}
	return word{int(end) - start, classes}
}

func (w word) isNumber() bool { return w.classes&letterBits == 0 }

func (w word) isHexadecimal() bool { return w.classes&(w.classes>>1)&letterBits == 0 }

// hasManyChanges reports whether the word changes minRandomChanges times between digits and letters.
// bits.OnesCount64 may call a function, for which the caller's loop would keep its variables on the stack.
func (w word) hasManyChanges() bool {
	letters := w.classes & letterBits
	digits := w.classes >> 1 & letterBits &^ letters
	changes := letters&(digits>>2) | digits&(letters>>2)
	for count := 1; count < minRandomChanges && changes != 0; count++ {
		changes &= changes - 1
	}
	return changes != 0
}

// findFrameDigits returns the offset of the last digitCount digits of the leaf's frame, tile or inode number, or -1.
func findFrameDigits(leaf []byte, digitCount int) int {
	if offset := findRegularDigits(leaf, digitCount); offset >= 0 {
		return offset
	}
	return findCameraDigits(leaf, digitCount)
}

// findRegularDigits is findFrameDigits for a leaf in which nothing else looks as if it differed between frames.
// The frame number is the last number between separators, or the last one after a dot if there is one.
func findRegularDigits(leaf []byte, digitCount int) int {
	frameEnd, frameLength, followsDot, identifierCount := 0, 0, false, 0
	for start := 0; start < len(leaf); {
		current := scanWord(leaf, start)
		end := start + current.length
		switch {
		case current.length == len(leaf) && current.isNumber():
			return len(leaf) - digitCount
		case !current.isNumber():
			if current.length >= minRandomLength &&
				(current.isHexadecimal() || current.hasManyChanges() || end == len(leaf)) {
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

// findCameraDigits is findFrameDigits for an image of a camera or scanner, whose clip name has dates
// and serial numbers that look random, as in A001C003_220115_R1AB.0086400.ari.
func findCameraDigits(leaf []byte, digitCount int) int {
	end := findImageExtension(leaf)
	start := end
	for start > 0 && isDigit(leaf[start-1]) {
		start--
	}
	number := leaf[start:end]
	if len(number) < minCameraFrameLength || len(number) > maxFrameLength ||
		start == 0 || scanWord(leaf, start-1).length > 0 {
		return -1
	}
	// Dates, times of day and image widths have other lengths, or rarely start with two zeros.
	isCounter := len(number) == timecodeLength || len(number) >= timecodeLength-1 && string(number[:2]) == "00"
	if !isCounter && !hasReelName(leaf[:start]) {
		return -1
	}
	return end - digitCount
}

// findImageExtension returns the offset of the dot before an extension of single images, or zero.
func findImageExtension(leaf []byte) int {
	var extension [len("tiff")]byte
	tail := leaf[max(len(leaf)-len(extension)-1, 0):]
	dotIndex := bytes.LastIndexByte(tail, '.')
	if dotIndex < 0 {
		return 0
	}
	tail = tail[dotIndex+1:]
	for index, character := range tail {
		extension[index] = character | 0x20
	}
	switch string(extension[:len(tail)]) {
	case "ari", "arx", "cin", "dng", "dpx", "exr", "j2c", "jpeg", "jpg", "png", "rmf", "tga", "tif", "tiff":
		return len(leaf) - len(tail) - 1
	}
	return 0
}

// hasReelName reports whether a word of text starts with a camera's letter and a reel number, as in A001 or A_0001.
func hasReelName(text []byte) bool {
	const minReelLength = 3
	for start := 0; start < len(text); start += scanWord(text, start).length + 1 {
		reel := bytes.TrimPrefix(text[start+1:], []byte("_"))
		if isUppercase(text[start]) && len(reel) >= minReelLength &&
			findLastDigits(reel[:minReelLength], minReelLength) == 0 {
			return true
		}
	}
	return false
}
