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
	firstInode     = 10_000_000

	// The sequences below renderSequences are the population that nodes hold.
	sequenceRangeBits  = 26
	renderSequences    = 1 << sequenceRangeBits
	scanSequences      = 2 << sequenceRangeBits
	raceSequences      = 3 << sequenceRangeBits
	bystanderSequences = 4 << sequenceRangeBits
	launchSequences    = 5 << sequenceRangeBits
)

func makeFile(sequence, frame int) File { return File(sequence)<<frameBits | File(frame) }

func (f File) split() (sequence, frame uint64) {
	return uint64(f >> frameBits), uint64(f & directoryFrame)
}

// GetResource returns the number of the file's resource of kind in a history.
func (f File) GetResource(kind resource.Kind) uint64 {
	return uint64(f)*resource.KindCount + uint64(kind)
}

// SplitResource is the inverse of File.GetResource.
func SplitResource(number uint64) (File, resource.Kind) {
	return File(number / resource.KindCount), resource.Kind(number % resource.KindCount)
}

// Shape is a way to name files.
type Shape string

// The name shapes.
const (
	// Frames are paths of about 130 bytes that end in a frame number.
	Frames Shape = "frames"
	// Inodes are a volume name and an inode number, consecutive within a sequence.
	Inodes Shape = "inodes"
	// Opaque names are paths of 130 bytes whose leaves have no digits.
	Opaque Shape = "opaque"
	// Flat names are Opaque names without a slash, so no two share a group.
	Flat Shape = "flat"
	// Mixed names each sequence in one of the conventions of a studio; see mixedShapes.
	Mixed Shape = "mixed"

	Versions          Shape = "versions"           // a version follows the frame number
	ColorSpaces       Shape = "color-spaces"       // a color space with digits follows the frame number
	Temporary         Shape = "temporary"          // a fixed or random suffix follows the extension
	Tiles             Shape = "tiles"              // tiles of frames, and UDIM textures
	UUIDs             Shape = "uuids"              // UUIDs, in a directory for each sequence
	Hashes            Shape = "hashes"             // content hashes, spread over 256 directories
	SourceTrees       Shape = "source-trees"       // packages with 3 to 48 files in a directory
	SmallDirectories  Shape = "small-directories"  // packages with 3 files in a directory
	OneDirectory      Shape = "one-directory"      // content hashes, all in one directory
	SharedDirectories Shape = "shared-directories" // UUIDs, in directories that hold the files of many nodes
	OCFS2             Shape = "ocfs2"              // a hexadecimal block number and generation
	GFS2              Shape = "gfs2"               // a hexadecimal lock type and block number, padded with spaces
	Binary            Shape = "binary"             // an inode number in raw bytes
)

// Shapes lists all name shapes.
var Shapes = []Shape{
	Frames, Inodes, Opaque, Flat, Mixed, Versions, ColorSpaces, Temporary, Tiles, UUIDs, Hashes, SourceTrees,
	SmallDirectories, OneDirectory, SharedDirectories, OCFS2, GFS2, Binary,
}

const opaqueNameLength = 130

var (
	shows       = [...]string{"harbor_lights", "northern_crossing", "glass_orchard", "tin_astronaut"}
	departments = [...]string{"lighting", "compositing", "effects", "animation"}
	passes      = [...]string{"beauty", "diffuse", "specular", "cryptomatte"}
)

// AppendName appends the name of file to name. Distinct files have distinct names.
func (s Shape) AppendName(name []byte, file File) []byte {
	if file.isAncestor() {
		return appendAncestorName(name, file)
	}
	if file.isOfWideJob() {
		return appendJobName(name, file)
	}
	shape := s.resolve(file)
	if name, isFlat := appendFlatName(name, shape, file); isFlat {
		return name
	}
	if _, frame := file.split(); frame != directoryFrame {
		if name, isInStore := appendStoreName(name, shape, file); isInStore {
			return name
		}
	}
	return shape.appendShotPath(name, file)
}

// shotsPerGroup consecutive shots have the same number in the directory above them.
const shotsPerGroup = 40

func getShow(shot uint64) string      { return shows[mixBits(shot)%uint64(len(shows))] }
func getShotGroup(shot uint64) uint64 { return shot / shotsPerGroup % 900 }

func (s Shape) appendShotPath(name []byte, file File) []byte {
	start := len(name)
	sequence, frame := file.split()
	shot, pass := sequence/uint64(len(passes)), passes[sequence%uint64(len(passes))]
	hash := mixBits(shot)
	department := departments[hash>>8%uint64(len(departments))]
	name = append(append(name, "/mnt/studio/shows/"...), getShow(shot)...)
	name = strconv.AppendUint(append(name, "/sequences/sq"...), 100+getShotGroup(shot), 10)
	name = strconv.AppendUint(append(name, "/sh"...), 10_000+shot, 10)
	name = append(append(append(name, '/'), department...), "/renders/linear/"...)
	for index := start; s == Flat && index < len(name); index++ {
		if name[index] == '/' {
			name[index] = ':'
		}
	}
	if s == Opaque || s == Flat {
		return appendLetters(name, start+opaqueNameLength, uint64(file))
	}
	name = append(strconv.AppendUint(append(name, 'v'), 101+hash>>16%30, 10), '/')
	name = append(name, pass...)
	if frame == directoryFrame {
		return name
	}
	if s == UUIDs {
		return append(appendUUID(append(name, '/'), file), ".mxf"...)
	}
	name = strconv.AppendUint(append(name, "/sh"...), 10_000+shot, 10)
	name = append(append(append(append(name, '_'), department...), '_'), pass...)
	return appendFrameSuffix(name, s, file)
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
