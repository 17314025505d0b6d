# K1166: The continuous backup stays on a gateway that has lost its location

Status: fixed

- **Found by:** independent testing of 0.5.0, in 2 of 2 runs.
- **Symptom:** The lag was 45 s after 45 s, although another gateway reached the location.
- **Cause:** The worker renewed its claim whatever its errors were.
- **Fix:** The record shows that the worker does not find the owner file, and any gateway that finds it claims the backup. Giving up the claim after some errors was rejected: when the location is down for all, the backup would pass from gateway to gateway. A mount that hangs, or only refuses writes, does not move it.
- **Cost:** While the location is down, each gateway looks for one file a second.
- **Test:** `TestGatewayWithLocationTakesOverContinuousBackup` in `internal/integration/backup`.
