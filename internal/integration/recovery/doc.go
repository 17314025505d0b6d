// Package recovery tests what SQL returns after outages, lost and old disks, abandoned nodes and repairs.
package recovery
