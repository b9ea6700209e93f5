package workload

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
)

// mixedShapes holds the shapes of which Mixed consists. Each entry names a twentieth of the sequences.
var mixedShapes = [...]Shape{
	Frames, Frames, Frames, Frames,
	Versions, Versions, Versions,
	ColorSpaces, ColorSpaces,
	Temporary,
	Tiles, Tiles,
	UUIDs, UUIDs,
	SourceTrees, SourceTrees, SourceTrees,
	SmallDirectories,
	Hashes,
	OneDirectory,
}

const (
	// smallDirectoryFileCount is the size of the smallest directories. A source
	// tree's have that many files times a power of two below 1<<sourceSizeCount.
	smallDirectoryFileCount = 3
	sourceSizeCount         = 5
	// sharedDirectorySequenceCount sequences share a directory: the hot shots of 16 nodes.
	sharedDirectorySequenceCount = 16 * hotPassCount
	// tileGridSize is the number of rows and of columns of a frame that is rendered in tiles.
	tileGridSize = 4
)

// The words of source trees. A file's name has two, which determine its index in the sequence.
var (
	sourceWords = [...]string{
		"asset", "bake", "cache", "camera", "color", "config", "curve", "deform", "export", "filter", "graph", "image",
		"layer", "light", "matrix44", "mesh", "node", "publish", "render", "rig", "scene", "shader", "utf8", "vec3",
	}
	sourceExtensions = [...]string{".py", ".py", ".cpython-311.pyc", ".so", ".h", ".json", ".usda", ".oso"}
)

// resolve returns the shape that names the sequence of file, which is s unless s is Mixed.
func (s Shape) resolve(file File) Shape {
	sequence, _ := file.split()
	switch {
	case s != Mixed:
		return s
	case sequence>>sequenceRangeBits == bystanderSequences>>sequenceRangeBits:
		return Frames // A bystander's group is pinned, and must contain no other file.
	}
	return mixedShapes[mixBits(sequence)%uint64(len(mixedShapes))]
}

// sharesDirectory reports whether the directory of file also holds other sequences,
// so that a move of its group may move their files too.
func (s Shape) sharesDirectory(file File) bool {
	shape := s.resolve(file)
	return shape == Hashes || shape == OneDirectory || shape == SharedDirectories
}

// ContinuesGroup reports whether file is certain to be in the group of the previous
// file of its sequence, in a cluster that ignores the last digitCount digits of a number.
func (s Shape) ContinuesGroup(file File, digitCount int) bool {
	groupSize := uint64(1)
	for range digitCount {
		groupSize *= 10
	}
	_, frame := file.split()
	shape := s.resolve(file)
	return shape == Frames && (firstFrame+frame)%groupSize != 0 ||
		shape == Inodes && (firstInode+uint64(file))%groupSize != 0
}

// appendFlatName appends the name of file if shape has no directories.
func appendFlatName(name []byte, shape Shape, file File) (_ []byte, isFlat bool) {
	inode, generation := firstInode+uint64(file), uint32(mixBits(uint64(file)))
	switch shape {
	case Inodes:
		return strconv.AppendUint(append(name, "studio/inode/"...), inode, 10), true
	case OCFS2:
		return fmt.Appendf(name, "M000000%016x%08x", inode, generation), true
	case GFS2:
		const inodeLockType = 2
		return fmt.Appendf(name, "%8x%16x", inodeLockType, inode), true
	case Binary:
		// One byte takes every value, also '/' and NUL. Its neighbors are never '/'
		// or '.', because the client would clean such a name as a path.
		name = append(name, 0, byte(generation))
		return append(binary.AppendUvarint(name, inode), 0), true
	default:
		return name, false
	}
}

// appendStoreName appends the path of file if shape puts it outside its shot's directory.
func appendStoreName(name []byte, shape Shape, file File) (_ []byte, isInStore bool) {
	sequence, frame := file.split()
	switch shape {
	case Hashes:
		digest := formatDigest(file)
		name = append(append(name, "/mnt/studio/pipeline/asset_store/objects/"...), digest[:2]...)
		return append(append(name, '/'), digest[2:]...), true
	case OneDirectory:
		digest := formatDigest(file)
		name = append(name, "/mnt/studio/pipeline/texture_cache/converted/"...)
		return append(append(name, digest[:]...), ".tx"...), true
	case SharedDirectories:
		name = append(name, "/mnt/studio/pipeline/farm/task_output/batch"...)
		name = strconv.AppendUint(name, sequence/sharedDirectorySequenceCount, 10)
		return append(appendUUID(append(name, '/'), file), ".json"...), true
	case SourceTrees:
		sizeExponent := mixBits(^sequence) % sourceSizeCount
		return appendSourcePath(name, sequence, frame, smallDirectoryFileCount<<sizeExponent), true
	case SmallDirectories:
		return appendSourcePath(name, sequence, frame, smallDirectoryFileCount), true
	default:
		return name, false
	}
}

// appendFrameSuffix appends what follows the shot, department and pass in the leaf name of file.
func appendFrameSuffix(name []byte, shape Shape, file File) []byte {
	sequence, frame := file.split()
	variant := mixBits(^sequence)
	if shape == Tiles && variant%2 == 0 {
		const tileCount = tileGridSize * tileGridSize
		column, row := 1+frame%tileGridSize, 1+frame%tileCount/tileGridSize
		return fmt.Appendf(name, "_tile_%dx%d_%dx%d_%d.exr",
			column, row, tileGridSize, tileGridSize, firstFrame+frame/tileCount)
	}
	name = strconv.AppendUint(append(name, '.'), firstFrame+frame, 10)
	switch {
	case shape == Versions:
		return fmt.Appendf(name, "_v%03d.exr", 1+variant%40)
	case shape == ColorSpaces:
		return append(name, [...]string{".rec709.jpg", ".rec2020.dpx", ".p3d65.tif"}[variant%3]...)
	case shape == Tiles: // a UDIM texture
		return append(name, ".16bit.tx"...)
	case shape == Temporary && variant%2 == 0:
		return append(name, ".exr.part"...)
	case shape == Temporary: // as from mkstemp(3)
		const alphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789"
		name = append(name, ".exr."...)
		for index := range len("XXXXXX") {
			name = append(name, alphabet[mixBits(uint64(file))>>(8*index)%uint64(len(alphabet))])
		}
		return name
	}
	return append(name, ".exr"...)
}

// formatDigest returns 64 hexadecimal digits, of which the first 16 determine file.
func formatDigest(file File) (text [64]byte) {
	var digest [32]byte
	value := uint64(file)
	for offset := 0; offset < len(digest); offset += 8 {
		value = mixBits(value)
		binary.BigEndian.PutUint64(digest[offset:], value)
	}
	hex.Encode(text[:], digest[:])
	return text
}

func appendUUID(name []byte, file File) []byte {
	digest := formatDigest(file)
	digits := digest[:]
	for _, length := range [...]int{8, 4, 4, 4} {
		name, digits = append(append(name, digits[:length]...), '-'), digits[length:]
	}
	return append(name, digits[:12]...)
}

// appendSourcePath appends the path of a package's file, in a tree with filesPerDirectory files in each directory.
func appendSourcePath(name []byte, sequence, frame, filesPerDirectory uint64) []byte {
	const wordCount = uint64(len(sourceWords))
	directory := frame / filesPerDirectory
	name = strconv.AppendUint(append(name, "/mnt/studio/packages/toolkit"...), sequence, 10)
	name = append(name, "/2.14.1/platform-linux/python-3.11/site-packages/"...)
	name = append(append(name, sourceWords[directory/wordCount]...), '/')
	name = append(append(name, sourceWords[directory%wordCount]...), '/')
	name = append(append(name, sourceWords[frame%wordCount]...), '_')
	name = append(name, sourceWords[frame/wordCount]...)
	return append(name, sourceExtensions[mixBits(sequence+frame)%uint64(len(sourceExtensions))]...)
}
