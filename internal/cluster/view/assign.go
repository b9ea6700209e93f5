package view

import (
	"cmp"
	"slices"
)

// AssignShards returns the shard table of the view with the given epoch and
// members, moving as few shards of previous as it can. Members receive shards
// in proportion to CapBytes; draining members own none unless all drain, and those
// outside the primary site none unless no other serves.
//
// dead lists the members that are declared dead and not yet fenced. They keep
// their shards and receive none. A moved shard is out of service until they
// are fenced, so while any exists only the shards without an owner move.
// The same holds while a member is demoted, but that one owns no shard.
func AssignShards(previous []Shard, members []Member, dead []MemberID, epoch uint32) []Shard {
	return AssignBackedUpShards(previous, nil, members, dead, epoch)
}

// AssignBackedUpShards is AssignShards for shards with backups. One that moves goes to its backup, which has its entries,
// unless that has its share already and no member is absent. Any other new owner might be the next to be found silent.
func AssignBackedUpShards(previous []Shard, backups []Backup, members []Member, dead []MemberID, epoch uint32) []Shard {
	quotas := selectOwners(members, dead)
	byID := make(map[MemberID]*shardQuota, len(quotas))
	for _, quota := range quotas {
		byID[quota.id] = quota
	}
	for _, shard := range previous {
		if quota := byID[shard.Owner]; quota != nil {
			quota.count++
		}
	}
	setLimits(quotas, len(previous))

	isAnyAbsent := len(dead) > 0
	dead = slices.Clone(dead)
	for _, member := range members {
		if member.IsDemoted() {
			isAnyAbsent, dead = true, slices.DeleteFunc(dead, func(id MemberID) bool { return id == member.ID })
		}
	}
	shards := slices.Clone(previous)
	var freeIndexes []int
	for index, shard := range shards {
		switch quota := byID[shard.Owner]; {
		case quota == nil && !slices.Contains(dead, shard.Owner):
			freeIndexes = append(freeIndexes, index)
		case quota != nil && !isAnyAbsent && quota.count > quota.limit:
			quota.count--
			freeIndexes = append(freeIndexes, index)
		}
	}
	freeIndexes = slices.DeleteFunc(freeIndexes, func(index int) bool {
		quota := byID[getBackup(backups, index).Member]
		if quota == nil || !isAnyAbsent && quota.count >= quota.limit {
			return false
		}
		shards[index] = Shard{Owner: quota.id, Epoch: epoch}
		quota.count++
		return true
	})
	slices.SortStableFunc(quotas, func(a, b *shardQuota) int { return cmp.Compare(a.id, b.id) })
	for _, index := range freeIndexes {
		shards[index] = Shard{Epoch: epoch}
		if len(quotas) > 0 {
			owner := slices.MaxFunc(quotas, func(a, b *shardQuota) int {
				return (a.limit - a.count) - (b.limit - b.count)
			})
			shards[index].Owner = owner.id
			owner.count++
		}
	}
	return shards
}

// shardQuota is the number of shards that one member has and should have.
type shardQuota struct {
	id           MemberID
	share        float64 // the weight, until setLimits scales it to shards
	count, limit int
}

// selectOwners returns the members of the best non-empty class: serving in the primary site,
// then serving elsewhere, then draining, then dead, then demoted.
func selectOwners(members []Member, dead []MemberID) []*shardQuota {
	var classes [5][]*shardQuota
	for _, member := range members {
		class := 0
		switch {
		case member.IsDemoted():
			class = 4
		case slices.Contains(dead, member.ID):
			class = 3
		case member.Draining:
			class = 2
		case member.Site != "":
			class = 1
		}
		classes[class] = append(classes[class], &shardQuota{id: member.ID, share: float64(max(member.CapBytes, 1))})
	}
	for _, class := range classes {
		if len(class) > 0 {
			return class
		}
	}
	return nil
}

// setLimits rounds each share up or down so that the limits sum to shardCount.
// It rounds up first where that saves a move.
func setLimits(quotas []*shardQuota, shardCount int) {
	var totalWeight float64
	for _, quota := range quotas {
		totalWeight += quota.share
	}
	remainder := shardCount
	for _, quota := range quotas {
		quota.share *= float64(shardCount) / totalWeight
		quota.limit = int(quota.share)
		remainder -= quota.limit
	}
	getPriority := func(quota *shardQuota) float64 {
		fraction := quota.share - float64(quota.limit)
		if fraction > 0 && quota.count > quota.limit {
			return fraction + 1
		}
		return fraction
	}
	slices.SortStableFunc(quotas, func(a, b *shardQuota) int { return cmp.Compare(getPriority(b), getPriority(a)) })
	for _, quota := range quotas[:min(max(remainder, 0), len(quotas))] {
		quota.limit++
	}
}
