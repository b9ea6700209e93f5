package main

import (
	"fmt"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
)

const (
	framesPerShot = 200
	// drawsPerName is the number of draws, over all clients, after which the requests repeat.
	drawsPerName = 8
)

// distributions lists the loads. A Zipf exponent of 0 is the uniform distribution.
var distributions = map[string]struct{ exponent, sharedFraction float64 }{
	"zipf": {0.99, 0}, "uniform": {0, 0}, "zipf-95%-shared": {0.99, 0.95}, "zipf-all-shared": {0.99, 1},
}

// lockName is a frame's path and a hash of it, for the systems that need one.
type lockName struct {
	text string
	hash uint64
}

// newNameTable returns count paths of 130 bytes.
func newNameTable(count int) []lockName {
	names := make([]lockName, count)
	for index := range names {
		shot := index / framesPerShot
		text := fmt.Sprintf("/mnt/studio/shows/harbor_lights/sequences/sq%03d/sh%05d/lighting/renders/linear/v101/beauty/sh%05d_lighting_beauty_right.%d.exr",
			shot/40, shot, shot, 1001+index%framesPerShot)
		digest := fnv.New64a()
		digest.Write([]byte(text))
		names[index] = lockName{text: text, hash: digest.Sum64()}
	}
	return names
}

// drawSequences returns the name indexes that each client requests, in order.
// Ranks are assigned at random, so that popular names are not neighbors.
func drawSequences(o *options, exponent float64, round int) [][]int32 {
	cumulativeWeights, total := make([]float64, o.NameCount), 0.0
	for rank := range cumulativeWeights {
		total += math.Pow(float64(rank+1), -exponent)
		cumulativeWeights[rank] = total
	}
	indexByRank := rand.New(rand.NewPCG(o.Seed, 0)).Perm(o.NameCount)
	sequences := make([][]int32, o.ConnectionCount)
	var group sync.WaitGroup
	for client := range sequences {
		group.Go(func() {
			random := rand.New(rand.NewPCG(o.Seed, uint64(1+round*len(sequences)+client)))
			sequences[client] = make([]int32, o.NameCount*drawsPerName/len(sequences))
			for index := range sequences[client] {
				rank, _ := slices.BinarySearch(cumulativeWeights, random.Float64()*total)
				sequences[client][index] = int32(indexByRank[rank])
			}
		})
	}
	group.Wait()
	return sequences
}
