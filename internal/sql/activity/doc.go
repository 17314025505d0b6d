// Package activity tracks the sessions and statements of a gateway, and reaches those of the others.
//
// A session's process ID is its gateway's index followed by 20 bits, so any gateway can tell where
// to send a signal. Gateways have no port for other nodes: each keeps a poll open at the meta leader,
// which relays the calls. The gateway that has the session decides whether a signal is allowed.
//
// Statistics and the slow query log hold only normalized text, without literals or parameter values.
package activity
