// Package subscription tests subscriptions to a real PostgreSQL server, and so in real time.
package subscription
