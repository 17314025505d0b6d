# K109: A fatal error hides a commit

Status: fixed

- **Found by:** independent testing of the clients
- **Symptom:** A pipelined `COMMIT` before a message above 64 MiB took effect, but the client received only 54000, which means "not committed".
- **Cause:** A fatal error discarded all unsent responses.
- **Fix:** It discards only those from the first statement that has not run.
- **Cost:** None known.
- **Test:** `TestFatalErrorFollowsTheResultOfACommit` in `internal/integration/protocol`
