package view

const (
	trieDigitBits = 4
	trieFanout    = 1 << trieDigitBits
)

// trie is an immutable map from integer keys of a fixed width to members. nil is the empty map. An update copies one
// path and shares the other nodes, so a comparison of two versions visits only the paths that differ.
type trie struct {
	children *[trieFanout]*trie // nil in a leaf
	member   *Member            // nil in an inner node
}

func (t *trie) getChild(digit uint32) *trie {
	if t == nil {
		return nil
	}
	return t.children[digit%trieFanout]
}

func (t *trie) getMember() *Member {
	if t == nil {
		return nil
	}
	return t.member
}

// find returns the member with the given key of keyBits bits, or nil.
func (t *trie) find(key uint32, keyBits int) *Member {
	for ; keyBits > 0 && t != nil; keyBits -= trieDigitBits {
		t = t.getChild(key >> (keyBits - trieDigitBits))
	}
	return t.getMember()
}

// put returns a trie in which key has the value member. A nil member deletes the key.
func (t *trie) put(key uint32, keyBits int, member *Member) *trie {
	if keyBits == 0 {
		if member == nil {
			return nil
		}
		return &trie{member: member}
	}
	var children [trieFanout]*trie
	if t != nil {
		children = *t.children
	}
	keyBits -= trieDigitBits
	digit := key >> keyBits % trieFanout
	children[digit] = children[digit].put(key, keyBits, member)
	if children == [trieFanout]*trie{} {
		return nil
	}
	return &trie{children: &children}
}

// compareTries calls yield, in key order, with both values of each key whose values differ, until yield returns false.
func compareTries(before, after *trie, keyBits int, yield func(before, after *Member) bool) bool {
	switch {
	case before == after:
		return true
	case keyBits == 0:
		old, current := before.getMember(), after.getMember()
		return old != nil && current != nil && *old == *current || yield(old, current)
	}
	for digit := range uint32(trieFanout) {
		if !compareTries(before.getChild(digit), after.getChild(digit), keyBits-trieDigitBits, yield) {
			return false
		}
	}
	return true
}
