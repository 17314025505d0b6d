# K1151: A second rerun keeps rows that the first has sent

Status: fixed

- **Found by:** independent testing of 0.5.0 before its release, on real processes. It was in 0.4.0 too.
- **Symptom:** A `REPEATABLE READ` transaction returned rows of two snapshots, and committed. Its output had passed 256 KiB only in a rerun, which then met another conflict.
- **Cause:** `Session.rerun` decided once what the client had received, and compared each attempt with the first. The digest of a large result covers only its first 16 KiB.
- **Fix:** A failed attempt's entries replace those in the log, and the next attempt starts only if every sent result can be compared. Two neighbors were found by reading, and have no test of their own. A statement that failed after the rerun had sent a part of its rows was followed by the first attempt's later responses. And when a later attempt failed before its first unsent statement, the transaction resumed its first attempt, whose results had been replaced. The error now ends the output at the first outdated response; in the second case the savepoints are dropped.
- **Cost:** The transaction gets 40001, as the manual says for that much output.
- **Test:** `TestRerunThatHasSentRowsIsNotRepeated` in `internal/integration/isolation`.
