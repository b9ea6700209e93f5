//go:build forcerings

package ring

// IsForced is set by the build tag forcerings.
const IsForced = true
