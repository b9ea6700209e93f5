// Package mountspeed measures the mount for a user who owns none of the files that it reads.
//
// BenchmarkWorkloads times a studio's access patterns on the bare source, through bindfs and through the mount.
// TestCallCosts checks the FUSE requests, source calls and lock operations of single calls, which do not depend on load.
package mountspeed
