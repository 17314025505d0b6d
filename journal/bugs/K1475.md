# K1475: An import on a starved gateway can get 58000 while its regions move

Status: open

- **Found by:** the load of the ledger on 471 machines, in one of 192 `COPY` statements. The host took 60 to 70% of that gateway's time.
- **Symptom:** After 18.1 s: "its replicas have no leader, or are being changed". The region's stores were idle and healthy, and had no election. Moves of load were running.
- **Cause:** Not confirmed, because the run recorded no attempts. The text means that the stores rejected one request for 15 s and accepted no part of it. The wait for credits precedes that count, and the wait of [K1287](K1287.md) fails with another text.
  Two mechanisms give it on virtual time, and both are in code that 0.5.2 has too:
  - A gateway asks meta for no known route, because it watches them. If that watch lags, and the region has left all its stores, their rejections bring no route.
  - A newer route does not restart the 15 s. Slow attempts may each meet the next of a move's 12 epochs.
- **Not built:** A look-up after some seconds of rejections would make every waiter of a real outage call meta. Restarting the timeout with each route would remove its bound during repeated elections. Both change the retries of all requests, for a cause that is a guess.
- **Workaround:** Repeat the statement, which has written nothing.
- **Test:** `TestGatewayWithLaggingWatchFindsAMovedRegion` and `TestSlowAttemptsOutlastTheMoveOfTheirRegion` in `internal/routing` are expected failures.
