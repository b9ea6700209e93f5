package view

import "slices"

const (
	// minBackupServerCount is the size of the smallest cluster in which a silent backup can be demoted.
	minBackupServerCount = 3
	// maxBackupQuotaFactor bounds a server's backups, as a multiple of its share, if the racks or caps are very unequal.
	maxBackupQuotaFactor = 3
)

// Replicas names the servers that hold state of a shard besides its owner. Either may be zero.
type Replicas struct {
	// Member has a copy of the entries. Arbiter only records that the owner has gone on without that copy.
	Member, Arbiter MemberID
}

// Backup describes the replicas of one shard. A term is one assignment of the shard, and a pair is the time within a term
// for which it has the same Replicas.
type Backup struct {
	Replicas
	// Epoch is that of the view that has started the pair.
	Epoch uint32
	// These describe the last pair of the previous term, from which the owner inherits the entries. They may be zero.
	PreviousOwner MemberID
	Previous      Replicas
	PreviousEpoch uint32
}

// GetBackup returns the backup of a shard. It is the zero value in a view without backups.
func (v *View) GetBackup(shardIndex int) Backup { return getBackup(v.Backups, shardIndex) }

func getBackup(backups []Backup, shardIndex int) Backup {
	if shardIndex >= len(backups) {
		return Backup{}
	}
	return backups[shardIndex]
}

// AssignBackups sets v.Backups for the shards and servers of v, which follows previous.
func (v *View) AssignBackups(previous *View) {
	v.Backups = AdvanceBackups(previous.Backups, previous.Shards, v.Shards, ChooseBackups(previous.Backups, v.Shards, v.Members, nil), v.Epoch)
}

// AdvanceBackups returns the backups of the view with the given epoch and shards, which have the given replicas.
func AdvanceBackups(previous []Backup, previousShards, shards []Shard, replicas []Replicas, epoch uint32) []Backup {
	backups := make([]Backup, len(shards))
	for index := range backups {
		last := getBackup(previous, index)
		switch backups[index] = last; {
		case shards[index] != previousShards[index]:
			backups[index] = Backup{replicas[index], epoch, previousShards[index].Owner, last.Replicas, last.Epoch}
		case replicas[index] != last.Replicas:
			backups[index].Replicas, backups[index].Epoch = replicas[index], epoch
		}
	}
	return backups
}

// ChooseBackups returns the replicas of each of shards, which are outside the owner's failure domain while the servers there have room. The servers that
// AssignShards prefers get backups in proportion to CapBytes, and the backups of one owner's shards are spread over them.
// A new backup is of no use until it has been filled, so none moves for balance while a member is dead or demoted.
func ChooseBackups(previous []Backup, shards []Shard, members []Member, dead []MemberID) []Replicas {
	replicas := make([]Replicas, len(shards))
	chooser := newBackupChooser(members, dead)
	if chooser == nil {
		return replicas
	}
	isAnyAbsent := len(dead) > 0 || slices.ContainsFunc(members, func(member Member) bool { return member.IsDemoted() })
	for index, id := range chooser.chooseMembers(previous, shards, isAnyAbsent) {
		if id != 0 {
			replicas[index] = Replicas{id, chooser.chooseArbiter(index, shards[index].Owner, id, getBackup(previous, index).Arbiter)}
		}
	}
	return replicas
}

// chooseArbiter prefers a third failure domain, and then the current arbiter. It returns zero if there is no candidate.
func (c *backupChooser) chooseArbiter(shardIndex int, owner, backup, current MemberID) (chosen MemberID) {
	isEligible := func(id MemberID) bool { return c.byID[id] != nil && id != backup && c.domains[id] != c.domains[owner] }
	isBest := func(id MemberID) bool { return c.domains[id] != c.domains[backup] || c.domainCount <= 2 }
	if isEligible(current) {
		if chosen = current; isBest(current) {
			return chosen
		}
	}
	for position := range c.quotas {
		switch id := c.quotas[(shardIndex+position)%len(c.quotas)].id; {
		case !isEligible(id):
		case isBest(id):
			return id
		case chosen == 0:
			chosen = id
		}
	}
	return chosen
}

func (c *backupChooser) chooseMembers(previous []Backup, shards []Shard, isAnyAbsent bool) []MemberID {
	chosen := make([]MemberID, len(shards))
	for index, shard := range shards {
		if quota := c.byID[getBackup(previous, index).Member]; quota != nil && c.isEligible(quota, shard.Owner) {
			chosen[index] = quota.id
			quota.count++
		}
	}
	setLimits(slices.Clone(c.quotas), len(shards))
	for index, shard := range shards {
		current := c.byID[chosen[index]]
		if current != nil && (isAnyAbsent || current.count <= current.limit) {
			continue
		}
		next := c.findNext(shard.Owner, index, func(quota *shardQuota) bool { return c.isEligible(quota, shard.Owner) && quota.count < quota.limit })
		if next == nil && current == nil {
			next = c.findNext(shard.Owner, index, func(quota *shardQuota) bool {
				return c.isEligible(quota, shard.Owner) && quota.count < maxBackupQuotaFactor*max(quota.limit, 1)
			})
		}
		if next == nil {
			continue
		}
		if chosen[index] = next.id; current != nil {
			current.count--
		}
		next.count++
	}
	c.addBackupsInOwnDomain(previous, shards, chosen)
	return chosen
}

// addBackupsInOwnDomain fills the gaps that a rack with most of the servers leaves. Such a backup outlasts the owner, but not the rack.
func (c *backupChooser) addBackupsInOwnDomain(previous []Backup, shards []Shard, chosen []MemberID) {
	for _, keepsPrevious := range []bool{true, false} {
		for index, shard := range shards {
			if chosen[index] != 0 {
				continue
			}
			var next *shardQuota
			if keepsPrevious {
				next = c.byID[getBackup(previous, index).Member]
			} else {
				next = c.findNext(shard.Owner, index, func(quota *shardQuota) bool { return quota.id != shard.Owner && quota.count < quota.limit })
			}
			if next != nil && next.id != shard.Owner {
				chosen[index] = next.id
				next.count++
			}
		}
	}
}

type backupChooser struct {
	quotas      []*shardQuota
	byID        map[MemberID]*shardQuota
	domains     map[MemberID]MemberID
	domainCount int
	// positions has, by owner, the index in quotas at which the search for its next backup starts.
	positions map[MemberID]int
}

// newBackupChooser returns nil if the cluster is too small for backups.
func newBackupChooser(members []Member, dead []MemberID) *backupChooser {
	servers := slices.DeleteFunc(slices.Clone(members), func(member Member) bool { return member.Successor != 0 })
	if len(servers) < minBackupServerCount {
		return nil
	}
	servers = slices.DeleteFunc(servers, func(member Member) bool { return member.IsDemoted() || slices.Contains(dead, member.ID) })
	c := &backupChooser{
		quotas: selectOwners(servers, nil), byID: make(map[MemberID]*shardQuota),
		domains: make(map[MemberID]MemberID), positions: make(map[MemberID]int),
	}
	for _, quota := range c.quotas {
		c.byID[quota.id] = quota
	}
	servers = slices.DeleteFunc(servers, func(member Member) bool { return c.byID[member.ID] == nil })
	for index, domain := range ComputeDomains(servers) {
		if c.domains[servers[index].ID] = domain; domain == servers[index].ID {
			c.domainCount++
		}
	}
	return c
}

func (c *backupChooser) isEligible(quota *shardQuota, owner MemberID) bool {
	return c.domains[quota.id] != c.domains[owner]
}

// findNext returns the server that matches and follows the owner's last backup, or nil.
func (c *backupChooser) findNext(owner MemberID, shardIndex int, matches func(*shardQuota) bool) *shardQuota {
	start, isKnown := c.positions[owner]
	if !isKnown {
		start = shardIndex
	}
	for position := start; position < start+len(c.quotas); position++ {
		if quota := c.quotas[position%len(c.quotas)]; matches(quota) {
			c.positions[owner] = position + 1
			return quota
		}
	}
	return nil
}
