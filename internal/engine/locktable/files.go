package locktable

import (
	"bytes"
	"encoding/binary"

	"github.com/lofthouse-pictures/loftlock/internal/engine/arena"
	"github.com/lofthouse-pictures/loftlock/internal/resource"
)

// The files of a sequence are found by trying each index. Every other file has a name on its group's
// list: its leaf or, for an internal resource, internalPrefix and the index before the leaf, if any.

// internalPrefix starts no leaf.
const (
	internalPrefix       = '/'
	internalPrefixLength = 3

	_ = uint(arena.MaxNameLength - internalPrefixLength - resource.MaxLeafLength)
)

// hashFile keeps neighboring files in neighboring buckets, because frames are mostly used in sequence.
func hashFile(group arena.Cell, fileIndex uint16) uint32 {
	return arena.HashPair(uint32(group), 0) + uint32(fileIndex)
}

// CountFileCells returns the number of cells of a file, without its locks. A group with names takes one more.
func CountFileCells(file resource.File) int {
	switch {
	case file.HasRanges():
		return 1 + arena.CountNameCells(internalPrefixLength+len(file.Leaf)) + resource.KindCount*rangeIndexCells
	case file.Index >= resource.MaxFileCount:
		return 1 + arena.CountNameCells(internalPrefixLength+len(file.Leaf))
	case len(file.Leaf) > 0:
		return 1 + arena.CountNameCells(len(file.Leaf))
	}
	return 1
}

func (t *Table) buildName(file resource.File) []byte {
	if file.Index < resource.MaxFileCount {
		return file.Leaf
	}
	t.builtName = binary.LittleEndian.AppendUint16(append(t.builtName[:0], internalPrefix), file.Index)
	t.builtName = append(t.builtName, file.Leaf...)
	return t.builtName
}

func (t *Table) loadName(cell arena.Cell) []byte {
	if cell == 0 {
		return nil
	}
	t.loadedName = t.cells.AppendName(t.loadedName[:0], cell, tagName)
	return t.loadedName
}

// loadNamedFile returns the file whose name is in cell. The next call of a Table method overwrites its leaf.
func (t *Table) loadNamedFile(cell arena.Cell) resource.File {
	name := t.loadName(cell)
	if name[0] != internalPrefix {
		return resource.NewLeafFile(name)
	}
	return resource.File{Index: binary.LittleEndian.Uint16(name[1:]), Leaf: name[internalPrefixLength:]}
}

func (t *Table) describeFile(file *fileRecord) resource.File {
	if file.name == 0 {
		return resource.File{Index: file.getIndex()}
	}
	return t.loadNamedFile(file.name)
}

func (t *Table) findFile(group arena.Cell, sought resource.File) arena.Cell {
	cell := t.files.GetFirst(hashFile(group, sought.Index))
	for ; cell != 0; cell = t.files.GetNext(cell) {
		file := t.getFile(cell)
		if file.group == group && file.getIndex() == sought.Index &&
			(file.name == 0 && len(sought.Leaf) == 0 || t.hasName(file, &sought)) {
			break
		}
	}
	return cell
}

func (t *Table) hasName(file *fileRecord, sought *resource.File) bool {
	return bytes.Equal(t.loadName(file.name), t.buildName(*sought))
}

func (t *Table) findOrCreateFile(group arena.Cell, file resource.File) arena.Cell {
	if cell := t.findFile(group, file); cell != 0 {
		return cell
	}
	return t.createFile(group, file)
}

// HasFile reports whether a file of group has a lock.
func (t *Table) HasFile(group arena.Cell, file resource.File) bool {
	return t.findFile(group, file) != 0
}

func (t *Table) findNames(group arena.Cell) (arena.Cell, *namesRecord) {
	cell := t.attachments.Find(group, tagNames, 0)
	if cell == 0 {
		return 0, nil
	}
	return cell, arena.Get[namesRecord](t.cells, cell, tagNames)
}

// CountNamedFiles returns the number of a group's files that have a leaf or are internal.
func (t *Table) CountNamedFiles(group arena.Cell) int {
	if _, names := t.findNames(group); names != nil {
		return int(names.count)
	}
	return 0
}

func (t *Table) createFile(group arena.Cell, created resource.File) arena.Cell {
	cell, file := arena.Create[fileRecord](t.cells, tagFile)
	file.group = group
	file.lowIndex, file.flags = uint8(created.Index), fileFlags(created.Index>>8)<<indexShift
	t.files.Insert(hashFile(group, created.Index), cell)
	if name := t.buildName(created); len(name) > 0 {
		file.name = t.cells.StoreName(tagName, name)
		_, names := t.findNames(group)
		if names == nil {
			names = arena.Get[namesRecord](t.cells, t.attachments.Attach(group, tagNames, 0), tagNames)
		}
		arena.NameList.PushBack(t.cells, &names.names, file.name)
		names.count++
	}
	return cell
}

func (t *Table) deleteFile(cell arena.Cell) {
	file := t.getFile(cell)
	if file.name != 0 {
		namesCell, names := t.findNames(file.group)
		arena.NameList.Remove(t.cells, &names.names, file.name)
		t.cells.FreeName(file.name, tagName)
		names.count--
		if names.count == 0 {
			t.attachments.Detach(namesCell)
		}
	}
	t.files.Remove(hashFile(file.group, file.getIndex()), cell)
	t.cells.Free(cell)
}

// EachLeaf calls visit for the leaves of a fragment's files. visit must not use the Table.
func (t *Table) EachLeaf(group arena.Cell, visit func(leaf []byte)) {
	_, names := t.findNames(group)
	if names == nil {
		return
	}
	for cell := names.names; cell != 0; cell = arena.NameList.GetNext(t.cells, names.names, cell) {
		if leaf := t.loadNamedFile(cell).Leaf; len(leaf) > 0 {
			visit(leaf)
		}
	}
}

// GroupCursor is a position among the resources of a group that gains no file meanwhile.
type GroupCursor struct {
	group arena.Cell
	// The files from nextIndex up to indexLimit, and nameCount names from nextName on, are still to come.
	nextIndex, indexLimit int
	nextName              arena.Cell
	nameCount             uint32
	// file is zero between files.
	file arena.Cell
	kind resource.Kind
	// The next lock of an export is lock, and after the last holder that of waiter.
	lock, waiter arena.Cell
}

// NewGroupCursor returns a cursor at the start of a group whose files without a name have indexes below indexLimit.
func (t *Table) NewGroupCursor(group arena.Cell, indexLimit int) GroupCursor {
	cursor := GroupCursor{group: group, indexLimit: indexLimit}
	if _, names := t.findNames(group); names != nil {
		cursor.nextName, cursor.nameCount = names.names, names.count
	}
	return cursor
}

// takeNextFile returns the cursor's next file, which the caller may delete, or zero.
func (t *Table) takeNextFile(cursor *GroupCursor) arena.Cell {
	for cursor.nextIndex < cursor.indexLimit {
		cursor.nextIndex++
		if cell := t.findFile(cursor.group, resource.File{Index: uint16(cursor.nextIndex - 1)}); cell != 0 {
			return cell
		}
	}
	if cursor.nameCount == 0 {
		return 0
	}
	name := cursor.nextName
	cursor.nextName = arena.NameList.GetLinks(t.cells, name).Next
	cursor.nameCount--
	cell := t.files.GetFirst(hashFile(cursor.group, t.loadNamedFile(name).Index))
	for t.getFile(cell).name != name {
		cell = t.files.GetNext(cell)
	}
	return cell
}
