# K16: The console hides unavailable regions and killed gateways

Status: fixed

- **Found by:** independent testing of the console
- **Symptom:** With half the regions unavailable, the console showed no warning and drew them as idle. 30 s after a gateway was killed, it counted all nodes as live.
- **Cause:** The console never compared the voters of regions with the live stores. Meta deletes the record of a gateway whose lease has expired.
- **Fix:** The console classifies regions by the same function as the metrics, marks their cells, and warns of them and of nodes that are down. Meta lists a failed gateway as down for the console and the metrics, for an hour or until one with its name joins.
- **Cost:** That list is in memory, so a restarted meta node lacks it.
- **Test:** `TestUnhealthyRegionsAreReported` in `internal/console`; `TestLostGatewayStaysDownForMonitoring` in `internal/testcluster`
