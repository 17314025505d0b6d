# What the fixes of 0.2.2 cost

These are three runs each of 0.1.0 and of commit `35b9b85`, shortly before 0.2.2, alternately, on 32 vCPUs of a shared host. None had an error or a wrong answer.

```sh
ACCOUNTS=400000 TRANSFERS=4000000 WARMUP=8s DURATION=20s scripts/run-profile
ACCOUNTS=400000 TRANSFERS=1000000 SETTLE_SECONDS=2 CONNECTIONS=1000 SECONDS_PER_RUN=10 scripts/measure-writes pipeline statements
```

| | 0.1.0 | `35b9b85` |
| --- | --- | --- |
| Commit p99 at 10,000 transfers/s | 23 to 27 ms | 23 ms |
| Scan p99 in the same runs | 18 to 22 ms | 19 to 23 ms |
| Transfers/s, one pipeline each | 35,600 to 39,700 | 34,100 to 38,000 |
| CPU time of such a transfer | 0.45 to 0.50 ms | 0.49 to 0.54 ms |
| Transfers/s, statement by statement | 14,600 to 16,700 | **9,800 to 10,000** |
| CPU time of such a transfer | 1.1 to 1.2 ms | **2.1 to 2.2 ms** |
