// Package faultmatrix tests that one faulty node costs one node. Each cell of
// the matrix starts real daemons in network namespaces, gives one of them a
// fault while clients lock, and checks who was fenced, how long the clients of
// healthy nodes waited, and the history against the promises. docs/testing.md
// lists the cells and the flags.
package faultmatrix
