# K1345: The feed identifies rows by a key that their commit has declared

Status: fixed

- **Found by:** independent testing of 0.5.1 on real processes, with PostgreSQL at the other end.
- **Symptom:** `ADD id; UPDATE ... SET id; CREATE UNIQUE INDEX; ADD PRIMARY KEY USING INDEX` in one transaction sent updates whose old key was NULL. The subscriber failed for good.
- **Cause:** A commit without a rewrite was sent under its last definition, with the new key.
- **Fix:** A commit that changes the key without a rewrite sends whole previous rows, as in [K1310](K1310.md). The subscriber finds them by any key that it has.
- **Cost:** Larger messages for that one commit.
- **Test:** `TestCommitThatDeclaresAKeySendsWholePreviousRows` in `internal/integration/changefeed`.
