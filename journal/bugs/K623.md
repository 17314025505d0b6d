# K623: The meta leader of a fleet is saturated after the loss of a zone

Status: open

- **Found by:** cutting the power of 972 of 2,916 stores, and starting them again two minutes later
- **Symptom:** Transfers went on. The meta leader's two cores were 97% busy after the loss. A scan of the exact check failed with 58000 on a live store, and dropping a replication slot timed out for minutes. After the stores' return, a read of `tessel.nodes` found no reachable meta leader, and the exact check did not finish in three minutes.
- **Cause:** Not traced. The leader was already 69 to 85% busy without a fault, with 17,000 to 21,000 TCP segments a second. The loss marks 150,000 regions for repair, and 4,185 transfers of leaders to the lost stores failed within seconds.
- **Test:** None.
