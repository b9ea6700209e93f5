package scanorder

// Detector predicts whether a thread will look up the files of the next part of a listing, from what it did with the previous
// part. It is not safe for concurrent use.
type Detector struct {
	directoryID uint64
	// expectedCount files of the previous part were listed without their attributes, and lookupCount lookups have followed.
	expectedCount, lookupCount int
	isScanning                 bool
}

// ObserveLookup follows the thread's lookup of a file in directoryID.
func (d *Detector) ObserveLookup(directoryID uint64) {
	if directoryID == d.directoryID {
		d.lookupCount++
	}
}

// IsScanning reports whether the thread has looked up at least half of the expected files.
func (d *Detector) IsScanning() bool {
	return d.expectedCount > 0 && 2*d.lookupCount >= d.expectedCount && (d.isScanning || d.lookupCount >= SampleCount)
}

// ObserveListing follows a part of the listing of directoryID in which expectedCount files, at least one, have no attributes.
func (d *Detector) ObserveListing(directoryID uint64, expectedCount int) {
	*d = Detector{directoryID: directoryID, expectedCount: expectedCount, isScanning: d.IsScanning()}
}
