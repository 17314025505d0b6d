// Package integration has the tests that drive a whole cluster through SQL, in one package for each topic.
package integration
