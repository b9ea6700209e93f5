//go:build !forcerings

package ring

// IsForced makes both processes spin from a connection's first call on, for any master and without a Backoff. It is off
// because that wastes CPU time and raises the p99 on busy cores (journal/rings.md). The build tag forcerings sets it,
// so that the fault tests run over rings.
const IsForced = false
