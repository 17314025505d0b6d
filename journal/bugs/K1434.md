# K1434: A timeout at the start of a rerun leaves an unverified command tag

Status: fixed

- **Found by:** a tester of the second fix of [K1150](K1150.md), on release 0.5.2: 119 of 1,500 transactions with timeouts of 1 to 6 ms.
- **Symptom:** `BEGIN; UPDATE ... AND balance >= 5; COMMIT` in one message reported `UPDATE 1` and then 57014, although the stores had refused the guard. Nothing was committed.
- **Cause:** A rerun empties the statement log before it takes its snapshot. If that failed, the withdrawal of unverified tags found no statement.
- **Fix:** Every failure of a rerun restores the log.
- **Test:** `TestTimeoutAtTheStartOfARerunReportsNoUnverifiedTag` in `internal/integration/isolation`.
