package directory

// UpdateUnreported follows the removal of workers.
func (d *Directory) UpdateUnreported() {
	for index := range d.shards {
		d.updateUnreported(&d.shards[index])
	}
}
