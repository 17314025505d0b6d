# K631: A gateway that lacks CPU time gets too few credits

Status: fixed

- **Found by:** the fleet profile at 200,000 transfers/s. Three of 24 gateways had a commit p99 of 8.5 to 12 s, and one of them found no connection for 33,806 transfers. Fifteen others had 470 to 800 ms.
- **Cause:** Inferred. The logged slow commits of two of them had mostly waited before their batch, and one lost 42% of its cores to its host. A [window](../credits.md) was what a store had answered in 250 ms. It could not tell the store's queue from the gateway's own delays, so a latency well above that limited the gateway's rate at a hot store. In the test, 830 rows a second passed at 300 ms and not at 360.
- **Fix:** The owner adds the store's own latency to each result, and [the window also covers the rest of the round trip](../credits-by-store-latency.md), up to 500 ms.
- **Cost:** An optional field of `PrewriteResult`. Behind an owner of 0.5.0, the old rule holds.
- **Test:** `TestSlowGatewayKeepsItsRateAtAnIdleStore` in `internal/txn/batch` shows that rule, and not that it caused those runs.
