package lockcache

import "iter"

// entryRing is a circular list whose links are in the entries, which saves an allocation for each lock.
type entryRing struct{ first *Entry }

// ringLinks are nil while their entry is in no ring.
type ringLinks struct{ previous, next *Entry }

// addLast does nothing if entry is in the ring.
func (r *entryRing) addLast(entry *Entry) {
	switch {
	case entry.links.next != nil:
	case r.first == nil:
		r.first, entry.links = entry, ringLinks{entry, entry}
	default:
		last := r.first.links.previous
		entry.links, last.links.next, r.first.links.previous = ringLinks{last, r.first}, entry, entry
	}
}

// remove does nothing unless entry is in the ring.
func (r *entryRing) remove(entry *Entry) {
	links := entry.links
	if links.next == nil {
		return
	}
	links.previous.links.next, links.next.links.previous = links.next, links.previous
	if entry.links = (ringLinks{}); links.next == entry {
		r.first = nil
	} else if r.first == entry {
		r.first = links.next
	}
}

// rotate moves the first entry to the end and returns it, or nil if the ring is empty.
func (r *entryRing) rotate() *Entry {
	entry := r.first
	if entry != nil {
		r.first = entry.links.next
	}
	return entry
}

func (r *entryRing) all() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for entry := r.first; entry != nil && yield(entry) && entry.links.next != r.first; {
			entry = entry.links.next
		}
	}
}
