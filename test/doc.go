// Package test holds the end-to-end tests, which run real daemon processes and
// use the public client. docs/testing.md lists them.
package test
