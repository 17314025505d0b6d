# K1271: A step of the wall clock changes four timeouts

Status: fixed

- **Found by:** a review of the code. It was not shown on real processes.
- **Symptom:** After a step back, for as long as the step: the engine's backlog is not sampled again, a lost resolution of locks is not repeated, and a change feed asks for no reply.
- **Cause:** These times were stored as Unix nanoseconds, for atomic access, which drops the monotonic clock.
- **Fix:** `timeutil.AtomicTime` stores the time since the start of the process.
- **Tests:** `TestAtomicTimeIgnoresAStepOfTheWallClock` in `internal/timeutil`, and `TestDurationsUseTheMonotonicClock` in `internal/lint`.
