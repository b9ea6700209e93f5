// Package soak is a black-box test of the documented promises. One worker process per node records what its
// clients send and receive while nodes fail, and a checker compares the records with each promise.
// Workers and checker also run on separate machines; see docs/testing.md.
package soak
