package workload

import (
	"strconv"

	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// File numbers a file: a frame of a sequence, or the sequence's directory.
type File uint64

const (
	frameBits = 9
	// directoryFrame is the frame index that stands for the directory.
	directoryFrame = 1<<frameBits - 1
	firstFrame     = 1001

	// The sequences below renderSequences are the population that nodes hold.
	renderSequences    = 1 << 26
	scanSequences      = 2 << 26
	raceSequences      = 3 << 26
	bystanderSequences = 4 << 26
)

func makeFile(sequence, frame int) File { return File(sequence)<<frameBits | File(frame) }

// GetResource returns the number of the file's resource of kind in a history.
func (f File) GetResource(kind resource.Kind) uint64 {
	return uint64(f)*resource.KindCount + uint64(kind)
}

// Shape is a way to name files.
type Shape string

// The name shapes.
const (
	// Frames are paths of about 130 bytes that end in a frame number.
	Frames Shape = "frames"
	// Inodes are a volume name and an inode number, consecutive within a sequence.
	Inodes Shape = "inodes"
	// Opaque names are paths of 130 bytes of which no two share a group.
	Opaque Shape = "opaque"
)

// Shapes lists all name shapes.
var Shapes = []Shape{Frames, Inodes, Opaque}

const opaqueNameLength = 130

var (
	shows       = [...]string{"harbor_lights", "northern_crossing", "glass_orchard", "tin_astronaut"}
	departments = [...]string{"lighting", "compositing", "effects", "animation"}
	passes      = [...]string{"beauty", "diffuse", "specular", "cryptomatte"}
)

// AppendName appends the name of file to name. Distinct files have distinct names.
func (s Shape) AppendName(name []byte, file File) []byte {
	if s == Inodes {
		return strconv.AppendUint(append(name, "studio/inode/"...), 10_000_000+uint64(file), 10)
	}
	start := len(name)
	sequence, frame := uint64(file>>frameBits), uint64(file&directoryFrame)
	shot, pass := sequence/uint64(len(passes)), passes[sequence%uint64(len(passes))]
	hash := mixBits(shot)
	department := departments[hash>>8%uint64(len(departments))]
	name = append(append(name, "/mnt/studio/shows/"...), shows[hash%uint64(len(shows))]...)
	name = strconv.AppendUint(append(name, "/sequences/sq"...), 100+shot/40%900, 10)
	name = strconv.AppendUint(append(name, "/sh"...), 10_000+shot, 10)
	name = append(append(append(name, '/'), department...), "/renders/linear/"...)
	if s == Opaque {
		return appendLetters(name, start+opaqueNameLength, uint64(file))
	}
	name = append(strconv.AppendUint(append(name, 'v'), 101+hash>>16%30, 10), '/')
	name = append(name, pass...)
	if frame == directoryFrame {
		return name
	}
	name = strconv.AppendUint(append(name, "/sh"...), 10_000+shot, 10)
	name = append(append(append(append(name, '_'), department...), '_'), pass...)
	return append(strconv.AppendUint(append(name, '.'), firstFrame+frame, 10), ".exr"...)
}

// appendLetters fills name to length with a digest of value. Its first 16 letters determine value.
func appendLetters(name []byte, length int, value uint64) []byte {
	for index := 0; len(name) < length; index++ {
		if index%16 == 0 {
			value = mixBits(value)
		}
		name = append(name, 'a'+byte(value>>(index%16*4)&15))
	}
	return name
}

// mixBits is a bijective hash.
func mixBits(value uint64) uint64 {
	for range 3 {
		value = (value ^ value>>31 + 1) * 0x9E3779B97F4A7C15
	}
	return value ^ value>>29
}
