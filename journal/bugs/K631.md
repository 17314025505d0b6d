# K631: A gateway that lacks CPU time gets too few credits

Status: open

- **Found by:** the fleet profile at 200,000 transfers/s. Three of 24 gateways had a commit p99 of 8.5 to 12 s, and one of them found no connection for 33,806 transfers. Fifteen others had 470 to 800 ms.
- **Cause:** Inferred. The logged slow commits of two of them had mostly waited before their batch, and one lost 42% of its cores to its host. A [window](../credits.md) is what a store has answered in 250 ms. It cannot tell the store's queue from the gateway's own delays, so a latency well above that limits the gateway's rate at a hot store. In the test, 830 rows a second pass at 300 ms and not at 360.
- **Fix:** None. The store, or its owner, could report how long a request has waited there.
- **Test:** `TestSlowGatewayKeepsItsRateAtAnIdleStore` in `internal/txn/batch` shows that rule, and not that it caused those runs.
