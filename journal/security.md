# Credentials and privileges

Tessel had no authentication. The aim was to close every port by default, keep `cluster start` one command, and add
nothing measurable to a statement.

## Node identity

| Option | Why not, or why |
| --- | --- |
| A certificate for each host, with host name checks | 1,000 certificates, and a new one after each change of address. Any node can read all data anyway. |
| A shared secret, from which nodes derive keys | Gives SQL clients no certificate to verify, and cannot be renewed node by node. |
| One authority for each cluster, and one fixed name in every node certificate | Chosen. One directory fits every machine, and a node of another cluster fails the handshake. |

The price is that one leaked key needs a new authority and a full restart.

## The first password

An open first login, or a password in a flag, both expose the cluster. Seeding the catalog from a file would leave no way
back in after a lost password, and a restored backup would bring the old password. So the password of `tessel` stays in
the credentials, and SQL cannot change it. It also works while the catalog's region has no leader.

The HTTP port has its own two passwords, because stores and meta nodes cannot read the catalog, and Prometheus should
not hold the SQL administrator's. It is plain HTTP on loopback, so that `http_url` works in curl and pprof as it is.

## Which catalog authorizes a statement

The transaction's own catalog snapshot is the cheapest, and wrong: `SET tessel.read_timestamp` to a time before a `REVOKE`
would restore the grant. A timestamp for each statement would add a round trip. The catalog watermark already arrives with
every timestamp, so a statement compares it with the newest cached version, and the session resolves its role once for
each version. A plan lists what it needs, so all roles share one plan cache. Stale reads and open transactions ask for no
timestamps, so each gateway fetches one a second; a read at a fixed time fetches its own.

Grants are stored with the role and keyed by relation ID. A grant on a dropped table must not count: a historical read can
still name the table, and nobody could revoke it.

## Views and old snapshots

Two caveats of the first security page were leaks under the defaults. A condition such as `number::int = 0` was pushed below a
view's join, and its error printed a hidden row's value. And a new grant covered older snapshots, so a role could read a column
that had been dropped just before the grant. SELECT is now also checked in the statement's own catalog.

| Option for views | Why not, or why |
| --- | --- |
| PostgreSQL's opt-in `security_barrier` | The default still leaks. |
| Redact the error | Whether the query fails still answers one question about the hidden rows. |
| A barrier for every role | Administrators' queries lose lookups and join reordering for nothing. |
| A second plan with barriers, for roles that cannot read the tables | Chosen. A statement with such a view is planned twice, and the cache stays shared. |

`created_at > now() - interval '1 hour'` can fail, yet must reach the key range. It is pushed down, and its operand is also evaluated
once before the query, so `secret = 'x' AND id = 1 / 0` fails with or without such a row. Timing is not hidden.

## What went wrong

- A node of another cluster logged only "no reachable leader", because the meta client retries silently. The TLS network now logs failed handshakes on both sides.
- Fault injection reads requests from the written bytes, so it had to move above TLS.
- A password file in the URL loses against `PGPASSWORD` in the environment. Local clusters use the password themselves, and only print the file's name.
- Once idle gateways saw the watermark, a test failed in 37 of 100 runs. Two gateways repaired an aborted catalog change at the same time, and the loser left its own raised watermark behind. It now finishes its repair: 0 of 200.

## Cost

[The record of 0.1.0](figures-of-0.1.0.md#cost-of-tls-and-privilege-checks) has the figures. Go writes each TLS record of 16 KiB with its
own system call. I expected to need a buffer below TLS, but at 3% of a transfer's CPU time I did not build one. Large
exchanges between stores and snapshots are not measured, and would gain most from it.
