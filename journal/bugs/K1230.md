# K1230: Slow gateways double the requests to all stores

Status: fixed

- **Found by:** the stall rig with 9 machines and 4 gateways, on cores that other programs had overloaded
- **Symptom:** In 12 s, the owners sent 12,000 requests instead of 4,800, and 5,600 prewrites went through standbys. The stores took 1.5 to 1.7 times their usual CPU time, for two thirds of the transfers.
- **Cause:** A gateway sent its batch to the standbys too after a fixed 60 ms without a report. When the gateway itself is slow, or all are, that holds for every owner. A standby paces its requests apart from the owner's.
- **Fix:** The timeout is three times the gateway's usual wait for a first report, from 60 to 500 ms.
- **Cost:** While all gateways are slow, a commit waits longer for one that has died.
- **Test:** `TestSlowGatewayStopsSendingToStandbys` in `internal/txn/link`.
