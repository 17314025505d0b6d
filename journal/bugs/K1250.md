# K1250: A slow load generator opens thousands of connections at its first stall

Status: fixed

- **Found by:** a run at 7,000 transfers/s with the gateway and the load generator on two cores.
- **Symptom:** Lookups took 4 s at the median, hundreds of transfers found no connection, and under 3,000 a second committed. Half of the generator's CPU time went to TLS and SCRAM.
- **Cause:** It stopped opening connections ahead of the load after 5 s in all. The first stall then opened the rest at once, and attempts that timed out were repeated. Whether a gateway of the full-size run met this is not known.
- **Fix:** Each connection has its own timeout, and a server is given up at its first failure. The same cores then committed 7,500 a second, with lookups of 152 ms at the median.
- **Test:** `TestConnectOpensAllConnectionsOfASlowServer` in `internal/workload/client`.
