// Package cpucache gives access to the processor's prefetch instruction.
package cpucache
