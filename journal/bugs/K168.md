# K168: The build of a failed gateway leaves a definition that restricts writes

Status: fixed

- **Found by:** review of the promises against the manual
- **Symptom:** If a gateway died while it built an index or constraint in a transaction of its own, the invalid definition stayed for good, and writes that violated it failed.
- **Cause:** The definition commits before the build, and only the building gateway removed it after a failure. The catalog did not record whether a build still ran.
- **Fix:** A build commits a heartbeat every 5 s, in the background. A gateway that has read the same heartbeat and the same invalid definition for six intervals removes the definition. A wrong guess is harmless: the build then fails as after a concurrent `DROP`. What 0.1.0 has left stays, because its manual promised that.
- **Follow-up:** At first a build did not wait for its last heartbeat, whose rollback then outlived the gateway in 1 of about 20 test runs.
- **Cost:** The definition restricts writes for about 40 s after the failure. A build whose gateway is paused or cut off for over 30 s fails with 55000. A build below 5 s sends no further message.
- **Test:** `TestBuildOfACrashedGatewayRestrictsNoWrite`, `TestLongBuildDoesNotCountAsAbandoned` and `TestAbandonedBuildOfTheFirstReleaseIsKept` in `internal/integration/ddl`
