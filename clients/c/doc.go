// Package c has the tests of libloftlock, whose source is in the subdirectories. They compile C programs, and run them beside real daemons.
package c
