// Package independent is a black-box test of Loftlock's promises. It was written
// by a language model from the promises and the user documentation alone, and
// shares no recorder, checker, proxy or supervisor with the rest of the repository.
//
// The test binary starts daemons with `loftlock init` and `loftlock serve`, and
// runs itself as their clients and as their fence agent. docs/guarantees.md lists
// the claims, the faults and the flags.
package independent
