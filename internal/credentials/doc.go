// Package credentials creates and loads the certificates and passwords of a cluster.
//
//	DIR/ca.crt                       the cluster's certificate authority, which SQL clients trust
//	DIR/ca.key                       signs node certificates; no node needs it
//	DIR/admin.pgpass                 the SQL administrator's password, in libpq's format
//	DIR/node/                        all that a node needs, the same on every machine:
//	    ca.crt, node.crt, node.key
//	    admin.scram                  the verifier of the SQL administrator's password
//	    http-admin.password, http-metrics.password
//
// A node belongs to a cluster if that cluster's authority has signed its certificate for the name
// NodeName. Nodes do not verify each other's host names: every node may read and write all data, so
// a certificate for each host would protect nothing more, and would have to follow every change of
// address. Clients verify the host names that the certificate also lists.
package credentials
